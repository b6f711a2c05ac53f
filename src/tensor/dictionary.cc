#include "tensor/dictionary.h"

#include <algorithm>
#include <bit>
#include <mutex>

#include "base/error.h"
#include "base/secret_seed.h"
#include "tensor/hashing.h"
#include "tensor/loops.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tensor/dictionary.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace tidecp::tensor::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

// For each hash, the least index in its first bucket that has its tag. Where there is none, it
// gives a number that is no index.
void guess_indexes(const Dictionary::Slots& slots, std::span<const uint64_t> hashes, Index* found) {
  const hn::CappedTag<Index, Dictionary::Slots::kBucket> d;
  const Index* const table = slots.table.data();
  for (size_t i = 0; i < hashes.size(); ++i) {
    found[i] = slots.home(hashes[i]);
    __builtin_prefetch(table + found[i]);
  }
  const Index tag_mask = ~slots.index_mask;
  for (size_t i = 0; i < hashes.size(); ++i) {
    const auto tag = hn::Set(d, static_cast<Index>(hashes[i]) & tag_mask);
    auto least = hn::Load(d, table + found[i]) ^ tag;
    for (size_t k = hn::Lanes(d); k < Dictionary::Slots::kBucket; k += hn::Lanes(d)) {
      least = hn::Min(least, hn::Load(d, table + found[i] + k) ^ tag);
    }
    found[i] = hn::GetLane(hn::MinOfLanes(d, least));
  }
}

}  // namespace tidecp::tensor::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tidecp::tensor {

HWY_EXPORT(guess_indexes);

namespace {

// Each step of a lookup misses the cache, so this many take each step together.
constexpr size_t kGroup = 512;

}  // namespace

size_t Dictionary::Slots::first_free(uint64_t hash) const {
  size_t bucket = home(hash);
  while (table[bucket + kBucket - 1] != kAbsent) bucket = after(bucket + kBucket - 1);
  return bucket + kBucket - std::ranges::count(slice(table, bucket, kBucket), kAbsent);
}

Dictionary::Dictionary() : labels_(std::span<const Key>()) { make_room(1); }

Index Dictionary::search(Key key, uint64_t hash) const {
  for (size_t slot = slots_.home(hash); slots_.table[slot] != kAbsent; slot = slots_.after(slot)) {
    const Index index = slots_.table[slot] ^ slots_.tag(hash);
    if (index < labels_.size() && labels_[index] == key) return index;
  }
  return kAbsent;
}

void Dictionary::find(std::span<const Key> keys, std::span<Index> indexes) const {
  const std::shared_lock lock(mutex_);
  if (labels_.size() == 0) return void(std::ranges::fill(indexes, kAbsent));
  const auto last = static_cast<Index>(labels_.size() - 1);
  std::array<uint64_t, kGroup> hashes;
  std::array<uint16_t, kGroup> unsure;
  for (size_t first = 0; first < keys.size(); first += kGroup) {
    const auto group = slice(keys, first, kGroup);
    const auto found = slice(indexes, first, group.size());
    hash_keys(group, secret_seed(), hashes.data());
    HWY_DYNAMIC_DISPATCH(guess_indexes)(slots_, slice(hashes, 0, group.size()), found.data());
    for (Index& index : found) labels_.prefetch(index = std::min(index, last));
    size_t count = 0;
    for (size_t i = 0; i < group.size(); ++i) {
      unsure[count] = i;
      count += !labels_.is_short_key(found[i], group[i]);
    }
    for (const size_t i : slice(unsure, 0, count)) labels_.prefetch_rest(found[i]);
    for (const size_t i : slice(unsure, 0, count)) {
      if (labels_[found[i]] != group[i]) found[i] = search(group[i], hashes[i]);
    }
  }
}

void Dictionary::add_new(std::span<const Key> keys, std::span<Index> indexes) {
  // Readers wait for the lock, so it is let go between groups.
  std::array<uint64_t, kGroup> hashes;
  for (size_t first = 0; first < keys.size(); first += kGroup) {
    const auto group = slice(keys, first, kGroup);
    hash_keys(group, secret_seed(), hashes.data());
    const std::unique_lock lock(mutex_);
    make_room(labels_.size() + group.size());
    for (size_t i = 0; i < group.size(); ++i) slots_.prefetch(hashes[i]);
    for (size_t i = 0; i < group.size(); ++i) {
      Index& index = indexes[first + i] = search(group[i], hashes[i]);
      if (index != kAbsent) continue;
      slots_.insert(hashes[i], index = labels_.size());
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
  slots_ = {.index_mask = static_cast<Index>(std::bit_ceil(slots) - 1)};
  slots_.table.assign(slots, kAbsent);

  std::array<Key, kGroup> keys;
  std::array<uint64_t, kGroup> hashes;
  for (size_t first = 0; first < labels_.size(); first += kGroup) {
    const size_t size = std::min(kGroup, labels_.size() - first);
    for (size_t i = 0; i < size; ++i) keys[i] = labels_[first + i];
    hash_keys(slice(keys, 0, size), secret_seed(), hashes.data());
    for (size_t i = 0; i < size; ++i) slots_.prefetch(hashes[i]);
    for (size_t i = 0; i < size; ++i) slots_.insert(hashes[i], first + i);
  }
}

Labels Dictionary::labels() const {
  const std::shared_lock lock(mutex_);
  return labels_;
}

size_t Dictionary::bytes() const {
  const std::shared_lock lock(mutex_);
  return labels_.bytes() + slots_.table.size() * sizeof(Index);
}

}  // namespace tidecp::tensor
#endif
