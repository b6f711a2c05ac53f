#pragma once

#include <map>
#include <optional>

#include "cluster/ledger/version.h"

namespace tidecp::ledger {

// Models only this many of the newest time bins, or keeps everything if it is 0.
struct Retain {
  uint64_t bins = 0;
  uint64_t history_bins = 0;  // If these are more, so many are stored.

  bool operator==(const Retain&) const = default;
};

// Whether a retention of so many bins keeps more than another. One of 0 keeps all.
inline bool keeps_more(uint64_t bins, uint64_t other) {
  return other != 0 && (bins == 0 || bins > other);
}

// The book of which times are modelled and stored. Where they start now is in the latest version.
struct Retention {
  static constexpr Section kSection{"retention"};

  uint64_t bins = 0;

  // Retention has been lengthened, and the window is still that of the shorter one.
  bool window_is_short = false;

  // Where the stored times began before they were lengthened, by the first version with more. The
  // starts descend, since a later one that was no earlier stands for both.
  std::map<Version, uint64_t> former_starts;

  uint64_t history_bins = 0;

  Retain setting() const { return {bins, history_bins}; }

  // It is 0 for all.
  uint64_t stored_bins() const { return bins == 0 ? 0 : std::max(bins, history_bins); }

  // That version has every row of its batches from this time on, or from the first.
  std::optional<Key> complete_from(const Published& version) const;

  // Returns whether the workers may be about to drop cells that it now keeps.
  bool change(const State& state, const Retain& retain);

  // Call it when the latest version has replaced one that stored the times from `start_before` on.
  void note_version(const State& state, std::optional<Key> start_before);

  Flaw flaw(const State& state) const;
};

}  // namespace tidecp::ledger
