#pragma once

#include <algorithm>
#include <limits>
#include <span>

#include "base/key.h"
#include "tensor/columns/block.h"

namespace tidecp::tensor {

// A cell's index in each mode. Modes that the tensor lacks hold zero.
using Tuple = std::array<Index, kMaxModes>;

inline Tuple cell_at(const Block& block, size_t i) {
  Tuple cell;
  for (int mode = 0; mode < kMaxModes; ++mode) cell[mode] = block.index[mode][i];
  return cell;
}

// No index is this large.
inline constexpr Tuple kAfterAllCells{~Index{0}};

// The first two indexes, which decide most comparisons.
inline uint64_t head(const Tuple& cell) { return uint64_t{cell[0]} << 32 | cell[1]; }

inline bool precedes(const Tuple& a, const Tuple& b) {
  if (head(a) != head(b)) return head(a) < head(b);
  const uint64_t rest_a = uint64_t{a[2]} << 32 | a[3];
  const uint64_t rest_b = uint64_t{b[2]} << 32 | b[3];
  return rest_a != rest_b ? rest_a < rest_b : a[4] < b[4];
}

// One change to one cell's count.
struct Piece {
  Tuple cell;
  double before;
  double after;

  // A count after a later change. Unrelated changes add up.
  static double extended(double count, double before, double after) {
    return before == count ? after : sum(count, after - before);
  }

  // Never infinite.
  static double sum(double a, double b) {
    constexpr double kLargest = std::numeric_limits<double>::max();
    return std::clamp(a + b, -kLargest, kLargest);
  }
};

// Sorts by cell, and joins the pieces of each cell in their order. Returns those that are left.
std::span<Piece> sort_and_join(std::span<Piece> pieces);

}  // namespace tidecp::tensor
