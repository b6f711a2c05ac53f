#include "tensor/labels/labels.h"

#include <algorithm>

namespace tidecp::tensor {

template <class T>
void Labels::Prefix<T>::reserve(size_t items) {
  auto larger = std::make_shared<Buffer<T>>(items);
  std::copy_n(data, size, larger->data());
  data = larger->data();
  storage = std::move(larger);
}

template <class T>
void Labels::Prefix<T>::push_back(T item) {
  if (!storage || size == storage->size()) reserve(2 * size + 16);
  (*storage)[size++] = item;
}

Labels::Labels(std::span<const Key> keys) : lineage_(std::make_shared<char>()) {
  codes_.reserve(keys.size());
  for (const Key key : keys) push_back(key);
}

void Labels::push_back(Key key) {
  if (key.high == 0 && key.low >> 48 == 0 && key.low >> 32 != kLong) {
    return codes_.push_back({static_cast<uint32_t>(key.low), static_cast<uint16_t>(key.low >> 32)});
  }
  codes_.push_back({static_cast<uint32_t>(long_keys_.size), kLong});
  long_keys_.push_back(key);
}

void Labels::gather(std::span<const uint32_t> indexes, Key* keys) const {
  for (const uint32_t index : indexes) prefetch(index);
  uint32_t longs = 0;
  for (size_t i = 0; i < indexes.size(); ++i) {
    const auto [low, high] = codes_.data[indexes[i]];
    keys[i] = {0, uint64_t{high} << 32 | low};
    longs += high == kLong;
  }
  // A branch that is often mispredicted would keep the cache misses from overlapping.
  for (size_t i = 0; longs > 0 && i < indexes.size(); ++i) {
    const bool is_long = keys[i].low >> 32 == kLong;
    const Key* place = &long_keys_.data[is_long * static_cast<uint32_t>(keys[i].low)];
    keys[i] = *(__builtin_unpredictable(is_long) ? place : &keys[i]);
  }
}

std::vector<Key> Labels::to_vector() const {
  std::vector<Key> keys(size());
  for (size_t i = 0; i < keys.size(); ++i) keys[i] = (*this)[i];
  return keys;
}

}  // namespace tidecp::tensor
