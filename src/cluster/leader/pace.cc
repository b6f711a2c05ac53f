#include "cluster/leader/pace.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tidecp::leader {
namespace {

constexpr Duration kLeastInterval = 10ms;

// A version that takes this small a share of the interval is not worth making rarer.
constexpr int kMostIntervalsPerVersion = 8;

// Nobody waits for a stream's acknowledgements, so its versions may be rarer still.
constexpr int kMostIntervalsInStream = 16;
constexpr Duration kLeastIntervalInStream = 250ms;

// The part of the target that is kept for the version itself and for storing the batch.
constexpr int kVersionsInReserve = 2;

// Senders that each wait for their acknowledgement offer their next batches together, and then no
// more. A silence of this share of a version's time shows that.
constexpr int kSilencesPerVersion = 2;

// A steady stream has gaps too. If one were taken for that silence, the version would be small and
// quick, and so would be the next silence. So it must also be this many of the longest gap.
constexpr int kGapsPerSilence = 2;
constexpr int kAdmissionsToForget = 8;

}  // namespace

Duration Pace::usual_freshness(size_t workers) {
  return from_seconds(0.8 + 0.06 * std::log2(std::max<size_t>(workers, 1)));
}

void Pace::note_offer(Time now) {
  if (admitted_at_ && offered_at_ > *admitted_at_) {
    longest_gap_ = std::max(longest_gap_, now - offered_at_);
  }
  offered_at_ = now;
}

void Pace::note_admission(Time now, uint64_t batches) {
  admitted_at_ = now;
  longest_gap_ -= longest_gap_ / kAdmissionsToForget;
  steadiness_.note_admission(now, batches);
}

// A wait for the gate or for a recovery says nothing about the next version.
void Pace::note_publication(Time now, Duration freshness) {
  if (!admitted_at_ || std::exchange(measured_, *admitted_at_) == *admitted_at_) return;
  took_ += (std::min(now - *admitted_at_, freshness / 2) - took_) / 4;
}

std::optional<Time> Pace::foreseen_admission(Duration freshness) const {
  if (!admitted_at_ || !steadiness_.is_stream()) return std::nullopt;
  return std::max(next_admission(freshness), *admitted_at_ + took_);
}

Time Pace::next_admission(Duration freshness) const {
  if (!admitted_at_) return Time::min();
  const Duration most = std::max(freshness - kVersionsInReserve * took_, kLeastInterval);
  if (steadiness_.is_stream()) {
    return *admitted_at_ +
           std::min(std::max(kMostIntervalsInStream * took_, kLeastIntervalInStream), most);
  }
  const Duration interval = std::min(kMostIntervalsPerVersion * took_, most);
  const Duration silence =
      std::max(took_ / kSilencesPerVersion, kGapsPerSilence * std::min(longest_gap_, took_));
  return std::max(*admitted_at_ + kLeastInterval,
                  std::min(*admitted_at_ + interval, offered_at_ + silence));
}

}  // namespace tidecp::leader
