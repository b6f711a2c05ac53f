#pragma once

#include <optional>

#include "findings/patterns/pattern.h"

namespace tidecp::patterns {

// The periods that one search reads, by their starts. The root decides.
struct Agenda {
  bool starts_anew = false;        // The workers forget all that they have learnt,
  std::vector<uint64_t> relearnt;  // and learn these again, which have been judged before.
  std::vector<uint64_t> closing;   // These are judged and learnt,
  std::vector<uint64_t> open;      // and these only judged.
  bool judges_again = false;       // `closing` begins with periods that have been judged before.

  struct Situation {
    std::map<uint64_t, uint64_t> cells;  // Of the whole tensor, by period.
    Progress listed;                     // That of the listed patterns.
    std::optional<uint64_t> learnt;      // The workers' newest period.
    uint64_t known_good = 0;             // As in Progress.
    uint64_t period_seconds = 0;
  };

  static Agenda of(const Situation& now);

  // The progress once this has been done.
  Progress outcome(const Situation& now) const;
};

}  // namespace tidecp::patterns
