#pragma once

#include "ledger/ledger.h"

namespace tidecp::leader {

// Finds the members that this node cannot exchange messages with. Every pair is probed, so it rests
// in a cluster of more than kMostProbedNodes. Use it under the lock. It lives as long as the node.
class Prober {
 public:
  Prober(net::Rpc& rpc, const ledger::Ledger& ledger);
  void start();

  // In ascending order.
  std::vector<NodeId> unreachable() const;

 private:
  void probe_forever();

  net::Rpc& rpc_;
  const ledger::Ledger& ledger_;
  std::map<NodeId, int> unanswered_;
};

}  // namespace tidecp::leader
