#pragma once

#include <map>
#include <optional>

#include "base/key.h"
#include "cluster/ledger/book.h"

namespace tidecp::ledger {

// Keeps only this many of the newest time bins, or everything if it is 0.
struct Retain {
  uint64_t bins = 0;
};

// Whether a retention of so many bins keeps more than another. One of 0 keeps all.
inline bool keeps_more(uint64_t bins, uint64_t other) {
  return other != 0 && (bins == 0 || bins > other);
}

// The book of which times are stored. Where the window starts now is in the latest version.
struct Retention {
  static constexpr Section kSection{"retention"};

  uint64_t bins = 0;

  // Retention has been lengthened, and the window is still that of the shorter one.
  bool window_is_short = false;

  // Where windows began that have been opened, by the first version without each. The starts
  // descend, since a later window that began no earlier stands for both.
  std::map<Version, uint64_t> opened_windows;

  // Returns whether the workers may be about to drop cells that it now keeps.
  bool change(const State& state, const Retain& retain);

  // Call it when the latest version has replaced one whose window began at `start_before`.
  void note_version(const State& state, std::optional<Key> start_before);

  Flaw flaw(const State& state) const;
};

}  // namespace tidecp::ledger
