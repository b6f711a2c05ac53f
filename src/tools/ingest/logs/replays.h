#pragma once

#include <bitset>

#include "tools/ingest/send/trail.h"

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
  uint32_t mark_above(uint64_t by) const;
  bool may_be_landmark(uint32_t mark, const Trail& trail);

  std::vector<uint32_t> marks_;  // Of the latest records, as a ring.
  uint64_t added_ = 0;
  std::bitset<1024> landmarks_;  // By their marks. A trail gains one only at its end.
  uint64_t last_landmark_ = 0;
  uint64_t records_ = 0;
  uint64_t distance_ = 0;  // From a replayed record to its original, or 0.
};

}  // namespace tidecp::ingest
