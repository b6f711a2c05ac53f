#pragma once

// A page holds the cells of a short range of positions, sorted by their labels' numbers, in blocks
// of tensor::kBlockCells. A block is the tensor::Coding of each column, and then the columns: one
// for each mode, and the counts.

#include "sealed/directory.h"
#include "tensor/columns/column.h"
#include "tensor/columns/table.h"
#include "tensor/labels/labels.h"

namespace tidecp::sealed {

using BlockCounts = std::array<double, tensor::kBlockCells>;

// It takes the table's new counts, and checks that each column decodes to what it was given.
Bytes encode_page(const tensor::Table& table);

// The table's old counts are zeros. `names` are those of its cells, as in cell_digest().
Totals totals_of(const tensor::Table& table, std::span<const uint64_t> names,
                 tensor::Values values);

// From the least position of a sorted table's cells to the greatest.
Range range_of(const tensor::Table& cells, std::span<const tensor::Labels> labels, Atom atom);

// A view of one page at a time. Bytes that would give no valid cell make it throw kCorrupt. It
// borrows the directory, and is for one thread.
class Page {
 public:
  explicit Page(const Directory& directory) : directory_(directory) {}

  // It borrows the bytes, which tensor::kPackingSlack readable ones must follow.
  void open(size_t number, BytesView bytes);

  size_t number() const { return number_; }
  const PageEntry& entry() const { return directory_.pages[number_]; }
  size_t blocks() const { return blocks_.size(); }
  size_t block_size(size_t block) const { return blocks_[block][0].size; }

  // Whether all cells of a block have one label in that mode.
  bool is_uniform(size_t block, int mode) const { return blocks_[block][mode].coding.width == 0; }

  // Sets the size of `out`, and its indexes in one mode or in all to the labels' numbers.
  void decode_numbers(size_t block, int mode, tensor::Block& out) const;
  void decode_numbers(size_t block, tensor::Block& out) const;

  void decode_counts(size_t block, BlockCounts& out) const;

  // Only decode_counts() checks that counts in the style kDoubles are finite.
  const tensor::Column& counts(size_t block) const {
    return blocks_[block][directory_.summary.modes];
  }

  // Throws whatever decoding all of the cells would, and if their sources do not ascend.
  void check_cells() const;

 private:
  using Columns = std::array<tensor::Column, kMaxModes + 1>;

  const Directory& directory_;
  size_t number_ = 0;
  std::vector<Columns> blocks_;
};

}  // namespace tidecp::sealed
