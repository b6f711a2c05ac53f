#pragma once

#include "cluster/ledger/object_book.h"
#include "cluster/ledger/skip.h"

namespace tidecp::ledger {

using BackupId = uint64_t;  // Random, and never 0.

// Keeps all that the cluster stores at this moment, until the backup ends.
struct BeginBackup {
  BackupId backup = 0;
};

// Has an empty cluster refuse batches, and keep the objects that are uploaded for that backup.
struct BeginRestore {
  BackupId backup = 0;
};

// Says how an object of the backup will be coded. An AddObject follows once it has been.
struct BeginUpload {
  BackupId backup = 0;
  fragments::ObjectId object;
  fragments::Receipt receipt;
};

// A part of the snapshot that a Restore will apply, since no record could hold all of it.
struct StageLedger {
  BackupId backup = 0;
  uint64_t offset = 0;
  Bytes bytes;
};

// Replaces the books of an empty cluster by the staged ones. See restoration.h.
struct Restore {
  BackupId backup = 0;
  uint64_t checksum = 0;  // Of the snapshot.
  Renumber renumber;
};

// The command that makes or restores that backup is still running.
struct RenewTransfer {
  BackupId backup = 0;
  bool has_copied_log = false;
  std::optional<fragments::ObjectId> snapshot;  // A backup keeps this object too from now on.
};

struct EndTransfer {
  BackupId backup = 0;
};

// The book of the *transfers* under way, which are backups and restores.
struct BackupBook {
  static constexpr Section kSection{"backups"};

  // A further backup ends the one that was renewed longest ago.
  static constexpr size_t kMostBackups = 4;

  struct Hold {
    uint64_t renewed_at = 0;  // An index.
    ObjectNames objects;
    std::vector<fragments::ObjectId> log;  // Stripes and checkpoints, ascending.
  };

  struct Restoring {
    // A Restore takes kUploading to kApplied. An EndTransfer ends either.
    enum class Stage : uint8_t { kUploading, kApplied };

    BackupId backup = 0;
    uint64_t began_at = 0;  // These two are indexes.
    uint64_t renewed_at = 0;
    Stage stage = Stage::kUploading;
    std::map<fragments::ObjectId, fragments::Receipt> uploads;
    Bytes staged;
  };

  std::map<BackupId, Hold> holds;
  std::optional<Restoring> restoring;
  BackupId restored_from = 0;

  void apply(const Entry& entry, const BeginBackup& begin);
  void apply(const Entry& entry, const BeginRestore& begin);
  void apply(const Entry& entry, const BeginUpload& begin);
  void apply(const Entry& entry, const StageLedger& part);
  void apply(const Entry& entry, const RenewTransfer& renew);
  void apply(const Entry& entry, const EndTransfer& end);

  bool is_uploading() const { return restoring && is_uploading(restoring->backup); }
  bool is_uploading(BackupId backup) const {
    return restoring && restoring->backup == backup &&
           restoring->stage == Restoring::Stage::kUploading;
  }

  // Call it when a Restore has taken effect.
  void note_restored();

  bool holds_in_log(fragments::ObjectId object) const;
  void name_objects(ObjectNames& names) const;

  Flaw flaw(const State& state) const;
};

}  // namespace tidecp::ledger
