#pragma once

#include <span>
#include <vector>

#include "base/key.h"
#include "base/types.h"

namespace tidecp::findings {

// The keys from `first` to `last`, both included.
struct KeyRange {
  Key first;
  Key last;

  friend auto operator<=>(const KeyRange&, const KeyRange&) = default;
};

// A set of keys, packed into a few bytes for each range of adjacent ones. Control records store it.
struct KeySet {
  Bytes packed;
  bool is_exact = true;  // Otherwise it also holds the keys of some gaps.

  // `keys` ascend. With too many ranges, the narrowest gaps are filled.
  static KeySet of(std::span<const Key> keys);

  std::vector<KeyRange> ranges() const;  // Ascending.
  bool contains(Key key) const;

  bool operator==(const KeySet&) const = default;
};

// Sorts keys, and leaves each once.
void make_distinct(std::vector<Key>& keys);

}  // namespace tidecp::findings
