#pragma once

#include "tools/generator/campaign.h"
#include "tools/generator/spec.h"

namespace tidecp::generator {

// The part of the scenario `hunt` that no rule describes: an office's own servers with their usual
// callers, attacks on them and from within, and harmless things that happen for the first time.
// `residents` keep their addresses.
std::vector<Campaign> office_cast(const Spec& spec, Hosts residents, Dice dice);

}  // namespace tidecp::generator
