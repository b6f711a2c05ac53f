#pragma once

#include "engine/job.h"
#include "engine/share.h"
#include "findings/tripwire.h"

namespace tidecp::engine {

enum class SurveyKind : uint8_t { kQuick, kFull };

// When the root calls for a survey of scans and beacons. It reads no clock and no state of its own
// accord, so that its decisions can be tested.
class SurveySchedule {
 public:
  struct Situation {
    Time now;
    uint64_t nonzeros = 0;
    size_t workers = 1;
    bool idle = false;         // No entries have come for a while.
    uint64_t rules_stamp = 0;  // It changes with the window, and with the known-good hosts.
  };

  void note_round(uint64_t entries, Key newest_time);

  // The last survey could not be recorded.
  void note_failure() { changed_since_full_ = true; }

  // The survey to start now, if any. Ask only while none is running.
  std::optional<SurveyKind> take_start(const Situation& now);

 private:
  // An attempt cannot know what the last one left unsurveyed.
  bool changed_since_full_ = true;
  uint64_t entries_since_full_ = 0;
  bool changed_since_any_ = false;
  Key newest_time_;
  bool has_new_bin_ = false;
  std::optional<uint64_t> rules_stamp_;
  std::optional<Time> last_full_;
  Time last_ = Time::min();
};

// One worker's part in the surveys, which run in the background, one at a time.
class Surveys {
 public:
  void note_changes(const tensor::Cells& changes) { changes_.push(changes); }

  // Every worker calls it, under the lock, with its share of the latest version. The root records
  // what is found.
  void start(const Attempt& attempt, uint32_t job_number, SurveyKind kind, const Share& share);

  // These need the lock. The second throws what the survey threw, and says whether one has ended
  // with its findings unrecorded.
  bool is_running() const { return job_.has_value(); }
  bool collect_failure(const Attempt& attempt);

 private:
  ChangeList changes_;  // Since the last survey began.
  std::shared_ptr<findings::Tripwire> tripwire_ = std::make_shared<findings::Tripwire>();
  std::optional<Job<bool>> job_;
};

}  // namespace tidecp::engine
