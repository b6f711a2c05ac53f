#include "cp/search/check.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cp/search/debt.h"
#include "cp/search/inspection.h"
#include "cp/search/prune.h"
#include "cp/search/search.h"
#include "cp/update/batch.h"

namespace tidecp::cp {
namespace {

// The books and the changes may differ by this share of the allowance, with none missing.
constexpr double kRoundingOfChanges = 1e-3;

constexpr double kSureErrors = 4;  // No sample is off by so many standard errors.

// The last time bin before which only a few of the team's changes lie, if there are any changes.
std::optional<Key> first_busy_bin(Context context, const tensor::Cells& recent) {
  Team& team = context.team;
  const auto batch =
      wire::decode<Batch>(team.broadcast(team.reduce(wire::encode(Batch::of(recent)), Batch::add)));
  double earlier = 0;
  for (const auto& [bin, pieces] : batch.bins) {
    earlier += pieces;
    if (earlier > context.settings.search->check.most_late * batch.pieces) return bin;
  }
  return std::nullopt;
}

tensor::Cells changes_before(Key first, const tensor::Cells& changes) {
  const tensor::Labels& bins = changes.labels().back();
  Core chosen;
  chosen.set(changes.modes() - 1,
             tensor::LabelSet::where(bins.size(), [&](size_t i) { return bins[i] < first; }));
  return changes.among(chosen.subsets());
}

// Sums over the team.
struct Census {
  double unwatched;  // The members that have no watch which can go on.
  double raw;        // Those whose values are raw counts.
  double nonzeros;
  double open_nonzeros;
  double recent;  // Turnovers.
  double held;
  double late;
  double late_nonzeros;
};

// What the root has made of a probe or a look.
struct Verdict {
  WatchFigures figures;
  Accounts accounts;
  std::optional<double> unlisted;
  std::optional<Reading> reading;
  Urgency refresh = Urgency::kNone;
  bool calls_for_look = false;
};

// One check. It borrows its arguments. The root alone plans, books and judges.
class Checker {
 public:
  Checker(Context context, const Model& model, const tensor::Cells& all,
          const tensor::Cells& recent, uint64_t seed, std::optional<Key> whole_from)
      : context_(context),
        model_(model),
        all_(all),
        recent_(recent),
        seed_(seed),
        whole_from_(whole_from) {}

  Checked run() {
    take_census();
    if (census_.unwatched > 0) return {summary_.accounts};
    if (!model_.watch) throw Error(Code::kCorrupt, "the root relies on a lost watch");
    watch_ = *model_.watch;

    const Plan plan = team_.agree(make_plan());
    if (plan.probes) probe(plan);
    const bool wants_look = !plan.probes || verdict_.calls_for_look;
    const bool looks = wants_look && plan.may_look && look(plan);
    // A look that only waits for files will tell whether a refresh is needed.
    if (wants_look && !looks && !(plan.probes && whole_from_)) watch_.refresh = Urgency::kPressing;
    return {verdict_.accounts, std::make_shared<const Watch>(std::move(watch_)), verdict_.reading,
            looks};
  }

 private:
  struct Plan {
    bool probes;
    bool of_open_bins;
    bool may_look;
    bool probe_may_do;  // For a look that is due.
    double fineness;
    CoreSize size;        // Of a look's core,
    CoreSize probe_size;  // and of a probe's.
  };

  Debt debt() const {
    return {settings_, summary_, watch_,
            census_.raw > 0 ? tensor::Values::kCount : tensor::Values::kLog1p};
  }

  // It is the same on every member.
  bool is_coarse(const CoreTensor& core, const Plan& plan) const {
    return cp::is_coarse(core.grain(), plan.fineness, summary_.energy);
  }

