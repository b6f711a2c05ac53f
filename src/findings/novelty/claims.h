#pragma once

#include <mutex>

#include "base/parallel.h"
#include "findings/patterns/pattern.h"

namespace tidecp::patterns {

extern const std::array<uint16_t, 1024> kSmallWeights;
uint32_t computed_weight(double flows);

// log1p of some flows, in kWeightUnit.
inline uint32_t weight_of(float flows) {
  const auto whole = static_cast<int>(std::min<float>(flows, kSmallWeights.size() - 1));
  return static_cast<float>(whole) == flows ? kSmallWeights[whole] : computed_weight(flows);
}

// The blocks that anchors have claimed in one period, by the anchor's number and the site.
struct Claims {
  std::map<std::pair<uint32_t, uint64_t>, Block> blocks;

  void add(Claims other);
};

// Sums up claimed fibres, in memory that follows the anchors and neither the fibres nor the
// threads.
class Claimant {
 public:
  struct Fibre {
    Key source;
    Key host;
    uint32_t port = 0;
    float flows = 0;
    uint64_t first_seen = 0;
  };

  // Threads may claim at once, each in its own slot of parallel_for().
  void claim(int slot, uint32_t anchor, const Fibre& fibre);

  // The blocks have no anchors and no surprise yet.
  Claims finish(uint64_t period);

 private:
  struct Sums {
    std::array<FactorBuilder, kLabelModes> factors;
    uint64_t first_seen = UINT64_MAX;
    uint64_t weight = 0;
    uint64_t cells = 0;
    double flows = 0;
  };

  // Threads seldom meet in one shard, since each adds many fibres at once.
  static constexpr size_t kShards = 32;
  static constexpr size_t kMostWaiting = 128;

  struct Shard {
    std::mutex mutex;
    absl::flat_hash_map<uint64_t, Sums> sums;  // By site and anchor.
  };
  using Waiting = std::vector<std::pair<uint32_t, Fibre>>;

  static void flush(Waiting& waiting, Shard& shard);

  std::array<Shard, kShards> shards_;
  std::vector<std::array<Waiting, kShards>> by_slot_{static_cast<size_t>(thread_count())};
};

}  // namespace tidecp::patterns
