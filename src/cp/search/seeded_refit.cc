#include "cp/search/seeded_refit.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "cp/gate.h"
#include "cp/search/fold.h"
#include "cp/search/prune.h"
#include "cp/solve/row_ops.h"
#include "tensor/columns/loops.h"

namespace tidecp::cp {
namespace {

constexpr double kCandidates = 30'000;  // The cells, over the team, from which a step draws seeds.
constexpr double kLargeCell = 4;        // From so many times the mean energy on, size draws a cell.
constexpr double kSharedLabel = 0.3;    // What is left of the odds for each label that a seed has.
constexpr size_t kBroadEvery = 5;       // Of the seeds.
constexpr int kMostSteps = 60;
constexpr int kSweeps = 3;           // Of a widened model, and of a narrowed one.
constexpr double kIdleShare = 1e-3;  // Of the fit.
constexpr double kRounding = 1e-6;   // Of an energy.

using Cell = std::array<Key, kMaxModes>;

struct Candidate {
  Cell cell;
  double energy;  // What the model leaves out there.
};

// A block with holes is underestimated at all of its cells, so a small shortfall counts for little.
double left_out(double value, double predicted) {
  const double share = value == 0 ? 0 : std::clamp(1 - predicted / value, 0.0, 1.0);
  return value * value * (share * share) * (share * share);
}

void for_each_left_out(const Layout& layout, const tensor::Cells& cells, const Factors& model,
                       absl::FunctionRef<void(const Candidate&, int slot)> visitor) {
  tensor::predict(cells, layout.for_cells(model.rows), [&](auto& block, auto predicted, int slot) {
    for (size_t i = 0; i < block.size; ++i) {
      Candidate found{.energy = left_out(block.value[i], predicted[i])};
      if (!(found.energy > 0.01 * block.value[i] * block.value[i])) continue;
      for (int mode = 0; mode < cells.modes(); ++mode)
        found.cell[mode] = cells.labels(mode)[block.index[mode][i]];
      visitor(found, slot);
    }
  });
}

// The same on every member.
std::vector<Candidate> draw_candidates(const Layout& layout, const Factors& model, uint64_t seed) {
  Team& team = layout.team();
  double pieces = layout.cells().pieces();
  team.sum({&pieces, 1});
  const tensor::Cells some =
      layout.cells().sample(std::min(kCandidates / (pieces + 1), 1.0), seed, kLargeCell);
  std::vector<std::vector<Candidate>> by_slot(thread_count());
  for_each_left_out(layout, some, model,
                    [&](const Candidate& found, int slot) { by_slot[slot].push_back(found); });
  std::vector<Candidate> all;
  for (const auto& of_member : team.gather(by_slot)) {
    for (const auto& part : of_member) all.insert(all.end(), part.begin(), part.end());
  }
  return team.agree(all);
}

// Names for the sets of cells around one: its fiber along each mode, and then the cells of each of
// its two hosts that differ only in the other host and in time.
using Around = std::array<uint64_t, kMaxModes + 2>;
Around around(const Cell& cell, int modes) {
  std::array<uint64_t, kMaxModes> terms{};
  for (int mode = 0; mode < modes; ++mode) terms[mode] = hash(cell[mode], mix(mode + 1));
  const uint64_t all = std::reduce(terms.begin(), terms.end());
  Around names{};
  for (int mode = 0; mode < modes; ++mode) names[mode] = all - terms[mode];
  for (const int other : {0, 1}) names[modes + other] = names[modes - 1] - terms[other];
  return names;
}

// For each candidate, the logarithms of three guesses at the energy of its pattern, from sums over
// all cells: if it is alone, if it is in a full block, and if it is in a sparse community.
using Guesses = std::array<double, 3>;
std::vector<Guesses> weigh(const Layout& layout, const Factors& model,
                           std::span<const Candidate> candidates) {
  const int modes = layout.modes();
  absl::flat_hash_map<uint64_t, uint32_t> places;
  for (const Candidate& candidate : candidates) {
    const Around names = around(candidate.cell, modes);
    for (int set = 0; set < modes + 2; ++set) places.emplace(names[set], places.size());
  }
  std::vector by_slot(thread_count(), tensor::Buffer<double>(places.size(), 0));
  for_each_left_out(layout, layout.cells(), model, [&](const Candidate& found, int slot) {
    const Around names = around(found.cell, modes);
    for (int set = 0; set < modes + 2; ++set) {
      if (const auto it = places.find(names[set]); it != places.end())
        by_slot[slot][it->second] += found.energy;
    }
  });
  std::vector<double> sums(places.size());
  for (const auto& part : by_slot) std::ranges::transform(sums, part, sums.begin(), std::plus());
  layout.team().sum(sums);

  std::vector<Guesses> all;
  for (const auto& [cell, energy] : candidates) {
    const Around names = around(cell, modes);
    const auto length = [&](int set) {
      return std::log(std::max(sums[places.at(names[set])] / energy, 1.0));
    };
    Guesses& guesses = all.emplace_back();
    guesses.fill(std::log(energy));
    for (int mode = 0; mode < modes; ++mode) guesses[1] += length(mode);
    guesses[2] += length(modes) + length(modes + 1) - length(modes - 1);
  }
  return all;
}

// The seeds take turns among the guesses, and go by ever higher powers of them.
std::vector<Cell> draw_seeds(std::span<const Candidate> candidates,
                             std::span<const Guesses> guesses, size_t count, int modes,
                             uint64_t seed) {
  std::vector<Cell> seeds;
  std::vector<double> handicaps(candidates.size());
  while (seeds.size() < std::min(count, candidates.size())) {
    const size_t turn = seed % 8 + seeds.size();
    const size_t guess = std::array{1, 2, 1, 0}[turn % 4];
    const double power = 1 + turn % 3;
    std::pair<double, size_t> best{-HUGE_VAL, 0};
    for (size_t i = 0; i < candidates.size(); ++i) {
      const double uniform = ((mix(mix(seed + turn) + i) >> 11) + 0.5) * 0x1p-53;
      const double luck = -std::log(-std::log(uniform));
      best = std::max(best, {power * (guesses[i][guess] + handicaps[i]) + luck, i});
    }
    const Cell& winner = seeds.emplace_back(candidates[best.second].cell);
    handicaps[best.second] = -HUGE_VAL;
    for (size_t i = 0; i < candidates.size(); ++i) {
      for (int mode = 0; mode + 1 < modes; ++mode)
        handicaps[i] += candidates[i].cell[mode] == winner[mode] ? std::log(kSharedLabel) : 0;
    }
  }
  return seeds;
}

Factors swept(const Als& als, Shards rows) {
  Factors factors = als.factors(std::move(rows));
  for (int done = 0; done < kSweeps; ++done)
    als.sweep(factors, Restraint::kReadable, Order::kByNumber);
  return factors;
}

// The model, with a column for each seed that is that one cell at the usual size. Some columns span
// all labels after the two hosts instead, and find services whose clients take turns.
Shards widened_by(const Als& als, const Factors& model, std::span<const Cell> seeds) {
  const Layout& layout = als.layout();
  const float height = std::pow(als.mean_energy(), 0.5 / layout.modes());
  Shards rows;
  for (int mode = 0; mode < layout.modes(); ++mode) {
    const std::span<const Key> keys = layout.keys(mode);
    tensor::Matrix added(keys.size(), seeds.size());
    for_each_row(keys.size(), [&](size_t i) {
      for (size_t s = 0; s < seeds.size(); ++s)
        added(i, s) = seeds[s][mode] == keys[i] || (mode > 1 && s % kBroadEvery == 0) ? height : 0;
    });
    rows.own.push_back(side_by_side(model.rows.own[mode], added));
  }
  return rows;
}

// As prune(), but with patterns that cross in fewer components. It is empty if none do.
PerMode folded(const Als& als, const Factors& wide, double allowance) {
  const int rank = als.settings().rank;
  const Eigen::Index spare = wide.width() - rank;
  PerMode mix = prune(wide.grams, wide.width(), kRounding);  // Each pattern is then there once.
  PerMode kept;
  Scouts others;
  for (size_t mode = 0; mode < mix.size(); ++mode) {
    const Small gram = mix[mode].transpose() * wide.grams[mode] * mix[mode];
    kept.push_back(gram.topLeftCorner(rank, rank));
    others.shared.push_back(gram.topRightCorner(rank, spare));
    others.grams.push_back(gram.bottomRightCorner(spare, spare));
  }
  const Eigen::VectorXd energies = hadamard(others.grams).diagonal();
  for (size_t s = 0; s < spare; ++s) {
    if (energies[s] > 0) others.finds.push_back({s, energies[s]});
  }
  std::ranges::stable_sort(others.finds, std::greater(), &Scouts::Find::energy);
  const auto found = fold(kept, others, allowance, Widths::up_to(kLargestFold, als.settings()));
  if (!found) return {};
  const PerMode choice = others.choice(others.finds.size());
  for (size_t mode = 0; mode < mix.size(); ++mode) {
    const Small& both = found->mix[mode];
    mix[mode] =
        Small(mix[mode].leftCols(rank) * both.topRows(rank) +
              mix[mode].rightCols(spare) * choice[mode] * both.bottomRows(choice[0].cols()));
  }
  return mix;
}

// Takes the narrowed model if it fits better. The root's `mix` counts, and may be empty.
void try_narrowed(const Als& als, const Factors& wide, const PerMode& mix, Factors& best) {
  Team& team = als.layout().team();
  const auto agreed = team.agree(flattened(mix));
  if (agreed.empty()) return;
  expect_shape(agreed, als.layout().modes(), wide.width() * best.width());
  Shards rows;
  for (const Small& columns : unflattened(agreed, wide.width())) {
    const tensor::Matrix& from = wide.rows.own[rows.own.size()];
    tensor::multiply(from, columns, rows.own.emplace_back());
    if (als.settings().nonnegative()) drop_negative(rows.own.back());
  }
  Factors narrow = swept(als, std::move(rows));
  if (team.agree(als.fit(narrow) > als.fit(best))) best = std::move(narrow);
}

}  // namespace

Factors seeded_refit(const Als& als, int most_idle, uint64_t seed) {
  const Layout& layout = als.layout();
  Team& team = layout.team();
  const int rank = als.settings().rank;
  Factors best = als.zeros(rank);
  for (int step = 0, idle = 0; step < kMostSteps && idle < most_idle; ++step) {
    seed = mix(seed + 1);
    const std::vector<Candidate> candidates = draw_candidates(layout, best, seed);
    const std::vector<Guesses> guesses = weigh(layout, best, candidates);
    std::vector<Cell> seeds;
    if (team.is_root())
      seeds = draw_seeds(candidates, guesses, std::clamp(rank, 16, 48), layout.modes(), seed);
    seeds = team.agree(seeds);
    if (seeds.empty()) break;

    const double before = als.fit(best);
    const double allowed = allowance(before, als.energy());
    Factors wide = swept(als, widened_by(als, best, seeds));
    wide.rows.copies.clear();
    try_narrowed(als, wide, team.is_root() ? prune(wide.grams, rank, kRounding) : PerMode(), best);
    try_narrowed(als, wide, team.is_root() ? folded(als, wide, allowed) : PerMode(), best);
    idle = team.agree(als.fit(best) > (1 + kIdleShare) * before) ? 0 : idle + 1;
  }
  return best;
}

}  // namespace tidecp::cp
