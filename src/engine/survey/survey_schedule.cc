#include "engine/survey/survey_schedule.h"

#include "findings/policy.h"

namespace tidecp::engine {

using findings::Depth;
using findings::kPolicy;

namespace {

Duration quick_interval(size_t workers) {
  return std::max<Duration>(kPolicy.quick_interval, kPolicy.quick_interval_per_worker * workers);
}

}  // namespace

void SurveySchedule::note_round(uint64_t entries, Key newest_time) {
  entries_ += entries;
  has_new_bin_ |= newest_time > newest_time_;
  newest_time_ = std::max(newest_time_, newest_time);
  note_change();
}

std::optional<Depth> SurveySchedule::choose_deep(const Situation& now) const {
  if (now.loading || now.surveys.deep != SurveyState::Deep::kNone) return std::nullopt;
  Duration rest = std::max<Duration>(
      {kPolicy.least_full_rest, kPolicy.full_rest_per_worker_squared * now.workers * now.workers,
       kPolicy.full_rest_per_cell * (now.nonzeros / now.workers),
       kPolicy.full_rest_per_finding * now.surveys.listed});
  const bool idle = now.quiet >= std::max<Duration>(rest / kPolicy.idle_haste / 2, 1s);
  if (idle) rest /= kPolicy.idle_haste;
  if (full_.is_due(now.now, rest)) return Depth::kFull;
  const bool paid = has_new_bin_ && entries_ >= kPolicy.beacon_survey_growth * now.nonzeros;
  rest = std::max<Duration>(paid || idle ? 0s : rest / kPolicy.beacon_haste,
                            quick_interval(now.workers));
  return beacons_.is_due(now.now, rest) ? std::optional(Depth::kBeacons) : std::nullopt;
}

SurveyStart SurveySchedule::take_start(const Situation& now) {
  // A recovery leaves the workers enough to do, so the rests begin with the attempt. But attempts
  // may follow each other closely, so a survey that costs little waits only for the first version.
  if (!stamp_) quick_ = beacons_ = full_ = {now.now};
  if (now.surveys.has_published && !std::exchange(has_published_, true)) {
    quick_.at -= quick_interval(now.workers);
    full_.at -= kPolicy.least_full_rest;
  }
  const uint64_t stamp = now.stamp + mix(now.surveys.history);
  if (std::exchange(stamp_, stamp) != stamp) note_change();
  if (now.surveys.quick_running) return {};
  if (const std::optional<Depth> depth = choose_deep(now)) {
    beacons_ = {now.now, false};
    if (depth == Depth::kFull) full_ = beacons_;
    entries_ = 0;
    has_new_bin_ = false;
    return {.deep = depth};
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
