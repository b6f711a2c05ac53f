#pragma once

#include <cstdint>
#include <map>
#include <span>

namespace tidecp::partition {

// How evenly the entries of single rounds fell on the workers. A total over many rounds would hide
// an imbalance that wanders.
struct Evenness {
  // Entries by their round's max over mean, in percent and rounded up. There are few keys.
  using Histogram = std::map<uint32_t, uint64_t>;

  Histogram measured;
  Histogram by_chance;  // What to expect had each entry gone to a worker drawn at random.

  void add_round(std::span<const uint64_t> entries_by_worker);
};

// Over entries. Both are zero if there are none.
double mean_of(const Evenness::Histogram& histogram);
double quantile_of(const Evenness::Histogram& histogram, double share);

}  // namespace tidecp::partition
