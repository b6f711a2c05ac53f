#include "tensor/labels/dictionary.h"

#include <algorithm>
#include <bit>
#include <mutex>

#include "base/error.h"
#include "base/secret_seed.h"
#include "tensor/columns/hashing.h"
#include "tensor/columns/loops.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tensor/labels/dictionary.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace tidecp::tensor::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

using Slots = Dictionary::Slots;

// One to one, whatever the seed is.
HWY_INLINE uint32_t mix_low(uint32_t low, uint64_t seed) {
  uint32_t x = (low ^ static_cast<uint32_t>(seed)) * 0xed5ad4bb;
  x = ((x ^ x >> 15) + static_cast<uint32_t>(seed >> 32)) * 0xac4c1b51;
  x = (x ^ x >> 14) * 0x31848bab;
  return x ^ x >> 16;
}

void hash_as_usual(std::span<const uint32_t> lows, uint32_t* __restrict hashes,
                   uint8_t* __restrict marks) {
  const uint64_t seed = secret_seed();
  for (size_t i = 0; i < lows.size(); ++i) hashes[i] = mix_low(lows[i], seed);
  for (size_t i = 0; i < lows.size(); ++i) marks[i] = hashes[i] | Slots::kExact;
}

// Bit k is set if item k of the sixteen, within the mask, is `wanted`.
template <class T>
HWY_INLINE uint32_t compare(const T* items, T mask, T wanted) {
  const hn::CappedTag<T, 16> d;
  uint32_t all = 0;
  for (size_t k = 0; k < 16; k += hn::Lanes(d)) {
    uint64_t bits = 0;
    const auto same = hn::Eq(hn::Load(d, items + k) & hn::Set(d, mask), hn::Set(d, wanted));
    hn::StoreMaskBits(d, same, reinterpret_cast<uint8_t*>(&bits));
    all |= bits << k;
  }
  return all;
}

// For each hash, the first index in its bucket with its tag and its mark. Where there is none, it
// gives a number that is no index.
void guess_indexes(const Slots& slots, std::span<const uint32_t> hashes, const uint8_t* marks,
                   Index* __restrict found) {
  constexpr size_t kAhead = 48;
  const Slots::Bucket* const buckets = slots.buckets.data();
  const Index tag_mask = ~Index{0} << slots.index_bits;
  for (size_t i = 0; i < hashes.size(); ++i) found[i] = slots.home(hashes[i]);
  for (size_t i = 0; i < std::min(kAhead, hashes.size()); ++i)
    __builtin_prefetch(buckets + found[i]);
  for (size_t i = 0; i < hashes.size(); ++i) {
    __builtin_prefetch(buckets + found[std::min(i + kAhead, hashes.size() - 1)]);
    const Slots::Bucket& bucket = buckets[found[i]];
    const uint32_t same = compare(bucket.words.data(), tag_mask, slots.tag(hashes[i])) &
                          compare<uint8_t>(bucket.marks.data(), 0xff, marks[i]) &
                          ((1 << Slots::Bucket::kSlots) - 1);
    const Index word = bucket.words[std::countr_zero(same | 1 << (Slots::Bucket::kSlots - 1))];
    found[i] = (word & ~tag_mask) | -Index{same == 0};
  }
}

}  // namespace tidecp::tensor::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tidecp::tensor {

HWY_EXPORT(hash_as_usual);
HWY_EXPORT(guess_indexes);

namespace {

// Each step of a lookup misses the cache, so this many take each step together.
constexpr size_t kGroup = 512;

constexpr int kSmallBits = 16;
constexpr size_t kLeastLabelsForSmallKeys = 16384;

bool is_small(Key key) { return key < Key{0, 1 << kSmallBits}; }

}  // namespace

uint32_t Dictionary::Slots::hash(Key key) const {
  return prefix_of(key) == prefix ? HWY_STATIC_DISPATCH(mix_low)(key.low, secret_seed())
                                  : tidecp::hash(key, secret_seed());
}

void Dictionary::Slots::insert(Key key, uint32_t hash, Index index) {
  size_t place = home(hash);
  const bool is_exact = prefix_of(key) == prefix && buckets[place].used < Bucket::kSlots;
  while (buckets[place].used == Bucket::kSlots) place = after(place);
  Bucket& bucket = buckets[place];
  bucket.words[bucket.used] = tag(hash) | index;
  bucket.marks[bucket.used++] = hash % kExact + (is_exact ? kExact : 0);
}

