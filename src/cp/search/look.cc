#include "cp/search/look.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "cp/gate.h"
#include "cp/search/open_miniature.h"
#include "cp/search/prune.h"
#include "cp/search/search.h"
#include "cp/search_policy.h"
#include "cp/solve/row_ops.h"
#include "cp/solve/sums.h"

namespace tidecp::cp {

// What floats may lose of <X, M>. It matters only at a fit near 1.
constexpr double kRounding = 5e-5;

Excess estimate_excess(const Miniature& miniature, const Model& model) {
  const Layout& layout = miniature.layout();
  const Shards plain = layout.read(model);
  Shards weighted = plain;
  PerMode grams(layout.modes());
  std::vector<Small*> sums;
  for (int mode = 0; mode < layout.modes(); ++mode) {
    grams[mode] = weigh(weighted.own[mode], miniature.weights()[mode]);
    sums.push_back(&grams[mode]);
  }
  layout.share(weighted);
  sum_over(layout.team(), sums);

  // The excess is a sum over the labels of any one mode. Those terms also give the variance that
  // comes of sampling that mode. No time bin is left out.
  double value = 0;
  double variance = 0;
  for (int mode = 0; mode + 1 < layout.modes(); ++mode) {
    if (mode > 0) layout.share(weighted, mode - 1);
    tensor::Matrix gradient;
    layout.mttkrp(weighted, mode, gradient);
    tensor::multiply_add(plain.own[mode], -hadamard(grams, mode), gradient);
    for (size_t i = 0; i < gradient.rows(); ++i) {
      const std::span<const float> row = weighted.own[mode].row(i);
      const double term =
          std::transform_reduce(row.begin(), row.end(), gradient.row(i).begin(), 0.0);
      if (mode == 0) value += term;
      variance += (1 - 1 / miniature.weights()[mode][i]) * term * term;
    }
  }
  std::array totals{value, variance};
  layout.team().sum(totals);
  return {totals[0], 2 * std::sqrt(totals[1]) + kRounding * hadamard(grams).sum()};
}

namespace {

// The last bin from which on the model has a fair share of its energy. So a bin that has only
// begun does not count, and neither does a stray row of the future.
Key first_open_bin(const Layout& layout, const Model& model) {
  constexpr double kLeastShare = 1e-3;
  const int time = layout.modes() - 1;
  const PerMode grams = unflattened(model.summary.grams, model.summary.ids.size());
  const Small normal = hadamard(grams, time);
  const tensor::Matrix rows = layout.read(model, time);
  std::vector<std::pair<Key, double>> bins;
  for (size_t i = 0; i < rows.rows(); ++i) {
    const Eigen::VectorXd row =
        Eigen::VectorXf::Map(rows.row(i).data(), rows.cols()).cast<double>();
    bins.emplace_back(layout.keys(time)[i], row.dot(normal * row));
  }
  for (const auto& theirs : layout.team().gather(std::exchange(bins, {})))
    bins.insert(bins.end(), theirs.begin(), theirs.end());
  std::ranges::sort(bins, std::greater());
  Key first;
  double lacking = kLeastShare * hadamard(grams).sum();
  for (size_t i = 0; i < bins.size() && lacking > 0; ++i) {
    first = bins[i].first;
    lacking -= bins[i].second;
  }
  return layout.team().agree(first);
}

// The most energy that any of the finds has in the bins from `first` on.
double most_from(Key first, const Layout& layout, const Scouts& scouts) {
  if (scouts.finds.empty()) return 0;
  const std::span<const Key> bins = layout.keys(layout.modes() - 1);
  std::vector<double> energies;
  for (const auto& [column, energy, negative] : scouts.finds) {
    double squares = 0;
    for (size_t i = 0; i < bins.size(); ++i) {
      if (bins[i] >= first) squares += std::pow(scouts.rows.own.back()(i, column), 2);
    }
    energies.push_back(energy * squares / scouts.grams.back()(column, column));
  }
  layout.team().sum(energies);
  return std::ranges::max(energies);
}

// The usual scouts find a pattern only if it is among the best of all bins, so these get their own.
void scout_open_bins(Context context, const Miniature& miniature, const Model& model, uint64_t seed,
                     OpenBins open, Watch& watch) {
  const Miniature newest = miniature.from(context, open.first);
  Scouting scouting(newest, model, mix(seed));
  const std::vector<double> found =
      gauge(context, model.summary, watch,
            {newest.layout(), scouting.explained, newest.weights(), seed}, scouting.scouts);
  if (found.empty()) return;
  open.rival = std::max(open.rival, found[0]);
  watch.open = open;
  if (watch.rivals.empty() || found[0] > watch.rivals[0])
    watch.rivals.insert(watch.rivals.begin(), found[0]);
}

// Returns the open bins as the usual scouts saw them, unless the fit is very poor.
std::optional<OpenBins> scout_all_bins(Context context, const Miniature& miniature,
                                       const Model& model, uint64_t seed, Watch& watch,
                                       double& best) {
  const Layout& layout = miniature.layout();
  const Summary& summary = model.summary;
  const PerMode grams = unflattened(summary.grams, summary.ids.size());
  const Weights& weights = miniature.weights();
  auto [explained, seeds, scouts] = Scouting(miniature, model, seed);
  watch.rivals =
      gauge(context, summary, watch, {layout, explained, weights, seed}, scouts, &watch.unlisted);
  watch.holes = find_holes(layout, scouts, losses(grams).front(), mean_energy(summary), weights);
  best = watch.rivals.empty() ? 0 : watch.rivals[0];
  if (!context.team.agree(fit(summary) < context.settings.search->very_poor_fit)) {
    const Key first = first_open_bin(layout, model);
    return OpenBins{first, most_from(first, layout, scouts)};
  }
  return std::nullopt;
}

}  // namespace

double look_for_rivals(Context context, const Miniature& miniature, const Model& model,
                       uint64_t seed, Watch& watch) {
  watch.unlisted = unlisted(context.settings, model.summary, watch);
  watch.base = {model.summary, model.rows};
  watch.probed = {};
  watch.probes.reset();
  watch.slices = miniature.slices();
  watch.probed_slices = nullptr;
  watch.open.reset();
  watch.open_miniature = std::make_shared<const OpenMiniature>(miniature);
  double best = 0;
  if (const auto open = scout_all_bins(context, miniature, model, seed, watch, best))
    scout_open_bins(context, miniature, model, seed, *open, watch);
  return best;
}

}  // namespace tidecp::cp
