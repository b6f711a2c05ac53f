#include "cp/search/refresh.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "cp/gate.h"
#include "cp/outsize.h"
#include "cp/search/audit.h"
#include "cp/search/expiry.h"
#include "cp/search/gather.h"
#include "cp/search/improve.h"
#include "cp/search/open_miniature.h"
#include "cp/search/prune.h"
#include "cp/search/succession.h"
#include "cp/search/tangle.h"
#include "cp/search_policy.h"
#include "cp/update/waiting.h"
#include "factors/redeal.h"

namespace tidecp::cp {
namespace {

// The model's `shown`, with its rows where the placement says, unless some member lacks it.
std::shared_ptr<const Model> shown_on_all(Context context, const Model& model) {
  double lacking = model.shown ? 0 : 1;
  context.team.sum({&lacking, 1});
  if (lacking > 0 || !model.shown) return nullptr;
  return std::make_shared<const Model>(Model{
      model.shown->summary, factors::redeal(context.team, model.shown->rows, context.placement)});
}

// The model's energy over that of a usual time bin.
double bins_worth(const Summary& summary) {
  const PerMode grams = unflattened(summary.grams, summary.ids.size());
  const auto usual = as_vector(summary.usual_bin);
  const double one_bin = usual.dot(hadamard(grams, grams.size() - 1) * usual);
  return one_bin > 0 ? hadamard(grams).sum() / one_bin : 0;
}

// Whether no component's share of the energy has risen or fallen by more than this factor.
bool has_kept_shape(const Summary& before, const Summary& now, double factor) {
  const auto shares = [](const Summary& summary) -> Eigen::ArrayXd {
    return hadamard(unflattened(summary.grams, summary.ids.size())).diagonal() / summary.energy;
  };
  return (shares(now) <= factor * shares(before) && shares(before) <= factor * shares(now)).all();
}

// The share of a tensor that is new to a distrusted model, which leaves `residual` of its `energy`.
// Cells that came and rows that were lost both show as less explained than its summary says. After
// a restart that is little, and the search need not begin again.
double growth_of_distrusted(const Summary& summary, double energy, double residual) {
  const double explained_before = summary.energy - residual_energy(summary);
  if (explained_before <= 0 || energy <= 0) return 1;
  const double lost = 1 - (energy - residual) / energy / (explained_before / summary.energy);
  const double added = (std::abs(energy - summary.energy) + unswept(summary.accounts)) / energy;
  return std::min(std::max(lost, added), 1.0);
}

// What a sweep leaves. All but the rows is the root's.
struct Swept {
  Model model;
  Improved found;
};

// One refresh, from its cheapest kind to its dearest. Methods are collective.
class Refresher {
 public:
  Refresher(Context context, const Model& frozen, const tensor::Cells& all,
            const tensor::Cells& recent, uint64_t seed)
      : context_(context),
        team_(context.team),
        frozen_(frozen),
        summary_(frozen.summary),
        all_(all),
        seed_(seed),
        audit_(context, frozen, all, recent, seed),
        effort_(effort_for(context.settings, summary_, audit_.pieces())) {}
  Refresher(const Refresher&) = delete;

  Refreshed run(Report report, absl::FunctionRef<void()> before_sweep) {
    const auto [is_due, had_decisive] = team_.agree(
        std::pair(sweep_due(summary_), omits_decisive_pattern(summary_, audit_.watch())));
    if (!is_due) {
      if (audit_.probe(bearable(policy_.most_suspected))) return audited();
    } else if (had_decisive) {
      audit_.probe(/*most_debt=*/0);  // It only tells the search what is sudden.
    } else if (probe_for_a_look()) {
      return looked();
    }
    note_sudden();
    shrink();
    if (excess_) report(reading(*excess_));
    if (look()) return looked();
    if (!had_decisive) note_sudden();
    before_sweep();
    return sweep(report);
  }

  Refreshed run_in_full(bool expired) {
    expired_ = expired;
    shrink();
    return sweep([](Reading) {});
  }

