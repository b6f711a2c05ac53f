#include "findings/novelty/claims.h"

#include <cmath>

#include "findings/sites.h"
#include "flows/schema.h"

namespace tidecp::patterns {

uint32_t computed_weight(double flows) {
  return std::max(1L, std::lround(std::min(std::log1p(flows), 100.0) / kWeightUnit));
}

const std::array<uint16_t, 1024> kSmallWeights = [] {
  std::array<uint16_t, 1024> weights{};
  for (size_t i = 0; i < weights.size(); ++i) weights[i] = computed_weight(static_cast<double>(i));
  return weights;
}();

void Claims::add(Claims other) {
  blocks.merge(other.blocks);
  for (const auto& [key, block] : other.blocks) blocks.at(key).add(block);
}

void Claimant::claim(int slot, uint32_t anchor, const Fibre& fibre) {
  Waiting& waiting = by_slot_[slot][anchor % kShards];
  waiting.emplace_back(anchor, fibre);
  if (waiting.size() == kMostWaiting) flush(waiting, shards_[anchor % kShards]);
}

void Claimant::flush(Waiting& waiting, Shard& shard) {
  const std::scoped_lock lock(shard.mutex);
  for (const auto& [anchor, fibre] : waiting) {
    Sums& sums = shard.sums[findings::site_of(fibre.source, fibre.host) << 32 | anchor];
    const uint32_t weight = weight_of(fibre.flows);
    sums.factors[flows::kSrc].add(fibre.source, weight);
    sums.factors[flows::kDst].add(fibre.host, weight);
    sums.factors[flows::kPort].add({0, fibre.port}, weight);
    sums.first_seen = std::min(sums.first_seen, fibre.first_seen);
    sums.weight += weight;
    sums.flows += fibre.flows;
    ++sums.cells;
  }
  waiting.clear();
}

Claims Claimant::finish(uint64_t period) {
  Claims claims;
  for (size_t i = 0; i < kShards; ++i) {
    for (auto& own : by_slot_) flush(own[i], shards_[i]);
    for (auto& [key, sums] : std::exchange(shards_[i].sums, {})) {
      Block& block = claims.blocks[{static_cast<uint32_t>(key), key >> 32}];
      block = {.periods = {{period, {sums.weight}}},
               .first_seen = sums.first_seen,
               .cells = sums.cells,
               .flows = sums.flows};
      std::ranges::transform(sums.factors, block.factors.begin(), &FactorBuilder::finish);
    }
  }
  return claims;
}

}  // namespace tidecp::patterns
