#pragma once

#include "node/presence.h"

namespace tidecp::node {

// Makes a request wait until this node can serve it. Each wait throws kUnavailable if that takes
// more than kPatience. Use it under the node's lock. It borrows all that it is given.
class Readiness {
 public:
  static constexpr Duration kPatience = 3s;

  Readiness(Env& env, ledger::Ledger& ledger, const Presence& presence, NodeId self)
      : env_(env), ledger_(ledger), presence_(presence), self_(self) {}

  void await_arrival();  // The node has caught up with the cluster.
  void await_quorum();   // The cluster also has a leader.
  void await_intake();   // The node also takes batches.

  // Throws kUnavailable until the cluster has reached that level. `feature` is a plural noun.
  void insist_on_upgrade(std::string_view feature, uint32_t level) const;

  void refuse_if_restoring() const;  // Throws kBusy while a backup is being uploaded.

  bool is_ready() const;

 private:
  const char* hindrance() const;

  Env& env_;
  ledger::Ledger& ledger_;
  const Presence& presence_;
  const NodeId self_;
};

}  // namespace tidecp::node