Dictionary::Dictionary() : labels_(std::span<const Key>()) { make_room(1); }

Index Dictionary::search(Key key, uint32_t hash) const {
  for (size_t place = slots_.home(hash);; place = slots_.after(place)) {
    const Slots::Bucket& bucket = slots_.buckets[place];
    for (size_t slot = 0; slot < bucket.used; ++slot) {
      const Index index = bucket.words[slot] ^ slots_.tag(hash);
      if (index < labels_.size() && labels_[index] == key) return index;
    }
    if (bucket.used < Slots::Bucket::kSlots) return kAbsent;
  }
}

void Dictionary::find_hashed(KeySpan keys, std::span<Index> found) const {
  std::array<uint32_t, kGroup> hashes;
  std::array<uint8_t, kGroup> marks;
  HWY_DYNAMIC_DISPATCH(hash_as_usual)(keys.lows, hashes.data(), marks.data());
  for (size_t k = 0; k < keys.others.size(); ++k) {
    const size_t i = keys.places[k] - keys.first;
    hashes[i] = slots_.hash(keys.others[k]);
    marks[i] = hashes[i] % Slots::kExact;
  }
  HWY_DYNAMIC_DISPATCH(guess_indexes)
  (slots_, slice(hashes, 0, keys.size()), marks.data(), found.data());

  const auto last = static_cast<Index>(labels_.size() - 1);
  const auto of_other = [&](size_t k) -> Index& { return found[keys.places[k] - keys.first]; };
  for (size_t k = 0; k < keys.others.size(); ++k)
    labels_.prefetch(of_other(k) = std::min(of_other(k), last));
  std::array<uint16_t, kGroup> missed;
  size_t count = 0;
  for (size_t i = 0; i < keys.size(); ++i) {
    missed[count] = i;
    count += found[i] == kAbsent;
  }
  for (size_t k = 0; k < keys.others.size(); ++k) labels_.prefetch_rest(of_other(k));
  for (const size_t i : slice(missed, 0, count)) found[i] = search(keys.usual_key(i), hashes[i]);
  for (size_t k = 0; k < keys.others.size(); ++k) {
    if (labels_[of_other(k)] != keys.others[k])
      of_other(k) = search(keys.others[k], hashes[keys.places[k] - keys.first]);
  }
}

// Times are mostly equal and ports are small, so neither needs hashing.
void Dictionary::find_group(KeySpan keys, std::span<Index> found) const {
  const std::span lows = keys.lows;
  const bool are_alike = lows.front() == lows.back() && lows.front() == lows[lows.size() / 2];
  const bool are_small = !by_small_key_.empty() && is_small(keys.usual_key(0));
  if (!keys.others.empty() || !(are_alike || are_small)) return find_hashed(keys, found);
  if (are_alike) {
    find_hashed(keys.slice(0, 1), found.first(1));
    std::ranges::fill(found, Index{found[0]});
  } else {
    for (size_t i = 0; i < lows.size(); ++i)
      found[i] = by_small_key_[static_cast<uint16_t>(lows[i])];
  }
  const int free_bits = are_alike ? 0 : kSmallBits;
  uint32_t differences = 0;
  for (const uint32_t low : lows) differences |= low ^ lows[0];
  if (differences >> free_bits == 0) return;
  std::array<uint16_t, kGroup> places;
  std::array<uint32_t, kGroup> unlike;
  size_t count = 0;
  for (size_t i = 0; i < lows.size(); ++i) {
    places[count] = i;
    count += (lows[i] ^ lows[0]) >> free_bits != 0;
  }
  for (size_t k = 0; k < count; ++k) unlike[k] = lows[places[k]];
  std::array<Index, kGroup> indexes;
  find_hashed({keys.prefix, slice(unlike, 0, count)}, slice(indexes, 0, count));
  for (size_t k = 0; k < count; ++k) found[places[k]] = indexes[k];
}

