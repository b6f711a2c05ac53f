#include "cp/update/waiting.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "cp/gate.h"
#include "cp/outsize.h"
#include "cp/update/audit.h"
#include "cp/update/open_bins.h"
#include "cp/update/policy.h"
#include "cp/update/round.h"
#include "factors/redeal.h"

namespace tidecp::cp {

using tensor::Cells;

namespace {

using Totals = Accounts::Totals;
constexpr std::array kTotals{&Totals::unexplained, &Totals::unfamiliar, &Totals::changed,
                             &Totals::drift};

// What some rounds have added to the summary.
struct Books {
  double sifted_rounds = 0;  // How many of them have left changes to the flush.
  double inner = 0;
  Totals totals;

  static Books of(const Summary& summary) { return {0, summary.inner, summary.accounts.now}; }

  void add(const Books& other, double times) {
    sifted_rounds += times * other.sifted_rounds;
    inner += times * other.inner;
    for (const auto field : kTotals) totals.*field += times * other.totals.*field;
  }
};

}  // namespace

struct Waiting {
  // The model after the last flush. Tiles may have moved since. Rounds pass it on, so a model that
  // has the same one holds at least the same changes.
  std::shared_ptr<const Model> base;
  std::vector<std::shared_ptr<const Cells>> held;  // The changes of each round since.
  Books books;