  void take_census() {
    const bool is_watched = can_check(model_);
    // Members that have a watch have the same, but one may have none.
    const std::optional<OpenBins> open = is_watched ? model_.watch->figures.open : std::nullopt;
    first_open_ = team_.agree(open.has_value()) ? open.value_or(OpenBins()).first
                                                : first_busy_bin(context_, recent_);
    const tensor::Cells late =
        first_open_ ? changes_before(*first_open_, recent_) : tensor::Cells();
    auto sums = std::bit_cast<std::array<double, sizeof(Census) / sizeof(double)>>(Census{
        .unwatched = is_watched ? 0.0 : 1.0,
        .raw = recent_.values() == tensor::Values::kCount || all_.values() == tensor::Values::kCount
                   ? 1.0
                   : 0.0,
        .nonzeros = static_cast<double>(all_.nonzeros()),
        .open_nonzeros = first_open_ ? nonzeros_from(*first_open_, all_) : 0,
        .recent = recent_.turnover(),
        .held = is_watched ? model_.watch->held.turnover() : 0,
        .late = late.turnover(),
        .late_nonzeros = static_cast<double>(late.nonzeros())});
    team_.sum(sums);
    census_ = std::bit_cast<Census>(sums);
  }

  // The turnover that the books have and the recent changes lack. It is negative if those have some
  // that a check has seen.
  double missing() const {
    const double booked = summary_.accounts.now.changed - watch_.figures.checked_through().changed;
    const double missing = booked - census_.recent;
    return std::abs(missing) > kRoundingOfChanges * allowance(summary_) ? missing : 0;
  }

  // Where the model has kept its shape, a look would find in the closed time bins what the last one
  // did.
  bool probe_may_do_for_a_look(const Debt& debt) const {
    return debt.is_plain() && debt.has_kept_shape() && !is_uncertain(summary_);
  }

  // Scouts of whole bins would take an old decisive pattern for a new one.
  Plan make_plan() const {
    const Debt debt = this->debt();
    const double open_share = census_.open_nonzeros / std::max<double>(summary_.nonzeros, 1);
    const bool may_read = !debt.omits_decisive_pattern();
    const bool reads_all = may_read && !whole_from_ && census_.nonzeros == summary_.nonzeros;
    Plan plan{.may_look = reads_all && !watch_.is_coarse};
    const bool has_open_bins = whole_from_ ? may_read && first_open_ >= whole_from_ : reads_all;
    plan.of_open_bins =
        has_open_bins && first_open_ && !watch_.holds_changes && open_share <= policy_.most_open;
    plan.probe_may_do = reads_all && plan.of_open_bins && probe_may_do_for_a_look(debt);
    const bool is_due = sweep_due(summary_) && !plan.probe_may_do;
    const bool has_outgrown_bins = watch_.figures.open && open_share > policy_.most_open;
    plan.probes = missing() >= 0 && !(plan.may_look && (is_due || has_outgrown_bins));

    const PerMode grams = unflattened(summary_.grams, summary_.ids.size());
    plan.fineness = fineness_for(grams, fit(summary_), summary_.energy);
    plan.size = plan.probe_size =
        core_size(settings_, grams, fit(summary_), summary_.energy, policy_.labels);
    plan.size.ample_grain = plan.probe_size.ample_grain =
        0;  // No lift makes up for a check's noise.
    const double changed = summary_.accounts.now.changed - watch_.figures.looked.changed;
    const double share =
        std::min(std::max(plan.of_open_bins ? open_share : 0, changed / summary_.energy), 1.0);
    plan.probe_size.work *= std::max(share, policy_.least_probed);
    plan.probe_size.most_work = 0;
    plan.probe_size.mode_labels *= std::max(share, policy_.least_probed);
    return plan;
  }

  // Taken apart, the slices of a block that comes slowly would each pass for noise. So changes are
  // held, unless their bins are scouted whole.
  void probe(const Plan& plan) {
    watch_.holds_changes = !plan.of_open_bins && census_.held + census_.recent > 0;
    const auto known = std::exchange(watch_.open_slices, {});
    if (!plan.of_open_bins) {
      watch_.held.append(recent_);
    } else if (all_.modes() == settings_.modes) {
      watch_.open_slices = std::make_shared<const Slices>(
          known ? known->after(recent_, all_) : Slices(all_, first_open_.value_or(Key())));
    }
    std::optional<CoreTensor> core;
    bool coarse = false;
    for (const CoreSize size : {plan.probe_size, plan.size}) {
      core.emplace(team_, settings_.modes, plan.of_open_bins ? all_ : watch_.held, size, seed_,
                   watch_.open_slices.get());
      coarse = is_coarse(*core, plan);
      if (!coarse) break;
    }
    Suspects found = find_suspects(settings_, *core, model_,
                                   plan.of_open_bins ? nullptr : &watch_.base, watch_, seed_);
    // The last find stands for all that were missed. Many patterns above the grain cannot all be,
    // and one alone matters only if the core is coarse.
    const double unseen = coarse ? resolution(core->grain()) : core->grain();
    std::erase_if(found.energies, [&](double energy) { return energy < unseen; });
    if (unseen > 0) found.energies.push_back(unseen);
    if (plan.of_open_bins) watch_.base = {summary_, model_.rows};
    if (team_.is_root()) {
      book(plan, std::move(found));
      judge_probe(plan);
    }
    adopt();
  }

