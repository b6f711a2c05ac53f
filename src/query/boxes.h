#pragma once

#include <absl/container/flat_hash_map.h>

#include "query/query.h"

namespace tidecp::query {

// Finds the boxes that hold a cell. Each is filed under the keys of its narrower one of the first
// two modes. It borrows them, and is immutable.
class BoxIndex {
 public:
  explicit BoxIndex(std::span<const Box> boxes);

  // Calls visit(place) for each.
  void for_each_holding(std::span<const Key> cell, auto visit) const {
    const auto try_all = [&](const Places& places) {
      for (const uint32_t place : places) {
        if (holds(boxes_[place], cell)) visit(place);
      }
    };
    try_all(wide_);
    for (size_t mode = 0; mode < by_key_.size(); ++mode) {
      const auto found = by_key_[mode].find(cell[mode]);
      if (found != by_key_[mode].end()) try_all(found->second);
    }
  }

  bool any_holds(std::span<const Key> cell) const {
    bool any = false;
    for_each_holding(cell, [&](uint32_t) { any = true; });
    return any;
  }

 private:
  using Places = std::vector<uint32_t>;

  static bool holds(const Box& box, std::span<const Key> cell);

  std::span<const Box> boxes_;
  std::array<absl::flat_hash_map<Key, Places>, 2> by_key_;
  Places wide_;  // Those with too many keys in both modes.
};

// Narrows a query to the cells of these boxes.
void keep_to(std::vector<Box> boxes, int modes, Query& query);

}  // namespace tidecp::query
