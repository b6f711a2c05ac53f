#include "cp/seeds.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/parallel.h"

namespace tidecp::cp {
namespace {

// Each member's, so that a fiber of one source, which lies on one member, is well sampled.
constexpr double kSampleCells = 50'000;

struct Missed {
  std::array<tensor::Index, kMaxModes> index;
  uint64_t hash;  // The sum of a hash for each mode.
  double energy;
};

// The draw is a race: each cell finishes after a random time whose rate is its weight.
struct Candidate {
  double time;
  Seed cell;
};
using Race = std::vector<Candidate>;
using Races = std::array<Race, 3>;

uint64_t hash_in(int mode, tensor::Index index) { return mix(uint64_t{index} * 8 + mode + 1); }

std::vector<Missed> missed_cells(const tensor::Cells& sample, tensor::Factors explained) {
  std::vector<std::vector<Missed>> by_slot(thread_count());
  tensor::predict(sample, explained, [&](const tensor::Block& block, auto predicted, int slot) {
    for (size_t i = 0; i < block.size; ++i) {
      const double residual = block.value[i] - predicted[i];
      if (residual * block.value[i] <= 0) continue;
      Missed& cell = by_slot[slot].emplace_back(Missed{{}, 0, residual * residual});
      for (int mode = 0; mode < sample.modes(); ++mode) {
        cell.index[mode] = block.index[mode][i];
        cell.hash += hash_in(mode, cell.index[mode]);
      }
    }
  });
  std::vector<Missed> cells;
  for (const auto& part : by_slot) cells.insert(cells.end(), part.begin(), part.end());
  return cells;
}

// For each cell, the missed energy of the worst fiber through it. Fibers that collide are summed.
std::vector<double> worst_fibers(const std::vector<Missed>& cells, int modes) {
  std::vector<double> worst(cells.size());
  std::vector<float> fibers(std::bit_ceil(4 * cells.size()));
  for (int mode = 0; mode < modes; ++mode) {
    const auto fiber = [&](const Missed& cell) -> float& {
      return fibers[(cell.hash - hash_in(mode, cell.index[mode])) & (fibers.size() - 1)];
    };
    std::ranges::fill(fibers, 0);
    for (const Missed& cell : cells) fiber(cell) += cell.energy;
    for (size_t i = 0; i < cells.size(); ++i)
      worst[i] = std::max<double>(worst[i], fiber(cells[i]));
  }
  return worst;
}

// For each time bin, the missed energy of an average cell, to the fourth power. That singles out
// the bins that are still filling, however their fibers are split among members.
std::vector<double> bin_weights(const tensor::Cells& sample, const std::vector<Missed>& cells) {
  constexpr double kLeastCells = 32;  // So that a few stray cells do not count as a bin.
  const int time = sample.modes() - 1;
  std::vector<double> weights(sample.labels(time).size());
  std::vector<double> sizes(weights.size(), kLeastCells);
  for (const Missed& cell : cells) {
    weights[cell.index[time]] += cell.energy;
    ++sizes[cell.index[time]];
  }
  for (size_t i = 0; i < weights.size(); ++i) weights[i] = std::pow(weights[i] / sizes[i], 4);
  return weights;
}

// Whether two cells would probably grow into the same scout. Time does not tell them apart.
template <class Cell>
bool alike(const Cell& a, const Cell& b, int modes) {
  int differences = 0;
  for (int mode = 0; mode < modes - 1; ++mode) differences += a[mode] != b[mode];
  return differences <= (modes > kMinModes ? 1 : 0);
}

void add_if_unlike(Race& race, const Candidate& candidate, int modes) {
  const auto like = [&](const Candidate& other) {
    return alike(other.cell, candidate.cell, modes);
  };
  if (std::ranges::none_of(race, like)) race.push_back(candidate);
}

template <class Weight>
Race run_race(const tensor::Cells& sample, const std::vector<Missed>& cells, Weight weight,
              size_t count, uint64_t seed) {
  std::vector<std::pair<double, size_t>> times(cells.size());
  for (size_t i = 0; i < cells.size(); ++i) {
    const float uniform = ((mix(cells[i].hash + seed) >> 41) + 0.5F) * 0x1p-23F;
    times[i] = {-std::log(uniform) / weight(i), i};
  }
  Race race;
  for (size_t left = count; left > 0 && !times.empty(); --left) {
    const auto [time, first] = *std::ranges::min_element(times);
    Candidate& winner = race.emplace_back(Candidate{time});
    for (int mode = 0; mode < sample.modes(); ++mode) {
      winner.cell[mode] = sample.labels(mode)[cells[first].index[mode]];
    }
    std::erase_if(times, [&](const auto& other) {
      return alike(cells[other.second].index, cells[first].index, sample.modes());
    });
  }
  return race;
}

Bytes merge_races(BytesView earlier, BytesView later, size_t count, int modes) {
  auto races = wire::decode<Races>(earlier);
  const auto others = wire::decode<Races>(later);
  for (size_t i = 0; i < races.size(); ++i) {
    Race all = std::exchange(races[i], {});
    all.insert(all.end(), others[i].begin(), others[i].end());
    std::ranges::stable_sort(all, {}, &Candidate::time);
    for (const Candidate& candidate : all) {
      if (races[i].size() < count) add_if_unlike(races[i], candidate, modes);
    }
  }
  return wire::encode(races);
}

}  // namespace

tensor::Cells seed_sample(const Layout& layout, uint64_t seed) {
  std::array<double, 1> pieces{static_cast<double>(layout.cells().pieces())};
  layout.team().sum(pieces);
  const double share = kSampleCells * layout.team().size() / std::max(pieces[0], 1.0);
  return layout.cells().sample(std::min(share, 1.0), seed);
}

std::vector<Seed> draw_seeds(const Layout& layout, const tensor::Cells& sample,
                             const Spread& explained, size_t count, uint64_t seed) {
  const int modes = layout.modes();
  Team& team = layout.team();
  const std::vector<Missed> cells = missed_cells(sample, layout.for_cells(explained, sample));
  const std::vector<double> fibers = worst_fibers(cells, modes);
  const auto by_fiber = [&](size_t i) { return cells[i].energy * fibers[i] * fibers[i]; };
  const std::vector<double> bins = bin_weights(sample, cells);
  const auto by_bin = [&](size_t i) { return cells[i].energy * bins[cells[i].index[modes - 1]]; };
  const auto by_cell = [&](size_t i) { return cells[i].energy; };
  seed = mix(mix(seed) + team.seat());
  const Races mine{run_race(sample, cells, by_fiber, count / 2, seed),
                   run_race(sample, cells, by_bin, count / 2, seed + 2),
                   run_race(sample, cells, by_cell, count, seed + 1)};

  const auto races = wire::decode<Races>(
      team.broadcast(team.reduce(wire::encode(mine), [&](Bytes earlier, Bytes later) {
        return merge_races(earlier, later, count, modes);
      })));
  const std::array<size_t, 3> filled{count / 2, 3 * count / 4, count};
  Race drawn;
  for (size_t i = 0; i < races.size(); ++i) {
    for (const Candidate& candidate : races[i]) {
      if (drawn.size() < filled[i]) add_if_unlike(drawn, candidate, modes);
    }
  }
  std::vector<Seed> seeds;
  for (const Candidate& candidate : drawn) seeds.push_back(candidate.cell);
  return seeds;
}

}  // namespace tidecp::cp
