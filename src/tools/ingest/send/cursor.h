#pragma once

#include <vector>

#include "tools/ingest/send/destination.h"
#include "tools/ingest/send/trail.h"

namespace tidecp::ingest {

// The first records of a log, by which it is known: down to the eighth that differs from those
// above it, or to the 32nd in a log that repeats a few lines.
struct Opening {
  static constexpr size_t kVaried = 8;
  static constexpr size_t kMaxSize = 32;

  std::vector<uint32_t> marks;  // A short hash of each record.

  size_t size() const { return marks.size(); }
  size_t distinct() const;
  bool is_full() const { return size() == kMaxSize || distinct() == kVaried; }
  bool has_repeats() const { return distinct() < size(); }

  // Whether no other run of records is likely to equal it.
  bool is_telling() const { return is_full() && distinct() > 1; }

  // Whether one of the two is the start of the other.
  bool agrees_with(const Opening& other) const;

  // How many of `records` it begins with, down to the next header.
  size_t shared_with(Records records) const;

  friend bool operator==(const Opening&, const Opening&) = default;
};

// How far into a log some record lies, and what lies above it.
struct Place {
  uint64_t records = 0;
  uint64_t hash = 0;    // Of those records, in order.
  uint64_t digest = 0;  // Of their flows that count, as in a receipt.

  // If the last record had no line end, one more than the length of its last field. Otherwise 0.
  // A message may lack more, so with Record::kCutAnywhere any record stands in its place.
  uint32_t cut = 0;

  void add(const Record& record);

  // Whether this place, with `next` added, is `target`, whose last line may have been cut short.
  bool reaches(const Place& target, const Record& next) const;
};

// Which logs a cursor can stand for. Each field is a hash, or 0 for none.
struct Scope {
  uint64_t site = 0;
  uint64_t path = 0;    // For --by-name.
  uint64_t series = 0;  // For --by-name, the live log's path, if rotation may change this one.

  friend bool operator==(const Scope&, const Scope&) = default;
};

// Where a log lies in its feed, for a later log that is sent without it. A stored format.
struct Extent {
  uint32_t name = 0;     // As Span::name() gives it, or 0 if its rows bear on no others.
  uint32_t follows = 0;  // The name of the log before it, or 0.
  int64_t first = 0;     // These three are as in a Span.
  int64_t last = 0;
  int64_t last_end = 0;
  bool has_midway = false;  // Release 0.7.0 left some of its connections to an earlier log.
  parsers::Prelude prelude;

  static Extent of(const parsers::Reader& reader);
};

// Where a piece went on from the end of the log that it lay in: its own place there, and the hash
// of the other's. A stored format.
struct Fork {
  uint64_t own_records = 0;
  uint64_t own_hash = 0;
  uint64_t other_hash = 0;
};

// What the cluster keeps of a log with each batch. Its fields are a stored format.
struct Cursor {
  Place place;  // The cluster has the flows of all the records above it.
  Opening opening;
  Opening first_flows;  // Of up to 8 records that have flows, which a filter or a repair keeps.
  Scope scope;
  uint32_t reading = 0;  // A hash of the flags and the header under which the rows were read.

  // The first run of records that was not sent, since it equals all of a short log, or is the
  // unproven top of a generic piece.
  uint64_t doubted_from = 0;
  uint32_t doubted = 0;

  // Release 0.6.0 neither writes nor reads these last fields, so they have left the format's
  // number.
  std::optional<Extent> extent;
  Trail trail;
  Retained retained;  // Its start is the latest that a run has met, and the other is the first.

  // Records above `place` that release 0.7.0 left to a later run.
  std::vector<uint64_t> owed;

  // Release 0.7.0 ignores these last ones in the same way. The log is a piece of others that have
  // these times, so its rows of such a time are unsure unless they are proven.
  std::optional<TimeSpan> doubt;
  std::optional<Fork> fork;

  // The times of the logs amid which it begins. Its opening then marks no join, and a log that has
  // its first rows may have theirs above.
  std::optional<TimeSpan> begins_amid;

  void add(const Record& record);

  // Those of its own records, and of the logs amid which it begins.
  TimeSpan times() const { return begins_amid.value_or(trail.times()).with(trail.times()); }

  // How many of `records` its log begins with, as far as the opening shows, whatever headers
  // lie among them.
  size_t shared_with(Records records) const;

  std::string encode() const;  // With as many of the landmarks as there is room for.
  static Cursor decode(std::string_view text);  // Throws kCorrupt.
};

// What a Cursor's `reading` is.
uint32_t reading_of(std::string_view flags, std::string_view header);

}  // namespace tidecp::ingest
