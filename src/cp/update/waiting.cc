#include "cp/update/waiting.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "cp/gate.h"
#include "cp/outsize.h"
#include "cp/update/combine.h"
#include "cp/update/fans.h"
#include "cp/update/interim.h"
#include "cp/update/mend.h"
#include "cp/update/sources.h"
#include "factors/redeal.h"

namespace tidecp::cp {

using tensor::Cells;

namespace {

struct Policy {
  // The energy that may wait is this multiple of the gate's allowance, which is 1% at a fit of
  // 0.33, times the model's patience.
  double allowances = 1.6;
  double least_patience = 0.5;
  double most_patience = 2;

  // Patience is set so that a flush gains about this share of the allowance over interim rounds.
  // The gain is taken to grow with the square of the wait, as it does if sources come in turn.
  double usual_gain = 0.15;
  double most_rise = 1.5;

  // Patience learns too late of a burst, so the least applies once the interim rounds have left
  // this share of the allowance unexplained and unfamiliar.
  double most_unfamiliar = 0.45;

  // Adopted cells call for a flush at this share of all. Until then their labels are not settled.
  double most_adopted = 0.02;

  // Changes start to wait only with a batch that is a smaller share than this of what may wait,
  double largest_batch = 0.5;
  // and in which a smaller share than this has a label that is not settled.
  double most_urgent = 0.3;

  // The sample is the largest that any of these calls for.
  double cells_for_sample = 64;
  double least_samples = 256;     // Of a member's batch.
  double samples_a_flush = 8192;  // Of all the energy that may wait.

  // These scale with Settings::effort. Nothing waits in a smaller tensor, or starts to with a
  // smaller batch for each member.
  double least_nonzeros = 1e6;
  double least_pieces = 256;
  double quick_pieces =
      250'000;  // For each member, a flush of this many is no longer than a round.
  double opening_pieces = 65536;  // New time bins are settled once they have had this many.
};
constexpr Policy kPolicy;

// One batch's changes, or some adopted cells. All count toward settling their labels.
struct Held {
  enum class Kind : uint8_t { kWaiting, kSolved, kAdopted };

  Cells cells;
  Kind kind;
};

// Running totals over the team since the last flush.
struct Books {
  double changed = 0;  // Energy, whether it waits or not.
  double adopted = 0;  // Pieces.

  // The changes that wait, and what their interim rounds have added to the summary.
  double pieces = 0;
  double energy = 0;
  double nonzeros = 0;
  double inner = 0;
  Accounts::Totals totals;

  static Books of(const Summary& summary) {
    return {.energy = summary.energy,
            .nonzeros = static_cast<double>(summary.nonzeros),
            .inner = summary.inner,
            .totals = summary.accounts.now};
  }

  void add(const Books& other, double times) {
    for (const auto field : {&Books::changed, &Books::adopted, &Books::pieces, &Books::energy,
                             &Books::nonzeros, &Books::inner}) {
      this->*field += times * other.*field;
    }
    for (const auto field : kTotals) totals.*field += times * other.totals.*field;
  }

  using Totals = Accounts::Totals;
  static constexpr std::array kTotals{&Totals::unexplained, &Totals::unfamiliar, &Totals::changed,
                                      &Totals::drift};
};

// A model's factors, without what it says about the cells.
struct Base {
  std::vector<std::vector<double>> grams;
  std::vector<std::vector<double>> scales;
  factors::Rows rows;  // Tiles may have moved since.

  static std::shared_ptr<const Base> of(const Model& model) {
    return std::make_shared<const Base>(
        Base{model.summary.grams, model.summary.scales, model.rows});
  }
};

}  // namespace

struct Waiting {
  std::vector<std::shared_ptr<const Held>> held;  // Oldest first.
  Books books;
  std::shared_ptr<const Base> base;  // Before the interim rounds. Null if there were none.
  double opening = 0;                // Pieces in time bins that are not settled.

  // Rounds pass it on, so a model that has the same one holds at least the same changes.
  std::shared_ptr<const void> lineage = std::make_shared<char>();

