#include "cp/probe.h"

#include <algorithm>
#include <cmath>

#include "cp/row_ops.h"
#include "cp/search.h"
#include "model/redeal.h"

namespace tidecp::cp {
namespace {

// What the rounds made of the recent changes: the model now less the model before, side by side.
// Scouts are zero outside the rows that those changes name, so no other rows matter.
Spread difference(const Layout& layout, const model::Rows& now, const model::Rows& before) {
  Spread rows;
  for (int mode = 0; mode < layout.modes(); ++mode) {
    tensor::Matrix old = layout.read(before, mode);
    if (mode == layout.modes() - 1) {
      tensor::multiply(old, -Small::Identity(old.cols(), old.cols()), old);
    }
    rows.own.push_back(side_by_side(layout.read(now, mode), old));
  }
  layout.share(rows);
  return rows;
}

}  // namespace

double owed(const Summary& summary, const Watch& watch) {
  Eigen::VectorXd weakest = losses(unflattened(summary.grams, summary.ids.size()));
  std::sort(weakest.begin(), weakest.end());
  const auto at = [](const std::vector<double>& list, size_t k) {
    return k < list.size() ? list[k] : 0;
  };
  double total = 0;
  for (size_t k = 0; k < weakest.size(); ++k) {
    const double gain = at(watch.rivals, k) + std::pow(at(watch.suspects, k), 2) - weakest[k];
    if (k == 0 || gain > 0) total += gain;
  }
  return total;
}

Watch probe(Context context, const Model& frozen, const tensor::Cells& recent, uint64_t seed) {
  const Summary& summary = frozen.summary;
  const Layout layout(context, recent.narrowed());
  const Spread explained = difference(
      layout, frozen.rows, model::redeal(context.team, frozen.watch->rows, context.placement));
  const std::vector<Seed> seeds = draw_seeds(layout, seed_sample(layout, seed), explained,
                                             scout_count(context.settings.rank), seed);
  const Scouts scouts =
      send_scouts(layout, explained, seeds, 2, unit_energy(summary.energy, summary.nonzeros));

  Watch watch = *frozen.watch;
  watch.rows = frozen.rows;
  watch.energy = summary.energy;
  watch.changed = summary.accounts.now.changed;
  watch.suspects.resize(std::max(watch.suspects.size(), scouts.finds.size()));
  for (size_t k = 0; k < scouts.finds.size(); ++k) {
    watch.suspects[k] += std::sqrt(scouts.finds[k].energy);
  }
  return watch;
}

}  // namespace tidecp::cp
