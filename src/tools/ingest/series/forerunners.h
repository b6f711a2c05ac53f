#pragma once

#include <set>

#include "tools/ingest/send/catalog.h"
#include "tools/ingest/series/chains.h"
#include "tools/ingest/series/neighbours.h"
#include "tools/ingest/series/roster.h"

namespace tidecp::ingest {

// Tells a log what the cluster knows of the other logs of its feed, when this run lacks them: they
// came through another pipe, or their files are gone or were not given. Borrows what it is given.
// Thread-safe.
class Forerunners {
 public:
  Forerunners(Catalog& catalog, const Neighbours& neighbours, Roster& roster, const Plan& plan)
      : catalog_(catalog), neighbours_(neighbours), roster_(roster), plan_(plan) {}

  // What they have left to a log that begins so.
  std::vector<parsers::Handover> recall(const parsers::Span& start, std::string_view header);

  // Whether one within about a day of this end of a session has had a beginning.
  bool has_begins(const parsers::Sighting& end, std::string_view header);

  // Those logs of a chain that were sent without the others, which have come since. It gives none
  // where the cursors leave any doubt.
  std::set<const LogFile*> sent_ahead(const Chain& chain);

  // The next call sees the cursors as they are then.
  void forget();

 private:
  Catalog& catalog_;
  const Neighbours& neighbours_;
  Roster& roster_;
  const Plan& plan_;
  std::mutex mutex_;
  std::map<uint64_t, std::vector<Cursor>> listed_;  // By the hour that they lie around.
};

}  // namespace tidecp::ingest
