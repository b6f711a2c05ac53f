#include "cp/round.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/parallel.h"
#include "cp/cache.h"
#include "cp/layout.h"
#include "cp/row_ops.h"
#include "cp/sums.h"

namespace tidecp::cp {
namespace {

using tensor::Matrix;

constexpr double kLeastUnfamiliar = 0.2;

// What a member's share of the changes adds to the summary.
enum Tally : uint8_t { kEnergy, kNonzeros, kPieces, kSquares, kInner, kUsual, kTallies };

void account(const Summary& before, const Cache& cache, const Small& tallies, Summary& after) {
  const double previous_energy = hadamard(unflattened(before.grams, before.ids.size())).sum();
  after.grams = flattened(cache.grams());
  after.energy = std::max(before.energy + tallies(kEnergy), 0.0);
  after.nonzeros += static_cast<int64_t>(tallies(kNonzeros));
  // <X, A> = <old cells, A> + <changes, A>. The old residual is taken as orthogonal to A - P.
  after.inner += cache.inner_with_previous() - previous_energy + tallies(kInner);
  after.exact = false;

  // Early in a time bin, a known pattern has filled few of its cells and is mostly unexplained.
  // That mends itself as the bin fills, so the energy that a usual bin predicts is not unfamiliar.
  const double unexplained = std::max(residual_energy(after) - residual_energy(before), 0.0);
  Accounts::Totals& totals = after.accounts.now;
  totals.unexplained += unexplained;
  totals.unfamiliar += before.usual_bin.empty()
                           ? unexplained
                           : std::clamp(tallies(kEnergy) - tallies(kUsual),
                                        kLeastUnfamiliar * unexplained, unexplained);
  totals.compounded += std::max(unexplained - tallies(kSquares), 0.0);
  totals.changed += std::abs(tallies(kEnergy));
}

double squared_norm(const tensor::Cells& changes) {
  std::vector<double> sums(thread_count());
  changes.visit([&](const tensor::Block& block, int slot) {
    sums[slot] += Eigen::VectorXf::Map(block.value.data(), block.size).cast<double>().squaredNorm();
  });
  return std::reduce(sums.begin(), sums.end());
}

// <changes, a usual bin>, from this member's rows of the changes' MTTKRP in the time mode.
double inner_with_usual(const Summary& summary, const Matrix& mttkrp) {
  const Eigen::VectorXd sums = totals(mttkrp);
  return std::inner_product(summary.usual_bin.begin(), summary.usual_bin.end(), sums.begin(), 0.0);
}

}  // namespace

Model round(Context context, const Model& model, const tensor::Cells& changes) {
  const Summary& summary = model.summary;
  const Layout layout(context, changes.narrowed());
  Spread rows = layout.read(model);
  layout.share(rows);

  Model next = model;
  Cache cache(unflattened(summary.grams, summary.ids.size()));
  Small tallies = Small::Zero(kTallies, 1);
  double usual = 0;
  const std::vector<int> order = solving_order(layout.modes());
  for (const int mode : order) {
    const bool last = mode == order.back();
    const Small normal = hadamard(cache.grams(), mode);
    Matrix previous = std::move(rows.own[mode]);
    Matrix& now = rows.own[mode];

    // A_n = P_n + (cached MTTKRP + the changes' MTTKRP - P_n N) N^-1, with N = * A_k'A_k.
    // Written as a step, so that the ridge damps the step and does not shrink the row each round.
    Matrix step;
    layout.mttkrp(rows, mode, step);
    if (mode == order.front()) usual = inner_with_usual(summary, step);
    const Matrix of_changes = last ? step : Matrix();
    cache.add_shortfall(mode, previous, step);
    now = previous;
    // Grams that may not describe the rows could send them anywhere. A refresh is on its way.
    if (summary.accounts.trusted()) tensor::multiply_add(step, ridge_inverse(normal, kRidge), now);
    sparsify(now, normal.diagonal(), unit_energy(summary.energy, summary.nonzeros));
    subtract(now, previous, step);

    if (last) {
      tallies << changes.energy(), changes.nonzeros(), changes.pieces(), squared_norm(changes),
          dot(of_changes, now), usual;
    } else {
      layout.share(rows, mode);
    }
    Cache::Move move{tensor::gram(previous), tensor::cross(previous, step), tensor::gram(step)};
    sum_over(context.team,
             {&move.previous_by_previous, &move.previous_by_step, &move.step_by_step, &tallies});
    auto scales = as_vector(next.summary.scales[mode]);
    scales.array() *= cache.advance(mode, move).array();
    tensor::multiply(now, scales.cwiseInverse().asDiagonal(), step);
    next.rows = layout.written(next.rows, mode, step);
  }
  if (tallies(kPieces) > 0) account(summary, cache, tallies, next.summary);
  return next;
}

}  // namespace tidecp::cp
