#pragma once

#include <map>

#include "base/wire.h"
#include "env/env.h"

namespace tidecp::net {

// Holds small messages for a moment, so that all those for one peer leave as one. Use it under the
// node's lock. It outlives the node's tasks.
class Pool {
 public:
  // Takes the messages for one peer in their order, each encoded as Bytes.
  using Send = std::function<void(NodeId to, Lane lane, BytesView messages)>;

  // With no `hold`, they leave once the task that added them has let go of the lock.
  Pool(Env& env, Duration hold, Send send) : env_(env), hold_(hold), send_(std::move(send)) {}

  void add(NodeId to, Lane lane, BytesView message);

 private:
  void flush();

  Env& env_;
  const Duration hold_;
  const Send send_;
  std::map<std::pair<NodeId, Lane>, Bytes> held_;
};

}  // namespace tidecp::net
