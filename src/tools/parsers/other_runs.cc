#include "tools/parsers/other_runs.h"

#include <algorithm>

namespace tidecp::parsers {

void OtherRuns::note_own(const Start& start, int64_t end) {
  if (own_.first.size() < most_listed_) {
    own_.first.push_back({start.ends, start.time, start.observer, start.client_is_first});
    return;
  }
  if (!own_.unlisted) own_.unlisted = {end, end};
  own_.unlisted = {std::min(own_.unlisted->from, end), std::max(own_.unlisted->until, end)};
}

void OtherRuns::take_over(const Handover::Starts& starts) {
  for (const auto& [ends, time, observer, client_is_first] : starts.first) {
    others_.add({ends, time, observer, client_is_first}, time);
  }
  if (starts.unlisted) unlisted_.push_back(*starts.unlisted);
}

// Where windows blur the times, the other observer may have seen only an earlier call.
Copy OtherRuns::copy_of(const Start& start, const Sighting& record) {
  if (others_.has_copy(start, record.skew())) {
    copiers_.insert(start.observer);
    return record.has_windows ? Copy::kPerhaps : Copy::kYes;
  }
  // Two routers may cut a long flow at different times.
  const auto may_have_it = [&](const Handover::Starts::Period& it) {
    return record.end + kMaxCutGap >= it.from && record.start - record.skew() <= it.until;
  };
  return copiers_.contains(start.observer) && std::ranges::any_of(unlisted_, may_have_it)
             ? Copy::kPerhaps
             : Copy::kNo;
}

}  // namespace tidecp::parsers
