#pragma once

#include <absl/container/flat_hash_map.h>

#include "consensus/driver.h"

namespace tidecp::consensus {

// Takes records to the leader. A request is repeated until it is answered, so that a broken
// connection costs a moment and not the caller's whole deadline, and the leader appends it once.
// Use it under the node's lock. It must live as long as the node.
class Forwarder {
 public:
  Forwarder(net::Rpc& rpc, Driver& driver);

  // Returns where the record was appended, which does not mean that it will commit. Throws
  // kUnavailable if no answer comes before the deadline or the end of the leader's term.
  EntryId forward(NodeId leader, Bytes packed, Time deadline);

 private:
  struct Request;

  Index append_once(Request request);

  net::Rpc& rpc_;
  Driver& driver_;

  // The latest requests that this node appended as leader. It has forgotten those up to an index.
  absl::flat_hash_map<uint64_t, Index> appended_;
  std::deque<uint64_t> order_;
  Index forgotten_ = 0;
};

}  // namespace tidecp::consensus