  void book(const Plan& plan, Suspects found) {
    WatchFigures& figures = watch_.figures;
    const Accounts::Totals& now = summary_.accounts.now;
    const double lost = missing() > 0 ? lead_between(figures.checked_through(), now) -
                                            kLeadPerTurnover * census_.recent
                                      : 0;
    Probes& probes = figures.probes ? *figures.probes : figures.probes.emplace();
    probes.through = now;
    probes.lost_lead += lost;
    if (plan.of_open_bins) {
      figures.open = {.first = first_open_.value_or(Key()), .finds = std::move(found)};
      probes.late_lead +=
          kLeadPerTurnover * reach(census_.late, census_.late_nonzeros, mean_energy(summary_));
      return;
    }
    // Any suspect may be the rest of the best pattern in the changes that were dropped.
    if (found.energies.empty()) found.energies.push_back(0);
    for (double& energy : found.energies)
      energy = std::pow(std::sqrt(energy) + probes.dropped_norm, 2);
    probes.suspects = std::move(found);
  }

  void judge_probe(const Plan& plan) {
    const Debt debt = this->debt();
    const bool is_high = clear(debt, "probe") >= policy_.most_suspected + slack(debt);
    const bool is_due = sweep_due(summary_);
    const std::vector<double> open = watch_.figures.open.value_or(OpenBins()).finds.energies;
    const bool may_hold_campaign = !open.empty() && open[0] >= policy_.campaign * weakest();
    verdict_.calls_for_look = is_high || (is_due && (!plan.probe_may_do || may_hold_campaign));
    if (is_due && !verdict_.calls_for_look) note_look(debt);
  }

  // Returns false if the core is coarse. What the probes have booked then stands.
  bool look(const Plan& plan) {
    CoreTensor core(team_, settings_.modes, all_, plan.size, mix(seed_));
    watch_.is_coarse = is_coarse(core, plan);
    if (watch_.is_coarse) return false;
    watch_.unlisted = debt().unlisted();
    Look found = look_at(settings_, core, model_, watch_, mix(seed_));
    watch_.held = {};
    watch_.open_slices = nullptr;
    watch_.holds_changes = false;
    watch_.base = {summary_, model_.rows};
    watch_.shares = shares_of(summary_);
    if (team_.is_root()) judge_look(std::move(found));
    adopt();
    return true;
  }

  void judge_look(Look found) {
    const double best_find = found.rivals.energies.empty() ? 0 : found.rivals.energies[0];
    verdict_.accounts = summary_.accounts;  // The probe that called for it has seen less.
    watch_.figures = {.looked = summary_.accounts.now,
                      .rivals = std::move(found.rivals.energies),
                      .holes = std::move(found.rivals.holes),
                      .swept = watch_.figures.swept,
                      .pace = watch_.figures.pace};
    if (found.unlisted) watch_.unlisted = found.unlisted;
    // No scout shows a gain for which many components must move together.
    const double changed = std::max(debt().changed_since_sweep(), summary_.accounts.sweep_after);
    if (changed > 0) watch_.figures.pace = std::max(watch_.figures.pace, found.unsettled / changed);

    Summary measured = summary_;
    const double error = hadamard(unflattened(summary_.grams, summary_.ids.size())).sum() +
                         found.excess - summary_.inner;
    // The measurement counts if it is surer than the books, or shows them to be wrong.
    const double booked = drift(summary_.accounts);
    if (found.doubt < booked || std::abs(error) > booked + kSureErrors * found.noise) {
      verdict_.reading = {error, summary_.accounts.now.drift - found.doubt};
      correct(measured, *verdict_.reading);
    }

    // A look weighs finds against the weakest component. So it cannot vouch for a model that holds
    // a ride, unless that has stopped changing and no find leads at all.
    const Debt debt = this->debt();
    const double bar = debt.has_ride() ? weakest()
                                       : std::max(kClearLead * weakest(),
                                                  weakest() + policy_.least_lead * summary_.energy);
    spdlog::debug(
        "the best find has {:.2f} of the weakest component, and the fit is in doubt by {:.4f}",
        best_find / weakest(), uncertainty(measured));
    const bool is_outdone = best_find > bar;
    const bool is_unfit = debt.has_ride() && (is_outdone || debt.sweep_pays());
    const double owed = is_unfit ? HUGE_VAL : clear(debt, "look");
    if (owed < 1) note_look(debt);
    if (is_outdone || owed >= policy_.most_owed + slack(debt) ||
        uncertainty(measured) > policy_.nearly_sure)
      verdict_.refresh = Urgency::kPressing;
  }

