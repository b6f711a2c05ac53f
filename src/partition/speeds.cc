#include "partition/speeds.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "base/error.h"

namespace tidecp::partition {
namespace {

// A sum is long enough at this mean time, or at so many stretches.
constexpr Duration kLongEnough = 100ms;
constexpr int kMostStretches = 16;

// One measurement is at most this part of a belief, and counts as at most so many times that.
constexpr double kFastestLearning = 1.0 / 6;
constexpr double kLargestSurprise = 4;

// Machines within this ratio of the median one count as equal to it, and uneven weights are taken
// only for what they save beyond the second.
constexpr double kAlike = 1.1;
constexpr double kLeastGain = 1.15;

// A slow worker keeps enough to show when it has recovered. No worker's part is much larger than an
// even one, since its failure costs that much more, and a load may not have shown its size yet.
constexpr double kLeastShare = 1.0 / 8;
constexpr double kMostShare = 1.5;

// A worker takes more than an even part only up to the first fullness, and gives it back at the
// second.
constexpr double kFilled = 0.8;
constexpr double kOverfilled = 0.9;

// See journal/arriving-balance.md.
constexpr double kSecondsToMoveCell = 250e-9;
constexpr double kSecondsToMoveAny = 0.5;

double median_of_positive(std::vector<double> values) {
  std::erase(values, 0);
  if (values.empty()) return 0;
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

// When the last worker is done, if the median one would take 1 for an even part.
double longest(std::span<const double> shares, std::span<const double> slowness) {
  double most = 0;
  for (size_t i = 0; i < shares.size(); ++i) most = std::max(most, shares[i] * slowness[i]);
  return most;
}

double mean_cells(std::span<const Holding> holdings) {
  double sum = 0;
  for (const Holding& holding : holdings) sum += holding.cells;
  return std::max(sum / holdings.size(), 1.0);
}

// The part at which a worker would have that fullness. An even one is never too much.
double share_at(double fullness, const Holding& holding, double mean) {
  if (holding.fullness <= 0) return kMostShare;
  return std::clamp(holding.cells / mean * fullness / holding.fullness, 1.0, kMostShare);
}

}  // namespace

Speeds::Speeds(std::vector<NodeId> workers, const Weights& present) : workers_(std::move(workers)) {
  for (const NodeId node : workers_) slowness_.push_back(1 / present.of(node));
  learn(slowness_, 0);
}

std::optional<Weights> Speeds::note(std::span<const Effort> efforts,
                                    std::span<const Holding> holdings, const Weights& present) {
  const size_t size = workers_.size();
  check(efforts.size() == size && holdings.size() == size, "each worker is measured");
  std::vector<double> measured(size);
  double work = 0;
  for (size_t i = 0; i < size; ++i) {
    if (efforts[i].work > 0) measured[i] = to_seconds(efforts[i].time) / efforts[i].work;
    work += efforts[i].work;
  }
  const double usual = median_of_positive(measured);
  if (usual == 0) return std::nullopt;
  for (double& slowness : measured) slowness /= usual;
  const double seconds = usual * work / size;

  // The weights are judged by a measurement that had no part in them, so chance earns nothing.
  const Weights best = best_weights(holdings);
  const std::vector<double> now = present.shares(workers_);
  const std::vector<double> then = best.shares(workers_);
  const double saved = longest(now, measured) - kLeastGain * longest(then, measured);
  saved_seconds_ = std::max(saved_seconds_ + seconds * saved, 0.0);

  // The dearer it is to move a share, the longer the past that counts.
  const double mean = mean_cells(holdings);
  learn(measured, std::min(seconds / (kSecondsToMoveCell * mean), kFastestLearning));

  double moved = 0;
  bool is_overfilled = false;
  for (size_t i = 0; i < size; ++i) {
    moved = std::max(moved, std::abs(then[i] - now[i]) * mean);
    is_overfilled |= holdings[i].fullness > kOverfilled &&
                     now[i] > 1.01 * share_at(kOverfilled, holdings[i], mean);
  }
  const double if_even = std::ranges::max(slowness_);
  const bool are_needless =
      if_even <= longest(now, slowness_) && if_even <= kLeastGain * longest(then, slowness_);
  const bool pays = saved_seconds_ > kSecondsToMoveAny + kSecondsToMoveCell * moved;
  if (!are_needless && !is_overfilled && !pays) return std::nullopt;
  saved_seconds_ = 0;
  const Weights next = are_needless ? Weights() : best;
  return next.shares(workers_) != now ? std::optional(next) : std::nullopt;
}

void Speeds::learn(std::span<const double> slowness, double rate) {
  for (size_t i = 0; i < slowness_.size(); ++i) {
    double& believed = slowness_[i];
    // One that has had no work would otherwise never get the chance to show its speed.
    const double seen = slowness[i] > 0 ? slowness[i] : 1;
    believed = std::lerp(believed, std::min(seen, kLargestSurprise * believed), rate);
  }
  const double usual = median_of_positive(slowness_);
  for (double& believed : slowness_) believed /= usual;
}

// Parts follow the speeds, and what a worker has no room for goes to the others.
Weights Speeds::best_weights(std::span<const Holding> holdings) const {
  const double mean = mean_cells(holdings);
  const auto shares_at = [&](double time) {
    std::vector<double> shares(workers_.size());
    for (size_t i = 0; i < shares.size(); ++i) {
      const bool is_usual = std::max(slowness_[i], 1 / slowness_[i]) < kAlike;
      shares[i] = std::clamp(time / (is_usual ? 1 : slowness_[i]), kLeastShare,
                             share_at(kFilled, holdings[i], mean));
    }
    return shares;
  };
  double early = 0;
  double late = kAlike * std::ranges::max(slowness_);
  while (late - early > 1e-4 * late) {
    const double time = std::midpoint(early, late);
    const std::vector<double> shares = shares_at(time);
    (std::reduce(shares.begin(), shares.end()) < shares.size() ? early : late) = time;
  }
  const std::vector<double> shares = shares_at(late);
  Weights weights;
  for (size_t i = 0; i < shares.size(); ++i) {
    const auto percent = static_cast<uint8_t>(std::lround(Weights::kUsual * shares[i]));
    if (percent != Weights::kUsual) weights.percent[workers_[i]] = percent;
  }
  return weights;
}

std::optional<std::vector<Effort>> EffortSum::add(std::span<const Effort> efforts) {
  sums_.resize(efforts.size());
  Duration all{};
  for (size_t i = 0; i < efforts.size(); ++i) {
    sums_[i].work += efforts[i].work;
    all += sums_[i].time += efforts[i].time;
  }
  if (++stretches_ < kMostStretches && all < kLongEnough * std::ssize(sums_)) return std::nullopt;
  stretches_ = 0;
  return std::exchange(sums_, {});
}

}  // namespace tidecp::partition
