#pragma once

#include <optional>

#include "cluster/ledger/book.h"

namespace tidecp::ledger {

// Voids every offer that is not admitted yet, so that its batches can be refused for certain. Until
// that version is published or that attempt ends, a writer's queue holds at most so many entries.
struct TurnAway {
  AttemptNumber attempt = 0;
  Version version = 0;
  uint64_t queue_entries = 0;
};

// The book of the offers that would have had to wait for a long refresh.
struct Overload {
  static constexpr Section kSection{.name = "overload", .level = kLevel7};

  TurnAway last;
  uint64_t oldest_era = 0;  // Offers with an older receipt are void.

  void apply(const Entry& entry, const TurnAway& turn_away) {
    last = turn_away;
    oldest_era = entry.index;
  }

  // What the last record allows, while it holds.
  std::optional<uint64_t> queue_entries(const State& state) const;

  Flaw flaw(const State& /*state*/) const { return ""; }
};

}  // namespace tidecp::ledger
