#pragma once

#include "findings/deep_survey.h"

namespace tidecp::engine {

// The surveys of scans and beacons that a step starts.
struct SurveyStart {
  bool quick = false;
  std::optional<findings::Depth> deep;

  bool any() const { return quick || deep; }
  bool operator==(const SurveyStart&) const = default;
};

// How far the root's surveys are.
struct SurveyState {
  enum class Deep : uint8_t { kNone, kRunning, kDone };

  bool quick_running = false;
  Deep deep = Deep::kNone;         // One that is done waits for a quick one to record it.
  bool has_suspects_left = false;  // The last quick survey had no room for them.
  uint64_t listed = 0;             // The findings, as of that survey.
  uint64_t history = 0;            // It changes with the history, which may change the scores.
  bool has_published = false;      // This attempt has.
};

// When the root calls for surveys. It reads no clock and no state of its own accord, so that its
// decisions can be tested.
class SurveySchedule {
 public:
  struct Situation {
    Time now;
    SurveyState surveys;
    uint64_t nonzeros = 0;
    size_t workers = 1;
    Duration quiet{};      // For how long no entries have come or waited.
    bool loading = false;  // A backlog needs the processors.
    // It changes with the latest version's batches, window and components, and with the known-good
    // hosts.
    uint64_t stamp = 0;
  };

  void note_round(uint64_t entries, Key newest_time);

  // The findings may be out of date, as they also are if the last survey left work undone.
  void note_change() { quick_.is_outdated = beacons_.is_outdated = full_.is_outdated = true; }

  SurveyStart take_start(const Situation& now);

 private:
  // When a survey at least so deep last began, and whether anything has changed since. An attempt
  // cannot know what the last one left unsurveyed.
  struct Last {
    Time at;
    bool is_outdated = true;

    bool is_due(Time now, Duration rest) const { return is_outdated && now >= at + rest; }
  };

  std::optional<findings::Depth> choose_deep(const Situation& now) const;

  Last quick_;
  Last beacons_;
  Last full_;
  uint64_t entries_ = 0;      // Since the last deep survey,
  bool has_new_bin_ = false;  // and likewise.
  Key newest_time_;
  std::optional<uint64_t> stamp_;
  bool has_published_ = false;
};

}  // namespace tidecp::engine
