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
  MemoryWatch(const engine::Site& site, engine::Worker& worker, intake::Intake& intake,
              const Options& options);

  // Recalls what the last boot had learnt, and from then on keeps that for the next.
  void start();

  // Takes a sample, and returns what the leader should be told. Call it a few times a second.
  leader::Memory look();

  uint64_t needed_bytes() const { return headroom_.needed_bytes(); }

  // See leader::Report.
  uint32_t fewest_workers() const { return fewest_workers_; }
  leader::Footprint footprint() const { return footprint_; }
  bool takes_smaller_batches() const;
  bool awaits_refresh() const { return headroom_.awaits_refresh(); }
  bool lacks_room_to_refresh() const { return headroom_.lacks_room_to_refresh(); }

  // Makes the node count as busy, so that the allocator keeps freed pages for a while.
  void note_work();

 private:
  intake::MemorySample sample() const;
  uint64_t stored_entries() const;
  void note_fewest_workers(bool recovering);
  void note_footprint(bool recovering);
  bool has_stray_pages(uint64_t resident_bytes) const;
  void steer_allocator(const intake::MemorySample& now);

  const engine::Site& site_;
  engine::Worker& worker_;
  intake::Intake& intake_;
  const Options& options_;
  intake::Headroom headroom_;
  uint32_t fewest_workers_ = 0;
  leader::Footprint footprint_;
  std::optional<Duration> page_life_;
  bool uses_large_pages_ = true;
  uint64_t peak_bytes_ = 0;
  Time near_limit_until_;
  std::pair<uint64_t, Time> worked_;  // The entries that it had applied when it last worked.
};

}  // namespace tidecp::node
