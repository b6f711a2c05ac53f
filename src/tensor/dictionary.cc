#include "tensor/dictionary.h"

#include <algorithm>
#include <bit>
#include <mutex>

#include "base/error.h"
#include "tensor/loops.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tensor/dictionary.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace tidecp::tensor::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

using Slots = Dictionary::Slots;

// Its seed differs from those of positions, since a node's keys have similar positions.
void take_prints(std::span<const Key> keys, uint64_t* __restrict prints) {
  constexpr uint64_t kMask = (uint64_t{1} << 48) - 1;
  for (size_t i = 0; i < keys.size(); ++i) {
    const bool is_long = (keys[i].high | keys[i].low >> 48) != 0;
    uint64_t print = is_long ? hash(keys[i], kMaxModes) & kMask : keys[i].low;
    print = (print ^ print >> 24) * 0xbf58476d1ce4e5b9 & kMask;
    print = (print ^ print >> 24) * 0x94d049bb133111eb & kMask;
    prints[i] = (print ^ print >> 24) | (is_long ? Slots::kFlag : 0);
  }
}

// For each print, the least index in its first bucket that has its tag. Where there is none, it
// gives a number that is no index.
void guess_indexes(const Slots& slots, std::span<const uint64_t> prints, Index* __restrict found) {
  const hn::CappedTag<uint64_t, Slots::kBucket> d;
  const uint64_t* const table = slots.table.data();
  for (size_t i = 0; i < prints.size(); ++i) {
    found[i] = slots.home(prints[i]);
    __builtin_prefetch(table + found[i]);
  }
  for (size_t i = 0; i < prints.size(); ++i) {
    const auto tag = hn::Set(d, slots.tag(prints[i]));
    auto least = hn::Set(d, Dictionary::kAbsent);
    for (size_t k = 0; k < Slots::kBucket; k += hn::Lanes(d)) {
      least = hn::Min(least, hn::Load(d, table + found[i] + k) ^ tag);
    }
    found[i] = hn::GetLane(hn::MinOfLanes(d, least));
  }
}

}  // namespace tidecp::tensor::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tidecp::tensor {

HWY_EXPORT(take_prints);
HWY_EXPORT(guess_indexes);

namespace {

// Each step of a lookup misses the cache, so this many take each step together.
constexpr size_t kGroup = 128;

using Prints = std::array<uint64_t, kGroup>;

void take_prints(std::span<const Key> keys, Prints& prints) {
  HWY_DYNAMIC_DISPATCH(take_prints)(keys, prints.data());
}

}  // namespace

void Dictionary::Slots::insert(uint64_t print, Index index) {
  size_t bucket = home(print);
  while (table[bucket + kBucket - 1] != kFree) bucket = after(bucket + kBucket - 1);
  const size_t slot = bucket + kBucket - std::ranges::count(slice(table, bucket, kBucket), kFree);
  table[slot] = tag(print) | index | (bucket == home(print) ? 0 : kFlag);
}

Dictionary::Dictionary() : labels_(std::span<const Key>()) { make_room(1); }

Index Dictionary::search(Key key, uint64_t print) const {
  for (size_t at = slots_.home(print); slots_.table[at] != Slots::kFree; at = slots_.after(at)) {
    const uint64_t index = (slots_.table[at] ^ slots_.tag(print)) & ~Slots::kFlag;
    if (index < labels_.size() && labels_[index] == key) return index;
  }
  return kAbsent;
}

void Dictionary::find(std::span<const Key> keys, std::span<Index> indexes) const {
  const std::shared_lock lock(mutex_);
  const size_t known = labels_.size();
  Prints prints;
  std::array<uint8_t, kGroup> unsure;
  for (size_t first = 0; first < keys.size(); first += kGroup) {
    const auto group = slice(keys, first, kGroup);
    const auto found = slice(indexes, first, group.size());
    take_prints(group, prints);
    HWY_DYNAMIC_DISPATCH(guess_indexes)(slots_, slice(prints, 0, group.size()), found.data());
    size_t count = 0;
    for (size_t i = 0; i < group.size(); ++i) {
      unsure[count] = i;
      count += static_cast<size_t>(found[i] >= known) | prints[i] >> 63;
    }
    for (const size_t i : slice(unsure, 0, count)) {
      if (found[i] < known) labels_.prefetch(found[i]);
    }
    for (const size_t i : slice(unsure, 0, count)) {
      if (found[i] < known) labels_.prefetch_rest(found[i]);
    }
    for (const size_t i : slice(unsure, 0, count)) {
      if (found[i] >= known || labels_[found[i]] != group[i])
        found[i] = search(group[i], prints[i]);
    }
  }
}

void Dictionary::add_new(std::span<const Key> keys, std::span<Index> indexes) {
  // Readers wait for the lock, so it is let go between groups.
  Prints prints;
  for (size_t first = 0; first < keys.size(); first += kGroup) {
    const auto group = slice(keys, first, kGroup);
    take_prints(group, prints);
    const std::unique_lock lock(mutex_);
    make_room(labels_.size() + group.size());
    for (size_t i = 0; i < group.size(); ++i) slots_.prefetch(prints[i]);
    for (size_t i = 0; i < group.size(); ++i) {
      Index& index = indexes[first + i] = search(group[i], prints[i]);
      if (index != kAbsent) continue;
      slots_.insert(prints[i], index = labels_.size());
      labels_.push_back(group[i]);
    }
  }
}

void Dictionary::add_absent(absl::FunctionRef<Key(size_t)> key_at, std::span<Index> indexes) {
  if (std::ranges::count(indexes, kAbsent) == 0) return;
  std::vector<Key> keys;
  for (size_t i = 0; i < indexes.size(); ++i) {
    if (indexes[i] == kAbsent) keys.push_back(key_at(i));
  }
  std::vector<Index> added(keys.size());
  add_new(keys, added);
  auto next = added.begin();
  for (Index& index : indexes) {
    if (index == kAbsent) index = *next++;
  }
}

std::vector<Index> Dictionary::add(std::span<const Key> keys) {
  std::vector<Index> indexes(keys.size());
  find(keys, indexes);
  add_absent([&](size_t i) { return keys[i]; }, indexes);
  return indexes;
}

// A table is from a half to three quarters full, so few buckets overflow.
void Dictionary::reserve(size_t labels) {
  const std::unique_lock lock(mutex_);
  make_room(labels);
}

void Dictionary::make_room(size_t labels) {
  if (labels + labels / 3 < slots_.table.size()) return;
  const size_t slots = divide_up(2 * labels + 1, Slots::kBucket) * Slots::kBucket;
  check(slots < kAbsent / 2, "a mode has at most 2^30 labels on one node");
  slots_ = {.index_bits = static_cast<int>(std::bit_width(slots))};
  slots_.table.assign(slots, Slots::kFree);

  std::array<Key, kGroup> keys;
  Prints prints;
  for (size_t first = 0; first < labels_.size(); first += kGroup) {
    const size_t size = std::min(kGroup, labels_.size() - first);
    for (size_t i = 0; i < size; ++i) keys[i] = labels_[first + i];
    take_prints(slice(keys, 0, size), prints);
    for (size_t i = 0; i < size; ++i) slots_.prefetch(prints[i]);
    for (size_t i = 0; i < size; ++i) slots_.insert(prints[i], first + i);
  }
}

Labels Dictionary::labels() const {
  const std::shared_lock lock(mutex_);
  return labels_;
}

size_t Dictionary::bytes() const {
  const std::shared_lock lock(mutex_);
  return labels_.bytes() + slots_.table.size() * sizeof(uint64_t);
}

}  // namespace tidecp::tensor
#endif
