#pragma once

#include <span>
#include <vector>

#include "base/key.h"
#include "base/wire.h"
#include "tensor/columns/buffer.h"

namespace tidecp::tensor {

// Most keys of a mode differ only in their lowest 32 bits, as IPv4 hosts, ports and times do. The
// rest of a key is its *prefix*.
constexpr Key prefix_of(Key key) { return {key.high, key.low >> 32 << 32}; }

// The prefix that most of these keys seem to have.
Key usual_prefix(std::span<const Key> keys);

// A view of some adjacent keys of a KeyColumn.
struct KeySpan {
  Key prefix;
  std::span<const uint32_t> lows;
  std::span<const uint32_t> places;  // Less `first`, those of the `others` in `lows`.
  std::span<const Key> others;
  uint32_t first = 0;

  size_t size() const { return lows.size(); }
  KeySpan slice(size_t start, size_t most) const;

  // It searches the others. The second is right only for a key that is not one of them.
  Key operator[](size_t i) const;
  Key usual_key(size_t i) const { return {prefix.high, prefix.low | lows[i]}; }

  void copy_to(Key* keys) const;

  // As hash_keys() and chain_hashes(), in half of the time.
  void hash(uint64_t seed, uint64_t* hashes) const;
  void chain(uint64_t* hashes) const;

  // Calls visit(key, first, end) for series of equal neighbours, which need not be the longest.
  template <class Visit>
  void for_each_streak(Visit visit) const {
    for (size_t i = 0, other = 0; i < size();) {
      const size_t stop = other < places.size() ? places[other] - first : size();
      const size_t start = i++;
      while (i < stop && lows[i] == lows[start]) ++i;
      visit(start == stop ? others[other++] : usual_key(start), start, i);
    }
  }

  // The least key and the greatest. There must be some.
  std::pair<Key, Key> bounds() const;
};

// A list of keys, in a quarter of their room if most have one prefix.
struct KeyColumn {
  Key prefix;
  Buffer<uint32_t> lows;    // Of every key.
  Buffer<uint32_t> places;  // Ascending, of the keys that may have another prefix.
  Buffer<Key> others;       // Those keys.

  KeyColumn() = default;
  explicit KeyColumn(std::span<const Key> keys) : prefix(usual_prefix(keys)) { append(keys); }

  size_t size() const { return lows.size(); }
  KeySpan all() const { return {prefix, lows, places, others}; }
  std::vector<Key> to_vector() const;

  // Neither changes the prefix.
  void append(std::span<const Key> keys);
  void append(const KeyColumn& more);

  // The wire form omits the size.
  void write_keys(wire::Writer& writer) const;
  static KeyColumn read_keys(wire::Reader& reader, size_t size);
};

}  // namespace tidecp::tensor
