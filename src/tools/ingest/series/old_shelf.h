#pragma once

#include <map>
#include <mutex>

#include "tools/ingest/send/destination.h"
#include "tools/ingest/send/plan.h"
#include "tools/parsers/counted_late.h"

namespace tidecp::ingest {

// Reads the list of connections that release 0.7.0 counted by a later record, since they were open
// at the start of a feed's first log. An earlier log must not count their beginnings. Borrows what
// it is given. Thread-safe.
class OldShelf {
 public:
  OldShelf(Destination& destination, const Plan& plan) : destination_(destination), plan_(plan) {}

  // The connections that may have begun on a day, in the logs with that header.
  std::shared_ptr<const parsers::CountedLate> look_up(int64_t day, std::string_view header);

 private:
  void read(uint32_t reading, int64_t day, parsers::CountedLate& counted);

  Destination& destination_;
  const Plan& plan_;
  std::mutex mutex_;
  std::map<std::pair<uint32_t, int64_t>, std::shared_ptr<const parsers::CountedLate>> days_;
};

}  // namespace tidecp::ingest
