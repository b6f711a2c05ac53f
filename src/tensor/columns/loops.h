#pragma once

#include <span>
#include <vector>

#include "base/parallel.h"

namespace tidecp::tensor {

// A parallel_for that stays on this thread when it has too few cells to pay for waking others.
inline void parallel_if_large(size_t cells, size_t items,
                              absl::FunctionRef<void(size_t item, int slot)> body) {
  constexpr size_t kWorthThreads = 2048;
  if (cells >= kWorthThreads) return parallel_for(items, body);
  for (size_t item = 0; item < items; ++item) body(item, 0);
}

constexpr size_t divide_up(size_t amount, size_t unit) { return (amount + unit - 1) / unit; }

// The first i from `first` to `last` at which `is_before` fails, without a branch to mispredict.
template <class IsBefore>
size_t first_failing(size_t first, size_t last, IsBefore is_before) {
  if (first == last) return first;
  for (size_t left = last - first; left > 1; left -= left / 2) {
    first += __builtin_unpredictable(is_before(first + left / 2)) ? left / 2 : 0;
  }
  return first + is_before(first);
}

// Calls visit(first, end) for each longest series of equal neighbours.
template <class Item, class Visit>
void for_each_streak(std::span<Item> items, Visit visit) {
  for (size_t first = 0, end = 0; first < items.size(); first = end) {
    while (end < items.size() && items[end] == items[first]) ++end;
    visit(first, end);
  }
}

// The same where equal items are all adjacent, which lets it skip over a long series.
template <class Item, class Visit>
void for_each_group(std::span<Item> items, Visit visit) {
  for (size_t first = 0, end = 0; first < items.size(); first = end) {
    const auto is_same = [&](size_t i) { return items[i] == items[first]; };
    end = is_same(items.size() - 1) ? items.size() : first_failing(first, items.size(), is_same);
    visit(first, end);
  }
}

// At most `size` items from `first` on.
template <class Range>
auto slice(Range&& items, size_t first, size_t size) {
  const std::span all(items);
  return all.subspan(first, std::min(size, all.size() - first));
}

}  // namespace tidecp::tensor
