#include "engine/model/flush_schedule.h"

#include <algorithm>
#include <utility>

namespace tidecp::engine {
namespace {

struct Policy {
  Duration shortest_wait = 1s;
  Duration longest_wait = 300s;
  int rest = 100;         // Between those, changes wait this many times as long as a flush takes.
  int missed_rounds = 2;  // The stream has paused once there was time for this many.
  int most_at_join = 2;   // These two are in rounds that a flush has missed.
  int far_behind = 8;
};
constexpr Policy kPolicy;

}  // namespace

bool FlushSchedule::take(Time now, Facts facts) {
  const Duration pause = std::max(kPolicy.missed_rounds * between_rounds_, kPolicy.shortest_wait);
  const Duration wait =
      std::clamp(kPolicy.rest * took_, kPolicy.shortest_wait, kPolicy.longest_wait);
  const bool late =
      (facts.caught_up && now > last_round_at_ + pause) || now > waiting_since_ + wait;
  const bool flush = facts.due || (facts.waiting && late);
  if (flush || !facts.waiting) waiting_since_ = now;
  if (flush) {
    missed_rounds_ = 0;
    missed_before_ = INT_MAX;
  }
  return flush;
}

// A round would wait for as long as the join takes them in. Catching up goes on while it gains.
bool FlushSchedule::take_catch_up() {
  if (missed_rounds_ <= kPolicy.most_at_join || missed_rounds_ >= missed_before_) return false;
  missed_before_ = std::exchange(missed_rounds_, 0);
  return true;
}

bool FlushSchedule::is_far_behind() const { return missed_rounds_ > kPolicy.far_behind; }

void FlushSchedule::note_round(Time started_at) {
  between_rounds_ = started_at - std::exchange(last_round_at_, started_at);
  ++missed_rounds_;
}

}  // namespace tidecp::engine
