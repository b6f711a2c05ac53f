#pragma once

#include <map>
#include <mutex>

#include "tools/ingest/destination.h"
#include "tools/ingest/plan.h"
#include "tools/parsers/counted.h"

namespace tidecp::ingest {

// Keeps in the cluster the counted connections that a log's cursor has no room for. Those of one
// kind, day, header and site share their Pages. Borrows what it is given. Thread-safe.
class Shelf {
 public:
  using Counted = parsers::Counted;

  Shelf(Destination& destination, const Plan& plan) : destination_(destination), plan_(plan) {}

  parsers::CountedList look_up(Counted::Kind kind, int64_t day, std::string_view header);

  // Their flows must be stored.
  void store(Counted::Kind kind, std::span<const Counted> list, int64_t log_start,
             std::string_view header);

  // The next look_up() sees the pages as they are then.
  void forget();

 private:
  std::string prefix_of(Counted::Kind kind, int64_t day, std::string_view header) const;
  bool merge(const std::string& prefix, int64_t day, std::span<const Counted> list,
             int64_t expired);

  Destination& destination_;
  const Plan& plan_;
  std::mutex mutex_;
  std::map<std::string, parsers::CountedList> lists_;  // By prefix.
};

}  // namespace tidecp::ingest