void Dictionary::find_keys(std::span<const Key> keys, std::span<Index> found) const {
  std::array<uint32_t, kGroup> lows;
  std::array<uint32_t, kGroup + 16> places;
  const size_t count = list_unlike(keys, slots_.prefix, 32, lows.data(), places.data());
  thread_local std::array<Key, kGroup> others;
  for (size_t k = 0; k < count; ++k) others[k] = keys[places[k]];
  find_group({slots_.prefix, slice(lows, 0, keys.size()), slice(places, 0, count),
              slice(others, 0, count)},
             found);
}

void Dictionary::find(std::span<const Key> keys, std::span<Index> indexes) const {
  const std::shared_lock lock(mutex_);
  if (labels_.size() == 0) return void(std::ranges::fill(indexes, kAbsent));
  for (size_t first = 0; first < keys.size(); first += kGroup) {
    find_keys(slice(keys, first, kGroup), slice(indexes.first(keys.size()), first, kGroup));
  }
}

void Dictionary::find(KeySpan keys, std::span<Index> indexes) const {
  const std::shared_lock lock(mutex_);
  if (labels_.size() == 0) return void(std::ranges::fill(indexes, kAbsent));
  for (size_t first = 0; first < keys.size(); first += kGroup) {
    const KeySpan group = keys.slice(first, kGroup);
    const std::span found = indexes.subspan(first, group.size());
    if (group.prefix == slots_.prefix) {
      find_group(group, found);
    } else {
      thread_local std::array<Key, kGroup> whole;
      group.copy_to(whole.data());
      find_keys(slice(whole, 0, group.size()), found);
    }
  }
}

void Dictionary::add_new(std::span<const Key> keys, std::span<Index> indexes) {
  // Readers wait for the lock, so it is let go between groups.
  std::array<uint32_t, kGroup> hashes;
  for (size_t first = 0; first < keys.size(); first += kGroup) {
    const auto group = slice(keys, first, kGroup);
    const std::unique_lock lock(mutex_);
    make_room(labels_.size() + group.size());
    if (labels_.size() == 0) slots_.prefix = usual_prefix(keys);
    for (size_t i = 0; i < group.size(); ++i) slots_.prefetch(hashes[i] = slots_.hash(group[i]));
    for (size_t i = 0; i < group.size(); ++i) {
      Index& index = indexes[first + i] = search(group[i], hashes[i]);
      if (index != kAbsent) continue;
      slots_.insert(group[i], hashes[i], index = labels_.size());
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

void Dictionary::reserve(size_t labels) {
  const std::unique_lock lock(mutex_);
  make_room(labels);
}

// A table is from 55% to 80% full, so few buckets overflow. An index takes under five bits more
// than a bucket's number implies, which leaves a slot room for the rest of a hash.
void Dictionary::make_room(size_t labels) {
  constexpr size_t kSlots = Slots::Bucket::kSlots;
  if (labels + labels / 4 < slots_.buckets.size() * kSlots) return;
  const size_t buckets = divide_up(labels * 20 / 11 + 1, kSlots);
  check(buckets * kSlots < kAbsent / 2, "a mode has at most 2^30 labels on one node");
  std::array<Key, kGroup> keys;
  const std::span sample = slice(keys, 0, std::min<size_t>(labels_.size(), 31));
  for (size_t i = 0; i < sample.size(); ++i) keys[i] = labels_[i * labels_.size() / sample.size()];
  slots_ = {.index_bits = static_cast<int>(std::bit_width(buckets * kSlots)),
            .prefix = usual_prefix(sample)};
  Slots::Bucket empty{};
  empty.words.fill(kAbsent);
  slots_.buckets.assign(buckets, empty);

  std::array<uint32_t, kGroup> hashes;
  for (size_t first = 0; first < labels_.size(); first += kGroup) {
    const size_t size = std::min(kGroup, labels_.size() - first);
    for (size_t i = 0; i < size; ++i)
      slots_.prefetch(hashes[i] = slots_.hash(keys[i] = labels_[first + i]));
    for (size_t i = 0; i < size; ++i) slots_.insert(keys[i], hashes[i], first + i);
  }
}

Labels Dictionary::labels() const {
  const std::shared_lock lock(mutex_);
  return labels_;
}

size_t Dictionary::bytes() const {
  const std::shared_lock lock(mutex_);
  return labels_.bytes() + slots_.buckets.size() * sizeof(Slots::Bucket) +
         by_small_key_.size() * sizeof(Index);
}

}  // namespace tidecp::tensor
#endif
