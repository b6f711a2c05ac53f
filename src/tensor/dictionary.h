#pragma once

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
  Index tag(uint64_t hash) const { return static_cast<Index>(hash) & ~index_mask_; }
  Index index_at(size_t slot) const {
    return slots_[slot] == kAbsent ? kAbsent : slots_[slot] & index_mask_;
  }
  size_t home(uint64_t hash) const;
  size_t after(size_t slot) const;

  // Both stop at a free slot. The second starts from what the first found.
  size_t next_tagged(uint64_t hash, size_t slot) const;
  size_t slot_of(Key key, uint64_t hash, size_t slot) const;

  void make_room(size_t labels);

  mutable std::shared_mutex mutex_;
  Labels labels_;
  Buffer<Index> slots_;  // Open addressing. The bits that an index does not need hold a tag.
  Index index_mask_ = 0;
};

}  // namespace tidecp::tensor
