#include "tensor/hashing.h"

#include "tensor/entries.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tensor/hashing.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

// The compiler vectorises these for each target.
HWY_BEFORE_NAMESPACE();
namespace tidecp::tensor::HWY_NAMESPACE {

void hash_keys(std::span<const Key> keys, uint64_t seed, uint64_t* __restrict hashes) {
  for (size_t i = 0; i < keys.size(); ++i) hashes[i] = hash(keys[i], seed);
}

void add_hashes(std::span<const Key> keys, uint64_t seed, uint64_t* __restrict hashes) {
  for (size_t i = 0; i < keys.size(); ++i) hashes[i] += hash(keys[i], seed);
}

void hash_cells(std::span<const Index* const> columns, std::span<uint64_t> hashes) {
  std::ranges::fill(hashes, 0);
  for (size_t mode = 0; mode < columns.size(); ++mode) {
    const uint64_t weight = mix(mode + 1) | 1;
    const Index* const column = columns[mode];
    for (size_t i = 0; i < hashes.size(); ++i) hashes[i] += weight * column[i];
  }
  for (uint64_t& hash : hashes) hash = mix(hash);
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
HWY_EXPORT(hash_cells);
HWY_EXPORT(digest_changes);

void hash_keys(std::span<const Key> keys, uint64_t seed, uint64_t* hashes) {
  HWY_DYNAMIC_DISPATCH(hash_keys)(keys, seed, hashes);
}

void add_hashes(std::span<const Key> keys, uint64_t seed, uint64_t* hashes) {
  HWY_DYNAMIC_DISPATCH(add_hashes)(keys, seed, hashes);
}

void hash_cells(std::span<const Index* const> columns, std::span<uint64_t> hashes) {
  HWY_DYNAMIC_DISPATCH(hash_cells)(columns, hashes);
}

uint64_t digest_changes(std::span<const uint64_t> names, const double* before,
                        const double* after) {
  return HWY_DYNAMIC_DISPATCH(digest_changes)(names, before, after);
}

}  // namespace tidecp::tensor
#endif
