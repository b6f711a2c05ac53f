#pragma once

#include <atomic>

#include "tools/ingest/destination.h"
#include "tools/ingest/report.h"
#include "tools/kafka/policy.h"
#include "tools/parsers/format.h"

namespace tidecp::kafka {

// What all partitions of one run share.
struct Run {
  const parsers::Options& options;
  ingest::Destination& destination;
  ingest::Report& report;
  const Policy& policy;

  // A message has shown that an exporter's rows may be in any partition.
  mutable std::atomic<bool> is_scattered = false;
};

}  // namespace tidecp::kafka
