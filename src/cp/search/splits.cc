#include "cp/search/splits.h"

#include <algorithm>
#include <cmath>

#include "cp/solve/row_ops.h"

namespace tidecp::cp {
namespace {

// In shares of the gate's allowance, and beyond what the components hold that make way: what the
// splits of a contest must promise, and the least of that which one of them may add.
constexpr double kPromise = 0.3;
constexpr double kLeastPart = 0.03;

// A component that holds next to nothing is no loss, so a split that takes its place seldom fails.
constexpr double kPromiseIfSpare = 0.1;

constexpr size_t kMostTried = 16;

// A scout follows the change in one mode. Two components would follow that in the others too.
constexpr double kGainOverScout = 2;

constexpr double kAlikeCosine = 0.5;

// Components are drawn by their energy.
std::vector<Split> draw(const PerMode& grams, std::span<const Seed> seeds, uint64_t seed) {
  Eigen::VectorXd odds = hadamard(grams).diagonal();
  for (Eigen::Index r = 0; r < odds.size(); ++r) {
    odds[r] /= -std::log(((mix(mix(seed) + r) >> 11) + 0.5) * 0x1p-53);
  }
  std::vector<Split> drawn;
  for (Eigen::Index r = 0; drawn.size() < kMostTried && odds.maxCoeff(&r) > 0; odds[r] = 0) {
    drawn.push_back(
        {static_cast<size_t>(r), seeds[mix(seed + r) % seeds.size()][grams.size() - 1]});
  }
  return drawn;
}

// The residual is orthogonal to a component's columns, so in the modes before time each label gets
// a little more or less. Then a change among those labels shows too.
Shards tilted(const Layout& layout, const Shards& explained, const PerMode& grams,
              std::span<const Split> splits, double height) {
  Shards rows;
  for (int mode = 0; mode < layout.modes(); ++mode) {
    const std::span<const Key> keys = layout.keys(mode);
    const Eigen::VectorXd scale = height * inverse_norms(grams[mode]);
    tensor::Matrix& own = rows.own.emplace_back(keys.size(), splits.size());
    for_each_row(keys.size(), [&](size_t i) {
      for (size_t s = 0; s < splits.size(); ++s) {
        const size_t r = splits[s].component;
        if (explained.own[mode](i, r) == 0) continue;
        const double sign = keys[i] < splits[s].time ? -1 : 1;
        const double tilt = mode == layout.modes() - 1 ? sign : 0.5 + hash(keys[i], s) % 2;
        own(i, s) = static_cast<float>(explained.own[mode](i, r) * tilt * scale[r]);
      }
    });
  }
  return rows;
}

// A scout may stray to another pattern. One that has found a split is still like its component in
// all modes but time and one more.
bool has_strayed(const Scouts& scouts, size_t scout, const PerMode& grams, size_t component) {
  int unlike = 0;
  for (size_t mode = 0; mode + 1 < grams.size(); ++mode) {
    const double norms = grams[mode](component, component) * scouts.grams[mode](scout, scout);
    unlike += std::abs(scouts.shared[mode](component, scout)) <= kAlikeCosine * std::sqrt(norms);
  }
  return unlike > 1;
}

}  // namespace

std::vector<Split> find_splits(const Layout& layout, const Shards& explained, const PerMode& grams,
                               std::span<const Seed> seeds, uint64_t seed, double mean_energy,
                               const Weights& weights) {
  if (seeds.empty()) return {};
  const std::vector<Split> drawn = layout.team().agree(draw(grams, seeds, seed));
  for (const Split& split : drawn) {
    if (split.component >= grams[0].cols())
      throw Error(Code::kCorrupt, "there is no such component");
  }
  if (drawn.empty()) return {};
  const int modes = layout.modes();
  const Scouts scouts =
      send_scouts(factors::Kind::kSigned, layout, explained,
                  tilted(layout, explained, grams, drawn, scout_height(mean_energy, modes)),
                  quick_passes(modes), mean_energy, weights);
  std::vector<Split> found;
  for (const auto [column, energy, negative] : scouts.finds) {
    const Split& split = drawn[column];
    if (has_strayed(scouts, column, grams, split.component)) continue;
    found.push_back({split.component, split.time, kGainOverScout * energy});
  }
  return found;
}

// Splits that each promise little count together, or their losses would add up without bound.
double least_split(std::span<const Split> splits, std::span<const double> weakest,
                   double allowance) {
  std::vector<double> gains(splits.size());
  std::ranges::transform(splits, gains.begin(), &Split::gain);
  std::ranges::sort(gains, std::greater());
  const double needed = std::min(kPromise * allowance, kPromiseIfSpare * allowance + weakest[0]);
  const double alone = weakest[0] + needed;
  double least = alone;
  double promise = 0;
  for (size_t k = 0; k < std::min(gains.size(), weakest.size()); ++k) {
    const double bar = weakest[k] + kLeastPart * allowance;
    if (gains[k] <= bar) break;
    promise += gains[k] - weakest[k];
    least = bar;
  }
  return promise > needed ? std::min(least, alone) : alone;
}

}  // namespace tidecp::cp
