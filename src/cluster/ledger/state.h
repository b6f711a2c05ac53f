#pragma once

#include "cluster/ledger/records.h"

namespace tidecp::ledger {

// What the control log adds up to: the same on every node that has applied the same records. A
// record that no longer makes sense when it is applied has no effect. Every field is a Book. The
// functions answer questions that span books, and apply the records that change several.
struct State {
  Founding founding;
  Roster roster;
  Work work;
  BatchBook batches;
  CursorBook cursors;
  Backlog backlog;
  Catalog catalog;
  ObjectBook objects;
  VersionBook versions;
  KeptBook kept;
  Retention retention;
  HistoryBook history;
  FindingBook findings;
  SiteBook sites;
  TokenBook tokens;
  TriageBook triage;
  BackupBook backups;
  LoneBook lone;
  LineageBook lineage;
  TrialBook trial;
  ImprintBook imprints;
  Overload overload;
  RefusalBook refusals;
  ArrivalBook arrivals;
  NetworkBook networks;
  SensorBook sensors;
  PatternBook patterns;
  ExpiryBook expiry;
  WeightBook weights;

  void apply(uint64_t index, const Record& record);
  void set_members(const std::vector<consensus::Member>& members);

  // The first that any book has.
  Flaw flaw() const;

  // Whether release 0.7.0 or an earlier one left it so. A new cluster has no level either, until
  // its Charter gives it that of its founders.
  bool awaits_conversion() const { return founding.settings && roster.protocol() < kLevel8; }

  // Null before the first version.
  const Published* latest() const { return versions.latest(); }
  Version latest_version() const { return versions.latest_version(); }
  Version next_version() const { return versions.next_version(); }
  StripeNumber published_through() const { return latest() == nullptr ? 0 : latest()->through; }
  // Whether a load has saved cells that no version has yet. The latest version's own cells can then
  // not be rebuilt.
  bool is_saved_ahead() const;

  Refusal refusal() const {
    return refusals.cause ? *refusals.cause : cause_in_text(backlog.refusing);
  }

  bool has_window() const { return latest() != nullptr && latest()->figures.window_start; }

  uint64_t seconds_in(uint64_t bins) const {
    return bins * founding.settings->schema.bin_seconds();
  }
  uint64_t window_seconds() const { return seconds_in(retention.bins); }

  // With retention, the first time after the latest version's window.
  std::optional<uint64_t> window_end() const;

  // Whether the latest version has a window that retention no longer calls for. The workers then
  // publish one with none, or with a history one that starts at its `widened_start`.
  bool must_open_window() const;

  // The rows before this time, of a batch that was given to that version, are not modelled.
  uint64_t unmodelled_before(Version version) const;
  uint64_t dropped_before(Version version) const;  // These rows are not stored either.

  // Those of the catalog, the kept versions and the history's late stripes.
  std::vector<fragments::Receipt> receipts() const;

  bool is_worker(NodeId node) const { return work.is_worker(node); }

  // How many members get no tiles, whether they work or not.
  size_t spared_members() const;

  Relief relief_of(NodeId node) const;
  bool is_stopping(NodeId node) const { return relief_of(node) == Relief::kStopping; }

  // Whether it is a member that works or has just started, and has not been told to stop.
  bool is_staying(NodeId node) const;

  // In the latest version. A node that is no worker counts as drained, since its tiles are lost.
  size_t tiles_of(NodeId node) const;
  bool is_drained(NodeId node) const { return !is_worker(node) || tiles_of(node) == 0; }

  // The objects that a member is counted on for from before its latest boot, as in receipts().
  std::vector<fragments::ObjectId> inherited(NodeId node) const;

  // Whether so many nodes are away that coding is much more wasteful than usual.
  bool is_degraded() const;

  // Whether an object with this receipt would be accepted now.
  bool accepts(const fragments::Receipt& receipt) const;
  bool accepts(const Offer& offer) const;
  bool accepts(const Publication& publication) const;

 private:
  void on(const Entry& entry, const Charter& charter);
  void on(const Entry& entry, const Audit& audit);
  void on(const Entry& entry, const Prepare& prepare);
  void on(const Entry& entry, const Attempt& next);
  void on(const Entry& entry, const SparingAttempt& next);
  void on(const Entry& entry, const Advance& advance);
  void on(const Entry& entry, const Checkpoint& checkpoint);
  void on(const Entry& entry, const BeginFiling& begin);
  void on(const Entry& entry, const PackedSurvey& survey);
  void on(const Entry& entry, const Pin& pin);
  void on(const Entry& entry, const PinVersion& chosen);
  void on(const Entry& entry, const Unpin& unpin);
  void on(const Entry& entry, const Refuse& refuse);
  void on(const Entry& entry, const RefuseFor& refuse);
  void on(const Entry& entry, const Retain& retain);
  void on(const Entry& entry, const Skip& skip);
  void on(const Entry& entry, const Renumber& renumber);
  void on(const Entry& entry, const Restore& restore);
  void on(const Entry& entry, const Promote& promote);

  void note_level(uint32_t before);
  void mend_for_level9();
  void publish(const Entry& entry, const Publication& publication);
  void admit(const Offer& offer);
  bool admit(const BatchStub& batch, const std::optional<CursorMove>& move);
  void release(std::optional<Version> unpinned);
  void restart_attempt(const Entry& entry);
  void review_catalog();
};

}  // namespace tidecp::ledger
