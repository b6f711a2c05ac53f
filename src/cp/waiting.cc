#include "cp/waiting.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "cp/algebra.h"
#include "cp/combine.h"
#include "cp/gate.h"
#include "cp/layout.h"
#include "cp/probe.h"
#include "cp/round.h"
#include "cp/row_ops.h"
#include "cp/settled.h"
#include "cp/sift.h"
#include "factors/redeal.h"
#include "tensor/loops.h"
#include "tensor/run_builder.h"

namespace tidecp::cp {

using tensor::Cells;

namespace {

struct Policy {
  // The energy that may wait, as a multiple of the gate's allowance. That is 1% at a fit of 0.33.
  double most_allowances = 1.6;

  // What solving time for the waiting changes may stand to gain, in the same unit. It is usually
  // under half of this, since it grows with their square.
  double most_gain = 0.15;

  // While a flush runs, both may grow to this multiple.
  double overdue = 2;

  // Toward the next sweep, changes that waited on a lost member count this many times more.
  double lost_weight = 3;

  // Adopted cells call for a flush at this share of all. Until then their labels are urgent.
  double most_adopted = 0.02;

  // The changes in new time bins call for a flush at this share of the energy that may wait, since
  // it settles their bins. So little of a bin is urgent.
  double most_opening = 0.125;

  // A flush reads the urgent changes' rows again. So if more than this share of a batch is urgent,
  // all of it is.
  double most_urgent = 0.3;

  // How many cells stand for all the energy that may wait.
  double samples = 4096;

  // Nothing waits in a smaller tensor, or of a smaller batch. Both scale with Settings::effort.
  double least_nonzeros = 1e6;
  double least_pieces = 256;
};
constexpr Policy kPolicy;

// Totals over some batches' changes that wait.
struct Books {
  double pieces = 0;  // With those that wait only for the modes after the first, unlike the rest.
  double nonzeros = 0;
  double energy = 0;   // What they add to |X|^2.
  double squares = 0;  // Their own squared norm.
  double inner = 0;    // Their inner product with the model as it was when they came, estimated.

  double urgent = 0;         // The energy of the urgent changes that came with them,
  double opening = 0;        // and about how much of that is in new time bins.
  double urgent_pieces = 0;  // Those that are urgent in all modes,
  double source_pieces = 0;  // and in mode 0 only.
  double adopted = 0;        // Pieces of old cells. See adopt().

  std::vector<double> pull;  // The waiting ones' MTTKRP for time, summed over the bins, estimated.

  static constexpr std::array kScalars{
      &Books::pieces,        &Books::nonzeros, &Books::energy,  &Books::squares,
      &Books::inner,         &Books::urgent,   &Books::opening, &Books::urgent_pieces,
      &Books::source_pieces, &Books::adopted};

  std::vector<double> flat(size_t rank) const {
    std::vector<double> all = pull;
    all.resize(rank);
    for (const auto scalar : kScalars) all.push_back(this->*scalar);
    return all;
  }

  static Books of(std::vector<double> all) {
    Books books;
    for (const auto scalar : kScalars | std::views::reverse) {
      books.*scalar = all.back();
      all.pop_back();
    }
    books.pull = std::move(all);
    return books;
  }

  Books plus(const Books& other, size_t rank, double times = 1) const {
    std::vector<double> all = flat(rank);
    const std::vector<double> more = other.flat(rank);
    as_vector(all) += times * as_vector(more);
    return of(all);
  }

  Books summed(Team& team, size_t rank) const {
    std::vector<double> all = flat(rank);
    team.sum(all);
    return of(all);
  }
};

// One batch's changes. Taking out those that have had a round would rewrite all the others, so
// they are listed again with their signs reversed.
struct Held {
  Cells changes;
  bool waits;                // If not, they only count toward settling their labels.
  Cells undone;              // Those that were solved for in all modes,
  Cells undone_for_sources;  // and those that were in mode 0 only.
  bool recent = true;        // Adopted cells are not.
};

}  // namespace

struct Waiting {
  std::vector<std::shared_ptr<const Held>> held;  // Oldest first.
  Books mine;
  Books all;                // The sum over the team.
  Accounts::Totals booked;  // What they have added to the gate's totals.

