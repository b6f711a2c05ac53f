#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "tools/parsers/reader.h"

namespace tidecp::ingest {

// One row of a log, as its bytes. Headers, comments and torn lines are no records.
struct Record {
  uint64_t key = 0;  // These two are as in its Fingerprint.
  uint64_t hash = 0;
  uint64_t line = 0;
  uint64_t seconds = 0;  // The row's time, or 0 if it has none.

  std::string text;  // The last field, or for the check against 0.5.0's receipts, the whole row.
  std::shared_ptr<const std::string> header;  // Set only on the first record below a header.
  std::optional<parsers::Flow> flow;          // Unset if the row is left out.
  const std::string* unmapped = nullptr;      // As in the reader's record.
  uint64_t digest = 0;  // The flow's part of a cursor's digest, unless unsure.

  // The same for an unsure flow that is no stand-in. Release 0.7.0 counted those in a feed's first
  // log.
  uint64_t unsure_digest = 0;

  // The same for the entry that release 0.5.0 is supposed to have made of it, if it keeps its row.
  std::optional<uint64_t> old_digest;

  bool is_unended = false;       // Its line has no ending, and so may have been cut short.
  bool may_lack_fields = false;  // It is also a message, which reads as a row without its last.
  bool may_be_half = false;      // It is a table's row on line 1, so it may end a split line.
  bool may_be_known = false;     // The cluster has a log that begins with such a record.
  bool may_be_landmark = false;  // It has one with a landmark that begins so.
  bool begins_old_log = false;   // Release 0.5.0 sent a log that begins here.
  bool was_sent_before = false;  // Release 0.5.0 sent its flow.

  explicit Record(const parsers::Fingerprint& row = parsers::Fingerprint(""));

  bool begins_log() const { return header || begins_old_log; }
  bool counts() const { return flow && flow->standing == parsers::Standing::kCounts; }

  // A stand-in depends on where the reader has paused, so no log is known by it.
  bool has_firm_flow() const { return flow && flow->standing != parsers::Standing::kStandIn; }

  uint32_t mark() const { return static_cast<uint32_t>(hash); }

  static constexpr uint32_t kCutAnywhere = UINT32_MAX;

  // What `cut` is for this record in a Cursor.
  uint32_t cut() const;

  // The hash that it had when its line was cut as `cut` says.
  uint64_t hash_if(uint32_t cut) const;
};

// Records that follow one another.
using Records = std::span<const Record>;

// The sum over a cell's modes from which a receipt's digest is made.
uint64_t name_of(std::span<const Key> cell);

// Those of `records` that lie above the next header, and at most `limit` of them.
Records within_log(Records records, size_t limit);

// Whether the records have two different times. Equal flows of one second are common, so only such
// a run of them is unlikely to come again by chance.
bool spans_times(Records records);

}  // namespace tidecp::ingest
