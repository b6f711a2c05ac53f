#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <shared_mutex>
#include <span>

#include "base/key.h"
#include "tensor/columns/block.h"
#include "tensor/entries/key_column.h"
#include "tensor/labels/labels.h"

namespace tidecp::tensor {

// Numbers the keys of one mode in the order in which they first come. It only grows, so every
// snapshot of a store can share it. Thread-safe.
class Dictionary {
 public:
  static constexpr Index kAbsent = ~Index{0};

  // A hash table of indexes. For keys with the usual prefix the hash is one to one, and a slot and
  // the number of its bucket hold all of it. So finding such a key takes one cache miss. Any other
  // is compared with the label of its index.
  struct Slots {
    static constexpr uint8_t kExact = 128;

    // It fills from its start, and overflows into the next.
    struct alignas(64) Bucket {
      static constexpr size_t kSlots = 12;

      std::array<Index, kSlots> words;    // An index, under the middle bits of its key's hash.
      std::array<uint8_t, kSlots> marks;  // Its lowest seven bits, and kExact if it tells the key.
      uint32_t used;
    };

    Buffer<Bucket> buckets;
    int index_bits = 0;
    Key prefix;

    uint32_t hash(Key key) const;
    size_t home(uint32_t hash) const { return hash * buckets.size() >> 32; }
    size_t after(size_t bucket) const { return bucket + 1 == buckets.size() ? 0 : bucket + 1; }
    Index tag(uint32_t hash) const { return hash >> 7 << index_bits; }
    void prefetch(uint32_t hash) const { __builtin_prefetch(&buckets[home(hash)]); }
    void insert(Key key, uint32_t hash, Index index);
  };

  Dictionary();

  // Sets indexes[i] to the index of keys[i], or kAbsent.
  void find(std::span<const Key> keys, std::span<Index> indexes) const;
  void find(KeySpan keys, std::span<Index> indexes) const;

  // Replaces each indexes[i] that is kAbsent by the index of key_at(i), adding that if it is new.
  void add_absent(absl::FunctionRef<Key(size_t i)> key_at, std::span<Index> indexes);

  // The index of each key, adding those that are new. The second suits keys that mostly are.
  std::vector<Index> add(std::span<const Key> keys);
  void add_new(std::span<const Key> keys, std::span<Index> indexes);

  void reserve(size_t labels);

  Labels labels() const;
  size_t bytes() const;

 private:
  // Each takes at most one group of keys. A KeySpan has the prefix of the slots.
  void find_keys(std::span<const Key> keys, std::span<Index> found) const;
  void find_group(KeySpan keys, std::span<Index> found) const;
  void find_hashed(KeySpan keys, std::span<Index> found) const;
  Index search(Key key, uint32_t hash) const;
  void make_room(size_t labels);

  mutable std::shared_mutex mutex_;
  Labels labels_;
  Slots slots_;
  Buffer<Index> by_small_key_;  // The indexes of keys below 2^16 again, if there are many such.
};

}  // namespace tidecp::tensor
