#include "tensor/dictionary.h"

#include <mutex>

#include "base/error.h"
#include "tensor/loops.h"

namespace tidecp::tensor {

Labels::Labels(std::vector<Key> keys) {
  const auto storage = std::make_shared<const std::vector<Key>>(std::move(keys));
  keys_ = *storage;
  storage_ = lineage_ = storage;
}

Dictionary::Dictionary()
    : keys_(std::make_shared<Buffer<Key>>()),
      slots_(2, kAbsent),
      lineage_(std::make_shared<char>()) {
  keys_->reserve(1);
}

// The seed differs from those of positions, since a node's keys have similar positions.
size_t Dictionary::home(Key key) const { return hash(key, kMaxModes) & (slots_.size() - 1); }

size_t Dictionary::slot_of(Key key, size_t slot) const {
  const Key* keys = keys_->data();
  while (slots_[slot] != kAbsent && keys[slots_[slot]] != key) {
    slot = (slot + 1) & (slots_.size() - 1);
  }
  return slot;
}

void Dictionary::find(std::span<const Key> keys, std::span<Index> indexes) const {
  const std::shared_lock lock(mutex_);
  // A lookup misses the cache twice, so a group of them takes each step together.
  std::array<size_t, 64> homes;
  for (size_t first = 0; first < keys.size(); first += homes.size()) {
    const auto group = slice(keys, first, homes.size());
    for (size_t i = 0; i < group.size(); ++i) {
      homes[i] = home(group[i]);
      __builtin_prefetch(&slots_[homes[i]]);
    }
    for (size_t i = 0; i < group.size(); ++i) {
      const Index index = slots_[homes[i]];
      __builtin_prefetch(keys_->data() + (index == kAbsent ? 0 : index));
    }
    for (size_t i = 0; i < group.size(); ++i) {
      indexes[first + i] = slots_[slot_of(group[i], homes[i])];
    }
  }
}

void Dictionary::add_absent(std::span<const Key> keys, std::span<Index> indexes) {
  const std::unique_lock lock(mutex_);
  for (size_t i = 0; i < keys.size(); ++i) {
    if (indexes[i] != kAbsent) continue;
    if (keys_->size() == slots_.size() / 2) grow();
    Index& slot = slots_[slot_of(keys[i], home(keys[i]))];
    if (slot == kAbsent) {
      slot = keys_->size();
      keys_->push_back(keys[i]);
    }
    indexes[i] = slot;
  }
}

std::vector<Index> Dictionary::add(std::span<const Key> keys) {
  std::vector<Index> indexes(keys.size());
  find(keys, indexes);
  add_absent(keys, indexes);
  return indexes;
}

void Dictionary::grow() {
  check(slots_.size() < kAbsent, "a mode has at most 2^31 labels on one node");
  auto keys = std::make_shared<Buffer<Key>>();
  keys->reserve(slots_.size());
  keys->assign(keys_->begin(), keys_->end());
  keys_ = std::move(keys);
  slots_.assign(2 * slots_.size(), kAbsent);
  constexpr size_t kAhead = 32;
  for (size_t index = 0; index < keys_->size(); ++index) {
    if (index + kAhead < keys_->size()) __builtin_prefetch(&slots_[home((*keys_)[index + kAhead])]);
    size_t slot = home((*keys_)[index]);
    while (slots_[slot] != kAbsent) slot = (slot + 1) & (slots_.size() - 1);
    slots_[slot] = index;
  }
}

Labels Dictionary::labels() const {
  const std::shared_lock lock(mutex_);
  Labels labels;
  labels.keys_ = *keys_;
  labels.storage_ = keys_;
  labels.lineage_ = lineage_;
  return labels;
}

size_t Dictionary::bytes() const {
  const std::shared_lock lock(mutex_);
  return keys_->size() * sizeof(Key) + slots_.size() * sizeof(Index);
}

}  // namespace tidecp::tensor
