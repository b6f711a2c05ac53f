#pragma once

#include "tools/generator/campaign.h"
#include "tools/generator/spec.h"

namespace tidecp::generator {

// What the scenario `hunt` adds to the standard stream: attacks that keep below simple thresholds,
// and harmless traffic that looks like them. `residents` and `sites` keep their addresses.
std::vector<Campaign> hunt_cast(const Spec& spec, Hosts residents, Hosts sites, Dice dice);

}  // namespace tidecp::generator
