#pragma once

#include "sealed/page.h"
#include "tensor/cells/cells.h"

namespace tidecp::sealed {

// A file's numbers for the labels that its cells name, and what a writer needs of each label.
struct Numbering {
  static constexpr tensor::Index kNoNumber = ~tensor::Index{0};

  // See Policy::tier_growth. It reads every cell.
  Numbering(const tensor::Cells& cells, size_t tier_growth);

  // By mode and number: the keys, and the digest_term() of each.
  std::vector<tensor::Labels> keys;
  std::vector<tensor::Buffer<uint64_t>> terms;

  // Each source's row_position(), with its number in the lower half. They ascend, as pages do.
  tensor::Buffer<uint64_t> sources;

  // By mode and the store's index: a label's number, or for a source its place in `sources`.
  std::vector<tensor::Buffer<tensor::Index>> numbers;
};

}  // namespace tidecp::sealed
