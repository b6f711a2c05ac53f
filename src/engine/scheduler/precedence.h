#pragma once

#include "base/error.h"

namespace tidecp::engine {

// What must wait for what, among the things that a step can do. The schedules say when each is due.
// The root moves these states on as it plans a step, so each rule sees the decisions before it.
class Precedence {
 public:
  // Only the taking of a step moves the gate:
  //   kPublished -> kOpen      A round or a job changes the share.
  //   kOpen -> kPublished      The version is published.
  //   either -> kClosed        The fit may be too far behind a refit's.
  //   kClosed <-> kLoading     A load begins or ends, and puts refreshes off meanwhile.
  //   kClosed -> kOpen         A refresh or a check ends.
  enum class Gate : uint8_t { kPublished, kOpen, kClosed, kLoading };

  //   kRemote -> kWhole        All workers have their files on their own disks, which takes a step.
  //   kWhole -> kSaving        start_save(), and back when the save has ended.
  //   kSaving -> kOverflowing  note_long_log()
  enum class Cells : uint8_t { kRemote, kWhole, kSaving, kOverflowing };

  //   kNone -> kStarting       start_refresh(), and kRunning from the next step on.
  //   kRunning -> kFinishing   finish_refresh(), and kNone from the next step on.
  //   kFinishing -> kStarting  start_refresh(), for a check of the window.
  enum class Refresh : uint8_t { kNone, kStarting, kRunning, kFinishing };

  Precedence() = default;
  Precedence(Gate gate, Cells cells, Refresh refresh)
      : gate_(gate), cells_(cells), refresh_(refresh) {}

  void start_save() {
    check(cells_ == Cells::kWhole, "a save starts from whole cells, and alone");
    cells_ = Cells::kSaving;
  }
  void note_long_log() {
    check(cells_ == Cells::kSaving, "only a save can free the log");
    cells_ = Cells::kOverflowing;
  }
  void start_refresh() {
    check(refresh_ == Refresh::kNone || refresh_ == Refresh::kFinishing,
          "one refresh runs at a time");
    refresh_ = Refresh::kStarting;
  }
  void finish_refresh() {
    check(refresh_ == Refresh::kRunning, "only a running refresh finishes");
    refresh_ = Refresh::kFinishing;
  }

  bool is_closed() const { return gate_ == Gate::kClosed || is_load(); }
  bool is_load() const { return gate_ == Gate::kLoading; }
  bool lacks_files() const { return cells_ == Cells::kRemote; }
  bool is_saving() const { return cells_ == Cells::kSaving; }
  bool is_refresh_starting() const { return refresh_ == Refresh::kStarting; }
  bool is_between_refreshes() const { return refresh_ == Refresh::kNone; }

  // A log that is too long holds everything up until its checkpoint has freed it, apart from a
  // refresh that the next version needs.
  bool is_held() const { return cells_ == Cells::kOverflowing && gate_ != Gate::kClosed; }

  // A checkpoint is of the latest version. But a load saves its cells ahead of that, or it would
  // need a refresh each time that it frees the log. So does any version that keeps taking batches
  // behind a closed gate, or all of them would stay in memory and in the log.
  bool saves_ahead(bool runs_far_ahead) const {
    return is_load() || (runs_far_ahead && is_closed() && is_between_refreshes());
  }
  bool may_checkpoint(bool runs_far_ahead = false) const {
    return cells_ == Cells::kWhole && (gate_ == Gate::kPublished || saves_ahead(runs_far_ahead));
  }

  // Expiry takes a long refresh of its own. A short one that is due first makes room at the gate.
  bool may_check_window(bool refresh_is_due) const {
    return !lacks_files() && !is_closed() &&
           (refresh_ == Refresh::kFinishing || (is_between_refreshes() && !refresh_is_due));
  }

  // A full refresh that is about to start may as well leave out the expired cells. Otherwise faults
  // that each call for one would leave no time for expiry.
  bool may_expire_in_full_refresh(bool lacks_stripes) const {
    return !is_load() && may_refresh(lacks_stripes);
  }

  // A refresh that has to open the gate starts from all that is admitted.
  bool may_refresh(bool lacks_stripes) const {
    return !lacks_files() && is_between_refreshes() && !(is_closed() && lacks_stripes) &&
           !is_held();
  }

  // Surveys see only what rounds have stored, so no round waits for a refresh. Behind a closed gate
  // there are few, since the root asks for more batches only between refreshes.
  bool may_round() const { return !is_held(); }

  bool may_publish() const { return gate_ == Gate::kOpen && !is_held(); }

 private:
  Gate gate_ = Gate::kPublished;
  Cells cells_ = Cells::kWhole;
  Refresh refresh_ = Refresh::kNone;
};

}  // namespace tidecp::engine
