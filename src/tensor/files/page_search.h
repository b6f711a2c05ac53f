#pragma once

#include "tensor/files/binding.h"
#include "tensor/runs/run.h"

namespace tidecp::tensor {

// Finds cells in the pages of one file, on one thread. It compares the file's own numbers, since to
// translate each of a page's would miss the cache. It borrows the binding.
class PageSearch {
 public:
  // It will be asked for about so many cells.
  PageSearch(const Binding& binding, size_t cells)
      : binding_(binding), inverse_(binding.inverse(cells)) {}

  // False if the file lacks one of the cell's labels.
  bool may_have(const Tuple& cell) const;

  // Sets the old counts of those of the rows that the page has. The page has the file's numbers.
  void look_up(const Run& page, std::span<const uint32_t> rows, Table& table);

 private:
  // The second mode of a block, as numbers, or as indexes if that mode has no inverse.
  struct Seconds {
    alignas(64) std::array<Index, kBlockCells> marks;
  };

  std::optional<double> find(const Run& page, const Tuple& cell);
  const Seconds& seconds_of(const Run& page, size_t block);

  const Binding& binding_;
  const Binding::Inverse inverse_;
  Buffer<Seconds> seconds_;  // These two go by block.
  std::vector<bool> is_decoded_;
};

}  // namespace tidecp::tensor