  // Returns the debt in allowances, and clears the books if that is under 1.
  double clear(const Debt& debt, std::string_view kind) {
    const double owed = debt.energy();
    const double share = allowance(summary_) > 0 ? owed / allowance(summary_) : HUGE_VAL;
    spdlog::debug("a {} found a debt of {:.2f} of the allowance", kind, share);
    if (share < 1) verdict_.accounts = debt.cleared(owed);
    if (debt.sweep_pays()) verdict_.refresh = Urgency::kUseful;
    return share;
  }

  // No check measures how far the rows have strayed from their least-squares values.
  void note_look(const Debt& debt) {
    if (debt.changed_since_sweep() < policy_.most_unswept_for_looks * summary_.energy)
      verdict_.accounts.swept.changed = summary_.accounts.now.changed;
  }

  double slack(const Debt& debt) const { return debt.is_calm() ? policy_.more_if_calm : 0; }

  double weakest() const {
    return losses(unflattened(summary_.grams, summary_.ids.size())).front();
  }

  // Gives every member the root's verdict and figures.
  void adopt() {
    verdict_.figures = watch_.figures;
    verdict_.unlisted = watch_.unlisted;
    verdict_ = team_.agree(verdict_);
    watch_.figures = verdict_.figures;
    watch_.unlisted = verdict_.unlisted;
    watch_.refresh = std::max(watch_.refresh, verdict_.refresh);
  }

  const Context context_;
  const Model& model_;
  const tensor::Cells& all_;
  const tensor::Cells& recent_;
  const uint64_t seed_;
  const std::optional<Key> whole_from_;
  Team& team_ = context_.team;
  const Settings& settings_ = context_.settings;
  const CheckPolicy& policy_ = settings_.search->check;
  const Summary& summary_ = model_.summary;

  std::optional<Key> first_open_;
  Census census_{};
  Watch watch_;
  Verdict verdict_{.accounts = summary_.accounts};
};

}  // namespace

Checked check_model(Context context, const Model& model, const tensor::Cells& all,
                    const tensor::Cells& recent, uint64_t seed, std::optional<Key> whole_from) {
  return Checker(context, model, all, recent, seed, whole_from).run();
}

Model with_check(Model live, const Checked& checked) {
  if (!checked.watch) return live;
  Accounts& accounts = live.summary.accounts;
  // A check that has run beside this one may have the later verdict.
  if (checked.accounts.checked.changed >= accounts.checked.changed) {
    accounts.checked = checked.accounts.checked;
    accounts.owed = checked.accounts.owed;
  }
  accounts.swept.changed = std::max(accounts.swept.changed, checked.accounts.swept.changed);
  if (checked.reading) correct(live.summary, *checked.reading);
  live.watch = checked.watch;
  if (need(live.summary) != Need::kRefreshNow) live.shown.reset();
  return live;
}

// A look that could not clear the books is evidence, which no later check may overrule.
bool can_check(const Model& model) {
  const Summary& summary = model.summary;
  return model.watch && summary.accounts.trusted() && !is_doubtful(summary) &&
         !is_unsearched(summary) &&
         model.watch->figures.looked.changed <= summary.accounts.checked.changed;
}

}  // namespace tidecp::cp
