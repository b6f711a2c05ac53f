#include "tools/ingest/logs/replays.h"

#include <algorithm>

namespace tidecp::ingest {
namespace {

constexpr size_t kMaxDistance = 1 << 20;

}  // namespace

uint32_t Replays::mark_above(uint64_t by) const { return marks_[(added_ - by) % kMaxDistance]; }

bool Replays::may_be_landmark(uint32_t mark, const Trail& trail) {
  if (trail.landmarks.empty()) return false;
  if (std::exchange(last_landmark_, trail.landmarks.back().end()) != trail.landmarks.back().end()) {
    landmarks_.reset();
    for (const Landmark& landmark : trail.landmarks)
      landmarks_.set(landmark.mark % landmarks_.size());
  }
  return landmarks_[mark % landmarks_.size()];
}

std::optional<uint64_t> Replays::spot(Records records, const Trail& trail) {
  const uint32_t mark = records.front().mark();
  if (!may_be_landmark(mark, trail) || (distance_ > 0 && mark_above(distance_) == mark)) return {};
  for (const Landmark& landmark : trail.landmarks) {
    if (landmark.mark != mark || !landmark.spans_times || landmark.records >= records_ ||
        records_ - landmark.records > marks_.size() || !landmark.begins(records)) {
      continue;
    }
    distance_ = records_ - landmark.records;
    uint64_t equal = 0;
    while (distance_ + equal < marks_.size() &&
           mark_above(distance_ + equal + 1) == mark_above(equal + 1))
      ++equal;
    return equal;
  }
  return {};
}

bool Replays::add(const Record& record, uint64_t above) {
  if (distance_ > 0 && mark_above(distance_) != record.mark()) distance_ = 0;
  if (added_ < kMaxDistance) marks_.emplace_back();
  marks_[added_++ % kMaxDistance] = record.mark();
  records_ = above + 1;
  return distance_ > 0;
}

}  // namespace tidecp::ingest
