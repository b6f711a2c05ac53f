#include "cp/round.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numeric>

#include "base/parallel.h"
#include "cp/cache.h"
#include "cp/gate.h"
#include "cp/layout.h"
#include "cp/row_ops.h"
#include "cp/sums.h"

namespace tidecp::cp {
namespace {

using tensor::Matrix;

// However well a usual bin predicts the changes, this share of what is unexplained still counts.
constexpr double kLeastUnfamiliar = 0.2;

// How much of the tensor's share of noise is taken for granted in new cells.
constexpr double kUsualNoise = 0.8;

// A round overstates <X, M> by up to twice these shares of its step's energy and of what it seems
// to take off the residual. A step from an exact model counts less, since no stale rows mislead it.
constexpr double kStepDrift = 0.07;
constexpr double kFirstStepDrift = 0.02;
constexpr double kReliefDrift = 0.22;

// The most that the old residual is taken to correlate with a step.
constexpr double kMostCorrelation = 0.25;

// What is left after that correction is no larger than it, but on raw counts may be half as large
// again: their heavy tails make a round err either way.
constexpr double kCountsDoubt = 1.5;

// Totals over the whole team's changes.
struct Batch {
  double pieces = 0;
  double nonzeros = 0;
  double energy = 0;   // What they add to |X|^2.
  double squares = 0;  // Their own squared norm.
  double opening = 0;  // The same, with each cell's over the model's energy in its time bin.
};

Batch weigh(const Layout& layout, const Spread& rows, const PerMode& grams) {
  const int time = layout.modes() - 1;
  const Matrix& bins = layout.for_cells(rows)[time];
  Matrix weighted;
  tensor::multiply(bins, hadamard(grams, time), weighted);
  std::vector<double> energies;
  for (size_t i = 0; i < bins.rows(); ++i) {
    const std::span<const float> row = bins.row(i);
    energies.push_back(std::inner_product(row.begin(), row.end(), weighted.row(i).begin(), 0.0));
  }

  const tensor::Cells& changes = layout.cells();
  std::vector<Batch> slots(thread_count());
  changes.visit([&](const tensor::Block& block, int slot) {
    Batch sum = slots[slot];
    for (size_t i = 0; i < block.size; ++i) {
      const double square = double{block.value[i]} * block.value[i];
      const double bin = energies[block.index[time][i]];
      sum.squares += square;
      sum.opening += square < bin ? square / bin : 1;
    }
    slots[slot] = sum;
  });
  std::array<double, 5> sums{double(changes.pieces()), double(changes.nonzeros()),
                             changes.energy()};
  for (const Batch& slot : slots) {
    sums[3] += slot.squares;
    sums[4] += slot.opening;
  }
  layout.team().sum(sums);
  return std::bit_cast<Batch>(sums);
}

// A batch that opens a time bin solves time first, or the other modes would not see it. Otherwise
// time comes last: first, it would spread the batch over rows that have sent nothing yet, and the
// cache would take that for data.
std::vector<int> order_for(const Batch& batch, int modes) {
  std::vector<int> order = solving_order(modes);
  if (batch.opening < 1) std::ranges::sort(order);
  return order;
}

// The cache takes the old residual E to be orthogonal to the step A - P. But E is negative where
// the model awaits cells, and the step is positive where they came. This estimates -<E, A - P>.
double drift(bool exact, double step_energy, double residual_before, double residual_now) {
  const double usual = (exact ? kFirstStepDrift : kStepDrift) * step_energy +
                       kReliefDrift * std::max(residual_before - residual_now, 0.0);
  return std::min(usual, kMostCorrelation * std::sqrt(residual_before * step_energy));
}

// `inner` is <changes, the new model>, and `usual` is <changes, a usual time bin>.
void account(Summary& summary, const Cache& cache, const Batch& batch, tensor::Values values,
             double inner, double usual) {
  const double residual_before = residual_energy(summary);
  const double previous_energy = hadamard(unflattened(summary.grams, summary.ids.size())).sum();
  summary.grams = flattened(cache.grams());
  summary.energy = std::max(summary.energy + batch.energy, 0.0);
  summary.nonzeros += static_cast<int64_t>(batch.nonzeros);
  // <X, A> = <old cells, A> + <changes, A>.
  summary.inner += cache.inner_with_previous() - previous_energy + inner;
  const double residual = residual_energy(summary);
  const double step_energy = std::max(
      hadamard(cache.grams()).sum() - 2 * cache.inner_with_previous() + previous_energy, 0.0);
  const double optimism = drift(summary.exact, step_energy, residual_before, residual);
  // Behind a closed gate the estimate is a poor one, and would only pile up.
  if (uncertainty(summary) <= kTooUncertain) summary.inner -= optimism;
  summary.exact = false;
  book(summary, {batch.energy, batch.squares, usual}, residual_before, residual);
  summary.accounts.now.drift += optimism * (values == tensor::Values::kCount ? kCountsDoubt : 1);
}

// A_n = P_n + (the cached MTTKRP + the changes' MTTKRP - P_n N) N^-1, with N = * A_k'A_k.
// It is written as a step so that the ridge damps the step, and does not shrink rows every round.
// Uses up `mttkrp`.
Matrix solve(const Summary& summary, const Cache& cache, int mode, const Matrix& previous,
             Matrix& mttkrp) {
  Matrix now = previous;
  // Grams that may not describe the rows could send them anywhere. A refresh is on its way.
  if (!summary.accounts.trusted()) return now;
  const Small normal = hadamard(cache.grams(), mode);
  cache.add_shortfall(mode, previous, mttkrp);
  tensor::multiply_add(mttkrp, ridge_inverse(normal, kRidge), now);
  sparsify(now, normal.diagonal(), unit_energy(summary.energy, summary.nonzeros));
  return now;
}

}  // namespace

void book(Summary& summary, News news, double residual_before, double residual_now) {
  // Two kinds of unexplained energy are no news: a known pattern that has not yet filled its time
  // bin, and the tensor's usual share of noise. A new campaign comes on top of both.
  const double unexplained = std::max(residual_now - residual_before, 0.0);
  double unusual = unexplained;
  if (!summary.usual_bin.empty() && summary.energy > 0) {
    unusual = news.energy * (1 - kUsualNoise * residual_before / summary.energy) - news.usual;
  }
  Accounts::Totals& totals = summary.accounts.now;
  totals.unexplained += unexplained;
  totals.unfamiliar += std::clamp(unusual, kLeastUnfamiliar * unexplained, unexplained);
  totals.compounded += std::max(unexplained - news.squares, 0.0);
  totals.changed += std::abs(news.energy);
}

Model round(Context context, const Model& model, const tensor::Cells& changes) {
  const Summary& summary = model.summary;
  const Layout layout(context, changes.narrowed());
  Spread rows = layout.read(model);
  layout.share(rows);
  Cache cache(unflattened(summary.grams, summary.ids.size()));
  const Batch batch = weigh(layout, rows, cache.grams());
  if (batch.pieces == 0) return model;

  Model next = model;
  double inner = 0;
  double usual = 0;
  const std::vector<int> order = order_for(batch, layout.modes());
  for (const int mode : order) {
    const bool last = mode == order.back();
    Matrix mttkrp;
    layout.mttkrp(rows, mode, mttkrp);
    Small inners = Small::Zero(2, 1);
    if (mode == layout.modes() - 1 && !summary.usual_bin.empty()) {
      inners(0) = totals(mttkrp).dot(as_vector(summary.usual_bin));
    }
    const Matrix previous = std::move(rows.own[mode]);
    Matrix& now = rows.own[mode];
    const Matrix of_changes = last ? mttkrp : Matrix();
    now = solve(summary, cache, mode, previous, mttkrp);
    if (last) {
      inners(1) = dot(of_changes, now);
    } else {
      layout.share(rows, mode);
    }

    Matrix& step = mttkrp;
    subtract(now, previous, step);
    Cache::Move move{tensor::gram(previous), tensor::cross(previous, step), tensor::gram(step)};
    sum_over(context.team,
             {&move.previous_by_previous, &move.previous_by_step, &move.step_by_step, &inners});
    usual += inners(0);
    inner += inners(1);
    auto scales = as_vector(next.summary.scales[mode]);
    scales.array() *= cache.advance(mode, move).array();

    Matrix& stored = step;
    tensor::multiply(now, scales.cwiseInverse().asDiagonal(), stored);
    next.rows = layout.written(next.rows, mode, stored);
  }
  account(next.summary, cache, batch, changes.values(), inner, usual);
  return next;
}

}  // namespace tidecp::cp
