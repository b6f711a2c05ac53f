#pragma once

#include <array>

#include "consensus/log.h"
#include "env/env.h"

namespace tidecp::consensus {

// The control log on disk. One task at a time may use it, under the node's lock.
//
// Two files take turns. Each holds a snapshot and then updates, as frames whose checksums form a
// chain. A new snapshot overwrites the other file, so nothing is ever renamed and the room that was
// reserved is never given back. Reading stops at the first bad frame: a torn write was never
// acknowledged, and any other damage makes this an old disk, which the protocol allows for.
class Storage {
 public:
  explicit Storage(Env& env) : env_(env) {}

  // Call it first. What it returns is durable. Throws kInvalid for a format that it does not know.
  Write load();

  // Durable on return. The first write must have a snapshot. After kFull it may be tried again.
  void write(const Write& write);

 private:
  void start_file(const Write& write);
  void reserve(uint64_t size);

  Env& env_;
  std::array<std::shared_ptr<File>, 2> files_;
  size_t current_ = 1;
  uint64_t generation_ = 0;
  uint64_t end_ = 0;
  uint64_t chain_ = 0;
  uint64_t reserved_ = 0;
};

}  // namespace tidecp::consensus
