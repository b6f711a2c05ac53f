#pragma once

// What the counts of one fibre say of it.

#include <absl/container/inlined_vector.h>

#include <optional>

#include "findings/finding.h"
#include "findings/policy.h"
#include "findings/rules/fibres.h"

namespace tidecp::findings {

// Beats ascend by bin, and none is without flows.
using Beats = absl::InlinedVector<Beat, 32>;
inline double flows_of(std::span<const Beat> beats) {
  double sum = 0;
  for (const Beat& beat : beats) sum += beat.flows;
  return sum;
}

// Calls that keep a pace.
struct Timer {
  Caller caller;
  double bits = 0;  // The evidence that a timer makes them, and not ordinary use.
};

// Nothing if the calls are not steady. It leaves the caller's `source`, `bins` and `is_probe`
// unset.
std::optional<Timer> timer_of(std::span<const Beat> beats, uint64_t bin_seconds);

// The same, but most fibres are too slight for a look at their counts. A period skips two bins.
inline std::optional<Timer> timer_of(const Fibre& fibre, uint64_t bin_seconds) {
  static_assert((kPolicy.periodic_bins - 1) * (kPolicy.least_period - 1) >= 2);
  const std::span beats = fibre.beats;
  if (beats.size() < kPolicy.steady_bins) return std::nullopt;
  const bool may_have_period = beats.size() >= kPolicy.periodic_bins &&
                               beats.back().bin - beats.front().bin > beats.size() * bin_seconds;
  if (fibre.flows < kPolicy.steady_flows && beats.size() < kPolicy.unbroken_bins &&
      !may_have_period)
    return std::nullopt;
  return timer_of(beats, bin_seconds);
}

// The evidence in each bin of counts that have this level and variance. It is negative if they vary
// more than ordinary use does.
double bits_of_counts(double level, double variance);

// For Caller::bins.
KeySet bins_of(std::span<const Beat> beats, uint64_t bin_seconds);

// Whether it is light, or began so.
inline bool may_be_probe(const Fibre& fibre) {
  return (int{fibre.flows <=
              kPolicy.most_flows_per_cell * static_cast<uint32_t>(fibre.beats.size())} |
          int{fibre.beats.front().flows <= kPolicy.most_flows_per_cell}) != 0;
}

// Its flows, or if it is heavy, those that it would have had at the pace of its first bin.
inline double flows_as_probe(std::span<const Beat> beats) {
  const double flows = flows_of(beats);
  return flows <= kPolicy.most_flows_per_cell * beats.size() ? flows
                                                             : beats.front().flows * beats.size();
}

// Whether it could be part of a scan: it is light, and is not a monitor's.
bool is_probe(std::span<const Beat> beats, Key port, uint64_t retained_bins);

// Whether the calls go on from bin to bin as a monitor's do: for a few bins on a monitoring port,
// and elsewhere for many, with several flows in each.
bool is_polled(std::span<const Beat> beats, Key port, uint64_t retained_bins, uint64_t bin_seconds);

// Whether the calls come as a nightly job's do: several at a time from the start, day after day.
bool is_job(std::span<const Beat> beats);

}  // namespace tidecp::findings
