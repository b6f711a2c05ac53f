#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "tools/parsers/span.h"

namespace tidecp::parsers {

// Observers share 64 groups. Group 0 has the records that name none.
inline size_t group_of(const Sighting& record) {
  return record.names_router ? 1 + record.router % 63 : 0;
}

// Knows since when a reader has seen every record of a feed. Only then does it mean something that
// a record has no earlier one. A log that is missing or out of order, and a long silence in a busy
// log, make it begin anew. See journal/unsure-rows.md.
class Coverage {
 public:
  // Logs of some observers that follow each other with no gap. A stored format.
  struct Stretch {
    uint8_t group = 0;
    int64_t since = 0;  // The end of its first record.
    int64_t until = 0;  // A log goes on with it if its first record ends by this time.
  };

  // For the stretches of earlier readers, before the first log.
  void take_over(const Stretch& stretch);
  std::vector<Stretch> stretches() const;

  void begin_log();
  void add(const Sighting& record, uint64_t ends);

  // Some records that had ended by then are forgotten.
  void lose_until(int64_t time) { lost_until_ = std::max(lost_until_, time); }

  // Whether a record of this one's observer that ended at that time may be out of sight.
  bool may_lack(const Sighting& record, int64_t time) const {
    return time <= std::max({groups_[group_of(record)].since, silence_.until, lost_until_});
  }

 private:
  struct Silence {
    int64_t until = INT64_MIN;
    int64_t earlier_until = INT64_MIN;  // That of the silence before.
    bool is_new = false;                // Only one record has followed it.
  };

  int64_t longest_seam() const;
  void note_step(const Sighting& record);

  std::array<Stretch, 64> groups_;  // Up to the log before the one in hand, but for `since`.
  int64_t lost_until_ = INT64_MIN;

  // These are of the log in hand.
  Span span_;
  uint64_t log_groups_ = 0;
  uint64_t records_ = 0;
  Sighting last_;
  int64_t longest_step_ = 0;  // From the end of one record to that of the next.
  bool has_lasted_ = false;   // Its records are of more than one window.
  Silence silence_;
};

}  // namespace tidecp::parsers
