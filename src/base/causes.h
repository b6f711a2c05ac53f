#pragma once

#include <string_view>

namespace tidecp {

// Part of the cause of a 429 that waiting may not end. Clients look for it, so it cannot change.
inline constexpr std::string_view kOnlySmallerBatches = "memory only for smaller batches";

}  // namespace tidecp
