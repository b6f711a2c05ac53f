#pragma once

#include <map>
#include <memory>

#include "env/env.h"
#include "factors/rows.h"

namespace tidecp::versions {

// Caches the rows of old versions on disk, so that they cost a bounded amount of memory however
// many there are. Each file is a patch on an earlier one of the same owner, or stands alone. The
// files are never synced, and mean nothing after a restart. Use it under the node's lock.
class Archive {
 public:
  struct Policy {
    uint64_t memory_bytes = 1ULL << 30;  // For rows that were read back, or that found no room.
    size_t least_in_memory = 2;  // A node's own rows and its neighbour's, whatever the size.
    Duration idle_life = 30s;
    size_t longest_chain = 16;  // Of files that one load reads.
  };

  // Its file goes once nothing refers to it.
  struct Entry;

  Archive(Env& env, Policy policy);

  // Only one task may call these two. Without room on the disk, this cache gives way to ingest: the
  // files are removed, and only the rows that fit in memory are kept.
  std::shared_ptr<Entry> add(NodeId owner, const factors::Rows& rows, bool disk_has_room);
  void tidy(bool disk_has_room);

  // For rows that can be had again. They get no file, and stay while they fit in memory. Any task
  // may call it, and it never waits.
  std::shared_ptr<Entry> cache(const factors::Rows& rows) { return add(0, rows, false); }

  // Throws kGone if the rows were given up or are damaged, and kUnavailable if the disk fails.
  factors::Rows load(const std::shared_ptr<Entry>& entry);

 private:
  struct Base {
    std::weak_ptr<Entry> entry;
    factors::Rows rows;
  };

  void write(Entry& entry, const Base& base);
  factors::Rows read(const Entry& entry);
  void trim();
  std::vector<std::shared_ptr<Entry>> entries() const;

  Env& env_;
  const Policy policy_;
  std::unique_ptr<Signal> loaded_;
  bool loading_ = false;
  uint64_t next_number_ = 0;
  std::map<uint64_t, std::weak_ptr<Entry>> entries_;  // By the number of the file.
  std::map<NodeId, Base> bases_;                      // The last that was written for each owner.
  bool has_litter_ = true;                            // Files that no entry needs may be there.
};

}  // namespace tidecp::versions
