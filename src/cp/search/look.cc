#include "cp/search/look.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "cp/gate.h"
#include "cp/search/effort.h"
#include "cp/search/prune.h"
#include "cp/search/search.h"
#include "cp/search/splits.h"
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

double look_for_rivals(Context context, const Miniature& miniature, const Model& model,
                       uint64_t seed, Watch& watch) {
  const bool splits = context.team.agree(fit(model.summary) < kVeryPoorFit);
  const Layout& layout = miniature.layout();
  const Summary& summary = model.summary;
  Shards explained = layout.read(model);
  layout.share(explained);
  const Party party(search_scouts(summary.ids.size(), layout.cells().values()));
  const tensor::Cells sample = search_sample(layout, seed);
  std::vector<Seed> seeds = draw_seeds(layout, sample, explained, party.seeds, seed);
  if (context.team.agree(fineness_for(summary) > kUsualFineness)) {
    const std::vector<Seed> fine = draw_fine_seeds(layout, sample, explained, party.seeds, seed);
    seeds.insert(seeds.end(), fine.begin(), fine.end());
  }
  const double mean_energy = summary.energy / std::max<double>(summary.nonzeros, 1);
  const PerMode grams = unflattened(summary.grams, summary.ids.size());
  const Weights& weights = miniature.weights();
  watch.members = context.team.members();
  watch.base = {summary, model.rows};
  watch.probed = {};
  watch.slices = miniature.slices();
  watch.probed_slices = nullptr;
  {
    Scouts scouts = send_scouts(factors::Kind::kSigned, layout, explained, seeds,
                                quick_passes(layout.modes()), mean_energy, weights, party.broad);
    watch.rivals = gauge(context, summary, watch, scouts);
    watch.holes = find_holes(layout, scouts, losses(grams).front(), mean_energy, weights);
  }
  const double best = watch.rivals.empty() ? 0 : watch.rivals[0];
  if (!splits) return best;
  for (const Split& split :
       find_splits(layout, explained, grams, seeds, seed, mean_energy, weights)) {
    watch.rivals.push_back(std::max(split.gain - watch.futile.splits, split.gain / 2));
  }
  std::ranges::sort(watch.rivals, std::greater());
  return best;
}

}  // namespace tidecp::cp
