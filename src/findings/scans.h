#pragma once

#include "findings/counts.h"
#include "findings/finding.h"

namespace tidecp::findings {

// Those of a source's fans that meet the rule of a scan.
Targets judge(const Tally& tally);

// The port scan and the host scan, if any. The tally is of the targets that judge() chose.
std::vector<Finding> describe_scans(Key source, const Targets& targets, const Tally& tally);

// The same from a single count, as at protocol level 4. It may fall short of the truth.
std::vector<Finding> estimate_scans(Key source, SourceCounts counts);

// A number with commas between its thousands, for a reason.
std::string grouped(double number);

// Sets `hours` and `first_seen` from these bins, which ascend.
void set_hours(Finding& finding, std::vector<Key> bins);

}  // namespace tidecp::findings
