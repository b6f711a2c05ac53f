#include "cluster/leader/steadiness.h"

#include <algorithm>
#include <utility>

namespace tidecp::leader {
namespace {

constexpr Duration kPause = 3s;

// A try costs waiting senders one long interval, so each failure makes the next four times as late.
constexpr Duration kFirstWatch = 3s;
constexpr int kMostFailures = 3;
constexpr Duration kLeastSuccess = 20s;

// A stream keeps this share of its rate, or falls short of that by no more than so many seconds.
constexpr double kKeptShare = 0.8;
constexpr double kMostMissingSeconds = 0.2;

}  // namespace

void Steadiness::note_admission(Time now, uint64_t batches) {
  const Duration gap = now - std::exchange(admitted_at_, now).value_or(now - kPause);
  if (gap >= kPause) return enter(State::kWatching, now);
  batches_ += batches;
  if (state_ == State::kWatching) {
    if (now - since_ < kFirstWatch * (1 << 2 * failures_)) return;
    rate_ = batches_ / to_seconds(now - since_);
    return enter(State::kHolding, now);
  }
  missing_ = std::max(missing_ + kKeptShare * to_seconds(gap) - batches / rate_, 0.0);
  if (missing_ < kMostMissingSeconds && batches > 1) return;
  failures_ = now - since_ < kLeastSuccess ? std::min(failures_ + 1, kMostFailures) : 0;
  enter(State::kWatching, now);
}

void Steadiness::enter(State state, Time now) {
  state_ = state;
  since_ = now;
  batches_ = missing_ = 0;
}

}  // namespace tidecp::leader
