#pragma once

#include "sealed/page.h"
#include "tensor/cells.h"

namespace tidecp::sealed {

// A file's numbers for the labels that its cells name. Both lists go by mode.
struct Numbering {
  static constexpr tensor::Index kNoNumber = ~tensor::Index{0};

  // See Policy::tier_growth. It reads every cell.
  Numbering(const tensor::Cells& cells, size_t tier_growth);

  std::vector<tensor::Labels> keys;                    // By number.
  std::vector<tensor::Buffer<tensor::Index>> numbers;  // By the store's index.
};

}  // namespace tidecp::sealed
