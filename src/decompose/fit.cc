#include "decompose/fit.h"

#include <spdlog/spdlog.h>

#include "cp/search/prune.h"
#include "cp/search/search.h"
#include "cp/solve/row_ops.h"

namespace tidecp::decompose {
namespace {

// The work is counted and never timed, so that the same cells give the same model.
constexpr uint64_t kSeed = 1;
constexpr int kMostContests = 16;
constexpr int kIdleContests = 2;     // In a row, after which the search ends.
constexpr double kIdleGain = 0.005;  // Of the energy explained so far.
constexpr int kRounds = 4;           // Of sweeps, at the end.
constexpr int kSweepsInRound = 5;
constexpr double kTolerance = 1e-4;

cp::Factors search(cp::Als& als, query::Effort& effort) {
  cp::Search search(als, als.zeros(als.settings().rank), kSeed);
  double explained = 0;
  for (int contest = 0, idle = 0; contest < kMostContests && idle < kIdleContests; ++contest) {
    effort.step([&] {
      const double gain = search.contest();
      explained += gain;
      idle = gain <= kIdleGain * explained ? idle + 1 : 0;
      spdlog::debug("a decomposition's contest {} gained {:.4f}", contest, gain / explained);
    });
  }
  return std::move(search.incumbent());
}

void settle(cp::Als& als, cp::Factors& factors, query::Effort& effort) {
  const int before = als.sweeps();
  for (int round = 0; round < kRounds && als.sweeps() == before + round * kSweepsInRound; ++round) {
    effort.step([&] { als.accelerate(factors, kSweepsInRound, kTolerance); });
  }
}

// Two components that say nearly the same each seem useless, so they go one at a time. The Gram
// matrices are enough to tell how many stay.
void drop_weak(cp::Als& als, double least_energy, cp::Factors& factors) {
  cp::PerMode grams = factors.grams;
  cp::PerMode mix(grams.size(), cp::Small::Identity(factors.width(), factors.width()));
  while (grams[0].cols() > 1 && cp::losses(grams).front() < least_energy) {
    const cp::PerMode step = cp::prune(grams, static_cast<int>(grams[0].cols()) - 1, 0);
    for (size_t mode = 0; mode < grams.size(); ++mode) {
      grams[mode] = step[mode].transpose() * grams[mode] * step[mode];
      mix[mode] *= step[mode];
    }
  }
  if (mix[0].cols() == factors.width()) return;
  cp::Shards rows{.own = std::vector<tensor::Matrix>(mix.size())};
  for (size_t mode = 0; mode < mix.size(); ++mode) {
    tensor::multiply(factors.rows.own[mode], mix[mode], rows.own[mode]);
    cp::drop_negative(rows.own[mode]);
  }
  factors = als.factors(std::move(rows));
  als.sweep(factors);
}

}  // namespace

cp::Factors fit(cp::Als& als, double least_energy, query::Effort& effort) {
  cp::Factors factors = search(als, effort);
  effort.step([&] { drop_weak(als, least_energy, factors); });
  settle(als, factors, effort);
  effort.step([&] { als.measure(factors); });
  return factors;
}

}  // namespace tidecp::decompose
