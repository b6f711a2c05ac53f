#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/lineage.h"
#include "base/protocol.h"
#include "base/types.h"

namespace tidecp::consensus {

struct Member {
  NodeId id = 0;
  std::string address;
  bool voter = true;  // Otherwise a learner, which gets the log and counts for nothing.

  // The index of the entry that gave this seat to its present disk. Only the leader sets it.
  Incarnation incarnation = 0;

  friend bool operator==(const Member&, const Member&) = default;
};

// What all the founders of a cluster said at its founding.
struct Founders {
  uint32_t protocol = 0;     // The newest that all speak.
  int64_t wall_seconds = 0;  // On their middle clock.
};

// What the control log drives. Every node makes the same calls in the order of their indexes, which
// have gaps, except that restore() may stand in for any prefix. Each boot starts from an empty
// state. Calls come under the node's lock, and must not wait.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  virtual void apply(uint64_t index, BytesView record) = 0;

  // Each committed configuration, the first included, in order of id. It also follows restore().
  virtual void set_members(uint64_t index, const std::vector<Member>& members) = 0;

  // The cluster's ids, after each new one and after restore().
  virtual void set_lineage(const Lineage& /*ids*/) {}

  // Releases up to 0.4.0 did not log a move. In a log of theirs, this is where that member last
  // said that it serves clients. Otherwise it is empty.
  virtual std::string unlogged_url_of(NodeId /*member*/) const { return {}; }

  // The first record of a resumed history, made on the node with the best log at the time that
  // most of those present tell. Throws kUnavailable if it is too early for one.
  virtual Bytes resumption(int64_t /*wall_seconds*/) { return {}; }

  // The function gives the state as it is now. It is called once, without the lock.
  virtual std::function<Bytes()> snapshot() = 0;

  // Replaces the whole state.
  virtual void restore(uint64_t index, BytesView snapshot) = 0;
};

}  // namespace tidecp::consensus
