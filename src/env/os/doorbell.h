#pragma once

#include <thread>

#include "env/os/listener.h"
#include "env/os/real_env.h"

namespace tidecp::os {

// Holds the peer port of a node that does not know its id, as after the loss of its disk. Members
// that call there say whom they want. They are turned away, and call again.
class Doorbell {
 public:
  // `options.self` is ignored. Throws as a Listener does.
  explicit Doorbell(const Options& options);
  ~Doorbell();

  // The id that the latest caller asked for.
  std::optional<NodeId> wanted() const;

 private:
  Identity identity_;
  LaneContexts contexts_;
  Listener listener_;
  std::atomic<NodeId> wanted_ = kUnknownNode;
  std::vector<std::jthread> threads_;
};

}  // namespace tidecp::os
