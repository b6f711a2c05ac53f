#include "cp/effort.h"

#include <algorithm>

#include "cp/gate.h"

namespace tidecp::cp {
namespace {

// What any refresh may spend, in cells swept at rank 32, some 30 ns each. A tensor is small if that
// pays for a few sweeps.
constexpr double kFreeWork = 2e6;
constexpr double kSmallSweeps = 8;

// A tiny tensor is always small. If it is all new, and so inherits nothing from earlier searches,
// and also fits poorly, where local optima differ most, it gets this many times the work.
constexpr double kTinyPieces = 100'000;
constexpr double kNewTensorBonus = 25;
constexpr double kPoorFit = 0.45;

// They also differ at any fit when the rank is high and the cells are few.
constexpr int kHighRank = 64;
constexpr uint64_t kFewCells = 10'000;

// Gains, in shares of the gate's allowance.
constexpr double kSomeGain = 0.02;
constexpr double kUnsettled = 0.01;
constexpr double kPromising = 0.15;
constexpr double kLargeGain = 0.25;
constexpr double kUpheaval = 5;

constexpr int kMostContests = 60;
constexpr int kMostSweeps = 8;
constexpr int kMostIdleContests = 4;

// About what a challenger of each kind takes.
constexpr int kFreshSweeps = 30;
constexpr int kRandomSweeps = 60;
constexpr int kLuckySweeps = 100;

// On most tensors random starts are hopeless, and two that end below this share of the fit show it.
constexpr int kMostRandomStarts = 10;
constexpr double kHopeless = 0.97;

void try_random_starts(Als& als, Search& search, double sweeps) {
  for (int starts = 0, hopeless = 0; starts < kMostRandomStarts && hopeless < 2; ++starts) {
    if (search.work() + kRandomSweeps > sweeps) return;
    const double before = als.fit(search.incumbent());
    const double reached = search.random_contest(std::min(sweeps - search.work(), 100.0));
    hopeless += reached < kHopeless * before;
    if (reached > before) search.contest();
  }
}

void improve_small(Als& als, Search& search, Effort effort) {
  double sweeps = effort.sweeps;
  als.sweep(search.incumbent());
  for (int contests = 0, idle = 0; contests < kMostContests; ++contests) {
    const double gain = search.contest() / search.allowance();
    idle = gain > kSomeGain ? 0 : idle + 1;
    if (!(gain > kLargeGain) && (idle >= kMostIdleContests || search.work() > sweeps / 3)) break;
  }
  const bool rugged = als.fit(search.incumbent()) < kPoorFit ||
                      (search.incumbent().width() > kHighRank && als.nonzeros() < kFewCells);
  if (effort.tiny && rugged) sweeps *= 1 + kNewTensorBonus * effort.growth;
  als.accelerate(search.incumbent(), std::clamp(sweeps / 3, 2.0, 100.0), 1e-5);
  if (search.work() + kFreshSweeps < sweeps) search.fresh_contest();
  // If no refresh can afford a random start, one in several takes the work that the others saved.
  if (effort.tiny && effort.luck * kLuckySweeps < sweeps / 2)
    sweeps = std::max(sweeps, search.work() + kLuckySweeps);
  try_random_starts(als, search, sweeps);
}

void improve_large(Als& als, Search& search, double growth) {
  // A contest costs the same however little is new. So the more is, the less another must gain.
  const double usually = std::clamp(0.03 / growth, 0.1, 1.0) * (search.has_miniature() ? 2 : 1);
  const auto worth_more = [&](double gain, double share) {
    return als.layout().team().agree(gain > share * search.allowance());
  };
  double gain = 0;
  for (int contests = 0; contests < kMostContests; ++contests) {
    // A miniature shows cheaply whether a sweep would pay, unless the model is far from settled.
    const bool ask = contests > 0 && search.has_miniature() && !worth_more(gain, kUpheaval);
    gain = ask ? search.hopeful_contest(kPromising * search.allowance()) : search.quick_contest();
    // While there are unused columns, a contest is limited by its scouts and not by what is left.
    const bool unused = hadamard(search.incumbent().grams).diagonal().minCoeff() == 0;
    if (!worth_more(gain, unused ? kSomeGain : usually)) break;
  }
  // On raw counts ALS converges slowly, and one sweep leaves most of 2% for a refit to gain.
  if (als.layout().cells().values() != tensor::Values::kCount) return;
  for (int sweeps = 0; sweeps < kMostSweeps && worth_more(gain, kUnsettled); ++sweeps) {
    gain = als.sweep(search.incumbent());
  }
}

}  // namespace

Effort effort_for(Settings settings, const Summary& summary, double pieces, uint64_t seed) {
  const bool known = summary.accounts.trusted() && summary.energy > 0;
  const double growth = known ? std::min(unswept(summary.accounts) / summary.energy, 1.0) : 1;
  const double rank = settings.rank;
  const double one_sweep = 1000 + pieces * std::max(rank, 16.0) / 32 + rank * rank * rank / 10;
  double sweeps = kFreeWork / one_sweep;
  const bool tiny = pieces < kTinyPieces;
  if (tiny) sweeps = std::max(sweeps, 2 * kSmallSweeps);
  sweeps *= settings.effort;
  return {growth, sweeps < kSmallSweeps ? 0 : sweeps, tiny, (mix(seed) >> 11) * 0x1p-53};
}

void improve(Als& als, Search& search, Effort effort) {
  if (effort.small() && als.layout().team().size() == 1) {
    improve_small(als, search, effort);
  } else {
    improve_large(als, search, effort.growth);
  }
}

}  // namespace tidecp::cp
