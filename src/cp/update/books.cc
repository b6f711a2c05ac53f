#include "cp/update/books.h"

#include <algorithm>

#include "cp/gate.h"

namespace tidecp::cp {
namespace {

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

// However well a usual bin predicts the changes, this share of what is unexplained is unfamiliar.
constexpr double kLeastUnfamiliar = 0.2;

// How much of the tensor's share of noise is taken for granted in new cells.
constexpr double kUsualNoise = 0.8;

double model_energy(const Summary& summary) {
  return hadamard(unflattened(summary.grams, summary.ids.size())).sum();
}

// The cache takes the old residual E to be orthogonal to the step A - P. But E is negative where
// the model awaits cells, and the step is positive where they came. This estimates -<E, A - P>.
double drift(bool exact, double step_energy, double residual_before, double residual_now) {
  const double usual = (exact ? kFirstStepDrift : kStepDrift) * step_energy +
                       kReliefDrift * std::max(residual_before - residual_now, 0.0);
  return std::min(usual, kMostCorrelation * std::sqrt(residual_before * step_energy));
}

}  // namespace

void book(Summary& summary, const Cache& cache, const Batch& batch, Products products) {
  const double residual_before = residual_energy(summary);
  const double previous_energy = model_energy(summary);
  const double mean = mean_energy(summary);
  summary.grams = flattened(cache.grams());
  summary.energy = std::max(summary.energy + batch.energy, 0.0);
  summary.nonzeros += static_cast<int64_t>(batch.nonzeros);
  // <X, A> = <old cells, A> + <changes, A>.
  summary.inner += cache.inner_with_previous() - previous_energy + products.with_model;
  summary.exact = false;

  // Two kinds of unexplained energy are no news: a known pattern that has not yet filled its time
  // bin, and the tensor's usual share of noise. A new campaign comes on top of both.
  const double unexplained = std::max(residual_energy(summary) - residual_before, 0.0);
  double unusual = unexplained;
  if (!summary.usual_bin.empty() && summary.energy > 0) {
    unusual = batch.energy * (1 - kUsualNoise * residual_before / summary.energy) -
              products.with_usual_bin;
  }
  Accounts::Totals& totals = summary.accounts.now;
  totals.unexplained += unexplained;
  totals.unfamiliar += std::clamp(unusual, kLeastUnfamiliar * unexplained, unexplained);
  totals.changed += batch.size();
  totals.reach += reach(batch.size(), batch.nonzeros, mean);
}

void discount(Summary& summary, const Summary& before, const Cache& cache, const Batch& batch,
              double sure_residual) {
  const double step_energy =
      std::max(model_energy(summary) - 2 * cache.inner_with_previous() + model_energy(before), 0.0);
  const double optimism = drift(before.exact, step_energy, sure_residual, residual_energy(summary));
  // Behind a closed gate the estimate is a poor one, and would only pile up.
  if (uncertainty(summary) <= kTooUncertain) summary.inner -= optimism;
  summary.accounts.now.drift += optimism * (batch.is_raw ? kCountsDoubt : 1);
}

}  // namespace tidecp::cp
