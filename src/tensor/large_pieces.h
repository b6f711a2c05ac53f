#pragma once

#include <algorithm>
#include <cmath>

#include "tensor/run.h"

namespace tidecp::tensor {

// An even sample misses energy that lies in a few pieces. This draws those by their size.
struct LargePieces {
  double least;  // A piece is large if it changes the tensor's energy by more than this.
  double sure;   // From this change on it is always drawn, and below it in proportion.
  uint64_t seed;

  bool includes(double gain) const { return std::abs(gain) > least; }
  double chance(double gain) const { return std::min(std::abs(gain) / sure, 1.0); }

  // Those of a block that are drawn.
  Marks draw(const Run& run, size_t block) const;
};

// What a piece adds to the energy.
inline double gain_of(const Piece& piece, const ValueTable& value) {
  return std::pow(value(piece.after), 2) - std::pow(value(piece.before), 2);
}

}  // namespace tidecp::tensor
