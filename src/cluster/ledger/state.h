#pragma once

#include <set>

#include "base/wire.h"
#include "cluster/ledger/batch_book.h"
#include "cluster/ledger/catalog.h"
#include "cluster/ledger/roster.h"
#include "cluster/ledger/versions.h"

namespace tidecp::ledger {

struct PinnedVersion {
  Version version = 0;
  Duration duration{};
  uint64_t index = 0;  // Of the Pin record.
};

// The versions whose rows are in the fragment store. Each is retained.
using Kept = std::map<Version, std::vector<Bundle>>;

// Whether a retention of so many bins keeps more than another. One of 0 keeps all.
inline bool keeps_more(uint64_t bins, uint64_t other) {
  return other != 0 && (bins == 0 || bins > other);
}

// How many of so many nodes take tiles once a largest minority has failed, none of it spared.
inline size_t fewest_heirs(size_t nodes, size_t spared) {
  const size_t left = nodes - largest_minority(nodes);
  return left > spared ? left - spared : 1;
}

// What the control log adds up to: the same on every node that has applied the same records. A
// record that no longer makes sense when it is applied has no effect.
struct State {
  // What format 5 added. It keeps its defaults until the cluster has reached kLevel5. New fields go
  // at the end, and have their defaults in a snapshot that ends before them.
  struct Later {
    // Retention has been lengthened, and the window is still that of the shorter one.
    bool window_is_short = false;

    Kept kept;

    // Those of the book's revisions, which share them.
    Shared<findings::Details> finding_details;

    // Where windows began that have been opened, by the first version without each. The starts
    // descend, since a later window that began no earlier stands for both.
    std::map<Version, uint64_t> opened_windows;

    // The last objects to have gone with a pin, which may have been too brief for a node to see.
    std::vector<fragments::ObjectId> freed;

    fragments::NodeSet spared;  // Of the workers. They get no tile, and are never all.
    Sizing sizing;

    int64_t born = 0;  // From a Birth or the Charter, if there is one.

    // From this version on, no node of release 0.4.0 answers a read.
    std::optional<Version> first_of_level5;

    // Only a new attempt changes it, and only before the first batch.
    Atom atom = Atom::kFibre;

    // The retained versions whose findings are only in the fragment store.
    std::set<Version> unlisted;

    // Members that do not work now, and were spared when they last did or as they left.
    fragments::NodeSet spared_away;

    // Members that have ever been spared. One that has tiles may be spared again, and loses them.
    fragments::NodeSet once_spared;

    // For each jump of the numbers at a resume, the version after it and the one before.
    std::map<Version, Version> jumps;

    static Later read(wire::Reader& reader);
  };

  std::optional<Settings> settings;
  Roster roster;

  AttemptNumber attempt = 0;  // The index of the Attempt record, or 0 before the first.
  Shared<std::vector<NodeId>> workers;

  BatchBook book;
  CountKinds counts;  // Of all admitted batches.
  Catalog catalog;
  fragments::Era oldest_era =
      0;                      // Receipts from before this are refused, so their fragments can go.
  bool needs_repair = false;  // The catalog is damaged, or unsafe under the next membership.

  Versions versions;
  std::map<std::string, PinnedVersion> pins;  // By name.
  uint64_t pending_entries = 0;               // Admitted, and not covered by the latest version.
  std::string refusing;
  uint64_t retained_bins = 0;
  Version least_version = 0;  // Of those to come.

  Shared<findings::Book> findings;
  std::set<std::string> known_good;
  uint64_t known_good_changes = 0;

  std::map<NodeId, Relief> relieved;

  Later later;

  // Backups of one cluster must agree on its birth, so one that has had a batch never gets it.
  bool awaits_birth() const {
    return roster.protocol() >= kLevel5 && later.born == 0 && catalog.last() == 0 &&
           least_version == 0;
  }

  // Null before the first version.
  const Published* latest() const;
  Version latest_version() const { return versions.empty() ? 0 : versions.rbegin()->first; }
  Version next_version() const { return std::max(latest_version() + 1, least_version); }
  // Whether a resume jumped over that number, or one from before kLevel5 may have.
  bool may_be_skipped(Version version) const;
  StripeNumber published_through() const { return versions.empty() ? 0 : latest()->through; }
  // Whether a load has saved cells that no version has yet. The latest version's own cells can then
  // not be rebuilt.
  bool is_saved_ahead() const;

  bool has_window() const { return latest() != nullptr && latest()->figures.window_start; }

  // With retention, the first time after the latest version's window.
  std::optional<uint64_t> window_end() const;

  // Whether the latest version has a window that retention no longer calls for. The workers then
  // publish one with none.
  bool must_open_window() const;

  // The rows before this time, of a batch that was given to that version, are no longer stored.
  uint64_t dropped_before(Version version) const;

  // Whether that version is retained, and can take a pin of this name.
  bool has_room_for_pin(Version version, const std::string& name) const;

  // Whether a version's findings are in the fragment store, so that the book can do without them.
  bool has_stored_findings(Version version) const;
  bool lists_findings_of(Version version) const { return !later.unlisted.contains(version); }

  // Whether a version's rows are unsafe, and the workers have enough of them to write them again.
  bool must_rewrite(std::span<const Bundle> bundles,
                    std::span<const fragments::NodeSet> configurations) const;

  // Whether all that is stored, and can still be read, is safe under the present and next voters.
  bool is_safe_to_change() const;

  // Whether all that is stored is safe without the fragments that were reported lost.
  bool is_all_safe() const;

  // Those of the catalog, and then those of the kept versions.
  std::vector<fragments::Receipt> receipts() const;

  bool is_worker(NodeId node) const;

  // How many members get no tiles, whether they work or not.
  size_t spared_members() const;

  // The workers that are not spared. They own the tiles, and hold the rows of their versions.
  Shared<std::vector<NodeId>> heirs() const;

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
  bool accepts(const Publication& publication) const;

  void apply(uint64_t index, const Record& record);
  void set_members(const std::vector<consensus::Member>& members);

 private:
  void on(uint64_t index, const Found& found);
  void on(uint64_t index, const Charter& charter);
  void on(uint64_t index, const Boot& boot);
  void on(uint64_t index, const Audit& audit);
  void on(uint64_t index, const Attempt& next);
  void on(uint64_t index, const SparingAttempt& next);
  void on(uint64_t index, const Sizing& sizing);
  void on(uint64_t index, const Advance& advance);
  void on(uint64_t index, const Checkpoint& checkpoint);
  void on(uint64_t index, const Discard& discard);
  void on(uint64_t index, const Pin& pin);
  void on(uint64_t index, const PinVersion& chosen);
  void on(uint64_t index, const Keep& keep);
  void on(uint64_t index, const Unpin& unpin);
  void on(uint64_t index, const Survey& survey);
  void on(uint64_t index, const DetailedSurvey& detailed);
  void on(uint64_t index, const Trust& trust);
  void on(uint64_t index, const Refuse& refuse);
  void on(uint64_t index, const Leave& leave);
  void on(uint64_t index, const Prepare& prepare);
  void on(uint64_t index, const Retain& retain);
  void on(uint64_t index, const Skip& skip);
  void on(uint64_t index, const Renumber& renumber);
  void on(uint64_t index, const Birth& birth);
  void on(uint64_t index, const Relieve& relieve);

  void publish(uint64_t index, const Publication& publication);
  void admit(const Offer& offer);
  void expire(Version version);
  void go_on_from(uint64_t index, Version version);
  void restart_attempt(uint64_t index);
  std::vector<Version> choose_listed_versions();
  void review_catalog();
};

}  // namespace tidecp::ledger
