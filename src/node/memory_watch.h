#pragma once

#include "cluster/leader/report.h"
#include "engine/worker.h"
#include "intake/headroom.h"
#include "intake/intake.h"
#include "node/options.h"

namespace tidecp::node {

// Keeps this node within its memory limit, by telling its intake how much may be accepted. Use it
// under the node's lock. It borrows all that it is given.
class MemoryWatch {
 public:
  MemoryWatch(const engine::Site& site, const engine::Worker& worker, intake::Intake& intake,
              const Options& options);

  // Takes a sample, and returns what the leader should be told. Call it a few times a second.
  leader::Memory look();

  uint64_t needed_bytes() const { return headroom_.needed_bytes(); }

 private:
  intake::MemorySample sample() const;
  void steer_allocator(const intake::MemorySample& now);

  const engine::Site& site_;
  const engine::Worker& worker_;
  intake::Intake& intake_;
  const Options& options_;
  intake::Headroom headroom_;
  std::optional<Time> thrifty_until_;
};

}  // namespace tidecp::node
