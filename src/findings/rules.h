#pragma once

#include <string>

#include "findings/findings.h"
#include "findings/traffic.h"

namespace tidecp::findings {

std::vector<Finding> find_scans(const Model& model, const Traffic& traffic);
std::vector<Finding> find_beacons(const Model& model, const Traffic& traffic);

// For reasons: "about 1,200 ports" or "1 port", and "3 hours" or "5 bins of 60 s".
std::string about(double amount, std::string_view noun);
std::string span_of(size_t bins, uint64_t bin_seconds);

}  // namespace tidecp::findings
