#pragma once

#include <deque>

#include "tools/ingest/send/cursor.h"

namespace tidecp::ingest {

// The flows of some records of one log.
struct Batch {
  // Where a batch that is too large may be split.
  struct Stop {
    size_t entries = 0;
    Place place;
  };

  // A record that may yet turn out to be another log's.
  struct Row {
    uint64_t hash = 0;
    uint64_t line = 0;
    uint64_t seconds = 0;
    uint32_t entries = 0;  // Those of the batch above it.
  };

  tensor::Entries entries;
  std::vector<Stop> stops;
  std::deque<Row> rows;     // Its last records.
  std::deque<Row> settled;  // Those above them, which only a rival's cursor can still change.
  Cursor cursor;            // Below its last record.

  // Another log that may have these rows next. Its cursor is stored again first, so that either
  // this batch or that log's next one meets a conflict, and its run looks again.
  std::optional<Slot> fence;

  bool has_flow(size_t row) const { return entries_above(row) < entries_above(row + 1); }

  // Drops the flows of the rows from `first` up to `end`, and returns how many. All its rows
  // are then settled.
  size_t leave_out(size_t first, size_t end);

  // Makes its last `count` records its rows, as far as it remembers them.
  void unsettle(size_t count);

  // Not for a generic tensor.
  void make_unsure(size_t row);

  // The records from stop `from` up to stop `to`. Stop 0 is the start, and the last is the end.
  Batch part(size_t from, size_t to) const;

 private:
  size_t entries_above(size_t row) const {
    return row < rows.size() ? rows[row].entries : entries.size();
  }
};

}  // namespace tidecp::ingest
