#pragma once

#include <map>
#include <mutex>
#include <set>

#include "tools/ingest/send/destination.h"
#include "tools/ingest/send/plan.h"
#include "tools/ingest/send/report.h"
#include "tools/parsers/departed.h"

namespace tidecp::ingest {

// Lets runs that have two routers' logs of the same flows go one after the other, so that the later
// one finds the roster of the earlier. Each run takes the next of a ring of cursors with no rows,
// which orders them, and writes its first flows there. See
// journal/bugs/copies_in_separate_runs_count_twice.md. Borrows what it is given. Thread-safe.
class Turns {
 public:
  using Starts = std::span<const parsers::Start>;

  Turns(Destination& destination, const Plan& plan, Report& report)
      : destination_(destination), plan_(plan), report_(report) {}

  // Returns once no earlier run is sending copies of these, the first flows of the log of that
  // name.
  void await(uint32_t name, Starts starts, std::string_view header);

  // The logs of this run that have that header, or all of them, are sent or have failed.
  void end(std::optional<std::string_view> header = {});

 private:
  struct Turn;
  struct Ring;

  Ring list(std::string_view header);
  std::optional<uint64_t> take(uint32_t name, Starts starts, std::string_view header, Ring& ring);
  Slot put(const Slot& slot, const Turn& turn);

  Destination& destination_;
  const Plan& plan_;
  Report& report_;
  std::mutex mutex_;
  std::map<std::string, std::vector<Slot>, std::less<>> own_;  // By header.
  std::set<uint32_t> own_names_;
};

}  // namespace tidecp::ingest
