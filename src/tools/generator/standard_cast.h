#pragma once

#include <vector>

#include "tools/generator/campaign.h"
#include "tools/generator/spec.h"

namespace tidecp::generator {

// The campaigns of the standard stream or one of its variants. They are sized by the entries of an
// hour, so a longer stream at the same pace begins with a shorter one. The last is noise that takes
// whatever entries the others leave.
std::vector<Campaign> standard_cast(const Spec& spec);

}  // namespace tidecp::generator
