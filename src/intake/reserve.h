#pragma once

#include "intake/room.h"

namespace tidecp::intake {

// The first time whose rows can still move the window, or the history's end. The latter lags after
// a gap, and while the window is longer than what it holds. There is none without a window.
std::optional<uint64_t> first_new_time(const ledger::State& state);

// Only later traffic moves a retention window, so a full cluster that refused all of it would stay
// full. This is one node's part of a small reserve, which is divided among the time bins that begin
// while the cluster is full. As the window moves on, their parts come free again.
class Reserve {
 public:
  struct Taken {
    uint64_t entries = 0;
    uint64_t weight = 0;
    uint64_t bytes = 0;
  };

  struct Loan {
    uint64_t time = 0;
    Taken taken;
  };

  // Whether a batch may come in although the cluster lacks room. If so, it is counted.
  bool take(const ledger::State& state, const Batch& batch, Room& room);

  // What the last batch took, unless all was released since. Give it back if that is refused.
  std::optional<Loan> last_loan() const { return last_loan_; }
  void give_back(const Loan& loan);

  void release_all() { *this = {}; }

 private:
  bool is_wanted(const ledger::State& state, const Batch& batch) const;
  bool is_affordable(const ledger::State& state, const Batch& batch, Room& room) const;

  std::map<uint64_t, Taken> taken_;  // By time bin.
  std::optional<Loan> last_loan_;
};

}  // namespace tidecp::intake
