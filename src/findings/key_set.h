#pragma once

#include <absl/numeric/int128.h>

#include <algorithm>
#include <span>
#include <vector>

#include "base/key.h"
#include "base/types.h"
#include "flows/network.h"

namespace tidecp::findings {

using flows::KeyRange;

inline absl::uint128 number_of(Key key) { return absl::MakeUint128(key.high, key.low); }
inline Key key_of(absl::uint128 it) { return {absl::Uint128High64(it), absl::Uint128Low64(it)}; }

// The keys in their order, with each stretch of consecutive ones as a range.
std::vector<KeyRange> runs_of(std::span<const Key> keys);

// The first keys of these ranges, `most` at most.
std::vector<Key> keys_of(std::span<const KeyRange> ranges, size_t most);

// A set of keys, packed into a few bytes for each range of adjacent ones. Details store it.
struct KeySet {
  Bytes packed;
  bool is_exact = true;  // Otherwise it also holds the keys of some gaps.

  // The keys ascend, and so do the ranges. If there are too many, the narrowest gaps are filled.
  static KeySet of(std::span<const Key> keys);
  static KeySet of(std::span<const KeyRange> ranges, size_t most_ranges);

  std::vector<KeyRange> ranges() const;  // Ascending.

  bool operator==(const KeySet&) const = default;
};

// Sorts keys, and leaves each once.
template <class Item>
void make_distinct(std::vector<Item>& items) {
  std::ranges::sort(items);
  items.erase(std::unique(items.begin(), items.end()), items.end());
}

}  // namespace tidecp::findings
