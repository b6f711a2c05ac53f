#pragma once

// What the counts of one fibre say of it.

#include <optional>

#include "findings/fibres.h"
#include "findings/finding.h"

namespace tidecp::findings {

// Nothing if the fibre is not steady. It leaves the caller's `source`, `bins` and `is_probe`
// unset.
std::optional<Caller> steadiness(const Fibre& fibre, const tensor::Labels& bins);

// Whether a steady caller counts even if its destination is popular.
bool is_lasting(const Caller& caller);

// Whether it could be part of a host scan: it has few flows, and is not a monitor's.
bool is_probe(const Fibre& fibre, Key port, const tensor::Labels& bins, uint64_t retained_bins);

}  // namespace tidecp::findings
