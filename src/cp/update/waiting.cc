#include "cp/update/waiting.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "cp/gate.h"
#include "cp/outsize.h"
#include "cp/update/hosts.h"
#include "cp/update/open_bins.h"
#include "cp/update/owed.h"
#include "cp/update/round.h"
#include "cp/update_policy.h"
#include "factors/redeal.h"

namespace tidecp::cp {

using tensor::Cells;

namespace {

using Totals = Accounts::Totals;
constexpr std::array kTotals{&Totals::unexplained, &Totals::unfamiliar, &Totals::changed,
                             &Totals::drift};

// What some rounds have added to the summary.
struct Books {
  double inner = 0;
  Totals totals;

  static Books of(const Summary& summary) { return {summary.inner, summary.accounts.now}; }

  void add(const Books& other, double times) {
    inner += times * other.inner;
    for (const auto field : kTotals) totals.*field += times * other.totals.*field;
  }
};

}  // namespace

struct Waiting {
  const UpdatePolicy* policy;
  // The model after the last flush. Tiles may have moved since. Rounds pass it on, so a model that
  // has the same one holds at least the same changes.
  std::shared_ptr<const Model> base;
  std::vector<std::shared_ptr<const Cells>> held;  // The changes of each round since.
  Books books;
  bool has_unread = false;  // Some of those rounds have left changes to the flush.

