#include "tools/ingest/replays.h"

#include <algorithm>

namespace tidecp::ingest {
namespace {

constexpr size_t kMaxDistance = 1 << 20;

}  // namespace

std::optional<uint64_t> Replays::spot(Records records, const Trail& trail) {
  if (distance_ > 0 && marks_.end()[-distance_] == records.front().mark()) return {};
  for (const Landmark& landmark : trail.landmarks) {
    if (landmark.mark != records.front().mark() || !landmark.spans_times ||
        landmark.records >= records_ || records_ - landmark.records > marks_.size() ||
        !landmark.begins(records)) {
      continue;
    }
    distance_ = records_ - landmark.records;
    return std::mismatch(marks_.rbegin() + distance_, marks_.rend(), marks_.rbegin()).second -
           marks_.rbegin();
  }
  return {};
}

bool Replays::add(const Record& record, uint64_t above) {
  if (distance_ > 0 && marks_.end()[-distance_] != record.mark()) distance_ = 0;
  if (marks_.size() == kMaxDistance) marks_.pop_front();
  marks_.push_back(record.mark());
  records_ = above + 1;
  return distance_ > 0;
}

}  // namespace tidecp::ingest
