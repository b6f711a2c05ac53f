#include "cp/search/probe.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "cp/gate.h"
#include "cp/search/fold.h"
#include "cp/search/negative.h"
#include "cp/search/open_miniature.h"
#include "cp/search/prune.h"
#include "cp/search/search.h"
#include "cp/search_policy.h"
#include "cp/solve/row_ops.h"
#include "cp/update/batch.h"
#include "factors/redeal.h"

namespace tidecp::cp {
namespace {

// Raw counts have heavy tails, and a sweep absorbs much of them into components that already exist.
// No scout shows that, so this share of what they leave unexplained is owed regardless.
constexpr double kAbsorbedCounts = 0.25;

// The books and the changes may differ by this share of the allowance, with none missing.
constexpr double kRoundingOfChanges = 1e-3;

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

// What the changes add to a refit's lead, if `shared` of a rival's energy lies where the suspects
// do. A pattern's energy is a sum over time bins, so it has gained at most an `open` find's by
// those.
double lead_of_changes(const Suspects& suspects, std::span<const double> open, double rival,
                       double shared, std::span<const double> weakest) {
  double total = 0;
  for (size_t k = 0; k < weakest.size(); ++k) {
    // A suspect may fill the holes of a rival. Then their norms add up, and not their energies.
    const double norm = std::sqrt(shared) + std::sqrt(at_place(suspects.energies, k));
    total += std::max(norm * norm - shared + at_place(open, k) - gap(rival, weakest[k]),
                      lead_of_unseen(suspects.energies, weakest[k] - at_place(open, 0)));
  }
  return total;
}

// Books the changes that a failure took, and the `late` ones among the recent. Returns the lead
// that it has booked for the latter.
double book_recent(Team& team, const Summary& summary, const tensor::Cells& recent,
                   const tensor::Cells& late, Watch& watch) {
  std::array sums{recent.turnover(), late.turnover(), static_cast<double>(late.nonzeros())};
  team.sum(sums);
  const auto [held, late_turnover, late_cells] = sums;
  const double late_lead =
      kLeadPerTurnover * reach(late_turnover, late_cells, mean_energy(summary));
  if (watch.open) watch.open->late_lead += late_lead;
  const Accounts::Totals before = checked_through(watch);
  const Accounts::Totals& now = summary.accounts.now;
  if (!watch.probes) watch.probes.emplace();
  watch.probes->through = now;
  if (now.changed - before.changed - held > kRoundingOfChanges * allowance(summary)) {
    watch.probes->lost_lead += lead_between(before, now) - kLeadPerTurnover * held;
  }
  return late_lead;
}

// Any suspect may be the rest of the best pattern in the changes that were dropped.
void note_suspects(Suspects suspects, Probes& probes) {
  if (probes.dropped_norm > 0) {
    if (suspects.energies.empty()) suspects.energies.push_back(0);
    for (double& energy : suspects.energies) {
      energy = std::pow(std::sqrt(energy) + probes.dropped_norm, 2);
    }
  }
  probes.suspects = std::move(suspects);
  probes.unprobed_lead = 0;
}

std::vector<Holes> all_holes(const Watch& watch, const Suspects& suspects) {
  std::vector<Holes> all = watch.holes;
  all.insert(all.end(), suspects.holes.begin(), suspects.holes.end());
  if (watch.open)
    all.insert(all.end(), watch.open->finds.holes.begin(), watch.open->finds.holes.end());
  return all;
}

Suspects suspects_of(Context context, const Summary& summary, const Watch& watch,
                     const Residual& residual, Scouts& scouts) {
  const PerMode grams = unflattened(summary.grams, summary.ids.size());
  return {gauge(context, summary, watch, residual, scouts),
          find_holes(residual.layout, scouts, losses(grams).front(), mean_energy(summary),
                     residual.weights)};
}

// Scouts all changes that the watch holds, of which `recent` may be the newest.
Suspects scout_changes(Context context, const Model& frozen, const tensor::Cells& recent,
                       uint64_t seed, Watch& watch) {
  const Summary& summary = frozen.summary;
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
  const tensor::Cells sample =
      seed_sample(layout, context.settings.search->audit.probe_sample, seed);
  std::vector<Seed> seeds = draw_seeds(layout, sample, explained, party.seeds, seed);
  // One broad, thin pattern can draw most of those. The fine ones pass it by, for longer fibers.
  const std::vector<Seed> fine = draw_fine_seeds(layout, sample, explained, party.seeds, seed);
  seeds.insert(seeds.end(), fine.begin(), fine.end());
  const Weights weights = miniature ? miniature->weights() : Weights();
  Scouts scouts =
      send_scouts(factors::Kind::kSigned, layout, explained, seeds, quick_passes(layout.modes()),
                  mean_energy(summary), weights, party.broad);
  return suspects_of(context, summary, watch, {layout, explained, weights, seed}, scouts);
}

// A sudden event is much of the newest changes, so half of the cells for seeds are of those.
tensor::Cells probe_sample(const Layout& layout, size_t older_runs, double cells, uint64_t seed) {
  const auto drawn = [&](const tensor::Cells& some) {
    return seed_sample(some, cells / 2 / (some.pieces() + 1), seed);
  };
  const auto [older, newest] = layout.cells().split_at(older_runs);
  return tensor::Cells::concat(std::array{drawn(older), drawn(newest)}).merged();
}

// Probes come often, and each keeps the leads of the last. So a small party will do, unless
// patterns that few seeds fall on could matter.
void scout_open_bins(Context context, const Model& frozen, OpenMiniature& open, uint64_t seed,
                     bool thorough, Watch& watch) {
  const Settings& settings = context.settings;
  const Miniature miniature = open.miniature(context, /*all_labels=*/thorough);
  const Layout& layout = miniature.layout();
  const tensor::Values values = layout.cells().values();
  const bool in_force = context.team.agree(thorough || !open.older_runs() ||
                                           fineness_for(frozen.summary) > kUsualFineness);
  const size_t count = (in_force ? search_scouts : scout_count)(settings.rank, values);
  const tensor::Cells sample = in_force ? search_sample(layout, seed)
                                        : probe_sample(layout, open.older_runs().value_or(0),
                                                       settings.search->audit.open_sample, seed);
  auto [explained, seeds, scouts] = Scouting(miniature, frozen, sample, count, seed, open.leads);
  OpenBins& bins = watch.open.value();
  bins.finds = suspects_of(context, frozen.summary, watch,
                           {layout, explained, miniature.weights(), seed}, scouts);
  bins.rival = at_place(bins.finds.energies, 0);
  // A pattern that has been seen once is seen by every later probe.
  const size_t most_leads = scout_count(settings.rank, values) / 4;
  open.leads.clear();
  for (const Scouts::Find& find : scouts.finds) {
    if (open.leads.size() < most_leads && find.column < seeds.size())
      open.leads.push_back(seeds[find.column]);
  }
}

// The last time bin before which only a few of the team's changes lie, if there are any changes.
std::optional<Key> first_busy_bin(Context context, const tensor::Cells& recent) {
  Team& team = context.team;
  const auto batch =
      wire::decode<Batch>(team.broadcast(team.reduce(wire::encode(Batch::of(recent)), Batch::add)));
  double earlier = 0;
  for (const auto& [bin, pieces] : batch.bins) {
    earlier += pieces;
    if (earlier > context.settings.search->audit.most_late * batch.pieces) return bin;
  }
  return std::nullopt;
}

// The watch's miniature of the open bins with the recent changes, or null if it is of no use.
std::shared_ptr<OpenMiniature> kept_open(Context context, const tensor::Cells& all,
                                         const tensor::Cells& recent, uint64_t seed, Watch& watch) {
  if (!watch.open_miniature) return nullptr;
  auto open = std::make_shared<OpenMiniature>(*watch.open_miniature);
  if (open->first()) {
    open->add(context, all, recent, seed);
    return open;
  }
  const std::optional<Key> first = first_busy_bin(context, recent);
  if (!first || !open->open(context, *first, all, recent, seed)) return nullptr;
  watch.open = {.first = *first};
  return open;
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
  const std::vector<double> weakest = prices(unflattened(summary.grams, summary.ids.size()));
  const Accounts::Totals& before = watch.base.summary.accounts.now;
  const Accounts::Totals& now = summary.accounts.now;
  // The rivals are a sample too, so any suspect may belong to one that is as strong as the best.
  const double rival = at_place(watch.rivals, 0);
  double before_changes = 0;
  for (const double component : weakest) before_changes += lead_of_unseen(watch.rivals, component);
  const auto open = watch.open ? watch.open->finds.energies : std::vector<double>();
  const std::vector<Holes> holes = all_holes(watch, suspects);
  const auto gain = [&](double lead) { return gain_from(lead, holes, weakest.size()); };
  double total = lead_of_changes(suspects, open, rival, rival + at_place(open, 0), weakest);
  if (watch.probes) total += gain(watch.probes->unprobed_lead);
  // Late changes may cost less if they are booked in full. Scouts may leave a pattern a tenth too
  // weak, as in gap().
  if (watch.open) {
    const Suspects timely = watch.open_miniature ? Suspects() : suspects;
    total = std::min(total, lead_of_changes(timely, open, rival, 1.1 * watch.open->rival, weakest) +
                                gain(watch.open->late_lead));
  }
  if (watch.probes) total += gain(watch.probes->lost_lead);
  if (watch.probed.values() == tensor::Values::kCount) {
    total += kAbsorbedCounts * (now.unexplained - before.unexplained);
  }
  return before_changes + std::min(total, gain(lead_between(before, now)));
}

double best_unsearched(const Watch& watch) {
  const bool has_looked = watch.base.summary.accounts.now.changed > watch.swept;
  return std::max({has_looked ? at_place(watch.rivals, 0) : 0,
                   watch.probes ? at_place(watch.probes->suspects.energies, 0) : 0,
                   watch.open ? at_place(watch.open->finds.energies, 0) : 0});
}

std::optional<double> unlisted(Settings settings, const Summary& summary, const Watch& watch) {
  const double unprobed = lead_between(checked_through(watch), summary.accounts.now) +
                          (watch.probes ? watch.probes->lost_lead : 0);
  if (!watch.unlisted || unprobed > kLeadPerTurnover * allowance(summary)) return std::nullopt;
  const double sum =
      *watch.unlisted + std::max(watch.probes ? at_place(watch.probes->suspects.energies, 0) : 0,
                                 watch.open ? at_place(watch.open->finds.energies, 0) : 0);
  const PerMode grams = unflattened(summary.grams, summary.ids.size());
  const double least = least_useful({settings, grams, summary.energy, mean_energy(summary)});
  return sum < least ? std::optional(sum) : std::nullopt;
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
                          const Residual& residual, Scouts& scouts,
                          std::optional<double>* unlisted) {
  const Settings& settings = context.settings;
  if (settings.nonnegative()) discount_negative(context.team, scouts, watch.futile);
  const PerMode grams = unflattened(summary.grams, summary.ids.size());
  std::vector<double> energies = scouts.energies();
  const Standing model{settings, grams, summary.energy, mean_energy(summary)};
  // A decisive pattern calls for a full refresh in any case.
  const bool takes_inventory =
      (unlisted == nullptr || !*unlisted) &&
      !settings.search->is_decisive(at_place(energies, 0), allowance(summary), model.mean_energy) &&
      most_gain_by_sharing(model, energies) >
          settings.search->audit.worth_an_inventory * allowance(summary);
  const auto add_fold = [&](const Scouts& some, Widths widths) {
    if (const auto folded = fold(grams, some, allowance(summary), widths))
      energies.push_back(losses(grams).front() + folded->gain);
  };
  add_fold(scouts, Widths::up_to(2, settings));
  if (context.team.agree(takes_inventory)) {
    const Crossings found = scout_crossings(model, residual);
    add_fold(found.scouts, Widths::up_to(kLargestFold, settings));
    if (unlisted != nullptr && found.is_barren) *unlisted = 0;
  }
  std::ranges::sort(energies, std::greater());
  return energies;
}

Scouting::Scouting(const Miniature& miniature, const Model& model, const tensor::Cells& sample,
                   size_t count, uint64_t seed, std::span<const Seed> leads)
    : explained(miniature.layout().read(model)) {
  const Layout& layout = miniature.layout();
  const Summary& summary = model.summary;
  layout.share(explained);
  const Party party(count);
  seeds = draw_seeds(layout, sample, explained, party.seeds - leads.size(), seed);
  seeds.insert(seeds.end(), leads.begin(), leads.end());
  if (layout.team().agree(fineness_for(summary) > kUsualFineness)) {
    const std::vector<Seed> fine = draw_fine_seeds(layout, sample, explained, party.seeds, seed);
    seeds.insert(seeds.end(), fine.begin(), fine.end());
  }
  scouts =
      send_scouts(factors::Kind::kSigned, layout, explained, seeds, quick_passes(layout.modes()),
                  mean_energy(summary), miniature.weights(), party.broad);
}

Scouting::Scouting(const Miniature& miniature, const Model& model, uint64_t seed)
    : Scouting(miniature, model, search_sample(miniature.layout(), seed),
               search_scouts(model.summary.ids.size(), miniature.layout().cells().values()), seed,
               {}) {}

Suspects probe(Context context, const Model& frozen, const tensor::Cells& all,
               const tensor::Cells& recent, uint64_t seed, Watch& watch, bool thorough) {
  const Summary& summary = frozen.summary;
  const std::shared_ptr<OpenMiniature> open = kept_open(context, all, recent, seed, watch);
  watch.open_miniature = open;
  const tensor::Cells late =
      watch.open ? changes_in([&](Key bin) { return bin < watch.open->first; }, recent)
                 : tensor::Cells();
  const double late_lead = book_recent(context.team, summary, recent, late, watch);
  Probes& probes = watch.probes.value();
  watch.probed.append(open ? late : recent);
  if (open) {
    scout_open_bins(context, frozen, *open, seed, thorough, watch);
    probes.unprobed_lead += late_lead;
    const double worth_scouting = context.settings.search->audit.most_unprobed * allowance(summary);
    if (context.team.agree(probes.unprobed_lead < worth_scouting)) return probes.suspects;
  }
  note_suspects(scout_changes(context, frozen, recent, seed, watch), probes);
  return probes.suspects;
}

}  // namespace tidecp::cp
