#pragma once

#include <absl/functional/function_ref.h>

#include "tools/ingest/read/scanner.h"
#include "tools/ingest/send/cursor.h"
#include "tools/ingest/watch/seams.h"

namespace tidecp::ingest {

// A file of this run, as it was at the last look, with what it needs from those around it.
struct LogFile {
  Watched file;
  Edges edges;

  // Its first records, or none. They have no flows to rely on.
  std::vector<Record> first_records;
  Opening opening;
  bool has_past = false;  // Those records may bear on the rows of a later file.

  // Brings the three fields above up to date.
  void glance(const parsers::Options& options);

  // These two are from samples of its lines, as of the last measure().
  parsers::Span span;
  std::string header;  // That of its first records.
  void measure(const parsers::Options& options);

  parsers::Span timeline;  // The same as `span`, by the clock that Series::arrange() has chosen.

  // For syslog whose dates name no year.
  struct Dates {
    std::optional<parsers::LogDate> before;  // What they go on from.
    std::optional<parsers::LogDate> last;    // This and the next two are as of measure_dates().
    uint64_t first_seconds = 0;
    uint64_t last_seconds = 0;
    bool is_settled = false;  // `before` will not change, or the log has no such dates.
    bool is_in_doubt = false;
    std::optional<Stamp> measured_at;
  } dates;
  void measure_dates(const parsers::Options& options);

  // Makes `input`, which reads this file, end where the file did.
  void bound(Input& input) const;

  Scanner::Setup setup() const;

  // Hands its records to `visit` until that returns false, and says nothing of any fault. With
  // `reads_on` it includes those that were written since the last look. Returns its past.
  std::shared_ptr<parsers::Past> scan(const parsers::Options& options, bool reads_on,
                                      absl::FunctionRef<bool(const Record&)> visit,
                                      std::shared_ptr<parsers::Past> past = nullptr) const;

  // The hashes of a Scope, for --by-name. `part` counts the headers above a log.
  uint64_t path_hash(uint64_t part) const;
  uint64_t series_hash(uint64_t part) const;
};

// Whether both their names and their times show that `file` was rotated before `next`.
bool is_rotated_before(const Watched& file, const Watched& next);

}  // namespace tidecp::ingest
