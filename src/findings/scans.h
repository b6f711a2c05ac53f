#pragma once

#include "findings/counts.h"
#include "findings/finding.h"

namespace tidecp::findings {

// The port scan and the host scan, if any, that all of a source's counts show.
std::vector<Finding> find_scans(Key source, const SourceCounts& counts);

// A number with commas between its thousands, for a reason.
std::string grouped(double number);

// Sets `hours` and `first_seen` from these bins, which ascend.
void set_hours(Finding& finding, std::vector<Key> bins);

}  // namespace tidecp::findings
