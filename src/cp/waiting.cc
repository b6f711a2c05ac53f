#include "cp/waiting.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "cp/algebra.h"
#include "cp/gate.h"
#include "cp/layout.h"
#include "cp/round.h"
#include "cp/row_ops.h"
#include "cp/settled.h"
#include "tensor/loops.h"
#include "tensor/run_builder.h"

namespace tidecp::cp {

using tensor::Cells;

namespace {

struct Policy {
  // The energy that may wait, as a multiple of the gate's allowance. That is 1% at a fit of 0.33.
  double most_allowances = 1.6;

  // What solving time for the waiting changes may stand to gain, in the same unit. It is usually a
  // quarter of this, since it grows with their square.
  double most_gain = 0.25;

  // The changes in new time bins call for a flush at this share of the energy that may wait, since
  // it settles their bins. So little of a bin is urgent.
  double most_opening = 0.125;

  // How many cells stand for all the energy that may wait.
  double samples = 4096;

  // Nothing waits in a smaller tensor, or of a smaller batch. Both scale with Settings::effort.
  double least_nonzeros = 1e6;
  double least_pieces = 256;
};
constexpr Policy kPolicy;

// Totals over some changes.
struct Books {
  double pieces = 0;
  double nonzeros = 0;
  double energy = 0;   // What they add to |X|^2.
  double squares = 0;  // Their own squared norm.
  double inner = 0;    // Their inner product with the model as it was when they came, estimated.
  double urgent = 0;   // The energy of the urgent changes that came with them,
  double opening = 0;  // and about how much of that is in new time bins.
  std::vector<double> pull;  // Their MTTKRP for time, summed over the bins, estimated.

  std::vector<double> flat(size_t rank) const {
    std::vector<double> all{pieces, nonzeros, energy, squares, inner, urgent, opening};
    all.insert(all.end(), pull.begin(), pull.end());
    all.resize(kScalars + rank);
    return all;
  }

  static Books of(std::span<const double> all) {
    return {all[0], all[1], all[2], all[3],
            all[4], all[5], all[6], {all.begin() + kScalars, all.end()}};
  }

  Books plus(const Books& other, size_t rank) const {
    std::vector<double> all = flat(rank);
    std::ranges::transform(all, other.flat(rank), all.begin(), std::plus());
    return of(all);
  }

  Books summed(Team& team, size_t rank) const {
    std::vector<double> all = flat(rank);
    team.sum(all);
    return of(all);
  }

