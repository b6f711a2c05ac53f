#pragma once

#include "tools/study/tiles/skewed_stream.h"

namespace tidecp::partition {

// Drives the planner through a SkewedStream as a cluster would, and keeps score. The sources change
// every hour, and the planner runs every five minutes and right after a change.
class Replay {
 public:
  struct Options {
    size_t nodes = 9;
    Strategy strategy = Strategy::kMaxMinFit;
    bool split_slices = true;
    bool hourly_spans = false;  // Each hour has its own tiles, and those of past hours never move.
    int source_bits = 20;
    uint64_t seed = 1;
  };

  struct Moves {
    double cells = 0;
    double least_to_even = 0;   // A lower bound for bringing every node to the mean.
    double least_to_match = 0;  // A lower bound for the extremes that the planner reached.
  };

  struct Score {
    Load worst;  // Max over mean: of stored cells, and of the entries of a one-second round.
    Moves moves;
    double stored = 0;
    size_t tiles = 0;
    Duration slowest_plan{};
  };

  explicit Replay(Options options);

  // The score covers all but a first hour, in which the first tiles are cut and placed.
  Score run(int hours);

  Moves add_node();
  Moves remove_node();

 private:
  std::vector<TileLoad> measure() const;
  std::vector<Load> totals() const;
  void reshape_tiles();
  void plan(Moves& moves);
  double least_cells(const Placement& before, Load most, double fewest_cells) const;
  void note_balance();

  const Options options_;
  SkewedStream stream_;
  std::mt19937_64 random_;
  std::vector<NodeId> workers_;
  Placement placement_;
  std::vector<double> past_cells_;  // By node, of the spans that have closed.
  size_t past_tiles_ = 0;
  Score score_;
};

}  // namespace tidecp::partition
