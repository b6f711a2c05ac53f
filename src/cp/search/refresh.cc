#include "cp/search/refresh.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "cp/gate.h"
#include "cp/outsize.h"
#include "cp/search/check.h"
#include "cp/search/debt.h"
#include "cp/search/expiry.h"
#include "cp/search/gather.h"
#include "cp/search/improve.h"
#include "cp/search/succession.h"
#include "cp/search/tangle.h"
#include "cp/search_policy.h"
#include "cp/update/hosts.h"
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

// One full refresh, or an expiry that needs none. Methods are collective.
class Refresher {
 public:
  Refresher(Context context, const Model& frozen, const tensor::Cells& all, uint64_t seed)
      : context_(context), frozen_(frozen), all_(all), seed_(seed) {
    const bool has_watch = frozen.watch && summary_.accounts.trusted() && !is_doubtful(summary_);
    std::array<double, 3> sums{static_cast<double>(all.pieces()), has_watch ? 0.0 : 1.0,
                               all.values() == tensor::Values::kCount ? 1.0 : 0.0};
    team_.sum(sums);
    pieces_ = sums[0];
    if (sums[1] == 0) watch_ = frozen.watch.get();
    if (sums[2] > 0) values_ = tensor::Values::kCount;
    effort_ = team_.agree(effort_for(context.settings, summary_, pieces_));
  }

  // If cells have `expired`, the summary still counts them.
  Refreshed sweep(bool expired);

  // Absent unless little has changed since the last sweep, with the cells that expire. If next to
  // nothing has come, the stream has stopped, and the model should be exact.
  std::optional<Refreshed> expire_in_place(const Expired& expired) {
    if (watch_ == nullptr) return std::nullopt;
    double kept = all_.energy();
    team_.sum({&kept, 1});
    const Debt debt = this->debt(summary_, *watch_);
    const double gone = 1 - kept / summary_.energy;
    const double come = debt.changed_since_sweep() / summary_.energy;
    if (!team_.agree(debt.is_plain() && !debt.sweep_pays() && gone <= policy_.most_expiring &&
                     come >= policy_.least_come * (gone + watch_->expired) &&
                     std::max(come, watch_->expired) + gone <= policy_.most_unswept_if_sliding)) {
      return std::nullopt;
    }
    std::optional<Model> model = without_expired(
        context_, join(context_, flush(context_, frozen_), frozen_).value_or(frozen_),
        expired.cells(), expired.first_kept);
    if (!model) return std::nullopt;

    // No rival gains by the loss of whole bins, but the components lose.
    Watch next = *watch_;
    next.expired += gone;
    next.slides = true;
    next.held = watch_->held.filter([&](const tensor::Block& block, size_t i) {
      const int time = watch_->held.modes() - 1;
      return watch_->held.labels(time)[block.index[time][i]] >= expired.first_kept;
    });
    model->watch = std::make_shared<const Watch>(std::move(next));
    model = with_check(*model, check_model(context_, *model, all_, expired.recent, seed_));
    if (!team_.agree(model->watch->refresh != Urgency::kPressing && room_used(model->summary) == 0))
      return std::nullopt;
    if (team_.is_root()) spdlog::debug("{:.3f} of the energy expired with no sweep", gone);
    return Refreshed{*std::move(model), /*is_swept=*/false};
  }

 private:
  Debt debt(const Summary& summary, const Watch& watch) const {
    return {context_.settings, summary, watch, values_};
  }

  void weigh_changes();
  Swept search_all(Context context, const Model& frozen, const tensor::Cells& all, bool expired);
  void note_pace(const Summary& summary, double gain, Watch& watch) const;
  void settle(Summary& summary, Watch& watch, double undone) const;

  const Context context_;
  const Model& frozen_;
  const tensor::Cells& all_;
  const uint64_t seed_;
  const CheckPolicy& policy_ = context_.settings.search->check;
  Team& team_ = context_.team;
  const Summary& summary_ = frozen_.summary;

  double pieces_ = 0;             // Of the whole team's cells.
  const Watch* watch_ = nullptr;  // Null on every member if some member has none.
  tensor::Values values_ = tensor::Values::kLog1p;
  Effort effort_;
};

