#pragma once

#include "engine/attempt/site.h"
#include "engine/model/upkeep.h"

namespace tidecp::engine {

// When the root starts a refresh that no version waits for, and how it brings one up to date. Use
// it under the node's lock.
class RefreshSchedule {
 public:
  explicit RefreshSchedule(const Attempt& attempt) : attempt_(attempt) {}

  void observe(bool is_backlogged);  // Before each decision.

  // Whether the stream has stopped or only trickles, and has left a model that only rounds have
  // brought up to date. One refresh then does all that was put off for more cells to come, once
  // that is paid for (upkeep.h). One is also owed to a model that release 0.4.0 fitted. None is
  // while a node may lack the memory for it.
  bool is_owed(const cp::Summary& summary) const;

  // Whether a refresh that is merely useful may start.
  bool has_rested() const;

  // Whether so much has come that one is useful, even for a model that explains everything.
  bool is_outgrown(const cp::Summary& summary) const;

  // Whether a new refresh would bring a version sooner, on average, than the one under way. That
  // one lacks the newest entries, so another may have to follow it.
  bool is_stale() const;

  // Whether a refresh's new model should replay what it missed in the background. It then must.
  bool take_replay();

  void note_start();
  void note_finish(bool swept);
  void note_entries(uint64_t entries);

  uint64_t missed() const { return missed_; }
  Duration refresh_time() const { return took_; }  // Of the last that read all cells.

 private:
  double pause_seconds(const cp::Summary& summary) const;

  const Attempt& attempt_;
  uint64_t entries_ = 0;      // That the last refresh did not have.
  uint64_t since_start_ = 0;  // Of the refresh in the background.
  uint64_t missed_ = 0;       // By its model,
  uint64_t last_replay_ = 0;  // and before its last replay.
  uint64_t last_round_ = 0;

  const Time began_at_ = attempt_.env().now();
  Time last_round_at_ = began_at_;
  std::optional<Time> unswept_since_;  // The first round after the last full refresh.
  std::optional<Time> published_at_;   // Only from then on do the workers know their room.
  Time started_at_;
  Time finished_at_ = Time::min();
  Duration took_{};
  bool is_backlogged_ = false;
  Upkeep upkeep_;
};

}  // namespace tidecp::engine
