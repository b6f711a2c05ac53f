#pragma once

#include "cluster/ledger/version.h"
#include "cp/update/waiting.h"
#include "env/env.h"

namespace tidecp::engine {

// What a new team needs of a version's model, beside its rows.
struct Remembered {
  cp::Summary summary;
  cp::Legacy legacy;
  ledger::StripeNumber checked_through = 0;  // See Share.
};

// Writes the rows that this worker stages to its own disk, each time as a patch on the last. If all
// nodes restart, the latest version is then readable at once, and rounds go on with no refresh.
// These files are synced only every few seconds, and may lack any version.
// Use it under the node's lock. It lives as long as the node.
class ModelLog {
 public:
  // No model has it. Only one staging of those with the same stripes can be an early one.
  static constexpr double kFitOfEarlyRows = 2;

  // Tells apart the stagings of one version, of which only the last can have been published.
  struct Name {
    Version version = 0;
    ledger::AttemptNumber attempt = 0;
    ledger::StripeNumber through = 0;
    double fit = 0;

    static Name of(const ledger::Published& published) {
      const ledger::Figures& figures = published.figures;
      return {published.version, published.attempt, published.through,
              figures.was_staged_early.value ? kFitOfEarlyRows : figures.fit};
    }
    bool operator==(const Name&) const = default;
  };

  struct Entry {
    Name name;
    std::optional<Remembered> rest;  // Only the root keeps it.
    factors::Rows rows;
    Bytes old_periods;  // See OldPeriods::remember().
  };

  // While the disk has no room, the files are removed.
  ModelLog(Env& env, std::function<bool()> disk_has_room);

  // The files of the last boot stay until a version of this one is published.
  void start();

  // Never waits. It replaces an entry that is not being written yet.
  void add(Entry entry);

  // Waits until all that was added is written or has failed to be, or until `deadline`. Returns
  // whether it is.
  bool await_written(Time deadline);

  // The entry of a published version, unless it or one before it is missing or damaged.
  std::optional<Entry> find(const Name& name);

  // Those that find() would find, from this version on.
  std::vector<Name> names_from(Version first);

 private:
  void sync_soon();
  uint64_t read_files(absl::FunctionRef<bool(BytesView file)> is_done);
  void write(const Entry& entry);
  void remove_before(uint64_t file);

  Env& env_;
  const std::function<bool()> disk_has_room_;
  const std::unique_ptr<Signal> added_;
  std::optional<Entry> next_;
  const std::unique_ptr<Signal> rested_;
  bool writing_ = false;

  uint64_t number_ = 0;         // Of the newest file.
  std::shared_ptr<File> file_;  // Null if the next entry must begin another.
  uint64_t bytes_ = 0;
  uint64_t first_bytes_ = 0;              // Of its first entry, which has all the rows.
  std::optional<Version> first_version_;  // Of that entry, while older files remain.
  uint64_t has_published_ = 0;  // The newest file that is known to have a published version.
  Time overlap_ends_ = kNever;  // The file before the newest stays until then.
  factors::Rows written_;
  std::vector<std::shared_ptr<File>> unsynced_;
};

}  // namespace tidecp::engine
