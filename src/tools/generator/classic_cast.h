#pragma once

#include <vector>

#include "tools/generator/campaign.h"
#include "tools/generator/spec.h"

namespace tidecp::generator {

// The campaigns of the classic stream or one of its variants, sized for it. In each hour they take
// their entries in this order. The last is noise that takes whatever is left.
std::vector<Campaign> classic_cast(const Spec& spec);

}  // namespace tidecp::generator
