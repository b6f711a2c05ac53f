#pragma once

#include <optional>

#include "base/types.h"

namespace tidecp::engine {

// When the root calls for a search for patterns. It reads no clock of its own accord.
class PatternSchedule {
 public:
  struct Situation {
    Time now;
    uint64_t nonzeros = 0;
    Duration quiet{};      // For how long no entries have come or waited.
    bool loading = false;  // A backlog needs the processors.
    uint64_t stamp = 0;    // It changes with the window and the known-good list.
    size_t workers = 1;
    bool awaits_refresh = false;  // A version does.
  };

  struct Outcome {
    bool was_recorded = true;
    bool has_read_again = false;   // Periods that had been judged before.
    bool lacks_late_rows = false;  // There was no time for that.
  };

  void note_round(uint64_t entries);
  void note_end(Duration took, Outcome outcome);

  // Whether a search that starts now has time to read a large tensor again.
  bool may_read_again(Time now) const { return now >= next_long_search_; }

  // Whether the last search was started by a feed that is too fast to recount its patterns.
  bool is_hurried() const { return is_hurried_; }

  // Call it only while no search runs.
  bool take_start(const Situation& now);

 private:
  std::optional<Time> started_at_;  // Of the last search, or else of the attempt.
  Time ended_at_;
  uint64_t entries_ = 0;  // Since the last began.
  uint64_t stamp_ = 0;
  bool is_outdated_ = true;
  bool lacks_late_rows_ = false;
  Time next_long_search_;
  bool is_hurried_ = false;
  bool is_for_pause_ = false;
  Duration spent_in_pauses_{};  // Less what has been forgiven.
};

}  // namespace tidecp::engine
