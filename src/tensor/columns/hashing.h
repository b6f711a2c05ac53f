#pragma once

// Hashes of many things at once, which vectors make several times as fast.

#include <span>
#include <vector>

#include "base/key.h"
#include "tensor/columns/block.h"

namespace tidecp::tensor {

// Sets hashes[i] to hash(keys[i], seed), or adds that to it.
void hash_keys(std::span<const Key> keys, uint64_t seed, uint64_t* hashes);
void add_hashes(std::span<const Key> keys, uint64_t seed, uint64_t* hashes);

// Replaces hashes[i] by hash(keys[i], hashes[i]).
void chain_hashes(std::span<const Key> keys, uint64_t* hashes);

// The same as hash_keys() and chain_hashes(), for the keys with this prefix and these lowest bits.
void hash_lows(Key prefix, std::span<const uint32_t> lows, uint64_t seed, uint64_t* hashes);
void chain_lows(Key prefix, std::span<const uint32_t> lows, uint64_t* hashes);

// For the cell whose index in each mode is columns[mode][i], sets what a Bloom filter needs: a
// hash that chooses a word, and the bits of the cell in that word.
void hash_cells(std::span<const Index* const> columns, std::span<uint32_t> hashes, uint64_t* bits);

// Lists `first` + i for each word that has all of bits[i], and returns how many it listed. It may
// overwrite 16 more items.
size_t list_covered(std::span<const uint64_t> words, const uint64_t* bits, uint32_t first,
                    uint32_t* listed);

// Lists, as list_covered() does, the keys that differ from `usual` above their lowest `low_bits`.
// It also sets lows[i] to the lowest 32 bits of keys[i].
size_t list_unlike(std::span<const Key> keys, Key usual, int low_bits, uint32_t* lows,
                   uint32_t* listed);

// What cells add to a digest when their counts change. `names` are as in cell_digest().
uint64_t digest_changes(std::span<const uint64_t> names, const double* before, const double* after);

}  // namespace tidecp::tensor