  void hold(const Cells& cells, Held::Kind kind) {
    if (!cells.empty()) held.push_back(std::make_shared<const Held>(Held{cells, kind}));
  }
};

namespace {

double most_waiting(const Model& model) {
  return model.patience * kPolicy.allowances * allowance(model.summary);
}

// After a flush that led from `before` to `after`.
double next_patience(const Model& before, const Model& after) {
  const double gain = residual_energy(before.summary) - residual_energy(after.summary);
  const double filled = before.waiting->books.changed / most_waiting(before);
  const double room = std::sqrt(kPolicy.usual_gain * allowance(before.summary) / std::abs(gain));
  // A flush that came early, and gained little, says nothing against the present patience.
  const double factor = std::max(filled * std::min(room, kPolicy.most_rise), std::min(room, 1.0));
  if (!std::isfinite(factor)) return before.patience;
  return std::clamp(before.patience * factor, kPolicy.least_patience, kPolicy.most_patience);
}

bool is_large(Context context, const Summary& summary) {
  return summary.accounts.trusted() &&
         summary.nonzeros >= kPolicy.least_nonzeros * context.settings.effort;
}

// Totals over the team's batch.
struct Batch {
  double pieces;
  double urgent;
  News news;
  std::array<double, kMaxModes> unsettled;
};

Batch weigh(Team& team, const Cells& changes, const Sifted& sifted) {
  const Batch mine{static_cast<double>(changes.pieces()), sifted.urgent, News::of(changes),
                   sifted.by_mode};
  auto sums = std::bit_cast<std::array<double, sizeof(Batch) / sizeof(double)>>(mine);
  team.sum(sums);
  return std::bit_cast<Batch>(sums);
}

double sample_step(const Model& model, const Cells& changes) {
  const double cells = std::max<double>(changes.pieces(), 1);
  return std::min(most_waiting(model) / kPolicy.samples_a_flush,
                  std::abs(changes.energy()) *
                      std::min(kPolicy.cells_for_sample / cells, 1 / kPolicy.least_samples));
}

bool is_small(Context context, double pieces, double for_each_member) {
  return pieces < for_each_member * context.settings.effort * context.team.size();
}

// Changes that wait are read twice, which pays only if the first time is much the cheaper.
bool pays_to_wait(const Model& model, const Batch& batch) {
  return batch.urgent < kPolicy.most_urgent * batch.pieces &&
         std::abs(batch.news.energy) < kPolicy.largest_batch * most_waiting(model);
}

// Mode 1 has the most rows to send, and those of the last mode are not sent back.
std::vector<int> unsettled_modes(const Batch& batch, int modes) {
  std::vector<int> order;
  for (int mode = 0; mode + 1 < modes; ++mode) {
    if (mode != 1 && batch.unsettled[mode] > 0) order.push_back(mode);
  }
  if (batch.unsettled[1] > 0) order.push_back(1);
  return order;
}

Settled::Pointer settled_after(const Waiting& waiting, Settled::Pointer settled) {
  // The store may have numbered its labels anew meanwhile.
  std::vector<std::vector<Cells>> by_numbering;
  for (const auto& held : waiting.held) {
    if (held->kind == Held::Kind::kAdopted) {
      settled = Settled::with(settled, held->cells, /*recent=*/false);
      continue;
    }
    if (by_numbering.empty() ||
        !std::ranges::equal(by_numbering.back().back().labels(), held->cells.labels(),
                            &tensor::Labels::agrees_with)) {
      by_numbering.emplace_back();
    }
    by_numbering.back().push_back(held->cells);
  }
  for (const std::vector<Cells>& alike : by_numbering) {
    settled = Settled::with(settled, Cells::concat(alike), /*recent=*/true);
  }
  return settled;
}

// The model as it would be without the interim rounds.
Model taken_back(Context context, Model model, const Waiting& waiting) {
  Summary& summary = model.summary;
  Books books = Books::of(summary);
  books.add(waiting.books, -1);
  summary.energy = books.energy;
  summary.nonzeros = static_cast<uint64_t>(books.nonzeros);
  summary.inner = books.inner;
  summary.accounts.now = books.totals;
  summary.grams = waiting.base->grams;
  summary.scales = waiting.base->scales;
  model.rows = factors::redeal(context.team, waiting.base->rows, context.placement);
  return model;
}

Model take_in(Context context, const Model& model, const Cells& changes) {
  const Summary& summary = model.summary;
  if (is_magnified(summary)) {
    double pieces = changes.pieces();
    context.team.sum({&pieces, 1});
    return pieces > 0 ? distrust(model) : model;
  }
  if (!may_lag(context, model)) return round(context, model, changes);

  Model next = model;
  if (!changes.empty()) next.settled = Settled::fitted(model.settled, changes.labels());
  const Sifted sifted = changes.empty()
                            ? Sifted{Cells(context.settings.modes, tensor::Values::kCount)}
                            : sift(changes, *next.settled, sample_step(model, changes),
                                   mix(summary.nonzeros) + (context.team.seat() << 32));
  const Batch batch = weigh(context.team, changes, sifted);
  if (batch.pieces == 0) return model;

  const bool small = is_small(context, batch.pieces, kPolicy.least_pieces);
  const bool pays = pays_to_wait(model, batch);
  // Once some changes wait, all later ones must too. If those are few, this ends it.
  if (is_waiting(model) && !small && !pays &&
      is_small(context, model.waiting->books.pieces, kPolicy.quick_pieces)) {
    return take_in(context, *join(context, flush(context, model), model), changes);
  }

  Waiting waiting = model.waiting ? *model.waiting : Waiting();
  waiting.books.changed += batch.news.size();
  const int modes = context.settings.modes;
  if (waiting.base || (pays && !small)) {
    if (!waiting.base) waiting.base = Base::of(model);
    waiting.hold(changes, Held::Kind::kWaiting);
    next = interim_round(context, next, sifted, unsettled_modes(batch, modes), batch.news);
    Books added = Books::of(next.summary);
    added.add(Books::of(summary), -1);
    added.pieces = batch.pieces;
    waiting.books.add(added, 1);
  } else {
    waiting.hold(changes, Held::Kind::kSolved);
    next = round(context, next, changes);
  }

  waiting.opening += batch.unsettled[modes - 1];
  if (waiting.opening >= kPolicy.opening_pieces * context.settings.effort) {
    waiting.opening = 0;
    if (!changes.empty()) next.settled = Settled::with_times(*next.settled, changes);
  }
  next.waiting = std::make_shared<const Waiting>(std::move(waiting));
  return next;
}

}  // namespace

Model absorb(Context context, const Model& model, const Cells& changes) {
  Model next = take_in(context, model, changes);
  if (need(next.summary) != Need::kRefreshNow) {
    next.shown.reset();
  } else if (need(model.summary) != Need::kRefreshNow) {
    next.shown = std::make_shared<const Model>(Model{model.summary, model.rows});
  }
  return next;
}

Model adopt(Context context, Model model, const Cells& cells) {
  if (!is_large(context, model.summary)) return model;
  Waiting waiting = model.waiting ? *model.waiting : Waiting();
  waiting.hold(cells, Held::Kind::kAdopted);
  double pieces = cells.pieces();
  context.team.sum({&pieces, 1});
  waiting.books.adopted += pieces;
  model.waiting = std::make_shared<const Waiting>(std::move(waiting));
  return model;
}

Flushed flush(Context context, const Model& frozen, const Cells* all) {
  Flushed flushed{frozen, frozen, context.placement};
  if (!frozen.waiting) return flushed;
  const Waiting& waiting = *frozen.waiting;
  if (is_waiting(frozen)) {
    std::vector parts{Cells(context.settings.modes, tensor::Values::kCount)};
    for (const auto& held : waiting.held) {
      if (held->kind == Held::Kind::kWaiting) parts.push_back(held->cells);
    }
    flushed.after = large_round(context, taken_back(context, frozen, waiting), Cells::concat(parts),
                                residual_energy(frozen.summary));
  }
  flushed.after.settled = settled_after(waiting, frozen.settled);
  flushed.solved = is_waiting(frozen);
  if (all == nullptr) return flushed;
  flushed.solved |= mend_sources(context, flushed.after, *all);
  flushed.solved |= solve_early(context, flushed.after, *all);

  return flushed;
}

std::optional<Model> join(Context context, Flushed flushed, const Model& live) {
  auto& [before, after, placement, solved] = flushed;
  if (!live.waiting || !before.waiting || live.waiting->lineage != before.waiting->lineage) {
    return std::nullopt;
  }
  Model next = live;
  Waiting left = *live.waiting;
  left.lineage = Waiting().lineage;
  left.held.erase(left.held.begin(), left.held.begin() + std::ssize(before.waiting->held));
  left.books.add(before.waiting->books, -1);
  if (solved && placement != context.placement) {
    before.rows = factors::redeal(context.team, before.rows, context.placement);
    after.rows = factors::redeal(context.team, after.rows, context.placement);
  }
  if (solved && !is_waiting(before) && !is_waiting(live)) {
    // Only a few sources were solved, so here the later rounds are the large step.
    const Model both = combine(context, before, live, after);
    next.rows = both.rows;
    next.summary.grams = both.summary.grams;
    next.summary.inner = both.summary.inner;
    next.summary.exact = false;
  } else if (is_waiting(before)) {
    next = combine(context, before, after, live);
    next.patience = next_patience(before, after);
    // The flush has undone what earlier rounds mended, and may repeat what later ones did.
    hasten_fans(next);
    next.sources = after.sources;
    left.base = left.books.pieces > 0 ? Base::of(after) : nullptr;
    left.books.inner +=
        (next.summary.inner - live.summary.inner) - (after.summary.inner - before.summary.inner);
    // The totals never fall, so only what the interim rounds had booked too little is added.
    for (const auto total : Books::kTotals) {
      next.summary.accounts.now.*total +=
          std::max(after.summary.accounts.now.*total - before.summary.accounts.now.*total, 0.0);
    }
  }
  // Rows that were solved beside the first interim rounds are not added, so they are still due.
  if (!solved || is_waiting(before) || !is_waiting(live)) {
    next.unmended = after.unmended + std::max(live.unmended - before.unmended, 0);
    next.grown = after.grown;
    std::ranges::copy(live.grown | std::views::drop(before.grown.size()),
                      std::back_inserter(next.grown));
  }
  next.waiting = std::make_shared<const Waiting>(std::move(left));
  next.settled = after.settled;
  return next;
}

Model mend_lagging(Context context, Model model, const Cells& all) {
  const Summary& summary = model.summary;
  if (summary.exact || !summary.accounts.trusted() || is_doubtful(summary)) return model;
  const double inner = summary.inner;
  mend_sources_if_due(context, model, all);
  solve_due_fans(context, model, all);
  if (!is_waiting(model) || summary.inner == inner) return model;
  // The next flush takes this back with the interim rounds.
  Waiting waiting = *model.waiting;
  waiting.books.inner += summary.inner - inner;
  model.waiting = std::make_shared<const Waiting>(std::move(waiting));
  return model;
}

Legacy Legacy::of(const Model& model) {
  return {model.watch ? std::optional(WatchFigures::of(*model.watch)) : std::nullopt,
          model.waiting ? model.waiting->books.totals.changed : 0, model.patience};
}

Model regroup(Model model, Legacy legacy) {
  Waiting waiting;
  if (model.waiting) {
    for (const auto& held : model.waiting->held) {
      waiting.hold(held->cells,
                   held->kind == Held::Kind::kWaiting ? Held::Kind::kSolved : held->kind);
    }
  }
  model.waiting = std::make_shared<const Waiting>(std::move(waiting));
  model.patience = legacy.patience;
  if (legacy.waited > 0) call_for_sweep(model.summary);
  model.unmended = 0;
  model.fans.clear();
  model.sources = {};
  model.watch = nullptr;
  if (!legacy.watch) return model;
  // What waited reaches the settled rows only by a sweep, so it counts twice toward one.
  legacy.watch->swept -= legacy.waited;
  model.watch = std::make_shared<const Watch>(resume_watch(*std::move(legacy.watch), model));
  return model;
}

bool is_waiting(const Model& model) { return model.waiting && model.waiting->base; }

bool awaits_flush(const Model& model) {
  return is_waiting(model) || (model.waiting && model.unmended > 0);
}

bool may_lag(Context context, const Model& model) {
  return is_waiting(model) || is_large(context, model.summary);
}

double flush_urgency(const Model& model) {
  if (!model.waiting) return 0;
  const Books& books = model.waiting->books;
  const auto share = [](double part, double whole) { return part > 0 ? part / whole : 0; };
  const double filled = share(books.changed, most_waiting(model));
  const double burst =
      std::min(filled * model.patience / kPolicy.least_patience,
               share(books.totals.unfamiliar, kPolicy.most_unfamiliar * allowance(model.summary)));
  // Settling adopted labels only saves time, so it is never overdue.
  const double adopted = share(books.adopted, kPolicy.most_adopted * model.summary.nonzeros);
  return std::max({filled, burst, std::min(adopted, 2.0)});
}

}  // namespace tidecp::cp
