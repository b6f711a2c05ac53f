#include "cp/search/seeds.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <cmath>
#include <functional>
#include <numeric>

#include "base/parallel_teams.h"
#include "cp/algebra.h"
#include "tensor/columns/loops.h"

namespace tidecp::cp {
namespace {

// The first two modes hold the hosts at the two ends of a flow.
constexpr std::array kHostModes{0, 1};

// A cell with so many times the mean energy is sampled by its size, or a pattern of a few such
// cells would get no seed. That adds at most one part in as many to the sample.
constexpr double kLargeCell = 16;

// Of the sieve for long fibers: the most sums that it holds, the cells that pass, and what
// the usual missed cell and the largest add to a sum.
constexpr size_t kMostFiberSums = 1 << 22;
constexpr double kSiftedCells = 50'000;
constexpr double kUsualCount = 16;
constexpr double kMostCount = 1 << 16;

constexpr float kMostLuck = 1e4;  // As a factor. More would be lost in rounding.

struct Missed {
  std::array<tensor::Index, kMaxModes> index;
  uint64_t hash;  // The sum of a hash for each mode.
  double square;  // Of its value.
  double energy;
  // The same if the model has nothing at the cell, and far less if it has. The cells of a block
  // that is in the model are all underestimated too, since the block's zeros pull the model down.
  double unknown;
  float luck;  // The share of those energies that comes of its labels' weights in a core.
};

// A sample has the same size on the smallest node, so whatever grows with it must be able to spill.
using MissedCells = tensor::Buffer<Missed>;
using Odds = tensor::Buffer<double>;  // For each missed cell, in proportion to its chance.

// A draw is a race: each cell finishes after a random time that is divided by its odds.
struct Finish {
  double time;
  Seed cell;
};
using Race = std::vector<Finish>;  // The first few that are unlike each other, in order.

struct Draw {
  double share;  // Of the seeds.
  bool one_per_host;
};

// By host, by host among the newest cells, by fiber, in the newest time bin, by time bin, and by
// the cell alone. A draw that has too few cells leaves its seeds to the next.
constexpr std::array<Draw, 6> kDraws{
    {{0.375, true}, {0.25, true}, {0.15625, false}, {0.09375, false}, {0.0625, false}, {1, false}}};

// By block, and by fiber.
constexpr std::array<Draw, 2> kFineDraws{{{0.5, true}, {1, false}}};

uint64_t hash_in(int mode, tensor::Index index) { return mix(uint64_t{index} * 8 + mode + 1); }

Missed located(const tensor::Block& block, size_t i, int modes) {
  Missed cell{.square = double{block.value[i]} * block.value[i]};
  for (int mode = 0; mode < modes; ++mode) {
    cell.index[mode] = block.index[mode][i];
    cell.hash += hash_in(mode, cell.index[mode]);
  }
  return cell;
}

// What is `unknown` of a cell, as in Missed.
double unknown_of(double value, double predicted) {
  const double residual = value - predicted;
  if (residual * value <= 0) return 0;
  const double share = std::min(residual * residual / (value * value), 1.0);
  return residual * residual * share * share;
}

MissedCells missed_cells(const tensor::Cells& sample, const Residual& among) {
  const Weights& weights = among.weights;
  std::vector<MissedCells> by_slot(thread_count());
  for (auto& part : by_slot) part.reserve(sample.pieces() / by_slot.size());
  tensor::predict(sample, among.layout.for_cells(among.explained, sample),
                  [&](const tensor::Block& block, auto predicted, int slot) {
                    for (size_t i = 0; i < block.size; ++i) {
                      const double residual = block.value[i] - predicted[i];
                      if (residual * block.value[i] <= 0) continue;
                      Missed& cell = by_slot[slot].emplace_back(located(block, i, sample.modes()));
                      cell.energy = residual * residual;
                      cell.unknown = unknown_of(block.value[i], predicted[i]);
                      float weight = 1;
                      for (size_t mode = 0; mode < weights.size(); ++mode)
                        weight *= weights[mode][cell.index[mode]];
                      cell.luck = 1 - 1 / std::min(weight, kMostLuck);
                    }
                  });
  MissedCells cells;
  cells.reserve(sample.pieces());
  for (MissedCells& part : by_slot) {
    cells.insert(cells.end(), part.begin(), part.end());
    part = MissedCells();
  }
  return cells;
}

// Sums by fiber, in a table in which some fibers share a place. Any thread may add to it. The sums
// are whole numbers, and so the same in any order.
class FiberSums {
 public:
  using Places = std::array<uint32_t, kMaxModes>;  // Of the fibers through a cell.

