#pragma once

// Hashes of many things at once, which vectors make several times as fast.

#include <span>

#include "base/key.h"
#include "tensor/block.h"

namespace tidecp::tensor {

// Sets hashes[i] to hash(keys[i], seed), or adds that to it.
void hash_keys(std::span<const Key> keys, uint64_t seed, uint64_t* hashes);
void add_hashes(std::span<const Key> keys, uint64_t seed, uint64_t* hashes);

// Sets hashes[i] to a hash of the cell whose index in each mode is columns[mode][i].
void hash_cells(std::span<const Index* const> columns, std::span<uint64_t> hashes);

// What cells add to a digest when their counts change. `names` are as in cell_digest().
uint64_t digest_changes(std::span<const uint64_t> names, const double* before, const double* after);

}  // namespace tidecp::tensor
