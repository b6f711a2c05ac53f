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

// Scouts find only the strongest patterns. Any other may be as strong as the last of those.
double at_place(std::span<const double> energies, size_t place) {
  return energies.empty() ? 0 : energies[std::min(place, energies.size() - 1)];
}

}  // namespace

double owed(const Summary& summary, const Watch& watch, std::span<const double> suspects) {
  const std::vector<double> weakest = losses(unflattened(summary.grams, summary.ids.size()));
  const Accounts::Totals& before = watch.base.summary.accounts.now;
  const Accounts::Totals& now = summary.accounts.now;
  double before_changes = 0;
  double total = 0;
  for (size_t k = 0; k < weakest.size(); ++k) {
    // A suspect may fill the holes of a rival. Then their norms add up, and not their energies.
    const double rival = at_place(watch.rivals, k);
    const double norm = std::sqrt(rival) + std::sqrt(at_place(suspects, k));
    total += std::max(norm * norm - weakest[k], 0.0);
    before_changes += std::max(rival - weakest[k], 0.0);
  }
  if (watch.probed.values() == tensor::Values::kCount) {
    total += kAbsorbedCounts * (now.unexplained - before.unexplained);
  }
  return std::min(total, before_changes + lead_between(before, now));
}

std::vector<double> probe(Context context, const Model& frozen, const tensor::Cells& recent,
                          uint64_t seed, Watch& watch) {
  const Summary& summary = frozen.summary;
  watch.probed.append(recent);
  const tensor::Cells& changes = watch.probed;
  const auto miniature = Miniature::of(context, changes, seed, Miniature::Of::kRecentChanges);
  std::optional<Layout> whole;
  const Layout& layout =
      miniature ? miniature->layout() : whole.emplace(context, changes.narrowed());
  watch.base.rows = factors::redeal(context.team, watch.base.rows, context.placement);
  const Shards explained = difference(layout, frozen, watch.base);

  const std::vector<Seed> seeds =
      draw_seeds(layout, seed_sample(layout, kSampleCells, seed), explained,
                 scout_count(context.settings.rank, recent.values()), seed);
  const Scouts scouts = send_scouts(layout, explained, seeds, quick_passes(layout.modes()),
                                    summary.energy / std::max<double>(summary.nonzeros, 1),
                                    miniature ? miniature->weights() : Weights());
  return scouts.energies();
}

}  // namespace tidecp::cp
