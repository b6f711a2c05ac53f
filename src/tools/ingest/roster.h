#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <mutex>

#include "tools/ingest/cursor.h"
#include "tools/ingest/plan.h"

namespace tidecp::ingest {

// Names in the cluster all the connections that were open at the end of a log. So a later log that
// is sent alone can tell which of those that it meets midway have yet to count. The names of one
// day, reading and site are only added to, and lie in pages as the shelf's do. See
// journal/roster.md. Borrows what it is given. Thread-safe.
class Roster {
 public:
  Roster(Destination& destination, const Plan& plan) : destination_(destination), plan_(plan) {}

  // Whether a log that ended in that day since 1970 has given the name.
  bool has(uint64_t name, int64_t day, uint32_t reading);

  // Whether it has all the names of a log that reaches so far.
  bool has_all_of(const Extent& log, uint32_t reading);

  // Their flows must be stored. It stores none if the day has no room for all.
  void store(std::vector<uint64_t> names, const Extent& log, uint32_t reading);

  // The next call sees the pages as they are then.
  void forget();

 private:
  std::string prefix_of(int64_t day, uint32_t reading) const;
  bool append(std::span<const uint64_t> names, int64_t day, uint32_t reading);

  Destination& destination_;
  const Plan& plan_;
  std::mutex mutex_;
  std::map<std::pair<int64_t, uint32_t>, absl::flat_hash_set<uint64_t>> days_;
};

}  // namespace tidecp::ingest
