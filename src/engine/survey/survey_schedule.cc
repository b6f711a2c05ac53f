#include "engine/survey/survey_schedule.h"

#include <tuple>

#include "findings/policy.h"

namespace tidecp::engine {

using findings::kPolicy;

namespace {

Duration quick_interval(size_t workers) {
  return std::max<Duration>(kPolicy.quick_interval, kPolicy.quick_interval_per_worker * workers);
}

// What a full survey's messages and records call for, however few cells it reads.
Duration least_rest(const SurveySchedule::Situation& now) {
  return std::max<Duration>({kPolicy.least_full_rest,
                             kPolicy.full_rest_per_worker_squared * now.workers * now.workers,
                             kPolicy.full_rest_per_finding * now.surveys.listed});
}

// A backlog and a new attempt each put a full survey off, but may go on or recur for ever.
bool is_overdue(const SurveySchedule::Situation& now, Duration rest) {
  const Duration longest = std::max(rest, kPolicy.longest_shared_rest);
  return now.surveys.has_published &&
         now.surveys.since_full >= (now.loading ? longest : std::min(2 * rest, longest));
}

}  // namespace

Duration SurveySchedule::rest_in_load(uint64_t cells_of_worker) {
  return std::max<Duration>(kPolicy.longest_shared_rest,
                            kPolicy.full_rest_per_cell * cells_of_worker);
}

bool SurveySchedule::must_yield(bool awaits_refresh, uint64_t cells_of_worker,
                                Duration since_last) {
  return awaits_refresh && cells_of_worker >= kPolicy.cells_that_yield &&
         since_last < 2 * rest_in_load(cells_of_worker);
}

void SurveySchedule::note_round(uint64_t entries, Key newest_time) {
  entries_ += entries;
  has_new_bin_ |= newest_time > newest_time_;
  newest_time_ = std::max(newest_time_, newest_time);
  current_time_ = newest_time;
  if (!counted_time_) counted_time_ = newest_time;
  note_change();
}

void SurveySchedule::note_time(const Situation& now) {
  const Duration passed = now.now - std::exchange(noted_at_, now.now);
  recent_time_ -=
      std::min(recent_time_, std::chrono::duration_cast<Duration>(kPolicy.forgiven_share * passed));
  const Duration took = now.surveys.full_time - std::exchange(full_time_, now.surveys.full_time);
  recent_time_ += took;
  longest_time_ = std::max(longest_time_, took);
}

// However fast the hours pass, each is counted before it leaves the window, unless it came in a
// backlog.
bool SurveySchedule::is_full_due(const Situation& now, Duration rest) const {
  const Duration pause = std::max(
      std::min(recent_time_ - std::min(recent_time_, longest_time_), rest / kPolicy.idle_haste),
      kPolicy.least_pause);
  if (now.quiet >= pause) return full_.is_due(now.now, least_rest(now) / kPolicy.idle_haste);
  const bool is_leaving = counted_time_ && now.surveys.window_start >= *counted_time_ &&
                          now.surveys.window_start != Key();
  // The findings count an expired bin until the next full survey. If bins are shorter than a rest,
  // that comes no sooner, or the surveys would never pause.
  const bool has_expired = moved_at_ > full_.at && moved_at_ >= moved_before_ + rest;
  return full_.is_due(now.now, is_leaving || has_expired || has_loaded_ ? least_rest(now) : rest);
}

std::optional<SurveyDepth> SurveySchedule::choose_deep(const Situation& now) const {
  if (now.surveys.deep != SurveyState::Deep::kNone ||
      must_yield(now.awaits_refresh, now.nonzeros / now.workers, now.surveys.since_full))
    return std::nullopt;
  const auto rest = std::max<Duration>(
      {least_rest(now), kPolicy.full_rest_per_cell * (now.nonzeros / now.workers),
       std::min<Duration>(kPolicy.full_rest_per_cell * now.nonzeros, kPolicy.longest_shared_rest)});
  if (full_.is_outdated && is_overdue(now, rest)) return SurveyDepth::kFull;
  if (now.loading) return std::nullopt;
  if (is_full_due(now, rest) && !now.expiring) return SurveyDepth::kFull;
  const bool paid = has_new_bin_ && entries_ >= kPolicy.beacon_survey_growth * now.nonzeros;
  const auto beacon_rest =
      std::max<Duration>(paid ? 0s : rest / kPolicy.beacon_haste, quick_interval(now.workers));
  // A few entries are likely followed by a pause, and so by a full survey.
  const bool is_due = entries_ > 0 && now.now >= first_entries_at_ + kPolicy.quick_interval &&
                      beacons_.is_due(now.now, beacon_rest);
  return is_due ? std::optional(SurveyDepth::kBeacons) : std::nullopt;
}

SurveyStart SurveySchedule::take_start(const Situation& now) {
  // A recovery leaves the workers enough to do, so the rests begin with the attempt. But attempts
  // may follow each other closely, so a survey that costs little waits only for the first version.
  if (!stamp_) quick_ = beacons_ = full_ = {now.now};
  if (std::exchange(window_start_, now.surveys.window_start) < now.surveys.window_start)
    moved_before_ = std::exchange(moved_at_, now.now);
  if (!stamp_) moved_before_ = moved_at_ = now.now;
  if (!stamp_) counted_nonzeros_ = now.nonzeros;
  has_loaded_ |= now.loading && now.nonzeros > 2 * counted_nonzeros_;
  if (now.surveys.has_published && !std::exchange(has_published_, true)) {
    quick_.at -= quick_interval(now.workers);
    full_.at -= kPolicy.least_full_rest;
  }
  const uint64_t stamp = now.stamp + mix(now.surveys.history);
  if (std::exchange(stamp_, stamp) != stamp) note_change();
  note_time(now);
  if (now.loading) counted_time_.reset();
  if (std::exchange(given_up_, now.surveys.given_up) != now.surveys.given_up) {
    std::tie(full_.at, counted_time_) = before_full_;
    note_change();
  }
  if (entries_ == 0) first_entries_at_ = now.now;
  if (now.surveys.quick_running) return {};
  if (const std::optional<SurveyDepth> depth = choose_deep(now)) {
    Situation busy = now;
    busy.quiet = {};
    const bool is_for_pause = choose_deep(busy) != depth;
    beacons_ = {now.now, false};
    if (depth == SurveyDepth::kFull) {
      before_full_ = {full_.at, counted_time_};
      full_ = beacons_;
      counted_nonzeros_ = now.nonzeros;
      has_loaded_ = false;
      counted_time_ = std::max(current_time_, Key{0, now.surveys.window_start.low + 1});
    }
    first_entries_at_ = now.now;
    entries_ = 0;
    has_new_bin_ = false;
    return {.deep = depth, .is_for_pause = is_for_pause};
  }
  // A short deep survey is worth the wait, since a quick one must follow it anyway.
  const bool waits = now.surveys.deep == SurveyState::Deep::kRunning &&
                     now.now < beacons_.at + kPolicy.quick_interval;
  const bool is_due = !waits && quick_.is_due(now.now, quick_interval(now.workers));
  if (!is_due && !now.surveys.has_suspects_left && now.surveys.deep != SurveyState::Deep::kDone)
    return {};
  quick_ = {now.now, false};
  return {.quick = true};
}

}  // namespace tidecp::engine
