#pragma once

#include <algorithm>
#include <deque>
#include <set>
#include <string>

#include "base/types.h"

namespace tidecp::ledger {

// The producers whose ranges changed in the last versions, so that a reader can bring the coverage
// of one version up to that of another.
struct Senders {
  static constexpr size_t kMostNotes = 1 << 15;

  std::deque<std::pair<Version, std::string>> notes;
  Version complete_after = 0;

  // Versions must not descend.
  void note(Version version, const std::string& producer) {
    if (!notes.empty() && notes.back().first == version && notes.back().second == producer) return;
    notes.emplace_back(version, producer);
    if (notes.size() <= kMostNotes) return;
    complete_after = notes.front().first;
    notes.pop_front();
  }

  // Adds those of the versions after `known` and up to `version`, or returns false if some are
  // lost.
  bool add_to(std::set<std::string>& producers, Version known, Version version) const {
    if (known < complete_after) return false;
    auto one = std::ranges::upper_bound(notes, known, {}, &decltype(notes)::value_type::first);
    for (; one != notes.end() && one->first <= version; ++one) producers.insert(one->second);
    return true;
  }
};

}  // namespace tidecp::ledger