  // The changes of the rounds from this one on.
  Cells changes(int modes, size_t first = 0) const {
    std::vector parts{Cells(modes, tensor::Values::kCount)};
    for (const auto& cells : held | std::views::drop(first)) parts.push_back(*cells);
    return Cells::concat(parts);
  }
};

namespace {

const UpdatePolicy& kPolicy = kUpdatePolicy;

double most_waiting(const Model& model) {
  return model.patience * kPolicy.allowances * allowance(model.summary);
}

// After a flush that led from `before` to `after`.
double next_patience(const Model& before, const Model& after) {
  const double gain = residual_energy(before.summary) - residual_energy(after.summary);
  const double filled = before.waiting->books.totals.changed / most_waiting(before);
  const double room = std::sqrt(kPolicy.usual_gain * allowance(before.summary) / std::abs(gain));
  // A flush that came early, and gained little, says nothing against the present patience.
  const double factor = std::max(filled * std::min(room, kPolicy.most_rise), std::min(room, 1.0));
  if (!std::isfinite(factor)) return before.patience;
  const double most =
      kPolicy.most_surprises / (after.audit.surprises.value_or(0) * most_waiting(before));
  return std::clamp(before.patience * std::min(factor, most), kPolicy.least_patience,
                    kPolicy.most_patience);
}

double sample_step(const Model& model, const Cells& changes, size_t batches) {
  const double cells = std::max<double>(changes.pieces(), 1);
  return std::min(most_waiting(model) / kPolicy.samples_a_flush,
                  std::abs(changes.energy()) * std::min(kPolicy.cells_for_sample / cells,
                                                        1 / (batches * kPolicy.least_samples)));
}

// Only what a flush needs of the model.
std::shared_ptr<const Model> base_of(const Model& model) {
  return std::make_shared<const Model>(
      Model{.summary = model.summary, .rows = model.rows, .open = model.open});
}

Model take_in_small(Context context, const Model& model, const Cells& changes, const Cells* all) {
  const Batch batch = Batch::of(changes).summed(context.team);
  Model next = round(context, model, {changes, batch});
  const std::vector<Key> wanted = wanted_bins(next);
  if (wanted.empty() || all == nullptr || batch.pieces == 0) return next;
  return round(context, model,
               {.changes = changes, .batch = batch, .read_bins = wanted, .all = all});
}

Model take_in_large(Context context, const Model& model, const Cells& changes, size_t batches = 1) {
  Model next = model;
  Sifted sifted{Cells(context.settings.modes, tensor::Values::kCount)};
  if (!changes.empty()) {
    next.settled = Settled::fitted(model.settled, changes.labels());
    sifted = sift(changes, *next.settled, sample_step(model, changes, batches),
                  mix(model.summary.nonzeros) + (context.team.seat() << 32));
  }
  Batch batch = Batch::of(changes);
  batch.urgent = sifted.urgent;
  batch.unsettled = sifted.by_mode;
  batch = batch.summed(context.team);
  if (batch.pieces == 0) return model;

  RoundInput input{changes, batch};
  next.audit.unaudited += batch.size();
  // A large batch is a flush by itself, unless another may be under way.
  if ((!model.waiting || model.waiting->held.empty()) && flush_urgency(model) < 1 &&
      !awaits_flush(model) && batch.size() >= kPolicy.largest_batch * most_waiting(model)) {
    input.flush = {std::max(most_waiting(model), batch.size()), residual_energy(model.summary)};
    next = round(context, next, input);
    next.waiting = std::make_shared<const Waiting>(Waiting{base_of(next)});
    return next;
  }
  // Changes that wait are read twice, which pays only if the first time is much the cheaper.
  const bool waits =
      is_waiting(model) ||
      (batch.pieces >= kPolicy.least_pieces * context.settings.effort * context.team.size() &&
       batch.urgent < kPolicy.most_urgent * batch.pieces &&
       model.audit.surprises.value_or(0) * most_waiting(model) <= 2 * kPolicy.most_surprises);
  if (waits) input.sifted = &sifted;
  next = round(context, next, input);

  Waiting waiting = model.waiting ? *model.waiting : Waiting{base_of(model)};
  waiting.held.push_back(std::make_shared<const Cells>(changes));
  waiting.books.add(Books::of(next.summary), 1);
  waiting.books.add(Books::of(model.summary), -1);
  waiting.books.sifted_rounds += waits;
  next.waiting = std::make_shared<const Waiting>(std::move(waiting));
  return next;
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

// The bins that are likely to go on filling after a full refresh of `frozen`.
std::vector<Key> filling_bins(Context context, const Model& swept, const Model& frozen) {
  std::vector<Key> keys;
  for (const OpenBin& bin : frozen.open ? frozen.open->bins : std::vector<OpenBin>()) {
    if (bin.idle == 0) keys.push_back(bin.key);
  }
  if (!keys.empty()) return keys;
  Key newest;
  for (const Key key : swept.rows.keys(context.settings.modes - 1)) newest = std::max(newest, key);
  for (const Key key : context.team.gather(newest)) newest = std::max(newest, key);
  return {context.team.agree(newest)};
}

}  // namespace

Model absorb(Context context, const Model& model, const Cells& changes, const Cells* all) {
  Model next = take_in(context, model, changes, all);
  if (need(next.summary) != Need::kRefreshNow) {
    next.shown.reset();
  } else if (need(model.summary) != Need::kRefreshNow) {
    next.shown = std::make_shared<const Model>(Model{model.summary, model.rows});
  }
  return next;
}

Model ready_for_rounds(Context context, Model swept, const Model& frozen, const Cells& all) {
  const Cells none(context.settings.modes, all.values());
  const Batch batch;
  RoundInput input{none, batch, nullptr, filling_bins(context, swept, frozen), &all};
  swept.patience = frozen.patience;
  swept.audit = frozen.audit;
  if (may_lag(context, swept)) {
    // The last sweep has moved a new component's time column after it had solved the hosts.
    const bool has_new = swept.summary.next_id != frozen.summary.next_id;
    swept = has_new ? solve_hosts(context, swept, all) : audit_hosts(context, swept, all);
    input.flush = {most_waiting(swept), 0};
    swept.settled = Settled::within(frozen.settled, all);
  }
  const Model summed = round(context, swept, input);
  swept.open = summed.open;
  swept.settled = summed.settled;
  return swept;
}

Flushed flush(Context context, const Model& frozen, const Cells* all) {
  if (!frozen.waiting) return {frozen, frozen, context.placement};
  const Waiting& waiting = *frozen.waiting;
  Model base = *waiting.base;
  base.rows = factors::redeal(context.team, base.rows, context.placement);
  base.settled = frozen.settled;
  base.audit = frozen.audit;
  base.patience = frozen.patience;
  // Refreshes may have corrected these since.
  Books books = Books::of(frozen.summary);
  books.add(waiting.books, -1);
  base.summary.inner = books.inner;
  base.summary.accounts = frozen.summary.accounts;
  base.summary.accounts.now = books.totals;
  base.summary.exact = false;

  const Cells changes = waiting.changes(context.settings.modes);
  const Batch batch = Batch::of(changes).summed(context.team);
  RoundInput input{changes, batch};
  input.flush = {most_waiting(frozen), residual_energy(frozen.summary)};
  input.all = all;
  if (all != nullptr)
    input.read_bins = bins_to_read(frozen, kPolicy.first_reading * most_waiting(frozen));
  Model after = round(context, base, input);
  if (all != nullptr && !is_doubtful(after.summary) &&
      after.audit.unaudited >= kPolicy.audit_after * after.summary.energy)
    after = audit_hosts(context, after, *all);
  return {frozen, std::move(after), context.placement};
}

std::optional<Model> join(Context context, Flushed flushed, const Model& live) {
  auto& [before, after, placement] = flushed;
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
  if (!before.waiting->held.empty()) after.patience = next_patience(before, after);
  if (const size_t seen = before.waiting->held.size(); seen < live.waiting->held.size())
    after = take_in_large(context, after, live.waiting->changes(context.settings.modes, seen),
                          live.waiting->held.size() - seen);
  after.summary.accounts = accounts;
  after.summary.next_id = live.summary.next_id;
  after.watch = live.watch;
  after.shown = live.shown;
  return std::move(after);
}

Legacy Legacy::of(const Model& model) {
  return {model.watch ? std::optional(WatchFigures::of(*model.watch)) : std::nullopt,
          is_waiting(model) ? model.waiting->books.totals.changed : 0, model.patience};
}

Model regroup(Model model, Legacy legacy) {
  model.waiting.reset();
  model.open.reset();
  model.audit = {};
  model.patience = legacy.patience;
  if (legacy.waited > 0) call_for_sweep(model.summary);
  model.watch = nullptr;
  if (!legacy.watch) return model;
  // What waited reaches the settled rows only by a sweep, so it counts twice toward one.
  legacy.watch->swept -= legacy.waited;
  model.watch = std::make_shared<const Watch>(resume_watch(*std::move(legacy.watch), model));
  return model;
}

bool is_waiting(const Model& model) {
  return model.waiting && model.waiting->books.sifted_rounds > 0;
}

bool awaits_flush(const Model& model) {
  return is_waiting(model) || (model.waiting && !wanted_bins(model).empty());
}

bool may_lag(Context context, const Model& model) {
  return model.waiting ||
         (model.summary.accounts.trusted() &&
          model.summary.nonzeros >= kPolicy.least_nonzeros * context.settings.effort);
}

double flush_urgency(const Model& model) {
  if (!model.waiting) return 0;
  const Totals& totals = model.waiting->books.totals;
  const auto share = [](double part, double whole) { return part > 0 ? part / whole : 0; };
  const double filled = share(totals.changed, most_waiting(model));
  const double burst =
      std::min(filled * model.patience / kPolicy.least_patience,
               share(totals.unfamiliar, kPolicy.most_unfamiliar * allowance(model.summary)));
  const bool hastens = !model.audit.surprises || !wanted_bins(model).empty();
  const double hastened = hastens ? std::min(kPolicy.haste * filled, 2.0) : 0;
  // Batches that are flushes by themselves leave the audits to this one.
  const double unaudited = share(model.audit.unaudited, 2 * most_waiting(model));
  return std::max({filled, burst, hastened, std::min(unaudited, 2.0)});
}

}  // namespace tidecp::cp
