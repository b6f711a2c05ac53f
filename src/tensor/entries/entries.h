#pragma once

#include <absl/functional/function_ref.h>

#include <bit>
#include <cmath>
#include <initializer_list>
#include <span>
#include <vector>

#include "base/key.h"
#include "base/wire.h"

namespace tidecp::tensor {

// Counts to add to cells, in any order, repeats allowed. It is what the log stores and what is
// routed between nodes. All columns have the same length, and counts are finite.
struct Entries {
  std::vector<std::vector<Key>> keys;  // keys[mode][i]
  std::vector<double> counts;

  Entries() = default;
  explicit Entries(int modes) : keys(modes) {}

  int modes() const { return static_cast<int>(keys.size()); }
  size_t size() const { return counts.size(); }
  bool empty() const { return counts.empty(); }
  void reserve(size_t entries);

  // Entries with no modes yet take those of what is first appended.
  void append(std::span<const Key> cell, double count) {
    if (keys.empty()) keys.resize(cell.size());
    check(cell.size() == keys.size(), "a cell has a key for each mode");
    for (size_t mode = 0; mode < cell.size(); ++mode) keys[mode].push_back(cell[mode]);
    counts.push_back(count);
  }
  void append(std::initializer_list<Key> cell, double count) { append(std::span(cell), count); }
  void append(const Entries& more);

  Position position(size_t i, Atom atom) const {
    return cell_position(modes(), atom, [&](int mode) { return keys[mode][i]; });
  }

  // Leaves out those whose key in the last mode is before `first` or after `last`.
  void keep_times(Key first, Key last = {~uint64_t{0}, ~uint64_t{0}});

  // Deals the entries into `parts` lists, in order. An entry whose part is `parts` or more is
  // left out.
  std::vector<Entries> scatter(size_t parts, Atom atom,
                               absl::FunctionRef<size_t(Position)> part_of) const;

  // The sum of cell_digest() over the entries, modulo 2^64. So order does not matter, the digests
  // of batches add up, and whole counts may be split or summed.
  uint64_t digest() const;

  void write(wire::Writer& writer) const;
  static Entries read(wire::Reader& reader);

  bool operator==(const Entries&) const = default;
};

// A cell's name is the sum of these over its modes.
constexpr uint64_t digest_term(size_t mode, Key key) { return hash(key, mode); }

// Linear in the count while that is a whole number.
inline uint64_t cell_digest(uint64_t name, double count) {
  const auto whole = static_cast<int64_t>(std::abs(count) < 0x1p63 ? count : 0);
  const bool is_whole = static_cast<double>(whole) == count;
  return (mix(name) | 1) * (is_whole ? whole : mix(std::bit_cast<uint64_t>(count)));
}

// The keys in the first mode of encoded Entries, without reading the rest.
std::vector<Key> read_sources(BytesView encoded);

// The wire form of one column of keys.
void write_keys(wire::Writer& writer, std::span<const Key> keys);
std::vector<Key> read_keys(wire::Reader& reader);

}  // namespace tidecp::tensor
