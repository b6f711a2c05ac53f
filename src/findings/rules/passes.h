#pragma once

#include <map>

#include "findings/rules/pace.h"

namespace tidecp::findings {

// When one source tried its targets. A client returns to some peers while it keeps meeting others.
// A scan moves on, and if it returns then it does so in passes. The counts of tiles add.
struct Passes {
  struct Bin {
    uint64_t tried = 0;
    uint64_t fresh = 0;      // Those of the tried targets that no earlier bin has.
    uint64_t revisited = 0;  // Those of the fresh targets that a later bin has.
  };

  using Histogram = std::map<uint64_t, uint64_t>;  // Of targets.

  std::map<uint64_t, Bin> by_bin;
  Histogram by_flows;  // In their first bin.
  Histogram by_tries;  // The bins of the revisited.
  Histogram by_delay;  // The seconds between those bins, if they are evenly spaced.

  void add_target(std::span<const Beat> beats);
  void add(const Passes& other);

  Bin total() const;

  // Whether this share of the targets was tried in one bin only.
  bool is_single(double fresh_share) const;

  // Whether nearly all targets got the same number of flows at first. A client's counts vary.
  bool is_even() const;

  // Whether they are even, and are also tried again alike: as often, or after the same delay.
  bool are_retries() const;

  // Whether they are single or retries, or most of the revisited targets were first tried in a
  // pass. That is a bin with this share of fresh targets, or with most of all targets so far.
  bool is_scanlike(double fresh_share) const;
};

}  // namespace tidecp::findings
