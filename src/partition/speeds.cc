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

// New weights count only for what they gain beyond this ratio. Even ones are left less readily.
constexpr double kLeastGain = 1.12;
constexpr double kLeastGainOverEven = 1.35;

// A slow worker keeps enough to show when it has recovered.
constexpr double kLeastShare = 1.0 / 8;
constexpr double kMostShare = Weights::kMostShare;

// A worker takes more than an even part only up to the first fullness, and gives it back at the
// second.
constexpr double kFilled = 0.8;
constexpr double kOverfilled = 0.9;

// Saves, surveys and refreshes also grow with a share, and with them it takes at least so many
// times the work that is measured.
constexpr double kWorkPerMeasured = 4;
constexpr double kSpread = 1.2;  // Machines differ in that work by this power of what is measured.

constexpr double kSecondsToMoveCell = 250e-9;
constexpr double kSecondsToMoveAny = 2;

double median_of_positive(std::vector<double> values) {
  std::erase(values, 0);
  if (values.empty()) return 0;
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

// The worker that is done last, and when, if the median one would take 1 for an even part.
std::pair<double, size_t> last_done(std::span<const double> shares,
                                    std::span<const double> slowness) {
  std::pair<double, size_t> last;
  for (size_t i = 0; i < shares.size(); ++i) last = std::max(last, {shares[i] * slowness[i], i});
  return last;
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
  const double seconds = kWorkPerMeasured * measure(efforts, measured);
  if (seconds == 0) return std::nullopt;

  // The worker that is believed to be last is judged by its new time, so chance earns nothing.
  const Weights best = best_weights(holdings);
  const std::vector<double> now = present.shares(workers_);
  const std::vector<double> then = best.shares(workers_);
  const auto [if_kept, last] = last_done(now, slowness_);
  const double if_best = last_done(then, slowness_).first;
  const bool are_needless =
      std::ranges::max(slowness_) <= std::min(if_kept, kLeastGainOverEven * if_best);
  const double least_gain = present.percent.empty() ? kLeastGainOverEven : kLeastGain;
  const double saved = now[last] * measured[last] - least_gain * if_best;
  saved_seconds_ = std::max(saved_seconds_ + seconds * saved, 0.0);

  // The dearer it is to move a share, the longer the past that counts.
  const double mean = mean_cells(holdings);
  learn(measured, std::min(seconds / (kSecondsToMoveCell * mean), kFastestLearning));

  // A move scatters the files, and then all sealed cells may have to be written again.
  double moved = 0;
  bool is_overfilled = false;
  for (size_t i = 0; i < size; ++i) {
    moved = std::max(moved, std::abs(then[i] - now[i]) * mean + holdings[i].sealed);
    is_overfilled |= holdings[i].fullness > kOverfilled &&
                     now[i] > 1.01 * share_at(kOverfilled, holdings[i], mean);
  }
  const bool pays = if_kept > least_gain * if_best &&
                    saved_seconds_ > kSecondsToMoveAny + kSecondsToMoveCell * moved;
  if (!are_needless && !is_overfilled && !pays) return std::nullopt;
  saved_seconds_ = 0;
  const Weights next = are_needless ? Weights() : best;
  return next.shares(workers_) != now ? std::optional(next) : std::nullopt;
}

double Speeds::measure(std::span<const Effort> efforts, std::span<double> slowness) const {
  std::vector<double> surprises;
  double work = 0;
  for (size_t i = 0; const Effort& effort : efforts) {
    surprises.push_back(effort.work > 0 ? std::pow(to_seconds(effort.time) / effort.work, kSpread) /
                                              slowness_[i]
                                        : 0);
    work += effort.work;
    ++i;
  }
  const double usual = median_of_positive(surprises);
  if (usual == 0) return 0;
  for (size_t i = 0; double& surprise : surprises) {
    // One that has had no work would otherwise never get the chance to show its speed.
    surprise = surprise > 0 ? std::min(surprise / usual, kLargestSurprise) : 1 / slowness_[i];
    ++i;
  }
  const double mean = std::reduce(surprises.begin(), surprises.end()) / surprises.size();
  for (size_t i = 0; i < surprises.size(); ++i) slowness[i] = slowness_[i] * surprises[i] / mean;
  return std::pow(usual, 1 / kSpread) * work / efforts.size();
}

void Speeds::learn(std::span<const double> slowness, double rate) {
  for (size_t i = 0; i < slowness_.size(); ++i)
    slowness_[i] = std::lerp(slowness_[i], slowness[i], rate);
  const double usual = median_of_positive(slowness_);
  for (double& believed : slowness_) believed /= usual;
}

// Parts follow the speeds, and what a worker has no room for goes to the others.
Weights Speeds::best_weights(std::span<const Holding> holdings) const {
  const double mean = mean_cells(holdings);
  const auto shares_at = [&](double time) {
    std::vector<double> shares(workers_.size());
    for (size_t i = 0; i < shares.size(); ++i) {
      shares[i] =
          std::clamp(time / slowness_[i], kLeastShare, share_at(kFilled, holdings[i], mean));
    }
    return shares;
  };
  double early = 0;
  double late = std::ranges::max(slowness_);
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
