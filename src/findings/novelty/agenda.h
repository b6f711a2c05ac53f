#pragma once

#include <optional>
#include <set>

#include "findings/patterns/pattern.h"

namespace tidecp::patterns {

// The periods that one search reads, by their starts. The root decides.
struct Agenda {
  bool starts_anew = false;        // The workers forget all that they have learnt,
  uint32_t settling_ticks = 0;     // and take the fibres of so many periods for usual.
  std::vector<uint64_t> relearnt;  // These are only learnt.
  std::vector<uint64_t> late;      // Of these, only the fibres that have come since are judged.
  std::vector<uint64_t> closing;   // These are judged and learnt,
  std::vector<uint64_t> open;      // and these only judged.

  std::optional<uint64_t> judges_again_from;  // The patterns that began then or later are void.
  bool puts_off = false;                      // A later search has to read all again.
  Progress progress;                          // Once this has been done.

  struct Situation {
    std::map<uint64_t, uint64_t> cells;  // Of the whole tensor, by period.
    std::set<uint64_t> changed;          // The periods that have had rows since they were read.
    Progress listed;                     // That of the listed patterns.
    std::optional<uint64_t> learnt;      // The workers' newest period.
    uint64_t known_good = 0;             // As in Progress.
    uint64_t period_seconds = 0;
    uint64_t window_start = 0;
    int64_t clock = INT32_MAX;
    bool may_read_again = true;  // There is time to read a large tensor again, for late rows.
    bool is_hurried = false;     // There is none even for a small one.
    uint64_t newest_listed = 0;  // The last period of any listed pattern.
  };

  static Agenda of(const Situation& now);

  // The oldest of the periods whose patterns are listed. Only those with cells count, so that no
  // leap of the dates ends a pattern.
  uint64_t first_listed() const;
};

}  // namespace tidecp::patterns
