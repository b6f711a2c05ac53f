#pragma once

#include <functional>
#include <optional>
#include <stop_token>
#include <vector>

#include "tools/generator/spec.h"

namespace tidecp::bench {

// What a benchmark sends, and when.
struct Plan {
  generator::Spec spec;  // If its entries are zero, the stream is as long as the run needs.
  uint64_t from = 0;     // Entries of the stream that the cluster already holds,
  std::optional<uint64_t> from_digest;  // and their digest, as those who sent them gave it.
  uint64_t preload = 10'000'000;
  uint64_t rate = 500'000;  // Zero is as fast as accepted.
  double seconds = 30;
  uint64_t timed_entries = 0;  // If zero, they follow from the rate and the seconds.
  uint64_t retain_hours = 0;   // What the cluster keeps. Zero is everything.
  bool at_real_pace = false;   // In the steady state, an hour of the stream takes an hour.
  bool starts_idle = false;    // The timed load waits for the work that the preload has left.
  bool ends_idle = false;      // Its cost includes the work that it leaves.
  size_t concurrency = 0;
  size_t readers = 20;
  bool exporter = false;
  bool refit = false;
  double patience_seconds = 120;  // For one batch to be acknowledged, and then to be published.

  // Called on a thread of its own, this long into the timed load.
  std::function<void(const std::stop_token& load_ended)> fault;
  double fault_seconds = 10;
};

// Fills in the stream's entries and the timed ones. Throws kInvalid if the stream is too short.
Plan completed(Plan plan);

// Sizes the stream so that the plan's retention keeps `nonzeros` on average, and places the timed
// load from just before the first cells expire. That load is `timed_hours` whole hours of the
// stream, or if that is zero, lasts for the plan's seconds at its rate.
Plan steady_state(Plan plan, uint64_t nonzeros, uint64_t timed_hours);

// The oldest bin that the plan's retention keeps once this many entries have been sent.
uint64_t oldest_kept(const Plan& plan, uint64_t entries);

}  // namespace tidecp::bench
