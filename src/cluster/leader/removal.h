#pragma once

#include "cluster/leader/report.h"
#include "cluster/ledger/ledger.h"

namespace tidecp::leader {

// Whether the workers that stay have the memory for the tiles of `node`, as far as they can tell.
bool have_room_without(NodeId node, const ledger::State& state, const Reports& reports);

// Whether some rows of a version that is readable, and not pinned, are on `node` and no other
// worker.
bool has_last_copy(NodeId node, const ledger::State& state);

// Only the leader has the reports, so any node asks it that. Use it under the node's lock. It
// borrows what it is given, and lives as long as the node.
class RemovalCheck {
 public:
  RemovalCheck(net::Rpc& rpc, ledger::Ledger& ledger, const Reports& reports);

  // Throws kConflict if they have not, or lack the disk, since a removal cannot be taken back.
  void insist_on_room_without(NodeId node);

 private:
  net::Rpc& rpc_;
  ledger::Ledger& ledger_;
};

}  // namespace tidecp::leader
