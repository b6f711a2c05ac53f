#pragma once

#include <deque>

#include "engine/jobs/worker_state.h"
#include "engine/scheduler/step.h"
#include "tensor/entries/packed_entries.h"

namespace tidecp::engine {

// Delivers the parts of a step's round. If there are several, each is a job with a team of its own,
// and the next few travel while one is stored. So a slow worker holds the others up only once it is
// that many parts behind. Every worker makes the same calls, without the lock.
class Deliveries {
 public:
  struct Part {
    ledger::StripeNumber through = 0;
    std::vector<tensor::PackedEntries> entries;  // For this worker's tiles.
    uint64_t routed = 0;                         // These two are as in a Tally.
    Duration routing{};
  };

  // The placement must stay as it is until the last part is taken.
  Deliveries(WorkerState& worker, const Step& step);

  Part take_next();

 private:
  struct Order {
    ledger::StripeNumber after;
    ledger::StripeNumber through;
    Shared<partition::Placement> placement;
    std::optional<Key> window_start;
    bool is_load;
  };

  static Part carry_out(const Order& order, const Attempt& attempt, net::PeerTeam& team);

  WorkerState& worker_;
  std::deque<Order> orders_;  // That have not begun.
  std::deque<std::optional<Job<Part>>> jobs_;
};

}  // namespace tidecp::engine
