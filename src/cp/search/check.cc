#include "cp/search/check.h"

#include "cp/gate.h"
#include "cp/search/look.h"
#include "cp/search/tangle.h"

namespace tidecp::cp {

Model check(Context context, Model model, const tensor::Cells& all, const tensor::Cells& recent,
            Check kind, uint64_t seed) {
  Team& team = context.team;
  const Census census = take_census(team, model, all, recent);
  if (!census.watching || !model.watch) return model;
  Watch watch = *model.watch;
  Summary& summary = model.summary;
  // A sweep is due once it would gain this much. The gate's margin is not for what it gains later.
  const double overdue = std::max(watch.pace * (summary.accounts.now.changed - watch.swept) -
                                      kWorthSweeping * allowance(summary),
                                  0.0);
  const auto clears = [&](const Suspects& suspects) {
    const double debt = team.agree(owed(summary, watch, suspects) + overdue);
    if (!team.agree(debt < allowance(summary))) return false;
    summary.accounts = team.agree(cleared(context.settings, summary, watch, suspects, debt));
    return true;
  };
  const bool probed =
      team.agree(census.can_probe) && clears(probe(context, model, recent, seed, watch));
  // No look can vouch for a model that holds a ride.
  if (!probed && kind == Check::kProbeOrLook &&
      team.agree(!holds_a_ride(unflattened(summary.grams, summary.ids.size())))) {
    if (const std::optional<Miniature> miniature =
            Miniature::of(context, all, seed, Miniature::Of::kAllCells, fineness_for(summary),
                          {watch.slices, watch.probed})) {
      look_for_rivals(context, *miniature, model, seed, watch);
      clears({});
    }
  }
  model.watch = std::make_shared<const Watch>(std::move(watch));
  if (need(summary) != Need::kRefreshNow) model.shown.reset();
  return model;
}

}  // namespace tidecp::cp
