#pragma once

#include <algorithm>
#include <map>

#include "tools/parsers/departed.h"

namespace tidecp::parsers {

// Connections that release 0.7.0 counted by a later record than their first.
class CountedLate {
 public:
  static constexpr int64_t kDay = 86400 * kSecond;

  // It began between these times. A key that no session has stands for any that had no room.
  void add(uint64_t key, int64_t from, int64_t until) {
    periods_.insert({key < kLeastKey ? 0 : key, {from, until}});
  }

  Copy find(uint64_t session, int64_t start) const {
    if (covers(session >> 16 | kLeastKey, start)) return Copy::kYes;
    return covers(0, start) ? Copy::kPerhaps : Copy::kNo;
  }

 private:
  static constexpr uint64_t kLeastKey = uint64_t{1} << 32;

  bool covers(uint64_t key, int64_t start) const {
    const auto [first, end] = periods_.equal_range(key);
    return std::any_of(first, end, [&](const auto& it) {
      return it.second.first <= start && start <= it.second.second;
    });
  }

  std::multimap<uint64_t, std::pair<int64_t, int64_t>> periods_;
};

}  // namespace tidecp::parsers