  // Absent unless little has changed since the last sweep, with the cells that expire. If next to
  // nothing has come, the stream has stopped, and the model should be exact.
  std::optional<Refreshed> expire_in_place(const Expired& expired) {
    const Watch* watch = audit_.watch();
    if (watch == nullptr) return std::nullopt;
    double kept = all_.energy();
    team_.sum({&kept, 1});
    const double gone = 1 - kept / summary_.energy;
    const double come = changed_since_sweep(*watch) / summary_.energy;
    if (!team_.agree(watch->slices && is_plain(*watch) && gone <= policy_.most_expiring &&
                     come >= policy_.least_come * (gone + watch->expired) &&
                     std::max(come, watch->expired) + gone <= policy_.most_unswept)) {
      return std::nullopt;
    }
    std::optional<Model> model = without_expired(
        context_, join(context_, flush(context_, frozen_), frozen_).value_or(frozen_),
        expired.cells(), expired.first_kept);
    if (!model) return std::nullopt;
    // No rival gains by the loss of whole bins, but the components lose.
    Watch next = *watch;
    next.expired += gone;
    next.probed = changes_in([&](Key bin) { return bin >= expired.first_kept; }, next.probed);
    model->watch = std::make_shared<const Watch>(std::move(next));
    Audit audit(context_, *model, all_, expired.recent, seed_);
    if (!audit.probe(bearable(policy_.most_suspected)) &&
        !(audit.shrink() && audit.look(bearable(policy_.most_owed)))) {
      return std::nullopt;
    }
    if (team_.is_root()) spdlog::debug("{:.3f} of the energy expired with no sweep", gone);
    model->summary.accounts = audit.accounts();
    return Refreshed{model, audit.accounts(), std::make_shared<const Watch>(*audit.watch()),
                     /*is_swept=*/false};
  }

 private:
  double changed_since_sweep(const Watch& watch) const {
    return summary_.accounts.now.changed - watch.swept;
  }

  double weakest() const {
    return losses(unflattened(summary_.grams, summary_.ids.size())).front();
  }

  bool omits_decisive_pattern(const Summary& summary, const Watch* watch) const {
    return watch != nullptr && !watch->rivals.empty() &&
           context_.settings.search->is_decisive(watch->rivals[0], allowance(summary),
                                                 mean_energy(summary));
  }

  void note_sudden() {
    const Watch* watch = audit_.watch();
    if (watch == nullptr) return;
    effort_.sudden = best_unsearched(*watch);
  }

  bool is_calm(const Summary& summary, double pace) const {
    return pace * summary.accounts.sweep_after < policy_.worth_sweeping * allowance(summary);
  }

  double bearable(double debt) const {
    const Watch* watch = audit_.watch();
    return watch != nullptr && watch->slices && is_calm(summary_, watch->pace)
               ? debt + policy_.more_if_calm
               : debt;
  }

  // Whether the model is of a kind that changes slowly, and whose fit is easy to carry forward.
  bool is_plain(const Watch& watch) const {
    return fit(summary_) >= context_.settings.search->very_poor_fit &&
           fit(summary_) <= policy_.highest_plain_fit && !has_ride() && !sweep_pays(watch) &&
           is_calm(summary_, watch.pace);
  }

  bool has_ride() const { return holds_a_ride(unflattened(summary_.grams, summary_.ids.size())); }

  // ALS can fit a new pattern with a spare member of a family that cancels, and give up nothing. So
  // a look, which weighs finds against the weakest component, cannot vouch for such a model. It is
  // swept unless it has stopped changing, and then for any find that leads the weakest at all.
  bool sweep_pays(const Watch& watch) const {
    const double worth =
        has_ride() ? context_.settings.search->effort.still : policy_.worth_sweeping;
    const double changed = changed_since_sweep(watch);
    return changed + summary_.accounts.sweep_after / 2 > policy_.most_unswept * summary_.energy ||
           watch.pace * changed > worth * allowance(summary_);
  }

  // Ends the refresh with the model as it is.
  Refreshed audited() const {
    return {std::nullopt, audit_.accounts(), std::make_shared<const Watch>(*audit_.watch())};
  }

  Refreshed looked() const {
    Refreshed result = audited();
    result.accounts.swept.changed = summary_.accounts.now.changed;
    return result;
  }

