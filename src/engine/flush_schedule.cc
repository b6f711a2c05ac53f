#include "engine/flush_schedule.h"

#include <algorithm>
#include <utility>

namespace tidecp::engine {
namespace {

struct Policy {
  Duration shortest_wait = 1s;
  Duration longest_wait = 60s;
  int rest = 100;         // Between those, changes wait this many times as long as a flush takes.
  int missed_rounds = 2;  // The stream has paused once there was time for this many.

  // Versions wait for a flush. One that is longer than this shortens the next wait in proportion,
  // though not below `least_rest` times this (journal/rehearsal.md).
  Duration longest_flush = 1500ms;
  int least_rest = 4;
};
constexpr Policy kPolicy;

}  // namespace

bool FlushSchedule::take(Time now, Facts facts) {
  const Duration pause = std::max(kPolicy.missed_rounds * between_rounds_, kPolicy.shortest_wait);
  const Duration wait = std::min(
      std::clamp(kPolicy.rest * took_, kPolicy.shortest_wait, kPolicy.longest_wait), most_wait_);
  const bool late =
      (facts.caught_up && now > last_round_at_ + pause) || now > waiting_since_ + wait;
  const bool flush = facts.due || (facts.waiting && late);
  if (flush) waited_ = now - waiting_since_;
  if (flush || !facts.waiting) waiting_since_ = now;
  return flush;
}

void FlushSchedule::note_flush(Duration took) {
  took_ = took;
  if (waited_ == 0s || took == 0s) return;
  const double fitting = to_seconds(waited_) * to_seconds(kPolicy.longest_flush) / to_seconds(took);
  most_wait_ = std::max(from_seconds(std::min(fitting, to_seconds(kPolicy.longest_wait))),
                        kPolicy.least_rest * kPolicy.longest_flush);
}

void FlushSchedule::note_round(Time started_at) {
  between_rounds_ = started_at - std::exchange(last_round_at_, started_at);
}

}  // namespace tidecp::engine
