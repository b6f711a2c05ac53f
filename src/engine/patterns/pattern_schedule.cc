#include "engine/patterns/pattern_schedule.h"

#include <algorithm>
#include <utility>

#include "engine/survey/survey_schedule.h"

namespace tidecp::engine {
namespace {

constexpr Duration kLongestRest = 4min;         // So that what is new shows within five minutes.
constexpr Duration kLongestRestInHurry = 1min;  // The last search may have left the open periods.
constexpr Duration kLeastRest = 2s;

// Most feeds have late rows all the time, and these may take a twentieth of it.
constexpr int kRestsForEachReading = 20;

// A fast feed is searched each time it has brought this share of the window, before that expires.
constexpr double kGrowth = 0.25;
constexpr Duration kLeastRestInGrowth = 10s;

// A feed may have ended when it pauses. But some pause after each batch, so the searches of short
// pauses have a budget.
constexpr Duration kShortPause = 1s;
constexpr Duration kLongPause = 45s;
constexpr Duration kPauseBudget = 3s;
constexpr Duration kMostCharged = 500ms;
constexpr int kRestsForEachPaid = 2000;

// A search's bytes follow the open hours, and after a late row all hours. So a few entries in a
// large tensor wait for a long pause.
constexpr double kFewEntries = 5000;
constexpr double kSmallShare = 0.005;

}  // namespace

void PatternSchedule::note_round(uint64_t entries) {
  entries_ += entries;
  is_outdated_ = true;
}

void PatternSchedule::note_end(Duration took, Outcome outcome) {
  ended_at_ = started_at_.value_or(Time()) + took;
  is_outdated_ |= !outcome.was_recorded;
  lacks_late_rows_ = outcome.lacks_late_rows;
  if (outcome.has_read_again) next_long_search_ = ended_at_ + kRestsForEachReading * took;
  if (is_for_pause_) spent_in_pauses_ += std::min(took, kMostCharged);
}

bool PatternSchedule::take_start(const Situation& now) {
  if (!started_at_) started_at_ = ended_at_ = now.now;
  is_outdated_ |= std::exchange(stamp_, now.stamp) != now.stamp;
  is_outdated_ |= lacks_late_rows_ && may_read_again(now.now);
  const Duration since_start = now.now - *started_at_;
  const Duration rest = now.now - ended_at_;
  const uint64_t cells = now.nonzeros / now.workers;
  if (!is_outdated_ || rest < kLeastRest ||
      (now.loading && since_start < SurveySchedule::rest_in_load(cells)) ||
      SurveySchedule::must_yield(now.awaits_refresh, cells, since_start))
    return false;
  const bool has_grown = entries_ > 0 && entries_ >= kGrowth * now.nonzeros;
  const bool is_due = since_start >= (is_hurried_ ? kLongestRestInHurry : kLongestRest) ||
                      now.quiet >= kLongPause || (has_grown && rest >= kLeastRestInGrowth);
  const Duration spent = std::max<Duration>(0s, spent_in_pauses_ - since_start / kRestsForEachPaid);
  const bool are_few = entries_ > 0 && entries_ < std::min(kFewEntries, kSmallShare * now.nonzeros);
  if (!is_due && (now.quiet < kShortPause || spent >= kPauseBudget || are_few)) return false;
  is_for_pause_ = !is_due;
  spent_in_pauses_ = spent;
  started_at_ = now.now;
  entries_ = 0;
  is_hurried_ = has_grown && now.quiet < kShortPause;
  is_outdated_ = is_hurried_;
  return true;
}

}  // namespace tidecp::engine
