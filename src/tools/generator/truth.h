#pragma once

#include <boost/json/object.hpp>

#include "tools/generator/stream.h"

namespace tidecp::generator {

// The stream's spec, its exact size, and its campaigns other than chatter, as
// docs/benchmark.md describes. Each list of labels stops after `most_labels`.
boost::json::object truth(const Stream& stream, size_t most_labels = 1000);

}  // namespace tidecp::generator
