#pragma once

#include <map>

#include "cluster/ledger/ledger.h"

namespace tidecp::intake {

// A writer cannot see what the others are storing. So for a batch that takes more than its own part
// of the room, it first claims the room at the leader. Use it under the node's lock. It lives as
// long as the node.
class Claims {
 public:
  struct Claim {
    static constexpr net::MessageKind kKind = 86;
    static constexpr Lane kLane = Lane::kControl;
    using Reply = bool;

    ledger::BatchId id;
    uint64_t weight = 0;      // 0 withdraws the claim.
    uint64_t most_ahead = 0;  // With more weight on its way, the batch does not fit.
    Version measured = 0;     // The version after which the writer has measured that.
  };

  Claims(net::Rpc& rpc, ledger::Ledger& ledger);

  // Throws kUnavailable if the leader does not answer.
  bool claim(const ledger::BatchId& id, uint64_t weight, uint64_t most_ahead);
  void withdraw(const ledger::BatchId& id);

  // The leader's answer.
  bool grant(const Claim& claim, const ledger::State& state);

 private:
  struct Granted {
    uint64_t weight = 0;
    Time at;
  };

  net::Rpc& rpc_;
  ledger::Ledger& ledger_;
  std::map<ledger::BatchId, Granted> granted_;
};

}  // namespace tidecp::intake
