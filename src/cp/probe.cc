#include "cp/probe.h"

#include <algorithm>
#include <cmath>

#include "cp/gate.h"
#include "cp/prune.h"
#include "cp/row_ops.h"
#include "cp/search.h"
#include "factors/redeal.h"

namespace tidecp::cp {
namespace {

// A find that matches a component in all modes but time and one other is mostly the part of that
// component's time bin that happened to arrive. Over the bin such finds cancel, so they count less.
constexpr double kFamiliarCosine = 0.7;

// Raw counts have heavy tails, and a sweep absorbs much of them into components that already exist.
// No scout shows that, so this share of what they leave unexplained is owed regardless.
constexpr double kAbsorbedCounts = 0.25;

// Recent changes are few, so this many on each member are a large share of them.
constexpr double kSampleCells = 50'000;

// What the rounds made of the recent changes: the model now less the model before, side by side.
// Scouts are zero outside the rows that those changes name, so no other rows matter.
Shards difference(const Layout& layout, const Model& now, Model before) {
  as_vector(before.summary.scales.back()) *= -1;
  Shards rows;
  for (int mode = 0; mode < layout.modes(); ++mode) {
    rows.own.push_back(side_by_side(layout.read(now, mode), layout.read(before, mode)));
  }
  layout.share(rows);
  return rows;
}

bool familiar(const Summary& summary, const Scouts& scouts, size_t scout) {
  const size_t rank = summary.ids.size();
  for (size_t r = 0; r < rank; ++r) {
    int differences = 0;
    for (size_t mode = 0; mode + 1 < summary.grams.size(); ++mode) {
      const double norms = summary.grams[mode][r * rank + r] * scouts.grams[mode](scout, scout);
      const double inner = std::abs(scouts.shared[mode](r, scout));
      differences += inner <= kFamiliarCosine * std::sqrt(norms);
    }
    if (differences <= 1) return true;
  }
  return false;
}

// Early in a bin familiar finds add to the residual and later they take from it, as the rounds'
// books show.
double familiar_weight(const Accounts::Totals& before, const Accounts::Totals& now) {
  const double changed = now.changed - before.changed;
  return changed > 0 ? std::clamp((now.unexplained - before.unexplained) / changed, 0.1, 1.0) : 1;
}

}  // namespace

double owed(const Summary& summary, const Watch& watch) {
  const std::vector<double> weakest = losses(unflattened(summary.grams, summary.ids.size()));
  double total = watch.rival + (watch.suspects.empty() ? 0 : watch.suspects[0]) - weakest[0];
  for (size_t k = 1; k < std::min(weakest.size(), watch.suspects.size()); ++k) {
    total += std::max(watch.suspects[k] - weakest[k], 0.0);
  }
  return std::max(total, summary.usual_bin.empty() ? 0 : -allowance(summary));
}

Watch probe(Context context, const Model& frozen, const tensor::Cells& recent, uint64_t seed) {
  const Summary& summary = frozen.summary;
  Watch watch = *frozen.watch;
  const auto miniature = Miniature::of(context, recent, seed, Miniature::Of::kRecentChanges);
  std::optional<Layout> whole;
  const Layout& layout =
      miniature ? miniature->layout() : whole.emplace(context, recent.narrowed());
  watch.base.rows = factors::redeal(context.team, watch.base.rows, context.placement);
  const Shards explained = difference(layout, frozen, watch.base);
  const Accounts::Totals& before = frozen.watch->base.summary.accounts.now;
  const double weight =
      summary.usual_bin.empty() ? 1 : familiar_weight(before, summary.accounts.now);
  // Small changes to cells that were already unexplained are too faint for the scouts to see.
  watch.rival += summary.accounts.now.compounded - before.compounded;
  if (recent.values() == tensor::Values::kCount) {
    watch.rival += kAbsorbedCounts * (summary.accounts.now.unexplained - before.unexplained);
  }
  watch.base = {summary, frozen.rows};

  const std::vector<Seed> seeds =
      draw_seeds(layout, seed_sample(layout, kSampleCells, seed), explained,
                 scout_count(context.settings.rank, recent.values()), seed);
  const Scouts scouts = send_scouts(layout, explained, seeds, quick_passes(layout.modes()),
                                    summary.energy / std::max<double>(summary.nonzeros, 1),
                                    miniature ? miniature->weights() : Weights());
  std::vector<double> found;
  found.reserve(scouts.finds.size());
  for (const auto [column, energy] : scouts.finds) {
    found.push_back(energy * (familiar(summary, scouts, column) ? weight : 1));
  }
  std::ranges::sort(found, std::greater());
  watch.suspects.resize(std::max(watch.suspects.size(), found.size()));
  for (size_t k = 0; k < found.size(); ++k) watch.suspects[k] += found[k];
  return watch;
}

}  // namespace tidecp::cp
