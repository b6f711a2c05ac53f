#pragma once

#include "sealed/reader.h"
#include "tensor/dictionary.h"

namespace tidecp::sealed {

extern int variant;

// A sealed file as one node's kernels read it. It keeps the node's index for each of the file's
// numbers, which is four bytes a label. It is immutable, and throws as a Reader does.
class Binding {
 public:
  // Adds the file's keys to the node's dictionaries, of which there is one for each mode.
  Binding(std::shared_ptr<const Reader> reader,
          std::span<const std::shared_ptr<tensor::Dictionary>> dictionaries);

  size_t bytes() const;  // Of memory, without the reader's.

  // Calls the visitor with the cells of the range, with the node's indexes and with their values.
  // A source's cells in a page are adjacent, and so are a fibre's, but the indexes do not ascend.
  // No block is empty, and the visitor may change it.
  void scan(Range range, absl::FunctionRef<void(tensor::Block&)> visitor) const;

  std::span<const tensor::Index> indexes(int mode) const { return indexes_[mode]; }

 private:
  void prefetch(const tensor::Block& block) const;
  void translate(tensor::Block& block) const;
  void trim(tensor::Block& block, Range range) const;

  std::shared_ptr<const Reader> reader_;
  std::vector<std::shared_ptr<const tensor::Dictionary>> dictionaries_;
  std::vector<tensor::Buffer<tensor::Index>> indexes_;  // indexes_[mode][number]
};

}  // namespace tidecp::sealed
