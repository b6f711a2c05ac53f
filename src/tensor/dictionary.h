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

  // A hash table of indexes. A bucket is a cache line, which fills from its start and overflows
  // into the next. The bits of a slot that its index does not need hold a *tag*, from its key's
  // print.
  //
  // A *print* has 48 bits. For a key that has no more, as IPv4 hosts do, it is a bijection, and the
  // bucket and the tag fix all of it. So most lookups need not read the key, which would be a
  // second cache miss. The flag marks the slots whose key is longer, or has overflowed.
  struct Slots {
    static constexpr size_t kBucket = 8;
    static constexpr uint64_t kFlag = uint64_t{1} << 63;
    static constexpr uint64_t kFree = ~uint64_t{0};

    Buffer<uint64_t> table;
    int index_bits = 0;

    // Here the print of a longer key has the flag.
    uint64_t tag(uint64_t print) const { return (print << index_bits & ~kFlag) | (print & kFlag); }
    size_t home(uint64_t print) const {
      return (static_cast<uint32_t>(print >> 16) * table.size() >> 32) & -kBucket;
    }
    size_t after(size_t slot) const { return slot + 1 == table.size() ? 0 : slot + 1; }
    void prefetch(uint64_t print) const { __builtin_prefetch(&table[home(print)]); }
    void insert(uint64_t print, Index index);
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
  Index search(Key key, uint64_t print) const;
  void add_new(std::span<const Key> keys, std::span<Index> indexes);
  void make_room(size_t labels);

  mutable std::shared_mutex mutex_;
  Labels labels_;
  Slots slots_;
};

}  // namespace tidecp::tensor
