#pragma once

#include <deque>

#include "tools/ingest/trail.h"

namespace tidecp::ingest {

// Finds where a log repeats a stretch of its own recent records, as when its shipper has sent them
// twice. The stretch must hold one of the log's landmarks that spans two times.
class Replays {
 public:
  // `records` come next. If they lie in a replay that had not shown yet, returns how many of the
  // records just above them do too.
  std::optional<uint64_t> spot(Records records, const Trail& trail);

  // Takes each of the log's records, and returns whether it lies in a replay.
  bool add(const Record& record, uint64_t above);

 private:
  std::deque<uint32_t> marks_;  // Of the latest records.
  uint64_t records_ = 0;
  int64_t distance_ = 0;  // From a replayed record to its original, or 0.
};

}  // namespace tidecp::ingest
