#pragma once

#include "tools/ingest/send/destination.h"
#include "tools/ingest/send/report.h"
#include "tools/kafka/policy.h"
#include "tools/parsers/format.h"

namespace tidecp::kafka {

// What all partitions of one run share.
struct Run {
  const parsers::Options& options;
  ingest::Destination& destination;
  ingest::Report& report;
  const Policy& policy;
};

}  // namespace tidecp::kafka
