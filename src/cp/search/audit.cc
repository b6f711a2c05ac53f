#include "cp/search/audit.h"

#include <spdlog/spdlog.h>

#include "cp/search/open_miniature.h"
#include "cp/search/tangle.h"
#include "cp/search_policy.h"

namespace tidecp::cp {

Audit::Audit(Context context, const Model& model, const tensor::Cells& all,
             const tensor::Cells& recent, uint64_t seed)
    : context_(context),
      team_(context.team),
      model_(model),
      summary_(model.summary),
      all_(all),
      recent_(recent),
      seed_(seed),
      census_(take_census(team_, model, all, recent)),
      accounts_(summary_.accounts) {
  if (!team_.agree(census_.watching)) return;
  if (!model.watch) throw Error(Code::kCorrupt, "the root relies on a lost watch");
  watch_ = *model.watch;
}

bool Audit::probe(double most_debt, bool thorough) {
  if (!watch_ || !team_.agree(census_.can_probe)) return false;
  const tensor::Cells recent = std::exchange(recent_, {});
  return clear(cp::probe(context_, model_, all_, recent, seed_, *watch_, thorough), most_debt);
}

bool Audit::shrink() {
  if (summary_.accounts.trusted()) fineness_ = fineness_for(summary_);
  Weighing before;
  if (watch_ && census_.can_probe) {
    const OpenMiniature* open = watch_->open_miniature.get();
    before = open != nullptr ? Weighing{std::make_shared<const SliceEnergies>(open->slices())}
                             : Weighing{watch_->slices, watch_->probed};
    before.rest.append(recent_);
  }
  const auto make = [&](const Weighing& weighed) {
    auto made = Miniature::of(context_, all_, seed_, Miniature::Of::kAllCells, fineness_, weighed);
    if (made) miniature_.emplace(*std::move(made));
    return miniature_.has_value();
  };
  if (make(before)) return team_.agree(summary_.accounts.trusted());
  // A search can begin in the usual one and go on in all cells.
  if (team_.agree(std::exchange(fineness_, kUsualFineness) > kUsualFineness)) make({});
  return false;
}

bool Audit::look(double most_debt) {
  if (!watch_ || !miniature_) return false;
  best_find_ = look_for_rivals(context_, *miniature_, model_, seed_, *watch_);
  return clear({}, most_debt);
}

bool Audit::clear(const Suspects& suspects, double most_debt) {
  const Watch& watch = watch_.value();
  const SearchPolicy& policy = *context_.settings.search;
  const double changed = summary_.accounts.now.changed - watch.swept;
  // A sweep is due once it would gain this much. The gate's margin is not for what it gains later.
  const double overdue = watch.pace * changed - policy.audit.worth_sweeping * allowance(summary_);
  // However strong the components are, only a full refresh can clear a decisive pattern.
  const double pattern = best_unsearched(watch);
  const double at_stake = policy.is_decisive(pattern, allowance(summary_), mean_energy(summary_))
                              ? std::min(pattern, kLeadPerTurnover * changed)
                              : 0;
  const double debt =
      team_.agree(std::max(owed(summary_, watch, suspects) + std::max(overdue, 0.0), at_stake));
  if (team_.is_root()) {
    spdlog::debug("a {} found a debt of {:.2f} of the allowance", miniature_ ? "look" : "probe",
                  debt / allowance(summary_));
  }
  if (!team_.agree(debt < most_debt * allowance(summary_))) return false;
  accounts_ = team_.agree(cleared(context_.settings, summary_, watch, suspects, debt));
  return true;
}

Model audit(Context context, const Model& model, const tensor::Cells& all,
            const tensor::Cells& recent, Depth depth, uint64_t seed) {
  Audit audit(context, model, all, recent, seed);
  if (audit.watch() == nullptr) return model;
  const Summary& summary = model.summary;
  // No look can vouch for a model that holds a ride.
  if (!audit.probe(1) && depth == Depth::kLook &&
      context.team.agree(!holds_a_ride(unflattened(summary.grams, summary.ids.size()))) &&
      audit.shrink()) {
    audit.look(1);
  }
  return with_audit(model, audit.accounts(), std::make_shared<const Watch>(*audit.watch()));
}

// A probe that has run beside a look has the later verdict, which stands if it leaves more room.
Model with_audit(Model live, const Accounts& audited, std::shared_ptr<const Watch> watch) {
  Accounts& accounts = live.summary.accounts;
  if (audited.owed + lead_between(audited.checked, accounts.checked) <= accounts.owed ||
      audited.checked.changed >= accounts.checked.changed) {
    accounts.checked = audited.checked;
    accounts.owed = audited.owed;
  }
  live.watch = std::move(watch);
  if (need(live.summary) != Need::kRefreshNow) live.shown.reset();
  return live;
}

}  // namespace tidecp::cp