// Where the model left out a decisive pattern before, the search's own finds may be old ones. Then
// only the size of the changes tells what they may have brought.
void Refresher::weigh_changes() {
  const Debt debt = this->debt(summary_, *watch_);
  effort_.growth = std::max(effort_.growth, debt.changed_since_sweep() / summary_.energy);
  effort_.unchecked = summary_.accounts.now.changed - watch_->figures.checked_through().changed;
  effort_.sudden =
      std::max(debt.best_unsearched(), debt.omits_decisive_pattern() ? effort_.unchecked : 0);
  effort_.is_thorough = debt.calls_for_thorough_search();
  effort_.has_inventory = debt.unlisted().has_value();
}

Swept Refresher::search_all(Context context, const Model& frozen, const tensor::Cells& all,
                            bool expired) {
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
  const bool is_zero = context.team.agree(hadamard(incumbent.grams).trace() == 0);
  // The model of before a load seldom stays.
  const double loaded = 1 + context.settings.search->effort.growth_of_a_load;
  const bool is_load = context.team.agree(als.energy() > loaded * summary_.energy);
  const Care care = is_load ? Care::kCoarse : Care::kFinal;
  const Als::Gains gains = is_zero ? Als::Gains() : als.sweep_every_label(incumbent, care);
  effort_.swept = gains.of_others;
  if (!summary_.accounts.trusted() && !is_unsearched(summary_) &&
      pieces_ >= context.settings.search->large_cells) {
    effort_.unchecked = std::abs(als.energy() - summary_.energy) + summary_.accounts.now.changed -
                        summary_.accounts.checked.changed;
    effort_.growth = growth_of_distrusted(
        summary_, als.energy(), als.residual_energy(incumbent) + gains.of_time + gains.of_others);
  }
  if (expired && als.energy() > 0)
    effort_.growth = std::min(effort_.growth + std::abs(summary_.energy / als.energy() - 1), 1.0);
  Improved found = improve(als, incumbent, effort_, seed_);
  als.complete(incumbent);
  als.measure_if_close(incumbent, als.fit(incumbent));
  if (context.team.is_root())
    spdlog::debug("a full refresh gained {:.2g} of the energy", found.gain / als.energy());
  Model model = succeed(frozen.summary, start, als, std::move(incumbent));
  model.settled = rejudged(context, als.layout(), model, frozen.settled);
  return {std::move(model), std::move(found)};
}

// For the next watch of a model that has just gained so much. The pace of a crowded one starts
// high, and only a thorough search that gains little lowers it.
void Refresher::note_pace(const Summary& summary, double gain, Watch& watch) const {
  const auto crowded = [](const Summary& its) {
    return is_crowded(unflattened(its.grams, its.ids.size()));
  };
  const double steepest =
      crowded(summary) ? allowance(fit(summary), 1) / policy_.growth_of_an_allowance : 0;
  double& pace = watch.figures.pace;
  pace = steepest;
  if (watch_ == nullptr) return;

  const Debt before = debt(summary_, *watch_);
  const double last = watch_->figures.pace;
  if (steepest > 0 && crowded(summary_)) {
    if (effort_.is_thorough ||
        effort_.growth >= context_.settings.search->effort.growth_of_a_load) {
      // Even such a search finds only a part of what other optima have gained.
      pace = std::min(steepest, 2 * gain / before.unsearched());
    } else {
      pace = last;
      watch.unsearched = before.unsearched();
    }
  }
  // ALS gains something however little is new. Cells that expired are a change too.
  const double changed = std::max(before.changed_since_sweep(), summary_.accounts.sweep_after) +
                         std::abs(summary_.energy - summary.energy);
  pace = std::max({pace, gain / changed, policy_.pace_kept * last});
}

// Opens the gate on a model that was just swept.
void Refresher::settle(Summary& summary, Watch& watch, double undone) const {
  const double bins = effort_.small ? 0 : bins_worth(summary);
  Accounts& accounts = summary.accounts;
  // The better the fit, the more a given error in the residual's energy moves it. Near 1 most of
  // the residual is also cells that the model awaits, and the cache counts those twice.
  const double misfit = std::max(1 - fit(summary), policy_.least_misfit);
  const double leeway = std::min(2 * misfit, 1.0) * std::clamp(4 * misfit, 0.125, 1.0);
  const double growth = policy_.least_growth + policy_.growth_per_bin * bins * bins;
  accounts.sweep_after = leeway * std::min(growth, policy_.most_growth) * summary.energy;
  const bool calm = debt(summary, watch).is_calm();
  if (calm)
    accounts.sweep_after =
        std::min(accounts.sweep_after, policy_.most_growth_for_looks * summary.energy);
  if (bins < (calm ? policy_.mature_calm_bins : policy_.mature_bins)) summary.usual_bin.clear();
  reopen_books(summary);
  watch.figures.looked = accounts.now;
  watch.figures.swept = accounts.now.changed;
  if (undone > 0) watch.figures.swept -= debt(summary, watch).change_that_owes(undone);
  accounts = debt(summary, watch).cleared(undone);
}

