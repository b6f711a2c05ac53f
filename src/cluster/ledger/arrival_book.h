#pragma once

#include <map>
#include <optional>
#include <utility>

#include "cluster/ledger/book.h"
#include "tensor/columns/times.h"

namespace tidecp::ledger {

// The cluster stores these bins, at that time by the nodes' clocks. Times are in seconds.
struct NoteBins {
  int64_t clock = 0;
  std::map<uint64_t, bool> has_traffic;  // By the bin's time. The others have only stray cells.
  bool were_live = false;                // Each came at its own time, and not at `clock`.
};

// The operator's word that the bins before this time need not wait at a gap. It replaces the last.
struct Expire {
  uint64_t before = 0;
};

// The book of when each stored bin first arrived, which decides when it may expire across a gap.
struct ArrivalBook {
  static constexpr Section kSection{.name = "arrivals", .level = kLevel8};

  struct Bin {
    int64_t arrived_at = 0;
    bool has_traffic = false;

    // Whether it came while the clocks had its time within a span of that length.
    bool came_within(uint64_t time, uint64_t seconds) const {
      return std::cmp_less(arrived_at, time + seconds);
    }
  };

  std::map<uint64_t, Bin> bins;
  uint64_t released_before = 0;

  void apply(const Entry& entry, const NoteBins& note);
  void apply(const Entry& /*entry*/, const Expire& expire) { released_before = expire.before; }

  // Whether the book already says as much of that bin.
  bool knows(uint64_t time, bool has_traffic) const;

  // The first bin of those times that the book lacks, and that is neither before `start` nor
  // released.
  std::optional<uint64_t> first_new_bin(tensor::Times times, uint64_t start, uint64_t width) const;

  void add(const NoteBins& note);

  // Release 0.8.0 took some bins of a few cells for traffic, so the root counts them all again.
  void forget_traffic();

  // Gives a restore's bins this time. Returns whether any lacked one.
  bool date_restored(int64_t clock);

  // A backup's bins are dated anew by the next note, unless they were of a feed that is dated now.
  void note_restore(uint64_t stored_seconds);

  Flaw flaw(const State& /*state*/) const { return {}; }
};

}  // namespace tidecp::ledger
