#pragma once

#include "consensus/state_machine.h"

namespace tidecp::consensus {

struct Options {
  // The nodes that Consensus::found() makes a cluster of. They matter only while the disk is empty.
  // A node that joins later has none.
  std::vector<Member> founders;

  // Where peers reach this node. If the log has another address for it, the leader commits this.
  std::string address;

  // The folders have been moved, and `founders` says where the members are now. See Addresses.
  bool moved = false;

  size_t least_log_bytes = 1 << 20;  // A shorter control log is never worth a snapshot.

  // Takes a disk that shows no damage for sound after a reboot. A cluster then resumes after a
  // power loss with any majority. It is off because a restored snapshot would then lose
  // acknowledged batches, so turn it on only where none is ever restored. See journal/agreement.md.
  bool trusts_rebooted_disks = false;
};

}  // namespace tidecp::consensus
