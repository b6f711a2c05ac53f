#pragma once

#include "engine/attempt/job.h"
#include "engine/attempt/share.h"
#include "engine/survey/past.h"
#include "engine/survey/record.h"
#include "engine/survey/survey_schedule.h"
#include "findings/quick/quick_survey.h"
#include "findings/survey/deep_survey.h"

namespace tidecp::engine {

// Collective. The terms that the root's ledger has now. Call it without the lock.
findings::Terms current_terms(const Attempt& attempt, Team& team, const tensor::CellStore& store);

// One worker's part in the surveys. A deep one may take minutes of spare time, so quick ones go on
// beside it. Only a quick one records findings, and the next after a deep one records that too.
class Surveys {
 public:
  void note_changes(const tensor::Cells& changes);

  // These need the lock. Every worker starts the same surveys, each with its own share.
  void start(const Attempt& attempt, uint32_t job_number, SurveyStart start,
             const Share& share) LOCKED;
  SurveyState state() const;
  std::optional<Time> full_ended_at() const { return full_ended_at_; }

  // Whether a deep survey has run so long that spare time is not enough for it.
  bool is_late(Time now, bool version_waits) const;

  // Throws what a survey threw. Says whether one has ended that could not record its findings.
  bool collect(const Attempt& attempt) LOCKED;

 private:
  struct Deep {
    findings::Surveyed surveyed;
    uint64_t batches = 0;
    Key window_start;
    Shared<Past> past;
  };

  struct Outcome {
    bool has_suspects_left = false;
    bool is_lost = false;
  };

  void start_deep(const Attempt& attempt, uint32_t job_number, SurveyDepth depth,
                  const Share& share) LOCKED;
  void start_quick(const Attempt& attempt, uint32_t job_number, const Share& share) LOCKED;
  std::optional<Deep> take_deep(const Attempt& attempt) LOCKED;

  ChangeList changes_;                    // Since the last quick survey began.
  std::optional<ChangeList> since_full_;  // Likewise, while they are few:
  int64_t room_for_changes_ = 0;          // until so many more pieces have come.
  std::vector<Key> suspected_;            // The destinations for the next survey of beacons.
  std::shared_ptr<findings::QuickSurveyor> quickly_ = std::make_shared<findings::QuickSurveyor>();
  std::shared_ptr<findings::DeepSurveyor> deeply_ = std::make_shared<findings::DeepSurveyor>();
  Shared<Past> past_;
  std::shared_ptr<Recorder> recorder_ = std::make_shared<Recorder>();
  std::optional<Job<Outcome>> quick_;
  std::optional<Job<Deep>> deep_;
  bool has_begun_ = false;  // With its first quick survey.
  bool has_suspects_left_ = false;
  uint64_t listed_ = 0;
  Duration full_time_{};
  Time deep_began_at_;
  std::optional<Time> full_ended_at_;
  Key window_start_;
  bool is_for_pause_ = false;  // The last deep survey is, so many entries set `stop_`.
  std::shared_ptr<std::atomic<bool>> stop_ = std::make_shared<std::atomic<bool>>();
  uint64_t given_up_ = 0;
};

}  // namespace tidecp::engine
