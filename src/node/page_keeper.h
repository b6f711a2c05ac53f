#pragma once

#include "node/options.h"

namespace tidecp::node {

// Tells the allocator how long to keep freed pages, and whether to use large ones. Pages that wait
// to be reused save most page faults. But they must not take a node to its limit, and the kernel
// fills the gaps in large pages even while a node is idle. It borrows the options.
class PageKeeper {
 public:
  explicit PageKeeper(const Options& options) : options_(options) {}

  // Returns whether the node had been idle.
  bool note_work(Time now);

  void steer(Time now, uint64_t resident_bytes);

 private:
  bool has_stray_pages(uint64_t resident_bytes) const;

  const Options& options_;
  std::optional<Duration> page_life_;
  bool uses_large_pages_ = true;
  uint64_t peak_bytes_ = 0;
  Time near_limit_until_;
  Time worked_at_;
};

}  // namespace tidecp::node
