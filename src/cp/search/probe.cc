#include "cp/search/probe.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "cp/gate.h"
#include "cp/search/fold.h"
#include "cp/search/negative.h"
#include "cp/search/prune.h"
#include "cp/search/search.h"
#include "cp/solve/row_ops.h"
#include "factors/redeal.h"

namespace tidecp::cp {
namespace {

// Raw counts have heavy tails, and a sweep absorbs much of them into components that already exist.
// No scout shows that, so this share of what they leave unexplained is owed regardless.
constexpr double kAbsorbedCounts = 0.25;

// The books and the changes may differ by this share of the allowance, with none missing.
constexpr double kRoundingOfChanges = 1e-3;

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

// Any pattern that scouts did not find may be as strong as the last that they did.
double at_place(std::span<const double> energies, size_t place) {
  return energies.empty() ? 0 : energies[std::min(place, energies.size() - 1)];
}

// Finds are only a sample, though: a few of many like patterns, and then strays. So any component
// may have to give way to a pattern that is as strong as the best.
double lead_of_unseen(std::span<const double> energies, double component) {
  return std::max(at_place(energies, 0) - component, 0.0);
}

// What the suspects add to a refit's lead, if `shared` of a rival's energy lies where they do.
double lead_of_suspects(const Suspects& suspects, double rival, double shared,
                        std::span<const double> weakest) {
  double total = 0;
  for (size_t k = 0; k < weakest.size(); ++k) {
    // A suspect may fill the holes of a rival. Then their norms add up, and not their energies.
    const double norm = std::sqrt(shared) + std::sqrt(at_place(suspects.energies, k));
    total += std::max(norm * norm - shared - gap(rival, weakest[k]),
                      lead_of_unseen(suspects.energies, weakest[k]));
  }
  return total;
}

// Books what the probe cannot clear: the changes that a failure took, and those to closed bins.
void book_recent(Team& team, const Summary& summary, const tensor::Cells& recent, Watch& watch) {
  std::array<double, 3> sums{recent.turnover()};
  auto& [held, late_turnover, late_cells] = sums;
  if (watch.open) {
    const auto late = cells_in_bins(recent, [&](Key bin) { return bin < watch.open->first; });
    late_turnover = late.turnover();
    late_cells = late.nonzeros();
  }
  team.sum(sums);
  if (watch.open) {
    watch.open->late_lead +=
        kLeadPerTurnover * reach(late_turnover, late_cells, mean_energy(summary));
  }
  const Accounts::Totals before = checked_through(watch);
  const Accounts::Totals& now = summary.accounts.now;
  if (!watch.probes) watch.probes.emplace();
  watch.probes->through = now;
  if (now.changed - before.changed - held > kRoundingOfChanges * allowance(summary)) {
    watch.probes->lost_lead += lead_between(before, now) - kLeadPerTurnover * held;
  }
}

// Any suspect may be the rest of the best pattern in the changes that were dropped.
void note_suspects(Suspects& suspects, Probes& probes) {
  if (probes.dropped_norm > 0) {
    if (suspects.energies.empty()) suspects.energies.push_back(0);
    for (double& energy : suspects.energies) {
      energy = std::pow(std::sqrt(energy) + probes.dropped_norm, 2);
    }
  }
  probes.best_norm = std::sqrt(at_place(suspects.energies, 0));
  probes.holes = suspects.holes;
}

std::vector<Holes> all_holes(const Watch& watch, const Suspects& suspects) {
  std::vector<Holes> all = watch.holes;
  all.insert(all.end(), suspects.holes.begin(), suspects.holes.end());
  return all;
}

}  // namespace

Census take_census(Team& team, const Model& frozen, const tensor::Cells& all,
                   const tensor::Cells& recent) {
  const Watch* watch = frozen.watch.get();
  const Accounts& accounts = frozen.summary.accounts;
  const bool watching = watch != nullptr && accounts.trusted() && !is_doubtful(frozen.summary) &&
                        watch->base.summary.accounts.now.changed <= accounts.checked.changed;
  std::array<double, 3> sums{static_cast<double>(all.pieces()), watching ? 0.0 : 1.0,
                             watching ? recent.turnover() : 0};
  team.sum(sums);
  if (!watching || sums[1] > 0) return {sums[0], false, false};
  const double surplus = sums[2] - (accounts.now.changed - checked_through(*watch).changed);
  return {sums[0], true, surplus <= kRoundingOfChanges * allowance(frozen.summary)};
}

double owed(const Summary& summary, const Watch& watch, const Suspects& suspects) {
  const std::vector<double> weakest = losses(unflattened(summary.grams, summary.ids.size()));
  const Accounts::Totals& before = watch.base.summary.accounts.now;
  const Accounts::Totals& now = summary.accounts.now;
  // The rivals are a sample too, so any suspect may belong to one that is as strong as the best.
  const double rival = at_place(watch.rivals, 0);
  double before_changes = 0;
  for (const double component : weakest) before_changes += lead_of_unseen(watch.rivals, component);
  double total = lead_of_suspects(suspects, rival, rival, weakest);
  // Scouts may leave a pattern a tenth too weak, as in gap().
  if (watch.open) {
    total = std::min(
        total, lead_of_suspects(suspects, rival, 1.1 * watch.open->rival, weakest) +
                   gain_from(watch.open->late_lead, all_holes(watch, suspects), weakest.size()));
  }
  if (watch.probes && watch.probes->lost_lead > 0) {
    total += gain_from(watch.probes->lost_lead, all_holes(watch, suspects), weakest.size());
  }
  if (watch.probed.values() == tensor::Values::kCount) {
    total += kAbsorbedCounts * (now.unexplained - before.unexplained);
  }
  return before_changes + std::min(total, gain_from(lead_between(before, now),
                                                    all_holes(watch, suspects), weakest.size()));
}

Accounts cleared(Settings settings, const Summary& summary, const Watch& watch,
                 const Suspects& suspects, double debt) {
  Accounts accounts = summary.accounts;
  accounts.checked = accounts.now;
  if (!settings.nonnegative()) {
    debt += forgone(unflattened(summary.grams, summary.ids.size()), at_place(watch.rivals, 0),
                    allowance(summary));
  }
  // Holes leave less room at the gate, which is booked as more debt.
  const double room = std::max(allowance(summary) - debt, 0.0);
  accounts.owed = debt + (room - lead_for(room, all_holes(watch, suspects), summary.ids.size()));
  return accounts;
}

std::vector<double> gauge(Context context, const Summary& summary, const Watch& watch,
                          Scouts& scouts) {
  if (context.settings.nonnegative()) {
    discount_negative(context.team, scouts, watch.futile.finds);
    return scouts.energies();
  }
  return energies_with_fold(unflattened(summary.grams, summary.ids.size()), scouts,
                            allowance(summary));
}

Suspects probe(Context context, const Model& frozen, const tensor::Cells& recent, uint64_t seed,
               Watch& watch) {
  const Summary& summary = frozen.summary;
  watch.probed.append(recent);
  book_recent(context.team, summary, recent, watch);
  const tensor::Cells& changes = watch.probed;
  const auto miniature = Miniature::of(context, changes, seed, Miniature::Of::kRecentChanges,
                                       kUsualFineness, {watch.probed_slices, recent});
  watch.probed_slices = miniature ? miniature->slices() : nullptr;
  std::optional<Layout> whole;
  const Layout& layout =
      miniature ? miniature->layout() : whole.emplace(context, changes.narrowed());
  watch.base.rows = factors::redeal(context.team, watch.base.rows, context.placement);
  const Shards explained = difference(layout, frozen, watch.base);

  const Party party(scout_count(context.settings.rank, recent.values()));
  const tensor::Cells sample = seed_sample(layout, kSampleCells, seed);
  std::vector<Seed> seeds = draw_seeds(layout, sample, explained, party.seeds, seed);
  // One broad, thin pattern can draw most of those. The fine ones pass it by, for longer fibers.
  const std::vector<Seed> fine = draw_fine_seeds(layout, sample, explained, party.seeds, seed);
  seeds.insert(seeds.end(), fine.begin(), fine.end());
  const Weights weights = miniature ? miniature->weights() : Weights();
  Scouts scouts =
      send_scouts(factors::Kind::kSigned, layout, explained, seeds, quick_passes(layout.modes()),
                  mean_energy(summary), weights, party.broad);
  const PerMode grams = unflattened(summary.grams, summary.ids.size());
  Suspects suspects{
      gauge(context, summary, watch, scouts),
      find_holes(layout, scouts, losses(grams).front(), mean_energy(summary), weights)};
  note_suspects(suspects, *watch.probes);
  return suspects;
}

}  // namespace tidecp::cp
