#include "cp/refresh.h"

#include <algorithm>
#include <cmath>

#include "cp/effort.h"
#include "cp/gate.h"
#include "cp/gather.h"
#include "cp/probe.h"
#include "cp/prune.h"
#include "cp/succession.h"
#include "cp/waiting.h"
#include "factors/redeal.h"

namespace tidecp::cp {
namespace {

// The share of the tensor's energy that may change between sweeps of all cells.
// It rises with the square of the number of time bins, as the open one weighs less.
constexpr double kLeastGrowth = 0.02;
constexpr double kGrowthPerBin = 0.0003;
constexpr double kMostGrowth = 0.06;

// With fewer time bins than this, a refit gains by fitting the open one, and the gate is strict.
constexpr double kMatureBins = 10;

// Once probes find this share of the gate's allowance owed, all cells are read to collect it.
constexpr double kMostOwed = 0.4;

// Below this uncertainty of the fit, a challenger's lead usually exceeds it.
constexpr double kNearlySure = 0.0005;

// What the members must know of each other to choose the kind of refresh.
struct Census {
  double pieces;
  bool can_probe;
};

Census take_census(Team& team, const Model& frozen, const tensor::Cells& all,
                   const tensor::Cells& recent) {
  const Watch* watch = frozen.watch.get();
  const bool watching =
      watch != nullptr && watch->members == team.members() &&
      watch->base.summary.accounts.now.changed == frozen.summary.accounts.checked.changed;
  std::array<double, 3> sums{static_cast<double>(all.pieces()), watching ? 0.0 : 1.0,
                             recent.energy()};
  team.sum(sums);
  if (!watching || sums[1] > 0) return {sums[0], false};
  const double missing = frozen.summary.energy - watch->base.summary.energy - sums[2];
  return {sums[0], std::abs(missing) <= 1e-3 * allowance(frozen.summary)};
}

struct Swept {
  Model model;
  double rival = 0;
};

// The live model's uncertainty rises while the search runs, so the part that it shares with the
// frozen one is cleared first. If that is slight, the pass over the cells may not be needed at all.
void appraise(const Als& als, Search& search, const Summary& frozen, Report report) {
  if (als.layout().team().agree(uncertainty(frozen) < kNearlySure)) {
    return search.estimate_incumbent(frozen.inner, drift(frozen.accounts));
  }
  Factors& incumbent = search.incumbent();
  // It lacks the faint rows. Those are least-squares rows, so they explain their own energy.
  const double faint = hadamard(unflattened(frozen.grams, frozen.ids.size())).sum() -
                       hadamard(incumbent.grams).sum();
  const double gain = als.solve_time(incumbent);
  const double residual = als.residual_energy(incumbent) + gain - faint;
  report({(residual_energy(frozen) - residual) / 2, frozen.accounts.now.drift});
  search.estimate_incumbent(incumbent.inner, 0);
}

Swept sweep_all(Context context, const Model& frozen, const tensor::Cells& all, Effort effort,
                uint64_t seed, Report report) {
  Als als(context, all);
  auto miniature = effort.small() ? std::nullopt : Miniature::of(context, als.layout(), seed);
  Search search(als, als.warm_start(frozen), seed, std::move(miniature));
  if (search.has_miniature() &&
      als.layout().team().agree(need(frozen.summary) != Need::kRefreshNow)) {
    appraise(als, search, frozen.summary, report);
  }
  improve(als, search, effort);
  // A rival that is stronger than the weakest component has just taken a place, or failed to.
  const double rival = std::min(search.rival(), losses(search.incumbent().grams).front());
  return {succeed(frozen, als, std::move(search.incumbent())), rival};
}

// The model's energy over that of a usual time bin.
double bins_worth(const Summary& summary) {
  const PerMode grams = unflattened(summary.grams, summary.ids.size());
  const auto usual = as_vector(summary.usual_bin);
  const double one_bin = usual.dot(hadamard(grams, grams.size() - 1) * usual);
  return one_bin > 0 ? hadamard(grams).sum() / one_bin : 0;
}

// Opens the gate on a model that was just swept.
void settle(Summary& summary, double rival, bool small) {
  const double bins = small ? 0 : bins_worth(summary);
  if (bins < kMatureBins) summary.usual_bin.clear();
  Accounts& accounts = summary.accounts;
  accounts.checked = accounts.swept = accounts.now;
  accounts.owed = std::min(owed(summary, {.rival = rival}), 0.0);
  // The better the fit, the more a given error in the residual's energy moves it.
  const double leeway = std::clamp(2 * (1 - fit(summary)), 0.2, 1.0);
  accounts.sweep_after =
      leeway * std::min(kLeastGrowth + kGrowthPerBin * bins * bins, kMostGrowth) * summary.energy;
}

Refreshed full_refresh(Context context, const Model& frozen, const tensor::Cells& all,
                       double pieces, uint64_t seed, Report report) {
  Team& team = context.team;
  const Effort effort = effort_for(context.settings, frozen.summary, pieces, seed);
  Swept swept{empty_model(context.settings)};
  if (worth_gathering(team, pieces)) {
    on_root(context, frozen, all, [&](Context solo, const Model& model, const auto& cells) {
      swept = sweep_all(solo, model, cells, effort, seed, report);
    });
    swept.model.rows = factors::redeal(team, swept.model.rows, context.placement);
  } else {
    swept = sweep_all(context, frozen, all, effort, seed, report);
  }

  Summary& summary = swept.model.summary;
  if (team.is_root()) settle(summary, swept.rival, effort.small());
  std::tie(summary, swept.rival) = team.agree(std::pair(summary, swept.rival));
  expect_shape(summary, context.settings);
  if (effort.small()) return {swept.model, summary.accounts};
  return {swept.model, summary.accounts,
          std::make_shared<Watch>(Watch{team.members(), swept.model, swept.rival})};
}

}  // namespace

Refreshed refresh(Context context, const Model& frozen, const tensor::Cells& all,
                  const tensor::Cells& recent, uint64_t seed, Report report) {
  Team& team = context.team;
  Accounts accounts = frozen.summary.accounts;
  const Census census = take_census(team, frozen, all, recent);
  if (team.agree(census.can_probe && accounts.trusted() && !sweep_due(frozen.summary))) {
    if (!frozen.watch) throw Error(Code::kCorrupt, "the root chose a probe that has no base");
    Watch watch = probe(context, frozen, recent, seed);
    const double room = allowance(frozen.summary);
    accounts.checked = accounts.now;
    accounts.owed = team.agree(owed(frozen.summary, watch));
    if (team.agree(accounts.owed < kMostOwed * room)) {
      return {std::nullopt, accounts, std::make_shared<Watch>(std::move(watch))};
    }
  }
  return full_refresh(context, frozen, all, census.pieces, seed, report);
}

Model catch_up(Context context, const Refreshed& refreshed, const Model& live,
               const tensor::Cells& changes_since_frozen) {
  const Accounts::Totals& now = live.summary.accounts.now;
  Model model = live;
  if (refreshed.model) {
    model = *refreshed.model;
    model.rows = factors::redeal(context.team, model.rows, context.placement);
    model = absorb(context, model, changes_since_frozen);
    model.summary.accounts.now.doubts = now.doubts;
    model.summary.next_id = std::max(model.summary.next_id, live.summary.next_id);
  } else {
    model.summary.accounts = refreshed.accounts;
    model.summary.accounts.now = now;
  }
  model.watch = refreshed.watch;
  return model;
}

}  // namespace tidecp::cp
