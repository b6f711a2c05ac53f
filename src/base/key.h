#pragma once

#include <compare>
#include <cstdint>
#include <utility>

namespace tidecp {

// An opaque label in one mode. Only flows/ knows that some are addresses and some are hours.
struct Key {
  uint64_t high = 0;
  uint64_t low = 0;

  friend auto operator<=>(const Key&, const Key&) = default;
};

// A bijection on 64 bits in which every input bit affects every output bit.
constexpr uint64_t mix(uint64_t x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

// Part of the stored formats: positions and batch digests derive from it.
constexpr uint64_t hash(Key key, uint64_t seed = 0) {
  return mix(key.low ^ mix(key.high + 0x9e3779b97f4a7c15 * (seed + 1)));
}

template <class H>
H AbslHashValue(H state, const Key& key) {
  return H::combine(std::move(state), key.high, key.low);
}

// Cells and rows lie on one line of positions, and a tile is a range of that line. The upper half
// of a cell's position comes from its first mode, so a source's cells are adjacent and lie with its
// row. The lower half comes from the other modes, so a cut can fall inside a heavy slice.
using Position = uint64_t;

inline constexpr Position kSliceMask = 0xffffffff00000000;

constexpr Position row_position(int mode, Key key) { return hash(key, mode) & kSliceMask; }

// Which cells share a position, and so cannot be parted. Stored tiles depend on it, so it never
// changes once a tensor has a cell.
enum class Atom : uint8_t {
  kFibre,    // All that differ only in the last mode. Findings rely on that.
  kSegment,  // Those of them whose last labels have the same segment_of().
};

// Neighbours stay together, since they are packed and multiplied more cheaply so.
constexpr Key segment_of(Key last) { return {last.high, last.low / 16}; }

// `key_of(mode)` gives the cell's key in that mode.
template <class KeyOf>
constexpr Position cell_position(int modes, Atom atom, KeyOf key_of) {
  uint64_t fiber = 0;
  for (int mode = 1; mode < modes - 1; ++mode) fiber = hash(key_of(mode), fiber);
  if (atom == Atom::kSegment) fiber = hash(segment_of(key_of(modes - 1)), fiber);
  return row_position(0, key_of(0)) | (fiber & ~kSliceMask);
}

// Positions from `first` to `last`, both included.
struct Range {
  Position first = 0;
  Position last = ~Position{0};

  bool contains(Position position) const { return first <= position && position <= last; }
  friend auto operator<=>(const Range&, const Range&) = default;
};

// The positions of a source's cells.
constexpr Range slice_of(Key source) {
  return {row_position(0, source), row_position(0, source) | ~kSliceMask};
}

// What a round leaves of the count of entries that arrived in a range. One that got nothing cools
// fast, so that the pieces of a source that has stopped do not look hot.
constexpr double arrival_decay(bool got_entries) { return got_entries ? 0.95 : 0.25; }

// Of ranges that have a position in common.
constexpr Range overlap(Range a, Range b) {
  return {a.first > b.first ? a.first : b.first, a.last < b.last ? a.last : b.last};
}

}  // namespace tidecp