  // Where the model has kept its shape, a look would find in the closed time bins what the last one
  // did. So a thorough probe can take its place, unless the open bins may hold a campaign. Returns
  // whether one has.
  bool probe_for_a_look() {
    const Watch* watch = audit_.watch();
    if (watch == nullptr || !watch->open_miniature) return false;
    if (!team_.agree(is_plain(*watch) && !is_uncertain(summary_) &&
                     has_kept_shape(watch->base.summary, summary_, policy_.most_reshaped))) {
      return false;
    }
    return audit_.probe(bearable(policy_.most_suspected), /*thorough=*/true) &&
           watch->open_miniature &&
           team_.agree(watch->open && watch->open->rival < policy_.campaign * weakest());
  }

  // Makes the miniature, and measures the model on it.
  void shrink() {
    if (team_.agree(effort_.small)) return;
    const bool is_reliable = audit_.shrink();
    if (!miniature_) return;
    slices_ = miniature_->slices();
    open_ = std::make_shared<const OpenMiniature>(*miniature_);
    if (!is_reliable) return;
    const Excess excess = estimate_excess(*miniature_, frozen_);
    const double doubt =
        fit(residual_energy(summary_) - 2 * excess.doubt, summary_.energy) - fit(summary_);
    if (team_.agree(doubt < policy_.nearly_sure)) excess_ = excess;
  }

  Reading reading(Excess excess) const {
    const double inner =
        hadamard(unflattened(summary_.grams, summary_.ids.size())).sum() + excess.value;
    return {inner - summary_.inner, summary_.accounts.now.drift - excess.doubt};
  }

  // Returns whether a look shows that no sweep is needed.
  bool look() {
    const Watch* watch = audit_.watch();
    if (!excess_ || watch == nullptr || team_.agree(sweep_pays(*watch))) return false;
    if (!audit_.look(bearable(policy_.most_owed))) return false;
    const double weakest = this->weakest();
    const double bar =
        std::max(kClearLead * weakest, weakest + policy_.least_lead * summary_.energy);
    if (team_.is_root())
      spdlog::debug("its best find has {:.2f} of the weakest component",
                    audit_.best_find() / weakest);
    return team_.agree(audit_.best_find() <= (has_ride() ? weakest : bar));
  }

  Refreshed sweep(Report report);
  Swept search_all(Context context, const Model& frozen, const tensor::Cells& all, Report report);
  void appraise(const Als& als, Factors& incumbent, Report report);
  void settle(Summary& summary, const Watch& watch) const;

