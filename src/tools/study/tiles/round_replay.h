#pragma once

#include "partition/evenness.h"
#include "partition/forecast.h"

namespace tidecp::partition {

// Takes rounds of real entries through the planners as a cluster would, and keeps score. In place
// of the cells it holds a weighted sample of their positions, so the tensor may have any size.
class RoundReplay {
 public:
  struct Options {
    size_t nodes = 9;
    Strategy strategy = Strategy::kMaxMinFit;
    bool forecasts = true;
    double cells_per_entry = 1;
    bool passes_bursts = true;
  };

  // The entries that one writer took.
  struct Stripe {
    std::vector<Key> sources;
    std::vector<Position> positions;
  };

  struct Score {
    Evenness evenness;
    double worst_stored = 0;  // Max over mean.
    double arrived_cells = 0;
    double spread_cells = 0;      // Moved ahead of rounds,
    double rebalanced_cells = 0;  // and between them.
    size_t rounds = 0;
    size_t rebalances = 0;
    size_t most_tiles = 0;
    size_t edits = 0;
    size_t forecast_slices = 0;
    Duration slowest_spread{};
    Duration slowest_rebalance{};
  };

  explicit RoundReplay(Options options);

  // Adds the cells of `entries` earlier entries, with positions like these, and balances them.
  void preload(std::span<const Position> sample, double entries);

  void run_round(std::span<const Stripe> stripes);

  // Rebalances until nothing is left to do.
  void settle();

  Score take_score() { return std::exchange(score_, {}); }

 private:
  struct Sample {
    Position position;
    float stored;
    float arriving;
  };

  std::span<const Sample> samples_in(Range range) const;
  std::vector<TileLoad> measure() const;
  std::vector<Load> totals(std::span<const TileLoad> loads) const;
  void insert(std::vector<Sample> more);
  double edit(const Edits& edits);
  void spread_for(std::span<const Stripe> stripes);
  void absorb(std::span<const Stripe> stripes);
  std::vector<Position> cuts_of(size_t tile, Split split) const;
  bool rebalance_once();

  const Options options_;
  std::vector<NodeId> workers_;
  Placement placement_;
  std::vector<Sample> samples_;  // In order of position.
  double stored_ = 0;
  size_t settled_tiles_ = 0;
  bool continuing_ = false;
  Score score_;
};

}  // namespace tidecp::partition
