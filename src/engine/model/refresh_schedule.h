#pragma once

#include "cp/search/audit.h"
#include "engine/attempt/site.h"
#include "engine/model/backlog.h"
#include "engine/model/stream_pace.h"
#include "engine/model/upkeep.h"

namespace tidecp::engine {

// When the root starts a refresh, and how it brings one up to date. Use it under the node's lock.
// What a take_ method calls for must be done.
class RefreshSchedule {
 public:
  explicit RefreshSchedule(const Attempt& attempt) : attempt_(attempt) {}

  // Whether a refresh should start now, and if so its seed.
  bool is_due(const cp::Summary& summary) const;
  std::optional<uint64_t> take_start(const cp::Summary& summary);

  // Whether the stream has stopped or only trickles, and has left a model that only rounds have
  // brought up to date. One full refresh then does all that was put off for more cells to come,
  // once that is paid for (upkeep.h). One is also owed to a node that refuses batches until it has
  // measured what one takes, and to a model that release 0.4.0 fitted. None is while a node may
  // lack the memory for it.
  bool is_owed(const cp::Summary& summary) const;

  // Whether a round of this many entries will leave the gate closed, and more should be admitted
  // before the refresh. Otherwise each admission would wait for one, which caps the stream's rate.
  bool wants_more_first(const cp::Summary& summary, uint64_t entries) const;

  // Whether refreshes are put off for now, even behind a closed gate.
  bool yields_to_backlog(const cp::Summary& summary) const;

  // While they are, the senders' silence after which the leader should admit however little it has.
  Duration pause_before_the_rest() const;

  bool is_backlogged() const { return backlog_.age(attempt_.env().now()).has_value(); }

  // Whether a backlog has lasted so long that rounds may leave the model to the next refresh.
  bool is_loading() const;

  // Whether a refresh's new model should replay what it missed in the background.
  bool take_replay();

  // Whether an audit of this depth should start beside a refresh.
  bool take_audit(const cp::Summary& summary, cp::Depth depth);
  void note_probe(bool was_late);  // An audit or a probe has ended, perhaps behind a closed gate.

  void note_entries(uint64_t entries) {
    unaudited_ += entries;
    entries_ += entries;
    missed_ += entries;
    if (entries == 0) return;
    last_round_ = entries;
    last_round_at_ = attempt_.env().now();
    upkeep_.note_entries(last_round_at_, entries);
    if (!unswept_since_) unswept_since_ = last_round_at_;
  }

  // In entries a second. The next attempt starts from it.
  double stream_pace() const { return pace_.entries_per_second(); }
  void recall_stream_pace(double pace) { pace_ = {attempt_.env().now(), pace}; }

  // They may be invited by a root that runs ahead of its gate. Those beside a refresh are small
  // however great the backlog.
  void note_admissions(bool are_invited, bool are_beside_refresh);
  void note_load() { pace_.note_load(); }  // A step has treated the backlog as one.
  void note_outgrew_window(bool outgrew) { outgrew_window_ = outgrew; }
  void note_starved(bool starved) { backlog_.note_starved(attempt_.env().now(), starved); }
  void note_finish(bool swept, bool stalled);
  void note_none_running();  // Though this step may start one.

 private:
  bool wants_probe(const cp::Summary& summary) const;
  double pause_seconds(const cp::Summary& summary) const;
  bool is_merely_behind() const;
  bool are_dear() const;
  bool dwarfs_the_tensor() const;
  bool awaits_senders() const;

  const Attempt& attempt_;
  uint64_t entries_ = 0;      // Since the last refresh was started.
  uint64_t missed_ = 0;       // By the refresh in the background,
  uint64_t last_replay_ = 0;  // and before its last replay.

  uint64_t unaudited_ = 0;            // The entries since the last audit or refresh was started,
  uint64_t during_probe_ = 0;         // those that have lately come during a probe,
  uint64_t last_round_ = 0;           // and those of the last round.
  std::optional<cp::Depth> audited_;  // The depth of the last audit since a refresh was started.
  bool is_probing_ = false;           // The last refresh began with a probe.

  const Time began_at_ = attempt_.env().now();
  Time last_round_at_ = began_at_;
  std::optional<Time> unswept_since_;  // The first round after the last full refresh.
  std::optional<Time> published_at_;   // Only from then on do the workers know their room.
  Time started_at_;
  Time finished_at_ = Time::min();  // Of the last refresh,
  Version finished_in_ = 0;         // and the latest version then.
  ledger::StripeNumber admitted_ = attempt_.state().catalog.last();
  Duration took_{};     // By the last full refresh.
  Duration longest_{};  // Of all refreshes.
  Backlog backlog_;
  Upkeep upkeep_;
  StreamPace pace_{attempt_.env().now(), 0};
  bool outgrew_window_ = false;  // More time bins are stored than retention keeps.
};

}  // namespace tidecp::engine
