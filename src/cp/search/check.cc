#include "cp/search/check.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cp/search/audit.h"
#include "cp/search/prune.h"
#include "cp/search/search.h"
#include "cp/search/tangle.h"
#include "cp/search_policy.h"

namespace tidecp::cp {
namespace {

PerMode grams_of(const Summary& summary) { return unflattened(summary.grams, summary.ids.size()); }

// Whether no component's share of the energy has risen or fallen by more than this factor.
bool has_kept_shape(const Summary& before, const Summary& now, double factor) {
  const auto shares = [](const Summary& summary) -> Eigen::ArrayXd {
    return hadamard(grams_of(summary)).diagonal() / summary.energy;
  };
  return (shares(now) <= factor * shares(before) && shares(before) <= factor * shares(now)).all();
}

// One check of an audit that has a watch. Methods are collective.
class Checker {
 public:
  Checker(Context context, const Model& model, Audit& audit)
      : context_(context), summary_(model.summary), audit_(audit) {}

  Checked run(Depth depth) {
    const Urgency urgency = depth == Depth::kLook ? judge() : probe_only();
    Watch watch = *audit_.watch();
    watch.refresh = std::max(watch.refresh, team_.agree(urgency));
    Checked checked{audit_.accounts(), std::make_shared<const Watch>(std::move(watch)),
                    team_.agree(reading_)};
    // No look measures how far the rows have strayed from their least-squares values.
    const bool is_too_old =
        outlook().changed_since_sweep() > 2 * policy_.most_unswept * summary_.energy;
    if (has_looked_ && !team_.agree(is_too_old))
      checked.accounts.swept.changed = summary_.accounts.now.changed;
    return checked;
  }

 private:
  Outlook outlook() const { return {context_.settings, summary_, *audit_.watch()}; }
  double weakest() const { return losses(grams_of(summary_)).front(); }

  Urgency probe_only() {
    audit_.probe();
    return Urgency::kNone;
  }

  Urgency judge() {
    if (!team_.agree(sweep_due(summary_))) {
      return team_.agree(audit_.probe() < outlook().most_after_probe()) ? Urgency::kNone : look();
    }
    const Urgency by_age = outlook().sweep_pays() ? Urgency::kUseful : Urgency::kNone;
    if (probe_for_a_look()) return by_age;
    const Urgency by_look = look();
    if (!audit_.has_seen_all()) audit_.probe();
    return std::max(by_age, by_look);
  }

  // Where the model has kept its shape, a look would find in the closed time bins what the last one
  // did. So a thorough probe can take its place, unless the open bins may hold a campaign. Returns
  // whether one has.
  bool probe_for_a_look() {
    const Watch& watch = *audit_.watch();
    if (!watch.open_miniature ||
        !team_.agree(outlook().is_plain() && !is_uncertain(summary_) &&
                     !outlook().omits_decisive_pattern() &&
                     has_kept_shape(watch.base.summary, summary_, policy_.most_reshaped))) {
      return false;
    }
    const double debt = audit_.probe(/*thorough=*/true);
    has_looked_ = team_.agree(debt < outlook().most_after_probe() && watch.open_miniature &&
                              watch.open && watch.open->rival < policy_.campaign * weakest());
    return has_looked_;
  }

  Urgency look() {
    const std::optional<Excess> excess = audit_.shrink() ? audit_.measure() : std::nullopt;
    if (!excess) return Urgency::kPressing;
    const double inner = hadamard(grams_of(summary_)).sum() + excess->value;
    reading_ = {inner - summary_.inner, summary_.accounts.now.drift - excess->doubt};

    // ALS can fit a new pattern with a spare member of a family that cancels, and give up nothing.
    // So a look, which weighs finds against the weakest component, cannot vouch for such a model
    // unless it has stopped changing, and then no find may lead the weakest at all.
    const bool has_ride = outlook().has_ride();
    if (team_.agree(has_ride && outlook().sweep_pays())) return Urgency::kPressing;
    const double debt = audit_.look();
    const double weakest = this->weakest();
    const double bar =
        has_ride ? weakest
                 : std::max(kClearLead * weakest, weakest + policy_.least_lead * summary_.energy);
    if (team_.is_root())
      spdlog::debug("its best find has {:.2f} of the weakest component",
                    audit_.best_find() / weakest);
    const bool is_outdone = audit_.best_find() > bar;
    has_looked_ = team_.agree(debt < 1 && !(has_ride && is_outdone));
    return is_outdone || debt >= outlook().most_after_look() ? Urgency::kPressing : Urgency::kNone;
  }

  const Context context_;
  const AuditPolicy& policy_ = context_.settings.search->audit;
  Team& team_ = context_.team;
  const Summary& summary_;
  Audit& audit_;
  bool has_looked_ = false;
  std::optional<Reading> reading_;
};

}  // namespace

Checked check_model(Context context, const Model& model, const tensor::Cells& all,
                    const tensor::Cells& recent, Depth depth, uint64_t seed) {
  Audit audit(context, model, all, recent, seed);
  if (audit.watch() == nullptr) return {model.summary.accounts};
  return Checker(context, model, audit).run(depth);
}

Model with_check(Model live, const Checked& checked) {
  if (!checked.watch) return live;
  Accounts& accounts = live.summary.accounts;
  accounts.checked = checked.accounts.checked;
  accounts.owed = checked.accounts.owed;
  accounts.swept.changed = checked.accounts.swept.changed;
  if (checked.reading) correct(live.summary, *checked.reading);
  live.watch = checked.watch;
  if (need(live.summary) != Need::kRefreshNow) live.shown.reset();
  return live;
}

bool can_check(const Model& model) {
  const Summary& summary = model.summary;
  return model.watch && summary.accounts.trusted() && !is_doubtful(summary) &&
         !is_inherited(summary) && (model.watch->can_look || !needs_look(summary));
}

// However little the last sweeps gained, the next is taken to be worth it after `most_unswept`.
double Outlook::overdue_gain() const {
  const double due = policy_.audit.worth_sweeping * allowance(summary_);
  const double least_pace = due / (policy_.audit.most_unswept * summary_.energy);
  return std::max(std::max(watch_.pace, least_pace) * changed_since_sweep() - due, 0.0);
}

bool Outlook::is_calm() const {
  return watch_.pace * summary_.accounts.sweep_after <
         policy_.audit.worth_sweeping * allowance(summary_);
}

bool Outlook::has_ride() const { return holds_a_ride(grams_of(summary_)); }

bool Outlook::omits_decisive_pattern() const {
  return !watch_.rivals.empty() &&
         policy_.is_decisive(watch_.rivals[0], allowance(summary_), mean_energy(summary_));
}

bool Outlook::sweep_pays() const {
  const double worth = has_ride() ? policy_.effort.still : policy_.audit.worth_sweeping;
  const double changed = changed_since_sweep();
  return changed + summary_.accounts.sweep_after / 2 >
             policy_.audit.most_unswept * summary_.energy ||
         watch_.pace * changed > worth * allowance(summary_);
}

bool Outlook::is_plain() const {
  return fit(summary_) >= policy_.very_poor_fit &&
         fit(summary_) <= policy_.audit.highest_plain_fit && !has_ride() && !sweep_pays() &&
         is_calm();
}

double Outlook::slack() const {
  return watch_.slices && is_calm() ? policy_.audit.more_if_calm : 0;
}

double Outlook::most_after_probe() const { return policy_.audit.most_suspected + slack(); }

double Outlook::most_after_look() const { return policy_.audit.most_owed + slack(); }

}  // namespace tidecp::cp
