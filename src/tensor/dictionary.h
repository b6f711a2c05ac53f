#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <shared_mutex>
#include <span>

#include "base/key.h"
#include "tensor/block.h"
#include "tensor/labels.h"

namespace tidecp::tensor {

// Numbers the keys of one mode in the order in which they first come. It only grows, so every
// snapshot of a store can share it. Thread-safe.
class Dictionary {
 public:
  static constexpr Index kAbsent = ~Index{0};

  // A hash table of indexes. The bits that an index does not need hold a tag from its key's hash.
  // A bucket is a cache line, which fills from its start and overflows into the next.
  struct Slots {
    static constexpr size_t kBucket = 16;

    Buffer<Index> table;
    Index index_mask = 0;

    Index tag(uint64_t hash) const { return static_cast<Index>(hash) & ~index_mask; }
    size_t home(uint64_t hash) const { return ((hash >> 32) * table.size() >> 32) & -kBucket; }
    size_t after(size_t slot) const { return slot + 1 == table.size() ? 0 : slot + 1; }
    size_t first_free(uint64_t hash) const;
    void prefetch(uint64_t hash) const { __builtin_prefetch(&table[home(hash)]); }
    void insert(uint64_t hash, Index index) { table[first_free(hash)] = tag(hash) | index; }
  };

  Dictionary();

  // Sets indexes[i] to the index of keys[i], or kAbsent.
  void find(std::span<const Key> keys, std::span<Index> indexes) const;

  // Replaces each indexes[i] that is kAbsent by the index of key_at(i), adding that if it is new.
  void add_absent(absl::FunctionRef<Key(size_t i)> key_at, std::span<Index> indexes);

  // The index of each key, adding those that are new.
  std::vector<Index> add(std::span<const Key> keys);

  void reserve(size_t labels);

  Labels labels() const;
  size_t bytes() const;

 private:
  // Each takes at most one group of keys.
  void find_hashed(std::span<const Key> keys, std::span<Index> found) const;
  void find_group(std::span<const Key> keys, std::span<Index> found) const;
  Index search(Key key, uint64_t hash) const;
  void add_new(std::span<const Key> keys, std::span<Index> indexes);
  void make_room(size_t labels);

  mutable std::shared_mutex mutex_;
  Labels labels_;
  Slots slots_;
  Buffer<Index> by_small_key_;  // The indexes of keys below 2^16 again, if there are many such.
};

}  // namespace tidecp::tensor