  FiberSums(const tensor::Cells& cells, uint64_t seed)
      : modes_(cells.modes()),
        sums_(std::min(std::bit_ceil(modes_ * cells.pieces()), kMostFiberSums), 0) {
    for (int mode = 0; mode < modes_; ++mode) salts_[mode] = mix(seed + mode) | 1;
  }

  // Those of all cells of a block. Each sum misses the cache, so they are all fetched at once.
  using OfBlock = std::array<Places, tensor::kBlockCells>;
  void fetch(const tensor::Block& block, OfBlock& found) const {
    for (size_t i = 0; i < block.size; ++i) {
      std::array<uint64_t, kMaxModes> terms;
      uint64_t all = 0;
      for (int mode = 0; mode < modes_; ++mode)
        all += terms[mode] = (block.index[mode][i] + uint64_t{1}) * salts_[mode];
      for (int mode = 0; mode < modes_; ++mode) {
        const uint64_t others = all - terms[mode];
        found[i][mode] = ((others ^ others >> 32) * salts_[mode] >> 40) & (sums_.size() - 1);
        __builtin_prefetch(&sums_[found[i][mode]]);
      }
    }
  }

  void add(const Places& places, uint32_t count) {
    for (int mode = 0; mode < modes_; ++mode)
      std::atomic_ref(sums_[places[mode]]).fetch_add(count, std::memory_order_relaxed);
  }
  uint32_t at(uint32_t place) const { return sums_[place]; }  // Once all have been added.

