#pragma once

#include "base/lineage.h"
#include "cluster/ledger/backup_book.h"
#include "cluster/ledger/roster.h"

namespace tidecp::ledger {

// Gives the lineage of a backup that is being uploaded. It counts once that has been restored.
struct Inherit {
  BackupId backup = 0;
  Lineage ancestors;
};

// How far a cluster had got at some time.
struct Milestone {
  Version version = 0;  // The latest.
  Version least =
      0;  // Where its last resume or restore made the numbers jump to, if that is known.
  uint64_t batches = 0;
};

// The book of what the cluster descends from. The control log has the ids since its founding.
struct LineageBook {
  static constexpr Section kSection{.name = "lineage", .level = kLevel7};

  Inherit inherited;

  // For each resume and restore, by the number that it jumped to, the batches that it went on with.
  std::map<Version, uint64_t> forks;

  // It is 0 until the cluster goes on at other addresses, where it may be a copy or a trial.
  uint32_t branch = 0;

  // Of the clusters that it was copied or restored from, since it was last promoted.
  std::vector<std::string> originals_urls;

  // Nothing reads these two. They keep the form that release 0.7.0 expects in a snapshot.
  bool was_in_place = false;
  std::vector<std::string> former_addresses;

  uint64_t generation = 0;  // It rises when the members' addresses change, and at a promotion.

  void apply(const Entry& entry, const Inherit& inherit);

  // For the members before and after a change of the configuration.
  void note_change(const Roster& roster, const std::vector<consensus::Member>& next);

  // For the members of a backup, and of the cluster that it is restored into.
  void note_restore(const Roster& backup, const Roster& own);

  void note_promotion(int64_t wall_seconds);

  // Call it when the numbers have jumped.
  void note_fork(const State& state);

  // The lineage that clients see, given the ids in the control log.
  Lineage whole(const State& state, const Lineage& own) const;

  // Whether the cluster has every batch that it, or an ancestor, had at that milestone.
  bool has_passed(const State& state, const Milestone& milestone) const;

  Flaw flaw(const State& state) const;

 private:
  void note_original(const Roster& roster);
};

}  // namespace tidecp::ledger
