#include "net/throttle.h"

#include <algorithm>
#include <utility>

namespace tidecp::net {
namespace {

// A sender that was held up by something else may make up for this long.
constexpr Duration kLongestCredit = 50ms;

}  // namespace

void Throttle::limit(double bytes_per_second, Time until) {
  if (!is_limited()) free_at_ = Time::min();
  bytes_per_second_ = bytes_per_second;
  if (until < std::exchange(until_, until)) changed_->notify();
}

void Throttle::take(size_t bytes) {
  if (!is_limited()) return;
  const Time turn = std::max(free_at_, env_.now() - kLongestCredit);
  free_at_ = turn + from_seconds(bytes / bytes_per_second_);
  waits_ += turn > env_.now();
  while (env_.now() < std::min(turn, until_)) changed_->wait(std::min(turn, until_));
}

}  // namespace tidecp::net