  const Context context_;
  const AuditPolicy& policy_ = context_.settings.search->audit;
  Team& team_;
  const Model& frozen_;
  const Summary& summary_;
  const tensor::Cells& all_;
  const uint64_t seed_;
  Audit audit_;
  Effort effort_;
  bool expired_ = false;  // The summary counts cells that are gone.
  std::optional<Miniature>& miniature_ = audit_.miniature();
  std::shared_ptr<const SliceEnergies> slices_;  // Of all cells, if there is a miniature.
  std::shared_ptr<const OpenMiniature> open_;    // With the labels of that miniature.
  std::optional<Excess> excess_;                 // If the miniature gave a good estimate.
};

// Measures the incumbent, in the pass over the cells that solves its time mode.
void Refresher::appraise(const Als& als, Factors& incumbent, Report report) {
  const bool measured = als.measure_if_close(incumbent, fit(summary_));
  const double measured_residual = als.residual_energy(incumbent);
  const double model_energy = hadamard(incumbent.grams).sum();
  const double gain = als.solve_time(incumbent);
  const double residual = measured ? measured_residual : als.residual_energy(incumbent) + gain;
  if (!summary_.accounts.trusted()) {
    if (!is_inherited(summary_))
      effort_.growth = growth_of_distrusted(summary_, als.energy(), residual);
  } else if (!expired_) {
    // The incumbent lacks the faint rows. Those are least-squares rows, so they explain their own
    // energy.
    const double faint =
        hadamard(unflattened(summary_.grams, summary_.ids.size())).sum() - model_energy;
    report({(residual_energy(summary_) - (residual - faint)) / 2, summary_.accounts.now.drift});
  }
}

Swept Refresher::search_all(Context context, const Model& frozen, const tensor::Cells& all,
                            Report report) {
  Als als(context, all);
  const auto pack = [&](const Factors& factors) {
    std::vector<PackedRows> rows(context.settings.modes);
    for (size_t mode = 0; mode < rows.size(); ++mode)
      rows[mode] = packed(als.layout(), factors.rows, mode);
    return rows;
  };
  // Ids pass on by resemblance to what readers have seen.
  std::vector<PackedRows> start =
      frozen.shown ? pack(als.warm_start(*frozen.shown)) : std::vector<PackedRows>();
  Factors incumbent = als.warm_start(frozen);
  if (!frozen.shown) start = pack(incumbent);
  if (!miniature_) {
    als.solve_time(incumbent);
  } else if (!excess_) {
    appraise(als, incumbent, report);
  }
  if (expired_ && als.energy() > 0)
    effort_.growth = std::min(effort_.growth + std::abs(summary_.energy / als.energy() - 1), 1.0);
  Improved found = improve(als, incumbent, effort_, seed_);
  als.complete(incumbent);
  als.measure_if_close(incumbent, als.fit(incumbent));
  if (context.team.is_root())
    spdlog::debug("a full refresh gained {:.2g} of the energy", found.gain / als.energy());
  return {succeed(frozen.summary, start, als, std::move(incumbent)), std::move(found)};
}

// Opens the gate on a model that was just swept.
void Refresher::settle(Summary& summary, const Watch& watch) const {
  const double bins = effort_.small ? 0 : bins_worth(summary);
  Accounts& accounts = summary.accounts;
  // The better the fit, the more a given error in the residual's energy moves it. Near 1 most of
  // the residual is also cells that the model awaits, and the cache counts those twice.
  const double misfit = std::max(1 - fit(summary), policy_.least_misfit);
  const double leeway = std::min(2 * misfit, 1.0) * std::clamp(4 * misfit, 0.125, 1.0);
  const double growth = policy_.least_growth + policy_.growth_per_bin * bins * bins;
  accounts.sweep_after = leeway * std::min(growth, policy_.most_growth) * summary.energy;
  const bool calm = miniature_ && is_calm(summary, watch.pace);
  if (calm)
    accounts.sweep_after =
        std::min(accounts.sweep_after, policy_.most_growth_for_looks * summary.energy);
  if (bins < (calm ? policy_.mature_calm_bins : policy_.mature_bins)) summary.usual_bin.clear();
  reopen_books(summary);
  accounts = cleared(context_.settings, summary, watch, {}, 0);
}

Refreshed Refresher::sweep(Report report) {
  const Watch* last = audit_.watch();
  std::optional<double> found_since;
  if (last != nullptr) {
    effort_.growth = std::max(effort_.growth, changed_since_sweep(*last) / summary_.energy);
    const double unprobed = summary_.accounts.now.changed - checked_through(*last).changed;
    effort_.sudden = std::max(effort_.sudden, unprobed);
    found_since = unlisted(context_.settings, summary_, *last);
    effort_.is_barren = found_since.has_value();
  }
  Swept swept{empty_model(context_.settings)};
  Model frozen = frozen_;
  frozen.shown = shown_on_all(context_, frozen_);
  if (!miniature_ && should_gather(context_, audit_.pieces(), all_)) {
    on_root(
        context_, frozen, all_,
        [&](Context solo, const Model& model, const auto& cells) {
          swept = search_all(solo, model, cells, report);
        },
        /*with_shown=*/frozen.shown != nullptr);
    swept.model.rows = factors::redeal(team_, swept.model.rows, context_.placement);
  } else {
    swept = search_all(context_, frozen, all_, report);
  }

  Summary& summary = swept.model.summary;
  Watch watch{.open_miniature = open_,
              .slices = slices_,
              .rivals = std::move(swept.found.rivals),
              .holes = std::move(swept.found.holes),
              .futile = swept.found.futile,
              .unlisted = found_since};
  if (const std::optional<bool> is_barren = swept.found.is_barren)
    watch.unlisted = *is_barren ? std::optional(0.0) : std::nullopt;
  if (last != nullptr) {
    // ALS gains something however little is new. Cells that expired are a change too.
    const double changed = std::max(changed_since_sweep(*last), summary_.accounts.sweep_after) +
                           std::abs(summary_.energy - summary.energy);
    // A component that takes the place of an expired one says nothing about the time before.
    const double gain = expired_ && summary.next_id != summary_.next_id ? 0 : swept.found.gain;
    watch.pace = std::max(gain / changed, policy_.pace_kept * last->pace);
  }
  if (team_.is_root()) settle(summary, watch);
  summary = team_.agree(summary);
  expect_shape(summary, context_.settings);
  watch.swept = summary.accounts.now.changed;
  // Probes of whole bins would take an old decisive pattern for a new one.
  if (team_.agree(fineness_for(summary) > policy_.much_finer * audit_.fineness() ||
                  omits_decisive_pattern(summary, &watch)))
    watch.open_miniature = nullptr;
  std::tie(watch.rivals, watch.holes) = team_.agree(std::pair(watch.rivals, watch.holes));
  watch.pace = team_.agree(watch.pace);
  swept.model = ready_for_rounds(context_, swept.model, frozen_, all_);
  if (effort_.small) return {swept.model, summary.accounts};
  watch.base = {summary, swept.model.rows};
  return {swept.model, summary.accounts, std::make_shared<Watch>(std::move(watch))};
}

// Runs a refresh at a scale at which the kernels see every value as it is.
Refreshed at_scale(Context context, const Model& frozen, const tensor::Cells& all,
                   const tensor::Cells& recent, uint64_t seed,
                   absl::FunctionRef<Refreshed(Refresher&)> run) {
  double energy = all.energy();
  context.team.sum({&energy, 1});
  if (is_outsize(energy)) {
    const Model model = magnified(*Refresher(context, shrunk(frozen), shrunk(all), {}, seed)
                                       .run_in_full(/*expired=*/false)
                                       .model);
    return {model, model.summary.accounts};
  }
  // Once the outsize cells are gone, the rows are still a start, at any scale.
  const Model start = is_magnified(frozen.summary) ? shrunk(frozen) : frozen;
  Refresher refresher(context, start, all, recent, seed);
  return run(refresher);
}

}  // namespace

Refreshed refresh(Context context, const Model& frozen, const tensor::Cells& all,
                  const tensor::Cells& recent, uint64_t seed, Report report,
                  absl::FunctionRef<void()> before_sweep) {
  return at_scale(context, frozen, all, recent, seed,
                  [&](Refresher& it) { return it.run(report, before_sweep); });
}

Refreshed full_refresh(Context context, const Model& frozen, const tensor::Cells& all,
                       uint64_t seed) {
  return at_scale(context, frozen, all, {}, seed,
                  [](Refresher& it) { return it.run_in_full(/*expired=*/false); });
}

Refreshed refresh_after_expiry(Context context, Model frozen, const tensor::Cells& kept,
                               const Expired& expired, uint64_t seed) {
  if (auto done = Refresher(context, frozen, kept, {}, seed).expire_in_place(expired)) return *done;
  frozen.rows = frozen.rows.without_before(context.settings.modes - 1, expired.first_kept);
  return at_scale(context, frozen, kept, {}, seed,
                  [](Refresher& it) { return it.run_in_full(/*expired=*/true); });
}

Model catch_up(Context context, const Refreshed& refreshed, const Model& live,
               const tensor::Cells& changes_since_frozen) {
  if (!refreshed.model) {
    Model model = live;
    model.summary.accounts.swept.changed = refreshed.accounts.swept.changed;
    return with_audit(std::move(model), refreshed.accounts, refreshed.watch);
  }
  Model model = *refreshed.model;
  model.rows = factors::redeal(context.team, model.rows, context.placement);
  model.patience = live.patience;
  model = absorb(context, model, changes_since_frozen);
  uint64_t& doubts = model.summary.accounts.now.doubts;
  doubts = std::max(doubts, live.summary.accounts.now.doubts);
  model.summary.next_id = std::max(model.summary.next_id, live.summary.next_id);
  model.watch = refreshed.watch;
  if (need(model.summary) != Need::kRefreshNow) model.shown.reset();
  return model;
}

}  // namespace tidecp::cp
