#pragma once

#include <optional>

#include "base/key.h"
#include "base/types.h"

namespace tidecp::engine {

enum class SurveyDepth : uint8_t {
  kBeacons,  // Of the destinations that new cells have made suspect.
  kFull,
};

// The surveys of scans and beacons that a step starts.
struct SurveyStart {
  bool quick = false;
  std::optional<SurveyDepth> deep;
  bool is_for_pause = false;  // The deep one gives up if many entries come.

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
  Duration full_time{};            // Of all full surveys so far.
  uint64_t given_up = 0;           // Of those.
  Key window_start;
  bool has_published = false;  // This attempt has.
  Duration since_full{};       // Since one last ended, in any attempt.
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
    Duration quiet{};             // For how long no entries have come or waited.
    bool awaits_refresh = false;  // A version does.
    bool expiring = false;        // A bin is about to leave, which would outdate a full survey.
    bool loading = false;         // A backlog needs the processors.
    // It changes with the latest version's batches, window and components, and with the known-good
    // hosts.
    uint64_t stamp = 0;
  };

  // Whether reading all cells would slow a refresh that a version waits for. Such refreshes may
  // follow each other for ever, so that holds only until a reading is twice overdue.
  static bool must_yield(bool awaits_refresh, uint64_t cells_of_worker, Duration since_last);
  static Duration rest_in_load(uint64_t cells_of_worker);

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

  std::optional<SurveyDepth> choose_deep(const Situation& now) const;
  bool is_full_due(const Situation& now, Duration rest) const;
  void note_time(const Situation& now);

  Last quick_;
  Last beacons_;
  Last full_;
  uint64_t entries_ = 0;      // Since the last deep survey,
  bool has_new_bin_ = false;  // and likewise.
  Time first_entries_at_;     // Of those.
  Key newest_time_;
  Key current_time_;                 // The newest of the last round, so that no stray row holds it,
  std::optional<Key> counted_time_;  // and that as of the last full survey.
  Duration recent_time_{};           // Of the full surveys, less what has been forgiven,
  Duration full_time_{};             // and of all of them,
  Time noted_at_;                    // as of then.
  Duration longest_time_{};          // So much is free, since every load ends with one long survey.
  std::pair<Time, std::optional<Key>> before_full_;  // What holds again if the last gives up.
  Key window_start_;
  Time moved_at_;      // When that last rose, or the attempt began,
  Time moved_before_;  // and the time before.
  uint64_t given_up_ = 0;
  uint64_t counted_nonzeros_ = 0;  // As of the last full survey, or of the attempt's start.
  bool has_loaded_ = false;  // A load has doubled those, so most cells have had no full survey.
  std::optional<uint64_t> stamp_;
  bool has_published_ = false;
};

}  // namespace tidecp::engine
