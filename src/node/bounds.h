#pragma once

#include "cluster/ledger/ledger.h"

namespace tidecp::node {

// Carries the ledger's bounds on staleness across restarts. They are readings of this machine's
// clock, so a file keeps them until it reboots. Those that a node then lacks, it borrows from its
// peers while they still have them. Use it under the node's lock. It lives as long as the node.
class Bounds {
 public:
  Bounds(net::Rpc& rpc, ledger::Ledger& ledger);

  // Reads the file, and starts the tasks.
  void start();

  // Whether it has had the bounds of all readable versions, or has asked for those it lacks.
  bool is_settled() const { return settled_; }

  // Asks up to `most_peers` for the bound of a version that covers `through`, unless it is known.
  // Returns whether it is known now.
  bool borrow(ledger::StripeNumber through, Duration patience, size_t most_peers = kMaxNodes);

 private:
  void load();
  void save_forever();
  void borrow_forever();
  std::vector<ledger::StripeNumber> wanted() const;

  net::Rpc& rpc_;
  Env& env_;
  ledger::Ledger& ledger_;
  bool settled_ = false;
};

}  // namespace tidecp::node
