#pragma once

#include <memory>

#include "consensus/state_machine.h"

namespace tidecp::consensus {

// A durable mark outside the node's folder, so that an old folder does not bring back an old mark.
// Its calls may throw kFull, and must be made without the node's lock.
class Mark {
 public:
  virtual ~Mark() = default;

  virtual bool is_set() const = 0;
  virtual void set(bool value) = 0;
};

struct Options {
  // The nodes that Consensus::found() makes a cluster of. They matter only while the disk is empty.
  // A node that joins later has none.
  std::vector<Member> founders;

  // Where peers reach this node. If the log has another address for it, the leader commits this.
  std::string address;

  std::string url;  // Where clients reach it.

  // The folders have been moved, and `founders` says where the members are now. See Addresses.
  bool moved = false;

  // Otherwise `founders` may be a list of just the members that are left, which skips some ids.
  bool founders_have_their_ids = false;

  // If there is one, it is set before the log names another voter than this node, and cleared once
  // this node is known to be the only one again. Meanwhile only an operator may resume it alone.
  std::shared_ptr<Mark> company;

  size_t least_log_bytes = 1 << 20;  // A shorter control log is never worth a snapshot.
  size_t most_log_bytes = SIZE_MAX;  // A longer one always is. Memory holds up to twice as much.

  // Takes a disk that shows no damage for sound after a reboot. A cluster then resumes after a
  // power loss with any majority. It is off because a restored snapshot would then lose
  // acknowledged batches, so turn it on only where none is ever restored. See journal/agreement.md.
  bool trusts_rebooted_disks = false;
};

}  // namespace tidecp::consensus
