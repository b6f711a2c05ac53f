#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "base/wire.h"
#include "tools/ingest/read/record.h"

namespace tidecp::ingest {

// A run of different records inside a log, by which a piece of that log is known. From there on the
// piece can be checked against the log's cursor. A stored format.
struct Landmark {
  static constexpr size_t kRecords = 8;

  uint64_t records = 0;  // These two are those of the Place above the run.
  uint64_t hash = 0;
  uint32_t mark = 0;  // That of the run's first record.
  uint16_t run = 0;   // A hash of all its marks.
  bool spans_times = false;

  // The seconds by which the log's time goes back here. If it does, the log may be several feeds,
  // one below the other, so that new rows will come just above this run.
  uint64_t setback = 0;

  uint64_t end() const { return records + kRecords; }
  bool begins(Records below) const;

  void write(wire::Writer& writer) const;
  static Landmark read(wire::Reader& reader);
};

// The times of a log's records, in seconds. A stored format.
struct TimeSpan {
  uint64_t first = 0;
  uint64_t usual_last = 0;  // The greatest but for strays, as from a wrong clock.
  uint64_t last = 0;

  // Whether a record of this time, which is 0 for none, may well be one of them.
  bool spans(uint64_t seconds) const {
    return seconds == 0 || seconds == last || (first <= seconds && seconds <= usual_last);
  }

  TimeSpan with(const TimeSpan& other) const {
    return {std::min(first, other.first), std::max(usual_last, other.usual_last),
            std::max(last, other.last)};
  }
};

// What a cursor knows of the inside of its log. A stored format.
struct Trail {
  static constexpr size_t kMaxLandmarks = 16;

  std::vector<Landmark> landmarks;  // From the top down.
  uint64_t first_seconds = 0;       // The least and the greatest time of the records.
  uint64_t last_seconds = 0;
  uint64_t steady_seconds = 0;  // The greatest but for a few that lie far beyond the rest.

  // The records down to the last that another log had sent. A feed that loses its top in the steps
  // in which it grew will one day begin there, so that place keeps a landmark.
  uint64_t inherited = 0;

  // A setback that has too few records below it for a landmark, and is known by the first alone.
  std::optional<Landmark> last_setback;

  TimeSpan times() const {
    return {first_seconds, std::min(last_seconds, steady_seconds + 60), last_seconds};
  }

  // How many of the log's records a piece can have above the landmark, if that is its first.
  uint64_t lead_of(const Landmark& landmark) const;
  uint64_t longest_lead() const;

  // The one below so many records, if the time goes back there.
  std::optional<Landmark> setback_at(uint64_t records) const;

  // Drops the landmarks that reach below so many records.
  void cut(uint64_t records);

  // Drops the landmark that is missed least. The last one goes last.
  void thin();
};

// Lays a trail along the records of a log.
class TrailMaker {
 public:
  // The record lies below `records` others, which have that hash. With no trail it is only noted.
  void add(const Record& record, uint64_t records, uint64_t hash, Trail* trail);

  // Makes a landmark of the last records.
  void mark_end(Trail& trail) const;

 private:
  struct Seen {
    uint64_t records = 0;
    uint64_t hash = 0;
    uint64_t seconds = 0;
    uint32_t mark = 0;
  };

  const Seen& of_run(size_t i) const {
    return seen_[(count_ - Landmark::kRecords + i) % seen_.size()];
  }
  uint64_t steady_seconds() const;
  uint64_t setback() const;
  void mark(Trail& trail, uint64_t setback) const;

  std::array<Seen, 2 * Landmark::kRecords> seen_;
  std::array<uint64_t, Landmark::kRecords> latest_{};  // The greatest times, in rising order.
  uint64_t count_ = 0;
  uint64_t least_setback_ = 1;  // The trail would not keep a smaller one.
};

}  // namespace tidecp::ingest