 private:
  int modes_;
  tensor::Buffer<uint32_t> sums_;
  std::array<uint64_t, kMaxModes> salts_{};
};

// The cells on whose fibers most is missed, by their sum or, as in a small block, their product. A
// sample cuts fibers short, until those of a light pattern look like chance, so these are summed
// over all cells. `usual` are the missed cells of a sample.
tensor::Cells on_long_fibers(const Residual& residual, const tensor::Cells& all,
                             const MissedCells& usual, uint64_t seed) {
  double mean = 0;
  for (const Missed& cell : usual) mean += cell.unknown / usual.size();
  if (!(mean > 0) || all.pieces() <= kSiftedCells) return all.sample(mean > 0 ? 1 : 0, seed);

  const int modes = all.modes();
  FiberSums sums(all, seed);
  const double per_energy = kUsualCount / mean;
  const tensor::Factors model = residual.layout.for_cells(residual.explained);
  tensor::predict(all, model, [&](const auto& block, auto predicted, int) {
    FiberSums::OfBlock places;
    sums.fetch(block, places);
    for (size_t i = 0; i < block.size; ++i) {
      const uint32_t count =
          std::min(kMostCount, per_energy * unknown_of(block.value[i], predicted[i]) + 0.5);
      if (count > 0) sums.add(places[i], count);
    }
  });
  using Scores = std::array<double, 2>;
  // A thread scores a block's cells in their order.
  const auto score = [&](const tensor::Block& block, size_t i) {
    thread_local FiberSums::OfBlock of_block;
    if (i == 0) sums.fetch(block, of_block);
    const double own = std::max(per_energy * block.value[i] * block.value[i], kUsualCount);
    const double inverse = 1 / own;
    const FiberSums::Places& places = of_block[i];
    double sum = 0;
    double product = own;
    for (int mode = 0; mode < modes; ++mode) {
      sum += sums.at(places[mode]);
      product *= sums.at(places[mode]) * inverse;
    }
    const double chance = (places[0] + places[1]) % 65'536 * 0x1p-16;  // It breaks ties.
    return Scores{sum + chance, product + chance};
  };

  tensor::Buffer<Scores> scores(usual.size());
  parallel_for(tensor::divide_up(usual.size(), tensor::kBlockCells), [&](size_t b, int /*slot*/) {
    tensor::Block block{};
    for (const Missed& cell : tensor::slice(usual, b * tensor::kBlockCells, tensor::kBlockCells)) {
      for (int mode = 0; mode < modes; ++mode) block.index[mode][block.size] = cell.index[mode];
      block.value[block.size++] = std::sqrt(cell.square);
    }
    for (size_t i = 0; i < block.size; ++i) scores[b * tensor::kBlockCells + i] = score(block, i);
  });
  const auto last =
      scores.begin() + static_cast<size_t>(kSiftedCells / all.pieces() * scores.size());
  Scores bars;
  for (size_t kind = 0; kind < bars.size(); ++kind) {
    std::ranges::nth_element(scores, last, std::greater(), [&](Scores its) { return its[kind]; });
    bars[kind] = (*last)[kind];
  }
  const tensor::Cells kept = all.filter([&](const tensor::Block& block, size_t i) {
    const Scores its = score(block, i);
    return its[0] >= bars[0] || its[1] >= bars[1];
  });
  return kept.sample(std::min(3 * kSiftedCells / (kept.pieces() + 1), 1.0), seed);
}

// Members hold different sources. So where the source is free, the other cells of a `sum` stand for
// as many on each member, or patterns of many sources would lose every race on a large team.
double on_all_members(const Layout& layout, int first_free, double sum, double own) {
  return first_free == 0 ? sum + (layout.team().size() - 1) * (sum - own) : sum;
}

// For each cell, the sum of `amounts` over the cells that differ from it only in the `free` modes.
// Groups whose hashes collide are summed together. A cell is no evidence for its own pattern beyond
// its true size, or the lone cells of a core would outbid real patterns.
Odds sums_along(const Layout& layout, const MissedCells& cells, const std::vector<int>& free,
                const Odds& amounts) {
  tensor::Buffer<double> groups(std::bit_ceil(4 * cells.size()), 0);
  tensor::Buffer<uint32_t> places(cells.size());
  for (size_t i = 0; i < cells.size(); ++i) {
    uint64_t hash = cells[i].hash;
    for (const int mode : free) hash -= hash_in(mode, cells[i].index[mode]);
    places[i] = hash & (groups.size() - 1);
  }
  // In a loop of its own, many of these can miss the cache at once.
  for (size_t i = 0; i < cells.size(); ++i) groups[places[i]] += amounts[i];
  Odds sums(cells.size());
  for (size_t i = 0; i < cells.size(); ++i)
    sums[i] =
        on_all_members(layout, free[0], groups[places[i]], amounts[i]) - cells[i].luck * amounts[i];
  return sums;
}

// Finds scans and beacons, whose single cells look like noise: by the worst fiber through a cell. A
// source that tries many ports on many hosts fills a block, which counts whole. If the block has
// rank 1, two of its fibers give its energy. That is at most what the source did in that time bin.
Odds by_fiber(const Layout& layout, const MissedCells& cells, const Odds& energies) {
  const int modes = layout.modes();
  Odds worst(cells.size(), 0);
  Odds second(cells.size(), 0);
  for (int mode = 0; mode < modes; ++mode) {
    const Odds fibers = sums_along(layout, cells, {mode}, energies);
    for (size_t i = 0; i < cells.size(); ++i) {
      second[i] = std::max(second[i], std::min(worst[i], fibers[i]));
      worst[i] = std::max(worst[i], fibers[i]);
    }
  }
  std::vector<int> between(modes - 2);
  std::iota(between.begin(), between.end(), 1);
  Odds odds = sums_along(layout, cells, between, energies);
  for (size_t i = 0; i < cells.size(); ++i) {
    const double pattern =
        std::max(worst[i], std::min(odds[i], worst[i] * second[i] / energies[i]));
    odds[i] = energies[i] * pattern * pattern;
  }
  return odds;
}

// Finds small blocks, whose fibers may all be shorter than those of far more strays. If a block has
// rank 1, the product of its fibers gives its energy. Its sums are exact, as errors multiply.
Odds by_block(const Layout& layout, const MissedCells& cells, const Odds& energies) {
  Odds blocks = energies;
  std::vector<double*> sums(cells.size());
  for (int mode = 0; mode < layout.modes(); ++mode) {
    const auto fiber = [&](size_t i) {
      return cells[i].hash - hash_in(mode, cells[i].index[mode]);
    };
    absl::flat_hash_map<uint64_t, double> fibers;
    fibers.reserve(cells.size());  // So the sums never move.
    for (size_t i = 0; i < cells.size(); ++i) {
      if (i + 8 < cells.size()) fibers.prefetch(fiber(i + 8));
      sums[i] = &fibers[fiber(i)];
      *sums[i] += energies[i];
    }
    for (size_t i = 0; i < cells.size(); ++i)
      blocks[i] *=
          std::max(on_all_members(layout, mode, *sums[i], energies[i]) / cells[i].square, 1.0);
  }
  auto all = Eigen::ArrayXd::Map(blocks.data(), std::ssize(blocks));
  all = all.square().square().square();  // A keen draw.
  return blocks;
}

// Finds communities, whose fibers are all short: by what is missed at each of a cell's two hosts,
// on its port. In a block of rank 1 the product of the two grows with the block's energy. A scan
// has one end at which there is almost nothing.
Odds by_host(const Layout& layout, const MissedCells& cells, const Odds& unknown) {
  Odds odds = unknown;
  for (const int other_end : kHostModes) {
    const Odds slices = sums_along(layout, cells, {other_end, layout.modes() - 1}, unknown);
    for (size_t i = 0; i < cells.size(); ++i) odds[i] *= slices[i] * slices[i];
  }
  return odds;
}

// Finds the time bins that are still filling: by the missed
// energy of an average cell of the bin, to the fourth power.
Odds by_bin(const tensor::Cells& sample, const MissedCells& cells, Odds energies) {
  constexpr double kLeastCells = 32;  // So that a few stray cells do not count as a bin.
  const int time = sample.modes() - 1;
  std::vector<double> bins(sample.labels(time).size());
  std::vector<double> sizes(bins.size(), kLeastCells);
  for (const Missed& cell : cells) {
    bins[cell.index[time]] += cell.energy;
    ++sizes[cell.index[time]];
  }
  for (size_t i = 0; i < bins.size(); ++i) bins[i] = std::pow(bins[i] / sizes[i], 4);
  for (size_t i = 0; i < cells.size(); ++i) energies[i] *= bins[cells[i].index[time]];
  return energies;
}

// Leaves little of the amounts in all but about the newest `count` time bins. Earlier searches have
// seen the rest, so a pattern that is on the rise is the likeliest to have been missed.
Odds newest(const tensor::Cells& sample, const MissedCells& cells, double count, Odds amounts) {
  const tensor::Labels& bins = sample.labels(sample.modes() - 1);
  std::vector<tensor::Index> order(bins.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](tensor::Index i) { return bins[i]; });
  std::vector<double> kept(bins.size());
  for (size_t i = 0; i < order.size(); ++i)
    kept[order[i]] = std::max(std::pow((i + 1.0) / order.size(), order.size() / count), 1e-30);
  for (size_t i = 0; i < cells.size(); ++i) amounts[i] *= kept[cells[i].index[sample.modes() - 1]];
  return amounts;
}

Odds untried(const tensor::Cells& sample, const MissedCells& cells, std::span<const Seed> tried,
             Odds odds) {
  constexpr double kSecondChance = 1e-6;
  if (tried.empty()) return odds;
  for (const int mode : kHostModes) {
    absl::flat_hash_set<Key> hosts;
    for (const Seed& seed : tried) hosts.insert(seed[mode]);
    for (size_t i = 0; i < cells.size(); ++i) {
      if (hosts.contains(sample.labels(mode)[cells[i].index[mode]])) odds[i] *= kSecondChance;
    }
  }
  return odds;
}

// Whether two cells would probably grow into the same scout. Time does not tell them apart.
template <class Cell>
bool alike(const Cell& a, const Cell& b, int modes, bool one_per_host) {
  const auto shared = [&](int mode) { return a[mode] == b[mode]; };
  if (one_per_host && std::ranges::any_of(kHostModes, shared)) return true;
  int differences = 0;
  for (int mode = 0; mode < modes - 1; ++mode) differences += !shared(mode);
  return differences <= (modes > kMinModes ? 1 : 0);
}

// Adds the candidates, in order, that are unlike all in the race, until it has `count`.
void fill(Race& race, const Race& candidates, size_t count, int modes, bool one_per_host) {
  for (const Finish& candidate : candidates) {
    const auto like = [&](const Finish& other) {
      return alike(other.cell, candidate.cell, modes, one_per_host);
    };
    if (race.size() < count && std::ranges::none_of(race, like)) race.push_back(candidate);
  }
}

Race run_race(const tensor::Cells& sample, const MissedCells& cells, const Odds& odds, size_t count,
              bool one_per_host, uint64_t seed) {
  tensor::Buffer<std::pair<double, size_t>> times(cells.size());
  for (size_t i = 0; i < cells.size(); ++i) {
    const float uniform = ((mix(cells[i].hash + seed) >> 41) + 0.5F) * 0x1p-23F;
    times[i] = {uniform / odds[i], i};
  }
  std::vector<size_t> winners;
  Race race;
  const auto is_like_a_winner = [&](std::pair<double, size_t> it) {
    return std::ranges::any_of(winners, [&](size_t winner) {
      return alike(cells[winner].index, cells[it.second].index, sample.modes(), one_per_host);
    });
  };
  auto end = times.end();
  for (auto next = times.begin(), sorted = next; next != end && race.size() < count; ++next) {
    // Few cells need to finish, so they are put in order a stretch at a time. If the winners are
    // few, as in the logs of one host, they have ruled out most of the rest.
    if (next == sorted) {
      if (!race.empty() && 2 * race.size() < count)
        end = std::remove_if(next, end, is_like_a_winner);
      if (next == end) break;
      sorted += std::min<ptrdiff_t>(3 * (next - times.begin()) + 256, end - next);
      std::nth_element(next, sorted, end);
      std::sort(next, sorted);
    }
    if (is_like_a_winner(*next)) continue;
    const size_t i = next->second;
    winners.push_back(i);
    Seed& cell = race.emplace_back(next->first).cell;
    for (int mode = 0; mode < sample.modes(); ++mode) {
      cell[mode] = sample.labels(mode)[cells[i].index[mode]];
    }
  }
  return race;
}

// The seeds of the whole team's races, one of which each member has run for each draw.
std::vector<Seed> winners(const Layout& layout, std::span<const Draw> draws,
                          std::vector<Race> races, size_t count) {
  const auto merge = [&](const Bytes& earlier, const Bytes& later) {
    auto merged = wire::decode_message<std::vector<Race>>(earlier);
    const auto others = wire::decode_message<std::vector<Race>>(later);
    for (size_t i = 0; i < draws.size(); ++i) {
      Race both;
      std::ranges::merge(std::exchange(merged.at(i), {}), others.at(i), std::back_inserter(both),
                         {}, &Finish::time, &Finish::time);
      fill(merged[i], both, count, layout.modes(), draws[i].one_per_host);
    }
    return wire::encode(merged);
  };
  Team& team = layout.team();
  races = wire::decode_message<std::vector<Race>>(
      team.broadcast(team.reduce(wire::encode(races), merge)));
  Race drawn;
  double share = 0;
  for (size_t i = 0; i < draws.size(); ++i) {
    share = std::min(share + draws[i].share, 1.0);
    fill(drawn, races.at(i), share * count, layout.modes(), draws[i].one_per_host);
  }
  std::vector<Seed> seeds(drawn.size());
  std::ranges::transform(drawn, seeds.begin(), &Finish::cell);
  return seeds;
}

std::vector<Race> run_races(const Layout& layout, const tensor::Cells& sample,
                            const MissedCells& cells, size_t count, uint64_t seed,
                            std::span<const Seed> tried) {
  const int modes = sample.modes();
  Odds energies(cells.size());
  Odds unknown(cells.size());
  std::ranges::transform(cells, energies.begin(), &Missed::energy);
  std::ranges::transform(cells, unknown.begin(), &Missed::unknown);
  const double bins = sample.labels(modes - 1).size();
  const std::array<std::function<Odds()>, kDraws.size()> odds{
      [&] { return untried(sample, cells, tried, by_host(layout, cells, unknown)); },
      [&] {
        return untried(sample, cells, tried,
                       by_host(layout, cells, newest(sample, cells, bins / 6, unknown)));
      },
      [&] { return by_fiber(layout, cells, energies); },
      [&] { return newest(sample, cells, 0.5, energies); },
      [&] { return by_bin(sample, cells, energies); },
      [&] { return energies; }};
  std::vector<Race> races(kDraws.size());
  parallel_teams(races.size(), [&](size_t i, int /*slot*/) {
    races[i] = run_race(sample, cells, odds[i](), count, kDraws[i].one_per_host, seed + i);
  });
  return races;
}

}  // namespace

