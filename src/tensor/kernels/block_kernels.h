#pragma once

// The inner loops of the sparse kernels, on one block and one thread.

#include "tensor/columns/block.h"
#include "tensor/columns/value_table.h"
#include "tensor/kernels/kernels.h"

namespace tidecp::tensor {

// Where each mode's rows lie. All have one stride.
struct Operands {
  int modes = 0;
  size_t stride = 0;
  std::array<const float*, kMaxModes> rows{};
  std::array<size_t, kMaxModes> sizes{};  // In rows.
  Subsets subsets{};                      // As in Factors.
};

// Borrows the factors. That of the mode `unread` may have any shape.
Operands operands_of(const Cells& cells, Factors factors, int unread = -1);

// The cells whose index in `mode` is `limit` or more.
Marks cells_from(const Block& block, int mode, Index limit);

// The cells whose index in `mode` has its bit set.
Marks cells_in(const Block& block, int mode, const uint32_t* bits);

// The cells whose salted hash is less than `below`.
Marks draw_cells(const Block& block, int modes, uint32_t salt, uint32_t below);

// Keeps the cells whose index in `mode` is from `first` to before `end`.
void trim_block(Block& block, int modes, int mode, Index first, Index end);

// Keeps the marked cells.
void sift_block(Block& block, int modes, const Marks& cells);

// Replaces each index in a mode by its number in the subset, and returns the cells that are in it.
// The block is not empty.
Marks renumber_column(Block& block, int mode, const Subset& subset);

// The same for each mode that has a subset, and any block.
Marks renumber_block(Block& block, const Subsets& subsets);

// Lists the bits that are set, and sets earlier[i] to how many are before word i.
void list_marks(std::span<const uint64_t> words, Index* earlier, std::vector<Index>& marked);

// Replaces each index by the number of bits that are set before it. earlier[i] are before word i.
void rank_among_marks(const uint64_t* words, const Index* earlier, std::span<Index> indexes);

// Adds to each cell's value `sign` times that of its count.
void add_values(Block& block, std::span<const uint32_t, kBlockCells> counts, float sign,
                const ValueTable& values);

// The same for any counts, if the values are kLog1p.
void add_log1p(Block& block, std::span<const double, kBlockCells> counts, float sign);

// Sets each cell's value to its count, as kCount does.
void set_counts(Block& block, std::span<const double, kBlockCells> counts);

// Makes each index in the mode after `mode` stand for a pair, by adding shifts[index in `mode`].
void pair_indexes(Block& block, int mode, const Index* shifts);

// A bit for each of at most 32 rows, set unless it is all zeros.
uint32_t nonzero_rows(const float* rows, size_t stride, size_t count);

// Sets predicted[i] to the sum over components of the product of cell i's rows.
void predict_block(const Block& block, const Operands& factors, float* predicted);

}  // namespace tidecp::tensor
