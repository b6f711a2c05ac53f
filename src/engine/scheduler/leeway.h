#pragma once

#include <optional>

#include "base/types.h"

namespace tidecp::engine {

// How many entries may be admitted while a version waits for a refresh. That version must cover
// them too, so too many would close the gate again. It reads no clock.
class Leeway {
 public:
  struct Situation {
    Time now;
    bool is_held = false;  // The gate is closed, and a job is under way to open it.
    Version version = 0;   // The next.
    uint64_t pending_entries = 0;
    uint64_t nonzeros = 0;
    uint64_t version_entries = 0;
    uint64_t gate_entries = 0;  // About so many close a gate that has just opened.
  };

  // The most entries that may await the version, or nothing if it has not been held for long.
  std::optional<uint64_t> most_pending(const Situation& now);

 private:
  uint64_t allowance(const Situation& now) const;

  Version version_ = 0;
  std::optional<Time> held_since_;          // The first time, for that version.
  std::optional<uint64_t> pending_before_;  // When the present hold began.
  int overtaken_ = 0;                       // Its earlier holds during which entries came.
};

}  // namespace tidecp::engine
