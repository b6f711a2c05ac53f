#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "tools/ingest/entry.h"

namespace tidecp::ingest {

// How a chain begins, by which a copy of it is found where nothing marks the join.
//
// Real flows do repeat, even in the same order. But a run of different flows that spans two times
// does not come again, so the opening lasts until it is such a run.
class Opening {
 public:
  // Follows the entries that may be a copy. Borrows the opening.
  class Copy {
   public:
    explicit Copy(const Opening& opening) : opening_(opening) {}

    bool goes_on_with(const Entry& entry);
    bool is_whole() const { return found_ == opening_.marks_.size(); }

   private:
    const Opening& opening_;
    absl::flat_hash_map<uint64_t, size_t> seen_;
    size_t found_ = 0;
  };

  // Takes each entry of the chain in turn.
  void add(const Entry& entry);

  uint64_t added() const { return added_; }

  // Whether only a copy can repeat it.
  bool is_unique() const { return spans_times_ && is_varied(); }

  // Whether it has many flows, and has not come back to the first.
  bool shows_no_cycle() const { return is_varied() && !has_come_back_; }

 private:
  static constexpr size_t kVariedFlows = 8;
  static constexpr size_t kMaxEntries = 1 << 16;

  // How often a mark is among the entries of the opening, and among those and the next few.
  struct Times {
    size_t inside = 0;
    size_t near = 0;
  };

  static uint64_t mark_of(const Entry& entry) {
    return entry.own_name.value_or(entry.name) + entry.digest;
  }
  bool is_varied() const { return flows_.size() == kVariedFlows; }

  std::vector<uint64_t> marks_;
  // Empty unless a request of the opening has the place of its reply. In a copy that reply may be
  // known at once, so the request keeps its own place, and the order differs.
  absl::flat_hash_map<uint64_t, Times> shuffled_;
  std::vector<uint64_t> flows_;  // The first that differ.
  uint64_t added_ = 0;
  uint64_t seconds_ = 0;  // Of the first.
  bool spans_times_ = false;
  bool has_come_back_ = false;
};

}  // namespace tidecp::ingest
