#pragma once

#include "sealed/reader.h"
#include "tensor/dictionary.h"
#include "tensor/matrix.h"

namespace tidecp::sealed {

// Ties a sealed file's numbers to one node's indexes, in four bytes a label. It is immutable.
//
// A kernel does not translate each cell, which would cost half as much again as an MTTKRP. It
// copies the node's rows into the file's order, works on the file's own numbers, and adds its
// result back.
class Binding {
 public:
  // Adds the file's keys to the node's dictionaries, of which there is one for each mode. Throws as
  // the reader does.
  Binding(const Reader& reader, std::span<const std::shared_ptr<tensor::Dictionary>> dictionaries);

  size_t bytes() const;  // Of memory.

  // The node's index for each number.
  std::span<const tensor::Index> indexes(int mode) const { return indexes_[mode]; }

  // A matrix `by_index` has a row for each of the node's labels, and one `by_number` for each of
  // the file's. The first reshapes its output.
  void copy_rows(int mode, const tensor::Matrix& by_index, tensor::Matrix& by_number) const;
  void add_rows(int mode, const tensor::Matrix& by_number, tensor::Matrix& by_index) const;

 private:
  std::vector<std::vector<tensor::Index>> indexes_;
};

}  // namespace tidecp::sealed