tensor::Cells seed_sample(const tensor::Cells& all, double cells, uint64_t seed) {
  const double share = cells / std::max<double>(all.pieces(), 1);
  return all.sample(std::min(share, 1.0), seed, kLargeCell);
}

std::vector<Seed> draw_seeds(const Residual& residual, const tensor::Cells& sample, size_t count,
                             uint64_t seed, std::span<const Seed> tried) {
  const Layout& layout = residual.layout;
  seed = mix(mix(seed)) + kDraws.size() * layout.team().seat();
  return winners(layout, kDraws,
                 run_races(layout, sample, missed_cells(sample, residual), count, seed, tried),
                 count);
}

std::vector<Seed> draw_fine_seeds(const Residual& residual, const tensor::Cells& sample,
                                  size_t count, uint64_t seed) {
  return draw_on_fibers(residual, long_fibers(residual, residual.layout.cells(), sample, seed),
                        count, seed);
}

tensor::Cells long_fibers(const Residual& residual, const tensor::Cells& all,
                          const tensor::Cells& sample, uint64_t seed) {
  return on_long_fibers(residual, all, missed_cells(sample, residual), mix(mix(seed)));
}

tensor::Cells uncovered(const tensor::Cells& some, const Shards& rows) {
  constexpr double kLeastShare = 0.05;  // Of a cell's value. A thin pattern has little more.
  std::vector<std::vector<uint64_t>> by_slot(thread_count());
  tensor::predict(some, rows.owned(), [&](const auto& block, auto held, int slot) {
    for (size_t i = 0; i < block.size; ++i) {
      if (std::abs(held[i]) > kLeastShare * std::abs(block.value[i]))
        by_slot[slot].push_back(located(block, i, some.modes()).hash);
    }
  });
  absl::flat_hash_set<uint64_t> covered;
  for (const auto& part : by_slot) covered.insert(part.begin(), part.end());
  return some.filter([&](const tensor::Block& block, size_t i) {
    return !covered.contains(located(block, i, some.modes()).hash);
  });
}

