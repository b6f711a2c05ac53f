#include "tools/parsers/coverage.h"

#include <cstdlib>
#include <utility>

namespace tidecp::parsers {
namespace {

// So many records show how long a log's pauses are.
constexpr uint64_t kSteadyRecords = 32;

}  // namespace

void Coverage::take_over(const Stretch& stretch) {
  Stretch& own = groups_[stretch.group % groups_.size()];
  if (stretch.until > own.until) own = stretch;
}

std::vector<Coverage::Stretch> Coverage::stretches() const {
  std::vector<Stretch> all;
  for (size_t group = 0; group < groups_.size(); ++group) {
    Stretch stretch = groups_[group];
    if ((log_groups_ >> group & 1) != 0) {
      stretch.since = std::max(stretch.since, silence_.until);
      stretch.until = span_.last_end() + longest_seam();
    }
    stretch.group = group;
    stretch.since = std::max(stretch.since, lost_until_);
    if (stretch.until != 0) all.push_back(stretch);
  }
  return all;
}

void Coverage::begin_log() {
  for (const Stretch& stretch : stretches()) groups_[stretch.group] = stretch;
  span_ = {};
  log_groups_ = records_ = longest_step_ = 0;
  has_lasted_ = false;
  silence_ = {};
}

void Coverage::add(const Sighting& record, uint64_t ends) {
  if (records_++ > 0) note_step(record);
  span_.add(record, ends);
  last_ = record;
  const uint64_t bit = uint64_t{1} << group_of(record);
  if ((log_groups_ & bit) != 0) return;
  log_groups_ |= bit;
  Stretch& stretch = groups_[group_of(record)];
  const int64_t first = span_.first_record().end;
  if (first < stretch.since || first > stretch.until) stretch.since = first;
}

// The pause after this log that cannot hide another like it. A log of one moment is an exporter's
// report on a window, and the next comes a window later.
int64_t Coverage::longest_seam() const {
  const int64_t lasted = span_.last_end() - span_.first_record().end;
  return kMaxSkew +
         (lasted > kMaxSkew ? std::min(2 * longest_step_, lasted) : last_.end - last_.start);
}

// Rows may be missing inside a log too: logs are joined, and collectors fail. But one record from a
// fast clock is no silence.
void Coverage::note_step(const Sighting& record) {
  const int64_t step = record.end - last_.end;
  if (std::exchange(silence_.is_new, false) && step < -kWindow) {
    silence_.until = silence_.earlier_until;
    return;
  }
  has_lasted_ |= std::abs(last_.end - span_.first_record().end) > kWindow;
  if (has_lasted_ && records_ > kSteadyRecords && step > kWindow + 2 * longest_step_) {
    silence_ = {std::max(record.end, silence_.until), silence_.until, true};
    records_ = 1;  // The log may have become a quiet one.
  } else {
    longest_step_ = std::max(longest_step_, step);
  }
}

}  // namespace tidecp::parsers
