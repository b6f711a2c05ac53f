#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/types.h"

namespace tidecp::tensor {

// A label's number in one mode of one node's cells: its row in the factor that kernels are given.
using Index = uint32_t;

inline constexpr size_t kBlockCells = 128;

// Some adjacent cells of a run, unpacked. Only the first `size` items of each column are set.
struct alignas(64) Block {
  std::array<std::array<Index, kBlockCells>, kMaxModes> index;  // index[mode][i]
  std::array<float, kBlockCells> value;                         // f(new count) - f(old count)
  size_t size = 0;
};

}  // namespace tidecp::tensor
