#include "cp/search/audit.h"

#include <spdlog/spdlog.h>

#include "cp/search/check.h"
#include "cp/search/open_miniature.h"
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

double Audit::probe(bool thorough) {
  if (!watch_ || !team_.agree(census_.can_probe)) return HUGE_VAL;
  has_seen_all_ = true;
  const tensor::Cells recent = std::exchange(recent_, {});
  return clear(cp::probe(context_, model_, all_, recent, seed_, *watch_, thorough));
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

std::optional<Excess> Audit::measure() {
  const Excess excess = estimate_excess(miniature_.value(), model_);
  const double doubt =
      fit(residual_energy(summary_) - 2 * excess.doubt, summary_.energy) - fit(summary_);
  const bool is_sure = team_.agree(doubt < context_.settings.search->audit.nearly_sure);
  return is_sure ? std::optional(excess) : std::nullopt;
}

double Audit::look() {
  if (!watch_ || !miniature_) return HUGE_VAL;
  has_seen_all_ = true;
  best_find_ = look_for_rivals(context_, *miniature_, model_, seed_, *watch_);
  return clear({});
}

double Audit::clear(const Suspects& suspects) {
  const Watch& watch = watch_.value();
  const SearchPolicy& policy = *context_.settings.search;
  const Outlook outlook(context_.settings, summary_, watch);
  const double changed = outlook.changed_since_sweep();
  // However strong the components are, only a full refresh can clear a decisive pattern.
  const double pattern = best_unsearched(watch);
  const double at_stake = policy.is_decisive(pattern, allowance(summary_), mean_energy(summary_))
                              ? std::min(pattern, kLeadPerTurnover * changed)
                              : 0;
  const double debt =
      team_.agree(std::max(owed(summary_, watch, suspects) + outlook.overdue_gain(), at_stake));
  if (team_.is_root()) {
    spdlog::debug("a {} found a debt of {:.2f} of the allowance", miniature_ ? "look" : "probe",
                  debt / allowance(summary_));
  }
  const double share = team_.agree(allowance(summary_) > 0 ? debt / allowance(summary_) : HUGE_VAL);
  if (share < 1)
    accounts_ = team_.agree(cleared(context_.settings, summary_, watch, suspects, debt));
  return share;
}

}  // namespace tidecp::cp
