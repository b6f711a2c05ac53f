#include "tensor/columns/hashing.h"

#include "tensor/entries/entries.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tensor/columns/hashing.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

// The compiler vectorises the plain loops for each target.
HWY_BEFORE_NAMESPACE();
namespace tidecp::tensor::HWY_NAMESPACE {

void hash_keys(std::span<const Key> keys, uint64_t seed, uint64_t* __restrict hashes) {
  for (size_t i = 0; i < keys.size(); ++i) hashes[i] = hash(keys[i], seed);
}

void add_hashes(std::span<const Key> keys, uint64_t seed, uint64_t* __restrict hashes) {
  for (size_t i = 0; i < keys.size(); ++i) hashes[i] += hash(keys[i], seed);
}

void chain_hashes(std::span<const Key> keys, uint64_t* __restrict hashes) {
  for (size_t i = 0; i < keys.size(); ++i) hashes[i] = hash(keys[i], hashes[i]);
}

void hash_lows(Key prefix, std::span<const uint32_t> lows, uint64_t seed,
               uint64_t* __restrict hashes) {
  for (size_t i = 0; i < lows.size(); ++i)
    hashes[i] = hash({prefix.high, prefix.low | lows[i]}, seed);
}

void chain_lows(Key prefix, std::span<const uint32_t> lows, uint64_t* __restrict hashes) {
  for (size_t i = 0; i < lows.size(); ++i)
    hashes[i] = hash({prefix.high, prefix.low | lows[i]}, hashes[i]);
}

void hash_cells(std::span<const Index* const> columns, std::span<uint32_t> hashes,
                uint64_t* __restrict bits) {
  std::array<const Index*, kMaxModes> column{};
  std::array<uint64_t, kMaxModes> weight{};
  for (size_t mode = 0; mode < kMaxModes; ++mode) {
    column[mode] = columns[mode < columns.size() ? mode : 0];
    weight[mode] = mode < columns.size() ? mix(mode + 1) | 1 : 0;
  }
  uint32_t* __restrict const out = hashes.data();
  for (size_t i = 0; i < hashes.size(); ++i) {
    uint64_t hash = 0;
    for (size_t mode = 0; mode < kMaxModes; ++mode) hash += weight[mode] * column[mode][i];
    hash = mix(hash);
    out[i] = hash >> 32;
    bits[i] = 0;
    for (int shift = 0; shift < 30; shift += 6) bits[i] |= uint64_t{1} << (hash >> shift & 63);
  }
}

size_t list_covered(std::span<const uint64_t> words, const uint64_t* bits, uint32_t first,
                    uint32_t* listed) {
  namespace hn = hwy::HWY_NAMESPACE;
  const hn::CappedTag<uint64_t, 8> d;
  size_t count = 0;
  size_t i = 0;
  for (; i + hn::Lanes(d) <= words.size(); i += hn::Lanes(d)) {
    const auto covered =
        hn::Eq(hn::AndNot(hn::LoadU(d, &words[i]), hn::LoadU(d, bits + i)), hn::Zero(d));
    const hn::Rebind<uint32_t, decltype(d)> half;
    hn::StoreU(hn::TruncateTo(half, hn::Compress(hn::Iota(d, first + i), covered)), half,
               listed + count);
    count += hn::CountTrue(d, covered);
  }
  for (; i < words.size(); ++i) {
    listed[count] = first + i;
    count += (bits[i] & ~words[i]) == 0;
  }
  return count;
}

size_t list_unlike(std::span<const Key> keys, Key usual, int low_bits, uint32_t* __restrict lows,
                   uint32_t* listed) {
  std::array<uint64_t, 256> differs;
  std::array<uint64_t, differs.size()> ones;
  ones.fill(1);
  size_t count = 0;
  for (size_t first = 0; first < keys.size(); first += differs.size()) {
    const size_t size = std::min(differs.size(), keys.size() - first);
    uint64_t any = 0;
    for (size_t i = 0; i < size; ++i) {
      const Key key = keys[first + i];
      lows[first + i] = static_cast<uint32_t>(key.low);
      any |= differs[i] = ((key.high ^ usual.high) | (key.low ^ usual.low) >> low_bits) != 0;
    }
    if (any != 0) count += list_covered({differs.data(), size}, ones.data(), first, listed + count);
  }
  return count;
}

uint64_t digest_changes(std::span<const uint64_t> names, const double* before,
                        const double* after) {
  uint64_t sum = 0;
  for (size_t i = 0; i < names.size(); ++i) {
    sum += cell_digest(names[i], after[i]) - cell_digest(names[i], before[i]);
  }
  return sum;
}

}  // namespace tidecp::tensor::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tidecp::tensor {

HWY_EXPORT(hash_keys);
HWY_EXPORT(add_hashes);
HWY_EXPORT(chain_hashes);
HWY_EXPORT(hash_lows);
HWY_EXPORT(chain_lows);
HWY_EXPORT(hash_cells);
HWY_EXPORT(list_unlike);
HWY_EXPORT(list_covered);
HWY_EXPORT(digest_changes);

void hash_keys(std::span<const Key> keys, uint64_t seed, uint64_t* hashes) {
  HWY_DYNAMIC_DISPATCH(hash_keys)(keys, seed, hashes);
}

void add_hashes(std::span<const Key> keys, uint64_t seed, uint64_t* hashes) {
  HWY_DYNAMIC_DISPATCH(add_hashes)(keys, seed, hashes);
}

void chain_hashes(std::span<const Key> keys, uint64_t* hashes) {
  HWY_DYNAMIC_DISPATCH(chain_hashes)(keys, hashes);
}

void hash_lows(Key prefix, std::span<const uint32_t> lows, uint64_t seed, uint64_t* hashes) {
  HWY_DYNAMIC_DISPATCH(hash_lows)(prefix, lows, seed, hashes);
}

void chain_lows(Key prefix, std::span<const uint32_t> lows, uint64_t* hashes) {
  HWY_DYNAMIC_DISPATCH(chain_lows)(prefix, lows, hashes);
}

size_t list_unlike(std::span<const Key> keys, Key usual, int low_bits, uint32_t* lows,
                   uint32_t* listed) {
  return HWY_DYNAMIC_DISPATCH(list_unlike)(keys, usual, low_bits, lows, listed);
}

void hash_cells(std::span<const Index* const> columns, std::span<uint32_t> hashes, uint64_t* bits) {
  HWY_DYNAMIC_DISPATCH(hash_cells)(columns, hashes, bits);
}

size_t list_covered(std::span<const uint64_t> words, const uint64_t* bits, uint32_t first,
                    uint32_t* listed) {
  return HWY_DYNAMIC_DISPATCH(list_covered)(words, bits, first, listed);
}

uint64_t digest_changes(std::span<const uint64_t> names, const double* before,
                        const double* after) {
  return HWY_DYNAMIC_DISPATCH(digest_changes)(names, before, after);
}

}  // namespace tidecp::tensor
#endif
