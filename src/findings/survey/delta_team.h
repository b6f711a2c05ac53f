#pragma once

#include <map>

#include "base/team.h"

namespace tidecp::findings {

// A team that sends each message as its difference from the one at the same step of the last run.
// A survey after a small change says nearly the same as the last, and so costs next to nothing.
class DeltaTeam final : public Team {
 public:
  // One member's messages of the last run. All members must begin with none together, and again
  // after a run has failed.
  struct Memory {
    std::vector<Bytes> broadcasts;
    std::vector<std::map<size_t, Bytes>> reductions;  // Each by the seat that sent it.
  };

  // It borrows the first two. Only so many bytes of this member's messages are remembered, and the
  // others travel whole.
  DeltaTeam(Team& team, Memory& memory, size_t most_bytes)
      : Team(team.members(), team.seat()), team_(team), memory_(memory), room_(most_bytes) {}
  ~DeltaTeam() override;

  std::vector<Bytes> exchange(std::vector<Bytes> outgoing) override {
    return team_.exchange(std::move(outgoing));
  }
  Bytes reduce(Bytes mine, Merge merge) override;
  Bytes broadcast(Bytes value) override;

 private:
  Team& team_;
  Memory& memory_;
  size_t room_;
  size_t broadcasts_ = 0;
  size_t reductions_ = 0;
};

}  // namespace tidecp::findings
