#pragma once

#include <atomic>

#include "tools/kafka/run.h"
#include "tools/kafka/settings.h"

namespace tidecp::kafka {

// Carries this process's share of a topic to the cluster until `stop` is set, and then sends what
// it has read. It outlasts outages of either side. Throws kGone at a gap in the topic, and
// kInvalid or kUnavailable if it can read nothing. See journal/bugs/kafka_failures_are_quiet.md.
void consume(const Source& source, const Run& run, const std::atomic<bool>& stop);

}  // namespace tidecp::kafka