Refreshed Refresher::sweep(bool expired) {
  if (watch_ != nullptr) weigh_changes();
  Swept swept{empty_model(context_.settings)};
  Model frozen = frozen_;
  frozen.shown = shown_on_all(context_, frozen_);
  if (should_gather(context_, pieces_, all_)) {
    on_root(
        context_, frozen, all_,
        [&](Context solo, const Model& model, const auto& cells) {
          swept = search_all(solo, model, cells, expired);
        },
        /*with_shown=*/frozen.shown != nullptr);
    swept.model.rows = factors::redeal(team_, swept.model.rows, context_.placement);
  } else {
    swept = search_all(context_, frozen, all_, expired);
  }

  Summary& summary = swept.model.summary;
  Improved& found = swept.found;
  Watch watch{.figures = {.rivals = std::move(found.rivals), .holes = std::move(found.holes)},
              .slides = expired,
              .futile = found.futile,
              .is_coarse = found.was_coarse};
  if (watch_ != nullptr) watch.unlisted = debt(summary_, *watch_).unlisted();
  if (found.unlisted) watch.unlisted = found.unlisted;
  if (team_.is_root()) {
    // A component that takes the place of an expired one says nothing about the time before.
    note_pace(summary, expired && summary.next_id != summary_.next_id ? 0 : found.gain, watch);
    settle(summary, watch, found.undone);
  }
  std::tie(summary, watch.figures) = team_.agree(std::pair(summary, watch.figures));
  expect_shape(summary, context_.settings);

  swept.model = ready_for_rounds(context_, swept.model, frozen_, all_);
  if (effort_.small) return {swept.model};
  watch.base = {summary, swept.model.rows};
  watch.shares = shares_of(summary);
  swept.model.watch = std::make_shared<const Watch>(std::move(watch));
  return {swept.model};
}

// Runs a refresh at a scale at which the kernels see every value as it is.
Refreshed sweep_at_scale(Context context, const Model& frozen, const tensor::Cells& all,
                         uint64_t seed, bool expired) {
  double energy = all.energy();
  context.team.sum({&energy, 1});
  if (is_outsize(energy)) {
    return {magnified(
        Refresher(context, shrunk(frozen), shrunk(all), seed).sweep(/*expired=*/false).model)};
  }
  // Once the outsize cells are gone, the rows are still a start, at any scale.
  const Model start = is_magnified(frozen.summary) ? shrunk(frozen) : frozen;
  return Refresher(context, start, all, seed).sweep(expired);
}

}  // namespace

Refreshed full_refresh(Context context, const Model& frozen, const tensor::Cells& all,
                       uint64_t seed) {
  return sweep_at_scale(context, frozen, all, seed, /*expired=*/false);
}

Refreshed refresh_after_expiry(Context context, Model frozen, const tensor::Cells& kept,
                               const Expired& expired, uint64_t seed) {
  if (auto done = Refresher(context, frozen, kept, seed).expire_in_place(expired)) return *done;
  frozen.rows = frozen.rows.without_before(context.settings.modes - 1, expired.first_kept);
  return sweep_at_scale(context, frozen, kept, seed, /*expired=*/true);
}

Model catch_up(Context context, const Refreshed& refreshed, const Model& live,
               const tensor::Cells& changes_since_frozen) {
  Model model = refreshed.model;
  model.rows = factors::redeal(context.team, model.rows, context.placement);
  model.patience = live.patience;
  model = absorb_many(context, std::move(model), changes_since_frozen);
  uint64_t& doubts = model.summary.accounts.now.doubts;
  doubts = std::max(doubts, live.summary.accounts.now.doubts);
  model.summary.next_id = std::max(model.summary.next_id, live.summary.next_id);
  model.watch = refreshed.model.watch;
  if (need(model.summary) != Need::kRefreshNow) model.shown.reset();
  return model;
}

}  // namespace tidecp::cp