  // Rounds pass it on, so a model that has the same one holds at least the same changes.
  std::shared_ptr<const void> lineage = std::make_shared<char>();
};

namespace {

double most_waiting(const Summary& summary) { return kPolicy.most_allowances * allowance(summary); }

// A member decides this by itself. If the changes are a large share of what may wait, they fill a
// round as they are.
bool may_wait(Context context, const Model& model, const Cells& changes) {
  // Changes that are numbered apart from the store have too few labels to carry the settled ones.
  return changes.pieces() >= kPolicy.least_pieces * context.settings.effort &&
         2 * context.team.size() * std::abs(changes.energy()) < most_waiting(model.summary) &&
         (!model.settled || 2 * changes.label_count() >= model.settled->labels());
}

struct Sorted {
  Cells urgent;
  Cells urgent_for_sources;  // Only their source is not settled.
  Cells sample;              // Of the rest, with weights that make it stand for them.
  Books books;
};

Sorted sort_out(Context context, const Cells& changes, const Settled& settled,
                const Summary& summary) {
  const Sifted sifted = sift(changes, settled, 2 * most_waiting(summary) / kPolicy.samples,
                             mix(summary.nonzeros) + (context.team.seat() << 32));
  const Cells none(changes.modes(), changes.values());
  Cells both = Cells::concat(std::array{sifted.others, sifted.new_sources});
  Sorted sorted{sifted.others, sifted.new_sources, sifted.sample};
  if (both.pieces() > kPolicy.most_urgent * changes.pieces()) {
    both = changes;
    sorted = {changes, none, none};
  } else if (sifted.new_sources.pieces() < kPolicy.least_pieces * context.settings.effort) {
    sorted = {both, none, sifted.sample};
  }
  sorted.books = {.pieces = static_cast<double>(changes.pieces() - sorted.urgent.pieces()),
                  .nonzeros = static_cast<double>(changes.nonzeros() - both.nonzeros()),
                  .energy = changes.energy() - both.energy(),
                  .squares = both.pieces() < changes.pieces() ? sifted.squares : 0,
                  .urgent = std::abs(both.energy()),
                  .opening = std::abs(changes.energy()) * sifted.opening / changes.pieces(),
                  .source_pieces = static_cast<double>(sorted.urgent_for_sources.pieces())};
  return sorted;
}

Cells reversed(const Cells& changes) {
  tensor::Runs runs(changes.runs().size());
  tensor::parallel_if_large(changes.pieces(), runs.size(), [&](size_t r, int /*slot*/) {
    tensor::RunBuilder builder({changes.modes(), changes.values()}, changes.runs()[r]->size());
    changes.runs()[r]->for_each_table([&](tensor::Table& table) {
      table.before.swap(table.after);
      builder.add(table);
    });
    runs[r] = builder.finish();
  });
  return {changes.values(), changes.labels(), std::move(runs)};
}

// Sets the books' `inner` and `pull` from this member's sample.
void estimate(Context context, const Model& model, const Cells& sample, Books& books) {
  const Layout layout(context, sample.narrowed());
  Spread rows = layout.read(model);
  layout.share(rows);
  if (sample.empty()) return;
  const int time = layout.modes() - 1;
  const tensor::Factors factors = layout.for_cells(rows);
  tensor::Matrix mttkrp;
  tensor::mttkrp(layout.cells(), factors, time, mttkrp);
  books.inner = dot(mttkrp, factors[time]);
  books.pull.resize(mttkrp.cols());
  as_vector(books.pull) = totals(mttkrp);
}

// Calls change(total of `a`, the same of `b`) for each total that waiting changes add to.
template <class Change>
void for_each_total(Accounts::Totals& a, const Accounts::Totals& b, Change change) {
  using Totals = Accounts::Totals;
  for (const auto total :
       {&Totals::unexplained, &Totals::unfamiliar, &Totals::compounded, &Totals::changed}) {
    change(a.*total, b.*total);
  }
}

using HeldList = std::span<const std::shared_ptr<const Held>>;

Settled::Pointer settled_after(HeldList held, Settled::Pointer settled) {
  // The store may have numbered its labels anew meanwhile.
  std::vector<std::vector<Cells>> by_numbering;
  for (const auto& batch : held) {
    if (!batch->recent) {
      settled = Settled::with(settled, batch->changes, /*recent=*/false);
      continue;
    }
    if (by_numbering.empty() ||
        !std::ranges::equal(by_numbering.back().back().labels(), batch->changes.labels(),
                            &tensor::Labels::agrees_with)) {
      by_numbering.emplace_back();
    }
    by_numbering.back().push_back(batch->changes);
  }
  for (const std::vector<Cells>& alike : by_numbering) {
    settled = Settled::with(settled, Cells::concat(alike), /*recent=*/true);
  }
  return settled;
}

// The changes that wait, and those undone for sources, with the same labels.
std::pair<Cells, Cells> released(HeldList held) {
  std::vector<Cells> parts;
  for (const auto& batch : held) {
    if (batch->waits) parts.push_back(batch->changes);
  }
  for (const auto& batch : held) parts.push_back(batch->undone);
  size_t runs = 0;
  for (const Cells& part : parts) runs += part.runs().size();
  for (const auto& batch : held) parts.push_back(batch->undone_for_sources);
  return parts.empty() ? std::pair<Cells, Cells>() : Cells::concat(parts).split_at(runs);
}

// Some survivor's watch, without its rows. That rules out a probe, but a look needs no more.
// Changes that were `lost` will reach the rows only by a sweep, so they bring it nearer.
std::shared_ptr<const Watch> shared_watch(Team& team, const Watch* mine, double lost) {
  struct Figures {
    Summary base;
    std::vector<double> suspects;
    double rival, swept, pace;
  };
  Bytes bytes;
  if (mine != nullptr) {
    bytes = wire::encode(
        Figures{mine->base.summary, mine->suspects, mine->rival, mine->swept, mine->pace});
  }
  bytes = team.broadcast(team.reduce(
      bytes, [](Bytes earlier, Bytes later) { return earlier.empty() ? later : earlier; }));
  if (bytes.empty()) return nullptr;
  const auto [base, suspects, rival, swept, pace] = wire::decode<Figures>(bytes);
  Watch watch{.base = {base}, .rival = rival, .suspects = suspects, .swept = swept, .pace = pace};
  watch.swept -= kPolicy.lost_weight * lost;
  return std::make_shared<const Watch>(std::move(watch));
}

bool is_large(Context context, const Summary& summary) {
  return summary.nonzeros >= kPolicy.least_nonzeros * context.settings.effort;
}

// Whether more than `multiple` times what calls for a flush is waiting.
bool exceeds(const Model& model, double multiple) {
  if (!is_waiting(model)) return false;
  const Summary& summary = model.summary;
  const Books& all = model.waiting->all;
  const double changed = std::max(model.waiting->booked.changed, all.squares) + all.urgent;
  if (changed > multiple * most_waiting(summary)) return true;
  const PerMode grams = unflattened(summary.grams, summary.ids.size());
  const Small inverse = ridge_inverse(hadamard(grams, grams.size() - 1), kRidge);
  const double gain = as_vector(all.pull).dot(inverse * as_vector(all.pull));
  return gain > multiple * kPolicy.most_gain * allowance(summary);
}

}  // namespace

Model absorb(Context context, const Model& model, const Cells& changes) {
  const Summary& summary = model.summary;
  const size_t rank = summary.ids.size();
  if (!is_large(context, summary)) return round(context, model, changes);

  Model next = model;
  Waiting waiting = model.waiting ? *model.waiting : Waiting();
  const Cells none(context.settings.modes, changes.values());
  Sorted sorted{changes, none, none};
  if (!changes.empty() && may_wait(context, model, changes)) {
    next.settled = Settled::fitted(model.settled, changes.labels());
    sorted = sort_out(context, changes, *next.settled, summary);
    const bool waits = sorted.books.pieces > 0;
    waiting.held.push_back(std::make_shared<const Held>(changes, waits,
                                                        waits ? reversed(sorted.urgent) : none,
                                                        reversed(sorted.urgent_for_sources)));
  }
  sorted.books.urgent_pieces = sorted.urgent.pieces();
  estimate(context, model, sorted.sample, sorted.books);
  const Books batch = sorted.books.summed(context.team, rank);
  waiting.mine = waiting.mine.plus(sorted.books, rank);
  waiting.all = waiting.all.plus(batch, rank);

  if (batch.pieces > 0) {
    Summary& now = next.summary;
    now.energy = std::max(now.energy + batch.energy, 0.0);
    now.nonzeros += static_cast<int64_t>(batch.nonzeros);
    now.inner += batch.inner;
    now.exact = false;
    const double usual =
        now.usual_bin.empty() ? 0 : as_vector(batch.pull).dot(as_vector(now.usual_bin));
    book(now, {batch.energy, batch.squares, usual}, residual_energy(summary), residual_energy(now));
    for_each_total(waiting.booked, now.accounts.now, [](double& a, double b) { a += b; });
    for_each_total(waiting.booked, summary.accounts.now, [](double& a, double b) { a -= b; });
  }
  next.waiting = std::make_shared<const Waiting>(std::move(waiting));
  if (batch.urgent_pieces > 0) next = round(context, next, sorted.urgent);
  if (batch.source_pieces > 0) next = round_of_sources(context, next, sorted.urgent_for_sources);
  return next;
}

Model adopt(Context context, Model model, const Cells& cells) {
  if (!is_large(context, model.summary) || !model.summary.accounts.trusted()) return model;
  const size_t rank = model.summary.ids.size();
  Waiting waiting = model.waiting ? *model.waiting : Waiting();
  const Cells none(cells.modes(), cells.values());
  if (!cells.empty()) {
    waiting.held.push_back(std::make_shared<const Held>(cells, false, none, none, false));
  }
  const Books books{.adopted = static_cast<double>(cells.pieces())};
  waiting.mine = waiting.mine.plus(books, rank);
  waiting.all = waiting.all.plus(books.summed(context.team, rank), rank);
  model.waiting = std::make_shared<const Waiting>(std::move(waiting));
  return model;
}

Flushed flush(Context context, const Model& frozen) {
  Flushed flushed{frozen, frozen, context.placement};
  Model& next = flushed.after;
  const auto waiting = next.waiting ? std::exchange(next.waiting, {}) : std::make_shared<Waiting>();
  next.settled = settled_after(waiting->held, frozen.settled);
  if (waiting->all.pieces == 0) return flushed;
  const auto [changes, undone] = released(waiting->held);

  // The round counts these changes again, and exactly.
  Summary& summary = next.summary;
  summary.energy -= waiting->all.energy;
  summary.nonzeros -= static_cast<int64_t>(waiting->all.nonzeros);
  summary.inner -= waiting->all.inner;
  for_each_total(summary.accounts.now, waiting->booked, [](double& a, double b) { a -= b; });
  next = large_round(context, next, changes, undone);
  return flushed;
}

std::optional<Model> join(Context context, Flushed flushed, const Model& live) {
  auto& [before, after, placement] = flushed;
  if (!live.waiting || !before.waiting || live.waiting->lineage != before.waiting->lineage) {
    return std::nullopt;
  }
  Model next = live;
  if (is_waiting(before)) {
    if (placement != context.placement) {
      before.rows = factors::redeal(context.team, before.rows, context.placement);
      after.rows = factors::redeal(context.team, after.rows, context.placement);
    }
    next = combine(context.team, before, after, live);
    // The totals never fall, so only what the waiting changes had booked too little is added.
    Accounts::Totals more = after.summary.accounts.now;
    for_each_total(more, before.summary.accounts.now, [](double& a, double b) { a -= b; });
    Accounts::Totals& now = next.summary.accounts.now;
    for_each_total(now, more, [](double& a, double b) { a += std::max(b, 0.0); });
    now.drift += more.drift - before.summary.accounts.now.drift;
  }

  const size_t rank = live.summary.ids.size();
  const Waiting& done = *before.waiting;
  const Waiting& since = *live.waiting;
  Waiting left{{since.held.begin() + std::ssize(done.held), since.held.end()},
               since.mine.plus(done.mine, rank, -1),
               since.all.plus(done.all, rank, -1),
               since.booked};
  for_each_total(left.booked, done.booked, [](double& a, double b) { a -= b; });
  // The bins that were new are most likely those that this flush has settled.
  left.mine.opening = left.all.opening = 0;
  next.waiting = std::make_shared<const Waiting>(std::move(left));
  next.settled = after.settled;
  return next;
}

Model regroup(Team& team, Model model) {
  Waiting waiting = model.waiting ? *model.waiting : Waiting();
  // Every member that survived has the same totals, and a new one has none.
  const auto larger = [](Bytes a, Bytes b) {
    using Known = std::pair<double, Accounts::Totals>;
    return wire::decode<Known>(a).first < wire::decode<Known>(b).first ? b : a;
  };
  double pieces_before = 0;
  std::tie(pieces_before, waiting.booked) =
      wire::decode<std::pair<double, Accounts::Totals>>(team.broadcast(
          team.reduce(wire::encode(std::pair(waiting.all.pieces, waiting.booked)), larger)));
  waiting.all = waiting.mine.summed(team, model.summary.ids.size());
  const double lost =
      waiting.all.pieces < pieces_before ? 1 - waiting.all.pieces / pieces_before : 0;
  if (lost > 0) call_for_sweep(model.summary);
  model.watch = shared_watch(team, model.watch.get(), lost * waiting.booked.changed);
  model.waiting = std::make_shared<const Waiting>(std::move(waiting));
  return model;
}

bool is_waiting(const Model& model) { return model.waiting && model.waiting->all.pieces > 0; }

bool flush_due(const Model& model) {
  if (!model.waiting) return false;
  const Books& all = model.waiting->all;
  const double most = most_waiting(model.summary);
  return exceeds(model, 1) || all.urgent > most || all.opening > kPolicy.most_opening * most ||
         all.adopted > kPolicy.most_adopted * model.summary.nonzeros;
}

bool flush_overdue(const Model& model) { return exceeds(model, kPolicy.overdue); }

}  // namespace tidecp::cp
