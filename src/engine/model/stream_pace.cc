#include "engine/model/stream_pace.h"

#include <cmath>
#include <utility>

namespace tidecp::engine {
namespace {

constexpr double kLeastSeconds = 10;
constexpr double kFadingSeconds = 60;

// Senders that fall below this share of the pace may only be held up, and bring the rest later.
constexpr double kLullShare = 0.5;
constexpr double kLongestLullSeconds = 120;

}  // namespace

StreamPace::StreamPace(Time now, double entries_per_second)
    : entries_(entries_per_second * kFadingSeconds),
      seconds_(entries_per_second > 0 ? kFadingSeconds : 0),
      span_began_at_(now) {}

void StreamPace::note_caught_up(Time now) {
  const double seconds = to_seconds(now - span_began_at_);
  const bool is_lull = span_entries_ < kLullShare * entries_per_second() * seconds;
  if (is_lull && seconds < kLongestLullSeconds && !span_is_load_ && !span_is_first_) return;
  span_began_at_ = now;
  const double entries = std::exchange(span_entries_, 0);
  const bool was_load = std::exchange(span_is_load_, false);
  if (std::exchange(span_is_first_, false) || was_load) return;
  const double kept = std::exp(-seconds / kFadingSeconds);
  entries_ = kept * entries_ + entries;
  seconds_ = kept * seconds_ + seconds;
}

double StreamPace::entries_per_second() const {
  return seconds_ < kLeastSeconds ? 0 : entries_ / seconds_;
}

bool StreamPace::explains(Duration age, double entries, Duration lag) const {
  const double pace = entries_per_second();
  return !span_is_load_ && std::abs(entries - pace * to_seconds(age)) < pace * to_seconds(lag);
}

}  // namespace tidecp::engine
