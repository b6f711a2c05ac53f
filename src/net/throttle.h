#pragma once

#include "env/env.h"

namespace tidecp::net {

// Bounds how fast a node's background work sends. Lanes share the machines' links, so a job that
// fills those would make every hop of a round wait. Use it under the node's lock.
class Throttle {
 public:
  explicit Throttle(Env& env) : env_(env), changed_(env.make_signal()) {}

  // The limit lapses at that time, so that nothing is slowed for rounds that have stopped.
  void limit(double bytes_per_second, Time until);
  void lift() { limit(0, Time::min()); }
  bool is_limited() const { return env_.now() < until_; }

  // Waits for the turn of so many bytes.
  void take(size_t bytes);

  uint64_t waits() const { return waits_; }

 private:
  Env& env_;
  const std::unique_ptr<Signal> changed_;
  double bytes_per_second_ = 0;
  Time until_ = Time::min();
  Time free_at_ = Time::min();
  uint64_t waits_ = 0;
};

}  // namespace tidecp::net
