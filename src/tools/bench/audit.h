#pragma once

#include <boost/json/object.hpp>

#include "tools/bench/record.h"

namespace tidecp::bench {

// What the cluster must hold once a run is over.
struct Expected {
  const generator::Stream& stream;
  std::string producer;
  uint64_t first_batch = 0;  // The producer sent from here. Others sent what lies before.
  uint64_t end_batch = 0;
  uint64_t start_batch = 0;    // This run sent from here,
  uint64_t start_window = 0;   // and the bins before this one had expired by then.
  uint64_t cell_digest = 0;    // Of the cells at that start, and of all that was sent since.
  uint64_t latest_window = 0;  // This bin may not have expired.
  tensor::Values values = tensor::Values::kLog1p;
};

// The stream's bins that a version keeps.
generator::Bins window_of(const generator::Stream& stream, const VersionDocument& version);

// Pins the latest version and checks its coverage, cells, bytes and fit. With `refit` it also has
// the cluster refit its cells, and checks the promise of 2%. Faults go to the record, and the
// result says what was found.
boost::json::object audit(client::Cluster& cluster, const Expected& expected, bool refit,
                          Record& record);

}  // namespace tidecp::bench
