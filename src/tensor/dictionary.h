#pragma once

#include <memory>
#include <shared_mutex>
#include <span>

#include "base/key.h"
#include "tensor/block.h"
#include "tensor/buffer.h"

namespace tidecp::tensor {

// The keys of one mode by index. Immutable and cheap to copy.
class Labels {
 public:
  Labels() = default;
  explicit Labels(std::vector<Key> keys);

  std::span<const Key> keys() const { return keys_; }

  // Whether one list is known to be a prefix of the other, so that indexes mean the same in both.
  bool agrees_with(const Labels& other) const { return lineage_ == other.lineage_; }

 private:
  friend class Dictionary;

  std::span<const Key> keys_;
  std::shared_ptr<const void> storage_;
  std::shared_ptr<const void> lineage_;
};

// Numbers the keys of one mode in the order in which they first come. It only grows, so every
// snapshot of a store can share it. Thread-safe.
class Dictionary {
 public:
  static constexpr Index kAbsent = ~Index{0};

  Dictionary();

  // Sets indexes[i] to the index of keys[i], or kAbsent.
  void find(std::span<const Key> keys, std::span<Index> indexes) const;

  // Replaces each kAbsent in `indexes` by its key's index, adding the key if it is new.
  void add_absent(std::span<const Key> keys, std::span<Index> indexes);

  // The index of each key, adding those that are new.
  std::vector<Index> add(std::span<const Key> keys);

  Labels labels() const;
  size_t bytes() const;

 private:
  size_t home(Key key) const;
  size_t slot_of(Key key, size_t slot) const;
  void grow();

  mutable std::shared_mutex mutex_;
  std::shared_ptr<Buffer<Key>> keys_;  // Replaced when full, so that Labels keep the old one.
  Buffer<Index> slots_;                // Open addressing, at most half full.
  std::shared_ptr<const void> lineage_;
};

}  // namespace tidecp::tensor
