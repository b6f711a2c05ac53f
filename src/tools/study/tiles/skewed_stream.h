#pragma once

#include <random>

#include "partition/planner.h"

namespace tidecp::partition {

// A model of a skewed feed for trying the planner at any scale. It holds a weight for each source,
// not cells. Three heavy hosts send 5%, 3% and 2% of the entries, and the rest follow Zipf's law.
// Every entry is a new cell, and a source's cells are spread evenly over its slice.
class SkewedStream {
 public:
  static constexpr double kDecaySeconds = 30;

  SkewedStream(uint64_t seed, int source_bits, double entries_per_second);

  void advance(double seconds);

  // One heavy host is replaced, and 15% of the other sources trade their rates.
  void change_sources();

  // From now on only new cells count as stored.
  void forget_stored();

  TileLoad load(Range range) const;
  std::vector<Position> sample(Range range, bool by_arriving, size_t count);

 private:
  // Sums over the sources before each one, and so one longer than the list of sources.
  using Sums = std::vector<double>;

  double below(const Sums& sums, Position position) const;
  std::pair<double, double> bounds(const Sums& sums, Range range) const;
  void sum_rates();

  std::mt19937_64 random_;
  const double entries_per_second_;
  const int shift_;           // Source i's slice starts at position i << shift_.
  std::vector<double> zipf_;  // Each source's share of the entries, heavy hosts apart.
  std::array<size_t, 3> heavy_{};
  size_t changes_ = 0;
  Sums rates_;
  Sums stored_;
};

}  // namespace tidecp::partition