  static constexpr size_t kScalars = 7;
};

// One batch's changes. Those whose labels are all in `settled` wait.
struct Held {
  Cells changes;
  Settled::Pointer settled;
};

}  // namespace

struct Waiting {
  std::vector<std::shared_ptr<const Held>> held;  // Oldest first.
  Books mine;
  Books all;                // The sum over the team.
  Accounts::Totals booked;  // What they have added to the gate's totals.
};

namespace {

double most_waiting(const Summary& summary) { return kPolicy.most_allowances * allowance(summary); }

// A member decides this by itself. If the changes are a large share of what may wait, they fill a
// round as they are.
bool may_wait(Context context, const Model& model, const Cells& changes) {
  size_t labels = 0;
  for (const tensor::Labels& mode : changes.labels()) labels += mode.size();
  // Changes that are numbered apart from the store have too few labels to carry the settled ones.
  return changes.pieces() >= kPolicy.least_pieces * context.settings.effort &&
         2 * context.team.size() * std::abs(changes.energy()) < most_waiting(model.summary) &&
         (!model.settled || 2 * labels >= model.settled->labels());
}

struct Sorted {
  Cells urgent;
  Cells sample;  // Of the rest, with weights that make it stand for them.
  Books books;
};

// Cells are drawn at even steps along the sum of their sizes. A size is the change's square and the
// mean energy, so a heavy change is never missed, and neither are the many repeats of heavy cells.
Sorted sort_out(const Cells& changes, const Settled& settled, double step, uint64_t seed) {
  const double mean = std::abs(changes.energy()) / changes.pieces();
  const tensor::Runs& runs = changes.runs();
  tensor::Runs urgent(runs.size());
  std::vector<std::vector<tensor::Piece>> drawn(runs.size());
  std::vector<double> squares(runs.size());
  std::vector<double> opening(runs.size());
  tensor::parallel_if_large(changes.pieces(), runs.size(), [&](size_t r, int /*slot*/) {
    tensor::RunBuilder builder({changes.modes(), changes.values()}, 0);
    tensor::Block block{};
    tensor::Run::Pieces pieces;
    double left = step * (mix(seed + r) >> 11) * 0x1p-53;
    double sum = 0;
    for (size_t b = 0; b < runs[r]->blocks(); ++b) {
      runs[r]->decode(b, block);
      const auto cell_at = [&](size_t i) {
        tensor::Tuple cell{};
        for (int mode = 0; mode < changes.modes(); ++mode) cell[mode] = block.index[mode][i];
        return cell;
      };
      tensor::Marks waiting = settled.cells_in(block, changes.modes() - 1);
      opening[r] += block.size - waiting.count();
      for (int mode = 0; mode + 1 < changes.modes(); ++mode)
        waiting &= settled.cells_in(block, mode);
      waiting.for_each([&](size_t i) {
        const double square = double{block.value[i]} * block.value[i];
        sum += square;
        if ((left -= square + mean) >= 0) return;
        left = step + std::fmod(left, step);
        drawn[r].push_back({cell_at(i), 0, block.value[i] * std::max(step / (square + mean), 1.0)});
      });
      tensor::Marks others = tensor::Marks::first(block.size);
      others &= {{~waiting.words[0], ~waiting.words[1]}};
      runs[r]->decode_counts(b, others, pieces);
      others.for_each(
          [&](size_t i) { builder.add({cell_at(i), pieces[i].before, pieces[i].after}); });
    }
    urgent[r] = builder.finish();
    squares[r] = sum;
  });

  std::vector<tensor::Piece> sample;
  for (const auto& part : drawn) sample.insert(sample.end(), part.begin(), part.end());
  constexpr tensor::Values kAsGiven = tensor::Values::kCount;
  Sorted sorted{{changes.values(), changes.labels(), std::move(urgent)},
                {kAsGiven,
                 changes.labels(),
                 {tensor::build_run({changes.modes(), kAsGiven}, tensor::sort_and_join(sample))}}};
  sorted.books = {.pieces = static_cast<double>(changes.pieces() - sorted.urgent.pieces()),
                  .nonzeros = static_cast<double>(changes.nonzeros() - sorted.urgent.nonzeros()),
                  .energy = changes.energy() - sorted.urgent.energy(),
                  .squares = std::reduce(squares.begin(), squares.end()),
                  .urgent = std::abs(sorted.urgent.energy()),
                  .opening = mean * std::reduce(opening.begin(), opening.end())};
  return sorted;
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

// The changes that wait on this member, and the labels that are settled once they have had a round.
std::pair<Cells, Settled::Pointer> release(Context context, const Model& model) {
  std::vector<Cells> parts{{context.settings.modes, tensor::Values::kCount}};
  Settled::Pointer settled = model.settled;
  const auto& held = model.waiting->held;
  for (size_t first = 0, end = 0; first < held.size(); first = end) {
    // Within one numbering of the labels, the same ones stay settled from flush to flush.
    const auto& labels = held[first]->changes.labels();
    std::vector<Cells> batches;
    while (end < held.size() &&
           std::ranges::equal(labels, held[end]->changes.labels(), &tensor::Labels::agrees_with)) {
      batches.push_back(held[end++]->changes);
    }
    const Cells all = Cells::concat(batches);
    const Settled::Pointer before = Settled::fitted(held[first]->settled, all.labels());
    std::vector<Indexes> named = all.named();
    settled = Settled::after_flush(settled, all, named);
    for (int mode = 0; mode < all.modes(); ++mode) {
      std::erase_if(named[mode], [&](tensor::Index i) { return !before->contains(mode, i); });
    }
    parts.push_back(all.among(named));
  }
  return {Cells::concat(parts), settled};
}

}  // namespace

Model absorb(Context context, const Model& model, const Cells& changes) {
  const Summary& summary = model.summary;
  const size_t rank = summary.ids.size();
  if (summary.nonzeros < kPolicy.least_nonzeros * context.settings.effort) {
    return round(context, model, changes);
  }

  Model next = model;
  Waiting waiting = model.waiting ? *model.waiting : Waiting();
  Sorted sorted{changes, {context.settings.modes, changes.values()}};
  if (!changes.empty() && may_wait(context, model, changes)) {
    next.settled = Settled::fitted(model.settled, changes.labels());
    sorted = sort_out(changes, *next.settled, 2 * most_waiting(summary) / kPolicy.samples,
                      mix(summary.nonzeros) + (context.team.seat() << 32));
    waiting.held.push_back(std::make_shared<const Held>(changes, next.settled));
  }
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
  return round(context, next, sorted.urgent);
}

Model flush(Context context, const Model& model) {
  Model next = model;
  if (!next.waiting) next.waiting = std::make_shared<const Waiting>();
  const auto [changes, settled] = release(context, next);
  const std::shared_ptr<const Waiting> waiting = std::exchange(next.waiting, {});
  next.settled = settled;

  // The round counts these changes again, and exactly.
  Summary& summary = next.summary;
  summary.energy -= waiting->all.energy;
  summary.nonzeros -= static_cast<int64_t>(waiting->all.nonzeros);
  summary.inner -= waiting->all.inner;
  for_each_total(summary.accounts.now, waiting->booked, [](double& a, double b) { a -= b; });
  next = round(context, next, changes);
  for_each_total(next.summary.accounts.now, model.summary.accounts.now,
                 [](double& a, double b) { a = std::max(a, b); });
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
  if (waiting.all.pieces < pieces_before) call_for_sweep(model.summary);
  model.waiting = std::make_shared<const Waiting>(std::move(waiting));
  return model;
}

bool is_waiting(const Model& model) { return model.waiting && model.waiting->all.pieces > 0; }

bool flush_due(const Model& model) {
  if (!model.waiting) return false;
  const Summary& summary = model.summary;
  const Books& all = model.waiting->all;
  const double most = most_waiting(summary);
  const double changed = std::max(model.waiting->booked.changed, all.squares) + all.urgent;
  if (changed > most || all.opening > kPolicy.most_opening * most) return true;
  if (all.pieces == 0) return false;
  const PerMode grams = unflattened(summary.grams, summary.ids.size());
  const Small inverse = ridge_inverse(hadamard(grams, grams.size() - 1), kRidge);
  const double gain = as_vector(all.pull).dot(inverse * as_vector(all.pull));
  return gain > kPolicy.most_gain * allowance(summary);
}

}  // namespace tidecp::cp
