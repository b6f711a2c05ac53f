#pragma once

#include "engine/job.h"
#include "engine/share.h"
#include "findings/survey.h"

namespace tidecp::engine {

// When the root calls for a survey of scans and beacons. It reads no clock and no state of its own
// accord, so that its decisions can be tested.
class SurveySchedule {
 public:
  struct Situation {
    Time now;
    uint64_t nonzeros = 0;
    size_t workers = 1;
    Duration quiet{};      // For how long no entries have come or waited.
    bool loading = false;  // A backlog needs the processors.
    uint64_t stamp =
        0;  // It changes with the latest version's batches and window, and the known-good hosts.
  };

  void note_round(uint64_t entries, Key newest_time);

  // The findings may be out of date, as they also are if the last survey could not be recorded.
  void note_change() {
    for (Last& last : last_) last.is_outdated = true;
  }

  // The survey to start now, if any. Ask only while none is running.
  std::optional<findings::Depth> take_start(const Situation& now);

 private:
  // For each depth: when a survey at least that deep last began, and whether anything has changed
  // since. An attempt cannot know what the last one left unsurveyed.
  struct Last {
    Time at;
    bool is_outdated = true;
  };

  std::optional<findings::Depth> choose(const Situation& now) const;

  std::array<Last, 3> last_;
  uint64_t entries_ = 0;      // Since the last survey of beacons,
  bool has_new_bin_ = false;  // and likewise.
  Key newest_time_;
  std::optional<uint64_t> stamp_;
};

// One worker's part in the surveys, which run in the background, one at a time.
class Surveys {
 public:
  void note_changes(const tensor::Cells& changes) { changes_.push(changes); }

  // Every worker calls it, under the lock, with its share. The root records
  // what is found.
  void start(const Attempt& attempt, uint32_t job_number, findings::Depth depth,
             const Share& share);

  // These need the lock. The second throws what the survey threw, and says whether one has ended
  // with its findings unrecorded.
  bool is_running() const { return job_.has_value(); }
  bool collect_failure(const Attempt& attempt);

 private:
  ChangeList changes_;  // Since the last survey began.
  std::shared_ptr<findings::Surveyor> surveyor_;
  std::optional<Job<bool>> job_;
};

}  // namespace tidecp::engine
