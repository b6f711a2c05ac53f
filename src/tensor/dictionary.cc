#include "tensor/dictionary.h"

#include <algorithm>
#include <bit>
#include <mutex>

#include "base/error.h"
#include "tensor/loops.h"

namespace tidecp::tensor {
namespace {

// The seed differs from those of positions, since a node's keys have similar positions.
uint64_t hash_of(Key key) { return hash(key, kMaxModes); }

}  // namespace

Dictionary::Dictionary() : labels_(std::span<const Key>()) { make_room(1); }

size_t Dictionary::home(uint64_t hash) const { return (hash >> 32) * slots_.size() >> 32; }

size_t Dictionary::after(size_t slot) const { return slot + 1 == slots_.size() ? 0 : slot + 1; }

size_t Dictionary::next_tagged(uint64_t hash, size_t slot) const {
  while (slots_[slot] != kAbsent && (slots_[slot] & ~index_mask_) != tag(hash)) slot = after(slot);
  return slot;
}

size_t Dictionary::slot_of(Key key, uint64_t hash, size_t slot) const {
  while (slots_[slot] != kAbsent && labels_[slots_[slot] & index_mask_] != key) {
    slot = next_tagged(hash, after(slot));
  }
  return slot;
}

void Dictionary::find(std::span<const Key> keys, std::span<Index> indexes) const {
  const std::shared_lock lock(mutex_);
  // Each step of a lookup misses the cache, so a group of them takes each step together.
  constexpr size_t kGroup = 64;
  std::array<uint64_t, kGroup> hashes;
  std::array<size_t, kGroup> slots;
  for (size_t first = 0; first < keys.size(); first += kGroup) {
    const auto group = slice(keys, first, kGroup);
    const auto found = slice(indexes, first, group.size());
    for (size_t i = 0; i < group.size(); ++i) {
      hashes[i] = hash_of(group[i]);
      __builtin_prefetch(&slots_[home(hashes[i])]);
    }
    for (size_t i = 0; i < group.size(); ++i) {
      slots[i] = next_tagged(hashes[i], home(hashes[i]));
      found[i] = index_at(slots[i]);
      labels_.prefetch(found[i] == kAbsent ? 0 : found[i]);
    }
    for (const Index index : found) {
      if (index != kAbsent) labels_.prefetch_rest(index);
    }
    for (size_t i = 0; i < group.size(); ++i) {
      found[i] = index_at(slot_of(group[i], hashes[i], slots[i]));
    }
  }
}

void Dictionary::add_absent(std::span<const Key> keys, std::span<Index> indexes) {
  const size_t absent = std::ranges::count(indexes, kAbsent);
  if (absent == 0) return;
  const std::unique_lock lock(mutex_);
  make_room(labels_.size() + absent);
  for (size_t i = 0; i < keys.size(); ++i) {
    if (indexes[i] != kAbsent) continue;
    const uint64_t hash = hash_of(keys[i]);
    const size_t slot = slot_of(keys[i], hash, next_tagged(hash, home(hash)));
    if (slots_[slot] == kAbsent) {
      slots_[slot] = tag(hash) | labels_.size();
      labels_.push_back(keys[i]);
    }
    indexes[i] = index_at(slot);
  }
}

std::vector<Index> Dictionary::add(std::span<const Key> keys) {
  std::vector<Index> indexes(keys.size());
  find(keys, indexes);
  add_absent(keys, indexes);
  return indexes;
}

// A small table stays sparse, which keeps its probes short. A large one is up to four fifths full.
void Dictionary::make_room(size_t labels) {
  constexpr size_t kSmallLabels = size_t{1} << 20;
  const size_t least_slots = labels + labels / 4 + 2 * std::min(labels, kSmallLabels);
  if (least_slots <= slots_.size()) return;
  const size_t slots = least_slots + least_slots / 2;
  check(slots < kAbsent, "a mode has at most 2^31 labels on one node");
  slots_ = Buffer<Index>();
  slots_.assign(slots, kAbsent);
  index_mask_ = std::bit_ceil(slots) - 1;

  std::array<uint64_t, 64> hashes;
  for (size_t first = 0; first < labels_.size(); first += hashes.size()) {
    const size_t size = std::min(hashes.size(), labels_.size() - first);
    for (size_t i = 0; i < size; ++i) {
      hashes[i] = hash_of(labels_[first + i]);
      __builtin_prefetch(&slots_[home(hashes[i])]);
    }
    for (size_t i = 0; i < size; ++i) {
      size_t slot = home(hashes[i]);
      while (slots_[slot] != kAbsent) slot = after(slot);
      slots_[slot] = tag(hashes[i]) | (first + i);
    }
  }
}

Labels Dictionary::labels() const {
  const std::shared_lock lock(mutex_);
  return labels_;
}

size_t Dictionary::bytes() const {
  const std::shared_lock lock(mutex_);
  return labels_.bytes() + slots_.size() * sizeof(Index);
}

}  // namespace tidecp::tensor
