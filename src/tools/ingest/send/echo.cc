#include "tools/ingest/send/echo.h"

#include <algorithm>

namespace tidecp::ingest {

Echo::Verdict Echo::hear(const Record& record) {
  const bool is_equal = place_.reaches(target_, record);
  place_.add(record);
  if (!is_equal) {
    const bool may_be_in_it =
        place_.records < target_.records && record.seconds <= of_.cursor.trail.last_seconds;
    return may_be_in_it ? Verdict::kOpen : Verdict::kParted;
  }
  if (place_.records == of_.cursor.place.records) return Verdict::kEnded;
  aim();
  return Verdict::kEqual;
}

void Echo::aim() {
  const std::vector<Landmark>& landmarks = of_.cursor.trail.landmarks;
  const auto next = std::ranges::upper_bound(landmarks, place_.records, {}, &Landmark::records);
  target_ = next == landmarks.end() ? of_.cursor.place : Place{next->records, next->hash};
}

}  // namespace tidecp::ingest
