#pragma once

#include "tools/ingest/send/catalog.h"

namespace tidecp::ingest {

// Checks records against another log that was sent, from a place in it down to its cursor. They can
// be proven equal only at each of its landmarks, and at its end.
class Echo {
 public:
  enum class Verdict : uint8_t {
    kOpen,
    kEqual,   // All records so far are that log's.
    kEnded,   // They are, and it has no more.
    kParted,  // Some record since the last kEqual is not.
  };

  Echo(SentLog of, Place from) : of_(std::move(of)), place_(from), first_(from.records) { aim(); }

  // No call may follow kEnded or kParted.
  Verdict hear(const Record& record);

  const SentLog& of() const { return of_; }
  const Place& place() const { return place_; }  // In that log.
  uint64_t heard() const { return place_.records - first_; }

  // Of two logs that have the same records, the one with the greater reach has more below them.
  std::pair<uint64_t, uint64_t> reach() const {
    return {of_.cursor.trail.last_seconds, of_.cursor.place.records - place_.records};
  }

 private:
  void aim();

  SentLog of_;
  Place place_;
  uint64_t first_;
  Place target_;
};

}  // namespace tidecp::ingest
