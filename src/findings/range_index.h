#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "findings/key_set.h"

namespace tidecp::findings {

// Values under ranges of keys, which may overlap. If they nest, as networks do, a look-up costs a
// binary search and a step for each level.
template <class T>
class RangeIndex {
 public:
  RangeIndex() = default;

  template <class Source>
  explicit RangeIndex(const std::map<KeyRange, Source>& sources) {
    for (const auto& [range, source] : sources) {
      size_t outer = items_.size();
      while (outer > 0 && items_[outer - 1].range.last < range.first)
        outer = items_[outer - 1].outer;
      items_.push_back({range, outer, T(source)});
    }
  }

  // Whether test(value) holds for some range that has the key.
  template <class Test>
  bool any_at(Key key, Test test) const {
    const auto first_of = [](const Item& it) { return it.range.first; };
    size_t place = std::ranges::upper_bound(items_, key, {}, first_of) - items_.begin();
    for (; place > 0; place = items_[place - 1].outer) {
      const Item& item = items_[place - 1];
      if (key <= item.range.last && test(item.value)) return true;
    }
    return false;
  }

 private:
  struct Item {
    KeyRange range;
    size_t outer = 0;  // The nearest earlier item that reaches this one, counted from 1, or 0.
    T value;
  };

  std::vector<Item> items_;  // Ascending.
};

}  // namespace tidecp::findings