std::vector<Seed> draw_on_fibers(const Residual& residual, const tensor::Cells& sifted,
                                 size_t count, uint64_t seed) {
  const Layout& layout = residual.layout;
  seed = mix(mix(seed)) + kFineDraws.size() * layout.team().seat();
  // Among patterns that are about as light as a core's grain, only the true sizes tell.
  MissedCells cells = missed_cells(sifted, residual);
  for (Missed& cell : cells) {
    const double share = 1 - std::exchange(cell.luck, 0);
    cell.square *= share;
    cell.unknown *= share;
  }
  Odds unknown(cells.size());
  std::ranges::transform(cells, unknown.begin(), &Missed::unknown);
  std::vector<Race> races(kFineDraws.size());
  parallel_teams(races.size(), [&](size_t i, int /*slot*/) {
    const Odds odds = (i == 0 ? by_block : by_fiber)(layout, cells, unknown);
    races[i] = run_race(sifted, cells, odds, count, kFineDraws[i].one_per_host, seed + 1 - i);
  });
  return winners(layout, kFineDraws, std::move(races), count);
}

size_t draw_label(const Residual& residual, int mode, uint64_t seed) {
  constexpr double kCells = 20'000;
  const tensor::Cells sample = seed_sample(residual.layout.cells(), kCells, seed);
  absl::flat_hash_map<tensor::Index, double> slices;
  for (const Missed& cell : missed_cells(sample, residual)) {
    slices[cell.index[mode]] += cell.energy;
  }
  // A label with over a third of the worst one's energy has a chance.
  std::pair<double, tensor::Index> best{};
  for (const auto& [index, energy] : slices)
    best = std::max(best, {energy * (0.5 + (mix(seed + index) >> 11) * 0x1p-53), index});
  return best.second;
}

}  // namespace tidecp::cp
