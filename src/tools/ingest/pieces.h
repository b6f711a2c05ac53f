#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

#include "tools/ingest/entry.h"

namespace tidecp::ingest {

// Finds the new files that were cut from the middle of a log which was sent, such as the output of
// `tail`. Receipts cannot show that, but the log itself can, while it is compared with them.
class Pieces {
 public:
  // The names of a file's first entries.
  using Opening = std::vector<uint64_t>;
  static constexpr size_t kOpeningEntries = 8;

  // Goes through the sent entries of one log. Several may run at once. Borrows `pieces`.
  class Watch {
   public:
    explicit Watch(const Pieces& pieces) : pieces_(pieces) {}

    void see(uint64_t name);

   private:
    const Pieces& pieces_;
    std::vector<uint64_t> recent_;  // The last names seen.
  };

  // These two may not be called while a Watch is at work.
  void look_for(std::span<const Entry> entries);
  void stop_looking() { by_last_name_.clear(); }

  // Whether a watch has seen the opening that begins with `name`.
  bool was_found(uint64_t name) const;

 private:
  absl::flat_hash_map<uint64_t, std::vector<Opening>> by_last_name_;
  mutable std::mutex mutex_;
  mutable absl::flat_hash_set<uint64_t> found_;
};

}  // namespace tidecp::ingest
