#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "tools/parsers/sighting.h"

namespace tidecp::parsers {

// A connection that one log has counted, for a log that has another of its records and is read
// without that one. The bytes of such a record would not show it.
struct Counted {
  enum class Kind : uint8_t {
    kLasting,  // It may go on in a later log, and has no flags, or is of a firewall that logs only
               // some beginnings.
    kEnded,    // A firewall's later event was counted, and an earlier log may have the first.
  };

  // One log gives at most so many of a kind. One more stands for the rest. Its key is below
  // kLeastKey, and is the Past::stretch() of the logs that it does not concern, or 0.
  static constexpr size_t kMaxInLog = 1 << 15;
  static constexpr uint64_t kLeastKey = uint64_t{1} << 32;

  static constexpr int64_t kDay = 86400 * kSecond;

  static uint64_t key_of(uint64_t hash) { return hash >> 16 | kLeastKey; }

  uint64_t key = 0;
  bool client_is_first = false;
  int64_t from = 0;  // That other record starts between these two.
  int64_t until = 0;

  bool covers(int64_t start) const { return from <= start && start <= until; }
  friend auto operator<=>(const Counted&, const Counted&) = default;
};

// Keeps to kMaxInLog.
inline void append(std::vector<Counted>& list, const Counted& counted, uint32_t stretch) {
  if (list.size() <= Counted::kMaxInLog) list.push_back(counted);
  if (list.size() <= Counted::kMaxInLog) return;
  list.back() = {stretch, false, std::min(list.back().from, counted.from),
                 std::max(list.back().until, counted.until)};
}

// In order of key.
using CountedList = std::shared_ptr<const std::vector<Counted>>;

}  // namespace tidecp::parsers
