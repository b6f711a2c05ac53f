#pragma once

#include <set>

#include "tools/ingest/catalog.h"
#include "tools/ingest/chains.h"
#include "tools/ingest/neighbours.h"
#include "tools/ingest/roster.h"

namespace tidecp::ingest {

// Finds among the sensor's cursors the log that some log goes on from, when this run lacks it: it
// came through another pipe, or its file is gone or was not given. Borrows what it is given.
// Thread-safe.
class Forerunners {
 public:
  Forerunners(Catalog& catalog, const Neighbours& neighbours, Roster& roster, const Plan& plan)
      : catalog_(catalog), neighbours_(neighbours), roster_(roster), plan_(plan) {}

  // Nothing if a log that begins so is the start of its feed.
  std::optional<parsers::Prelude> prelude_of(const parsers::Span& start, std::string_view header);

  // Those logs of a chain that were sent without the others, which have come since. It gives none
  // where the cursors leave any doubt.
  std::set<const LogFile*> sent_ahead(const Chain& chain);

  // The next call sees the cursors as they are then.
  void forget();

 private:
  // The cursors under one reading, of the logs that begin in some hours.
  struct Known {
    std::map<uint32_t, Cursor> by_name;
    bool has_old = false;  // Release 0.6.0 stored some, so they have no extent.
  };

  Known list(uint64_t from_hour, uint64_t to_hour, uint32_t reading);
  bool is_alike(const Cursor& cursor, uint32_t reading) const;
  bool is_absent(const Cursor& cursor) const;
  std::optional<parsers::Prelude> choose(const Known& known, const parsers::Span& start) const;
  int64_t named_since(const Known& known, const parsers::Span& start, uint32_t reading);
  bool follows_old_log(uint64_t seconds, uint32_t reading);

  Catalog& catalog_;
  const Neighbours& neighbours_;
  Roster& roster_;
  const Plan& plan_;
  std::mutex mutex_;
  std::map<std::pair<uint64_t, uint64_t>, std::vector<Cursor>> listed_;  // By their hours.
};

}  // namespace tidecp::ingest
