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

constexpr int kSmallBits = 16;
constexpr size_t kLeastLabelsForSmallKeys = 16384;

bool is_small(Key key) { return key < Key{0, 1 << kSmallBits}; }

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

void Dictionary::find_hashed(std::span<const Key> keys, std::span<Index> found) const {
  const auto last = static_cast<Index>(labels_.size() - 1);
  std::array<uint64_t, kGroup> hashes;
  std::array<uint16_t, kGroup> unsure;
  hash_keys(keys, secret_seed(), hashes.data());
  HWY_DYNAMIC_DISPATCH(guess_indexes)(slots_, slice(hashes, 0, keys.size()), found.data());
  for (Index& index : found) labels_.prefetch(index = std::min(index, last));
  size_t count = 0;
  for (size_t i = 0; i < keys.size(); ++i) {
    unsure[count] = i;
    count += !labels_.is_short_key(found[i], keys[i]);
  }
  for (const size_t i : slice(unsure, 0, count)) labels_.prefetch_rest(found[i]);
  for (const size_t i : slice(unsure, 0, count)) {
    if (labels_[found[i]] != keys[i]) found[i] = search(keys[i], hashes[i]);
  }
}

// Times are mostly equal and ports are small, so neither needs hashing.
void Dictionary::find_group(std::span<const Key> keys, std::span<Index> found) const {
  const bool are_alike = keys.front() == keys.back() && keys.front() == keys[keys.size() / 2];
  if (!are_alike && (by_small_key_.empty() || !is_small(keys[0]))) return find_hashed(keys, found);
  std::array<uint32_t, kGroup + 16> others;
  const size_t count =
      list_unlike(keys, keys[0], are_alike ? 0 : kSmallBits, found.data(), others.data());
  if (are_alike) {
    find_hashed(keys.first(1), found.first(1));
    std::ranges::fill(found, Index{found[0]});
  } else {
    for (Index& index : found) index = by_small_key_[static_cast<uint16_t>(index)];
  }
  thread_local std::array<Key, kGroup> other_keys;
  std::array<Index, kGroup> indexes;
  for (size_t i = 0; i < count; ++i) other_keys[i] = keys[others[i]];
  find_hashed(slice(other_keys, 0, count), slice(indexes, 0, count));
  for (size_t i = 0; i < count; ++i) found[others[i]] = indexes[i];
}

void Dictionary::find(std::span<const Key> keys, std::span<Index> indexes) const {
  const std::shared_lock lock(mutex_);
  if (labels_.size() == 0) return void(std::ranges::fill(indexes, kAbsent));
  for (size_t first = 0; first < keys.size(); first += kGroup) {
    find_group(slice(keys, first, kGroup), slice(indexes.first(keys.size()), first, kGroup));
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
      if (!by_small_key_.empty() && is_small(group[i])) by_small_key_[group[i].low] = index;
    }
    if (by_small_key_.empty() && labels_.size() >= kLeastLabelsForSmallKeys &&
        is_small(labels_[0])) {
      by_small_key_.assign(1 << kSmallBits, kAbsent);
      for (Index index = 0; index < labels_.size(); ++index) {
        if (is_small(labels_[index])) by_small_key_[labels_[index].low] = index;
      }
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
  return labels_.bytes() + (slots_.table.size() + by_small_key_.size()) * sizeof(Index);
}

}  // namespace tidecp::tensor
#endif
