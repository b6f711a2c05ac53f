#pragma once

#include <algorithm>
#include <cmath>

#include "tensor/runs/run.h"

namespace tidecp::tensor {

// An even sample misses energy that lies in a few pieces. This draws those by their size.
class LargePieces {
 public:
  // A piece is large if it changes the tensor's energy by more than `least`. From a change of
  // `sure` on it is always drawn, and below that in proportion.
  LargePieces(Values values, double least, double sure, uint64_t seed);

  bool includes(double gain) const { return std::abs(gain) > least_; }
  double chance(double gain) const { return std::min(std::abs(gain) / sure_, 1.0); }

  // Those of a block that are drawn.
  Marks draw(const Run& run, size_t block) const;

 private:
  double least_;
  double sure_;
  uint64_t seed_;
  uint32_t least_count_;  // No piece whose counts are both smaller is large.
};

// What a piece adds to the energy.
inline double gain_of(const Piece& piece, const ValueTable& value) {
  return std::pow(value(piece.after), 2) - std::pow(value(piece.before), 2);
}

}  // namespace tidecp::tensor
