#pragma once

#include "cluster/ledger/batch_book.h"
#include "cluster/ledger/cursor.h"
#include "cluster/ledger/packed_map.h"
#include "cluster/ledger/versions.h"

namespace tidecp::ledger {

// All that is known of one producer with a cursor. Its batches have consecutive numbers.
struct Cursor {
  // A batch takes a cursor back to kStored from any stage.
  enum class Stage : uint8_t {
    kStored,   // Some row may be stored. It goes on when the window starts after the time `due`.
    kExpired,  // None is. It goes on when the version `due` has expired, so waiters have seen it.
    kAbsent,  // Versions from `due` on leave it out. It is deleted when no earlier one is retained.
  };

  // From `version` on, the batches before `next_seq` are covered.
  struct Step {
    Version version = 0;
    uint64_t next_seq = 0;
  };

  std::string value;
  uint64_t time = 0;
  bool keep = false;
  bool has_rows = false;
  uint64_t last_time = 0;  // Of its rows, or `time` while it has none.

  Account account;          // Of all its batches.
  Admission last;           // Only this batch can be resent.
  std::vector<Step> steps;  // Those that the retained versions and the next one need, ascending.

  Stage stage = Stage::kStored;
  uint64_t due = 0;
  Version absent_from = 0;  // These versions leave it out, and those from the second on do not.
  Version absent_until = 0;

  bool has(uint64_t seq) const { return account.first <= seq && seq <= account.last; }
  bool can_be_forgotten() const { return !keep && (has_rows || time != 0); }
  SeqRanges ranges_in(Version version) const;
};

// The book of the producers that have a cursor. It follows what is stored: a producer goes once its
// rows have expired, and there is no limit on their number. See journal/forgetting.md.
struct CursorBook {
  static constexpr Section kSection{"cursors"};

  PackedMap cursors;  // By producer.
  PackedMap by_time;  // The keys are a time and a producer, and the values serials.
  PackedMap by_due;   // The keys are a stage, its `due` and a producer.
  Senders senders;
  uint64_t count = 0;      // Of all their batches ever. Its value after a creation is the serial.
  uint64_t first_seq = 0;  // The count when one was last deleted.
  Version forgotten_through = 0;  // No later version was the first to cover a batch of those.

  size_t bytes() const { return cursors.bytes() + by_time.bytes() + by_due.bytes(); }
  size_t warm_bytes() const {
    return cursors.warm_bytes() + by_time.warm_bytes() + by_due.warm_bytes();
  }

  std::optional<Cursor> find(std::string_view producer) const;
  CursorPage list(const CursorQuery& query, const Policy& policy = kPolicy) const;

  // The move must continue from the producer's cursor, if that exists.
  void admit(const VersionBook& versions, const BatchStub& batch, const CursorMove& move);

  // Call it as each version is published, with the first time that it stores.
  void forget(const VersionBook& versions, uint64_t stored_from, const Policy& policy = kPolicy);

  Flaw flaw(const State& state) const;

 private:
  std::vector<std::string> due_before(Cursor::Stage stage, uint64_t end, size_t most) const;
  void set_stage(const std::string& producer, Cursor& cursor, Cursor::Stage stage, uint64_t due);
};

}  // namespace tidecp::ledger
