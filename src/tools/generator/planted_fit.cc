#include "tools/generator/planted_fit.h"

#include <algorithm>
#include <numeric>

#include "tools/generator/tally.h"

namespace tidecp::generator {
namespace {

using flows::kFlowModes;

// The squared norm of the best rank-1 approximation, by power iteration. Counts hold values here.
double rank_one_energy(const std::vector<Tally::Cell>& cells, const Tally& tally) {
  std::array<std::vector<double>, kFlowModes> factors;
  for (int mode = 0; mode < kFlowModes; ++mode) factors[mode].assign(tally.labels(mode).size(), 1);
  double energy = 0;
  for (int step = 0; step < 4 * kFlowModes; ++step) {
    std::vector<double>& solved = factors[step % kFlowModes];
    std::ranges::fill(solved, 0);
    for (const Tally::Cell& cell : cells) {
      double product = cell.count;
      for (int other = 1; other < kFlowModes; ++other) {
        const int mode = (step + other) % kFlowModes;
        product *= factors[mode][cell.index[mode]];
      }
      solved[cell.index[step % kFlowModes]] += product;
    }
    energy = std::inner_product(solved.begin(), solved.end(), solved.begin(), 0.0);
    for (double& value : solved) value /= std::sqrt(energy);
  }
  return energy;
}

}  // namespace

// Campaigns have sources or destinations of their own, so their components are orthogonal.
double planted_fit(const Stream& stream, uint64_t batches, size_t rank) {
  absl::flat_hash_map<Key, size_t> owners;
  for (size_t i = 0; i < stream.campaigns().size(); ++i) {
    const Campaign& campaign = stream.campaigns()[i];
    if (!is_planted(campaign.kind)) continue;
    const Hosts& own =
        campaign.sources.pool == Pool::kActors ? campaign.sources : campaign.destinations;
    for (uint64_t host = 0; host < own.count; ++host) owners[own[host]] = i;
  }

  Tally tally;
  for (uint64_t number = 0; number < batches; ++number) tally.add(stream.batch(number));
  std::vector<std::vector<Tally::Cell>> blocks(stream.campaigns().size());
  double total = 0;
  for (Tally::Cell cell : tally.cells()) {
    cell.count = std::log1p(cell.count);
    total += cell.count * cell.count;
    for (const int mode : {flows::kSrc, flows::kDst}) {
      const auto owner = owners.find(tally.labels(mode)[cell.index[mode]]);
      if (owner != owners.end()) blocks[owner->second].push_back(cell);
    }
  }

  std::vector<double> energies(rank);
  for (const auto& block : blocks) {
    if (!block.empty()) energies.push_back(rank_one_energy(block, tally));
  }
  std::ranges::sort(energies, std::greater());
  const double explained = std::accumulate(energies.begin(), energies.begin() + rank, 0.0);
  return 1 - std::sqrt(std::max(0.0, 1 - explained / total));
}

}  // namespace tidecp::generator