  // The changes of the rounds from this one on.
  Cells changes(int modes, size_t first = 0) const {
    std::vector parts{Cells(modes, tensor::Values::kCount)};
    for (const auto& cells : held | std::views::drop(first)) parts.push_back(*cells);
    return Cells::concat(parts);
  }
};

namespace {

double surprises(const Model& model) { return model.upkeep.surprises.value_or(0); }

double most_waiting(const UpdatePolicy& policy, const Model& model) {
  const double usual = policy.allowances * allowance(model.summary);
  const double unsurprising =
      surprises(model) > 0 ? policy.most_surprises / surprises(model) : HUGE_VAL;
  return std::min(model.patience * usual, std::max(unsurprising, policy.least_patience * usual));
}

// Whether even the shortest wait has too many surprises.
bool is_erratic(const UpdatePolicy& policy, const Model& model) {
  return surprises(model) * most_waiting(policy, model) > 2 * policy.most_surprises;
}

// Whether the rounds since the last flush alone have moved the loud labels too far.
bool has_leapt(const Model& model) {
  const double most = model.waiting->policy->most_loud_drift;
  return model.upkeep.loud_drift - model.waiting->base->upkeep.loud_drift >= most;
}

// After a flush that led from `before` to `after`.
double next_patience(const UpdatePolicy& policy, const Model& before, const Model& after) {
  if (after.upkeep.is_suspect && after.upkeep.unsolved == 0) return policy.least_patience;
  const double gain = residual_energy(before.summary) - residual_energy(after.summary);
  const double filled = before.waiting->books.totals.changed / most_waiting(policy, before);
  const double room = std::sqrt(policy.usual_gain * allowance(before.summary) / std::abs(gain));
  // A flush that came early, and gained little, says nothing against the present patience.
  const double factor = std::max(filled * std::min(room, policy.most_rise), std::min(room, 1.0));
  if (!std::isfinite(factor)) return before.patience;
  return std::clamp(before.patience * factor, policy.least_patience, policy.most_patience);
}

// The patience with which every member could afford a flush, judging by one of these changes.
double affordable_patience(Context context, const Model& model, const Cells& changes) {
  const UpdatePolicy& policy = *context.settings.update;
  const double pieces = changes.pieces();
  double bytes = 1 + policy.change_bytes * pieces;
  for (int mode = 0; mode < changes.modes(); ++mode) {
    bytes += std::min<double>(changes.labels(mode).size(), pieces) *
             (mode == 1 ? policy.label_bytes
                        : policy.dense_rows * sizeof(float) * context.settings.rank);
  }
  const std::vector<double> rooms = context.team.gather(context.settings.flush_bytes / bytes);
  const double room = context.team.agree(rooms.empty() ? 0.0 : std::ranges::min(rooms));
  const double patience =
      room * model.waiting->books.totals.changed / (policy.allowances * allowance(model.summary));
  return patience > 0 ? std::max(patience, policy.least_patience_for_memory) : HUGE_VAL;
}

double sample_step(const UpdatePolicy& policy, const Model& model, const Cells& changes,
                   size_t batches) {
  const double cells = std::max<double>(changes.pieces(), 1);
  return std::min(most_waiting(policy, model) / policy.samples_a_flush,
                  std::abs(changes.energy()) * std::min(policy.cells_for_sample / cells,
                                                        1 / (batches * policy.least_samples)));
}

// Only what a flush needs of the model.
std::shared_ptr<const Model> base_of(const Model& model) {
  return std::make_shared<const Model>(Model{
      .summary = model.summary, .rows = model.rows, .open = model.open, .upkeep = model.upkeep});
}

Model take_in_small(Context context, const Model& model, const Cells& changes, const Cells* all) {
  Model next = round(context, model, changes);
  const std::vector<Key> wanted = wanted_bins(next);
  return wanted.empty() || all == nullptr ? next : round(context, model, changes, {wanted, all});
}

// Fits the model's verdicts to the changes, which are those of so many batches, and sifts them.
Sifted sift_for(Context context, Model& model, const Cells& changes, size_t batches) {
  const UpdatePolicy& policy = *context.settings.update;
  if (!changes.empty()) model.settled = Settled::fitted(model.settled, changes.labels());
  // After a few changes that have all been solved, a pause needs no flush.
  const bool is_few =
      !is_waiting(model) && changes.pieces() < policy.least_pieces * context.settings.effort;
  return sift(context.settings.modes, changes,
              is_erratic(policy, model) || is_few ? nullptr : model.settled.get(),
              {sample_step(policy, model, changes, batches), mean_energy(model.summary),
               mix(model.summary.nonzeros) + (context.team.seat() << 32)});
}

// Holds the changes of the round that led from `model` to `next`, for the flush.
Model hold(Context context, const Model& model, const Cells& changes, Model next, bool has_unread) {
  if (next.open == model.open) return next;  // No member had any.
  Waiting waiting =
      model.waiting ? *model.waiting : Waiting{context.settings.update, base_of(model)};
  waiting.held.push_back(std::make_shared<const Cells>(changes));
  waiting.books.add(Books::of(next.summary), 1);
  waiting.books.add(Books::of(model.summary), -1);
  waiting.has_unread |= has_unread;
  next.waiting = std::make_shared<const Waiting>(std::move(waiting));
  return next;
}

Model take_in_quickly(Context context, const Model& model, const Cells& changes,
                      QuickReader& reader) {
  const Batch& batch = reader.batch();
  const double read =
      std::ranges::min(std::span(batch.unsettled).first(context.settings.modes - 1));
  return hold(context, model, changes, quick_round(context, model, reader), read < batch.pieces);
}

// A large batch is a flush by itself, unless another may be under way. The pieces are the team's.
bool is_flush_by_itself(const UpdatePolicy& policy, const Model& model, double pieces) {
  const double size = pieces * mean_energy(model.summary);
  return size >= policy.largest_batch * most_waiting(policy, model) && size != 0 &&
         flush_urgency(model) < 1 && !awaits_flush(model) &&
         (!model.waiting || model.waiting->held.empty());
}

Model take_in_as_flush(Context context, Model model, const Cells& changes, double pieces) {
  const double size = pieces * mean_energy(model.summary);
  const double period = most_waiting(*context.settings.update, model);
  model = flush_round(context, model, changes, {},
                      {std::max(period, size), 1, residual_energy(model.summary)});
  model.waiting = std::make_shared<const Waiting>(Waiting{context.settings.update, base_of(model)});
  return model;
}

Model take_in_large(Context context, Model model, const Cells& changes) {
  const UpdatePolicy& policy = *context.settings.update;
  std::optional<QuickReader> reader;
  double pieces = changes.pieces();
  if (is_erratic(policy, model) && !is_waiting(model)) {
    context.team.sum({&pieces, 1});
  } else {
    pieces = reader.emplace(context, sift_for(context, model, changes, 1)).batch().pieces;
  }
  if (!is_flush_by_itself(policy, model, pieces)) {
    return reader ? take_in_quickly(context, model, changes, *reader)
                  : hold(context, model, changes, round(context, model, changes), false);
  }
  reader.reset();
  return take_in_as_flush(context, std::move(model), changes, pieces);
}

// The changes of so many batches that came during a flush.
Model take_in_again(Context context, Model model, const Cells& changes, size_t batches) {
  if (is_erratic(*context.settings.update, model)) return take_in_large(context, model, changes);
  QuickReader reader(context, sift_for(context, model, changes, batches));
  return take_in_quickly(context, model, changes, reader);
}

Model take_in(Context context, const Model& model, const Cells& changes, const Cells* all) {
  if (is_magnified(model.summary)) {
    double pieces = changes.pieces();
    context.team.sum({&pieces, 1});
    return pieces > 0 ? distrust(model) : model;
  }
  return may_lag(context, model) ? take_in_large(context, model, changes)
                                 : take_in_small(context, model, changes, all);
}

// The bin that is likely to go on filling after a full refresh of `frozen`.
Key filling_bin(Context context, const Model& swept, const Model& frozen) {
  if (const std::vector<Key> keys = busy_bins(frozen); !keys.empty()) return std::ranges::max(keys);
  Key newest;
  for (const Key key : swept.rows.keys(context.settings.modes - 1)) newest = std::max(newest, key);
  for (const Key key : context.team.gather(newest)) newest = std::max(newest, key);
  return context.team.agree(newest);
}

// See Model::shown.
Model with_shown(const Model& model, Model next) {
  if (need(next.summary) != Need::kRefreshNow) {
    next.shown.reset();
  } else if (need(model.summary) != Need::kRefreshNow) {
    next.shown = std::make_shared<const Model>(Model{model.summary, model.rows});
  }
  return next;
}

}  // namespace

Model absorb(Context context, const Model& model, const Cells& changes, const Cells* all) {
  return with_shown(model, take_in(context, model, changes, all));
}

Model absorb_many(Context context, Model model, const Cells& changes) {
  if (is_magnified(model.summary) || !may_lag(context, model))
    return absorb(context, model, changes);
  double pieces = changes.pieces();
  context.team.sum({&pieces, 1});
  if (!is_flush_by_itself(*context.settings.update, model, pieces))
    return absorb(context, model, changes);
  if (!changes.empty()) model.settled = Settled::fitted(model.settled, changes.labels());
  return with_shown(model, take_in_as_flush(context, model, changes, pieces));
}

Model ready_for_rounds(Context context, Model swept, const Model& frozen, const Cells& all) {
  const Cells none(context.settings.modes, all.values());
  const BinsToRead reading{{filling_bin(context, swept, frozen)}, &all};
  swept.patience = frozen.patience;
  swept.upkeep = {};
  if (!may_lag(context, swept)) {
    swept.settled = nullptr;
    swept.open = round(context, swept, none, reading).open;
    return swept;
  }
  // A sweep ends by solving the hosts, so only what tells of the stream still holds.
  swept.upkeep = {.surprises = frozen.upkeep.surprises,
                  .read_sources = frozen.upkeep.read_sources,
                  .calm = frozen.upkeep.calm,
                  .calm_when_read = frozen.upkeep.calm_when_read};
  // With three modes it ends with the sources, whose sample says nothing of the others.
  swept = context.settings.modes == kMinModes ? solve_hosts(context, std::move(swept), all)
                                              : check_hosts(context, std::move(swept), all);
  const Model summed = flush_round(context, swept, none, reading,
                                   {most_waiting(*context.settings.update, swept), 1, 0});
  swept.open = summed.open;
  swept.settled = summed.settled;
  return swept;
}

Flushed flush(Context context, const Model& frozen, const Cells* all) {
  Flushed flushed = flush_rows(context, frozen, all);
  if (flushed.calls_for_hosts) flushed.after = check_hosts(context, flushed.after, *all);
  return flushed;
}

Flushed flush_rows(Context context, const Model& frozen, const Cells* all) {
  const UpdatePolicy& policy = *context.settings.update;
  if (!frozen.waiting) return {frozen, frozen, context.placement};
  const Waiting& waiting = *frozen.waiting;
  Model base = *waiting.base;
  base.rows = factors::redeal(context.team, base.rows, context.placement);
  base.settled = frozen.settled;
  base.patience = frozen.patience;
  // Refreshes may have corrected these since.
  Books books = Books::of(frozen.summary);
  books.add(waiting.books, -1);
  base.summary.inner = books.inner;
  base.summary.accounts = frozen.summary.accounts;
  base.summary.accounts.now = books.totals;
  base.summary.exact = false;

  const double period = most_waiting(policy, frozen);
  BinsToRead reading{.all = all};
  if (all != nullptr) reading.bins = bins_to_read(policy, frozen, policy.first_reading * period);
  const Cells changes = waiting.changes(context.settings.modes);
  Model after = flush_round(
      context, base, changes, reading,
      {period, waiting.books.totals.changed / std::max(period, std::numeric_limits<double>::min()),
       residual_energy(frozen.summary)});
  if (context.team.is_root()) {
    spdlog::debug("a flush read {} bins, and the open sums have been calm for {:.3f} of the tensor",
                  reading.bins.size(), after.upkeep.calm / after.summary.energy);
  }
  // A flush that a pause has brought on must cost no more than its few changes do.
  bool is_due = owes_rows(after);
  if (after.upkeep.unchecked >= policy.largest_batch * period || has_leapt(frozen)) {
    after.upkeep.unchecked = 0;
    is_due = true;
  }
  const bool calls_for_hosts = is_due && all != nullptr && may_check_hosts(context, after);
  return {frozen, std::move(after), context.placement,
          affordable_patience(context, frozen, changes), calls_for_hosts};
}

std::optional<Model> join(Context context, Flushed flushed, const Model& live) {
  auto& [before, after, placement, most_patience, calls_for_hosts, has_caught_up] = flushed;
  if (!live.waiting || !before.waiting || live.waiting->base != before.waiting->base) {
    return std::nullopt;
  }
  if (placement != context.placement)
    after.rows = factors::redeal(context.team, after.rows, context.placement);
  // The totals never fall, so only what the rounds had booked too little is added.
  Accounts accounts = live.summary.accounts;
  for (const auto total : kTotals) {
    accounts.now.*total +=
        std::max(after.summary.accounts.now.*total - before.summary.accounts.now.*total, 0.0);
  }
  // A refresh may have corrected the live model meanwhile.
  after.summary.inner += (live.summary.inner - live.waiting->books.inner) -
                         (before.summary.inner - before.waiting->books.inner);
  if (!before.waiting->held.empty() && !has_caught_up)
    after.patience =
        std::min(next_patience(*context.settings.update, before, after), most_patience);
  if (const size_t seen = before.waiting->held.size(); seen < live.waiting->held.size()) {
    after = take_in_again(context, after, live.waiting->changes(context.settings.modes, seen),
                          live.waiting->held.size() - seen);
  }
  after.summary.accounts = accounts;
  after.summary.next_id = live.summary.next_id;
  after.watch = live.watch;
  after.shown = live.shown;
  return std::move(after);
}

Flushed catch_up_flush(Context context, Flushed flushed, const Model& live) {
  std::optional<Model> joined = join(context, flushed, live);
  if (!joined) return flushed;
  return {.before = live,
          .after = *std::move(joined),
          .placement = context.placement,
          .has_caught_up = true};
}

Legacy Legacy::of(const Model& model) {
  return {model.watch ? std::optional(model.watch->figures) : std::nullopt,
          is_waiting(model) ? model.waiting->books.totals.changed : 0, model.patience};
}

Model regroup(Model model, Legacy legacy) {
  model.waiting.reset();
  model.open.reset();
  model.upkeep = {};
  model.patience = legacy.patience;
  if (legacy.waited > 0) call_for_sweep(model.summary);
  model.watch = nullptr;
  if (!legacy.watch) return model;
  // What waited reaches the settled rows only by a sweep, so it counts twice toward one.
  legacy.watch->swept -= legacy.waited;
  model.watch = std::make_shared<const Watch>(resume_watch(*std::move(legacy.watch), model));
  return model;
}

Model ready_for_flush(Settings settings, Model model) {
  if (!model.waiting && owes_rows(model))
    model.waiting = std::make_shared<const Waiting>(Waiting{settings.update, base_of(model)});
  return model;
}

bool is_waiting(const Model& model) { return model.waiting && model.waiting->has_unread; }

bool awaits_flush(const Model& model) {
  return is_waiting(model) || owes_rows(model) || (model.waiting && !wanted_bins(model).empty());
}

bool may_lag(Context context, const Model& model) {
  return model.waiting || (model.summary.accounts.trusted() &&
                           model.summary.nonzeros >=
                               context.settings.update->least_nonzeros * context.settings.effort);
}

double flush_urgency(const Model& model) {
  if (!model.waiting) return 0;
  const UpdatePolicy& policy = *model.waiting->policy;
  const Totals& totals = model.waiting->books.totals;
  const auto share = [](double part, double whole) { return part > 0 ? part / whole : 0; };
  const double filled = share(totals.changed, most_waiting(policy, model));
  const double burst = std::min(
      filled * model.patience / policy.least_patience,
      share(totals.unfamiliar, policy.most_unfamiliar * std::pow(std::max(model.patience, 1.0), 2) *
                                   allowance(model.summary)));
  const bool hastens = !model.upkeep.surprises || !wanted_bins(model).empty();
  const double hastened = hastens ? std::min(policy.haste * filled, 2.0) : 0;
  // Batches that are flushes by themselves leave the checks of hosts to this one.
  const double unchecked = share(model.upkeep.unchecked, 2 * most_waiting(policy, model));
  return std::max(
      {filled, burst, hastened, std::min(unchecked, 2.0), has_leapt(model) ? 2.0 : 0.0});
}

}  // namespace tidecp::cp
