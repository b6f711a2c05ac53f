#pragma once

// The causes in a Refuse record that other parts must tell apart. Each ends with one of these.

#include <string_view>

#include "base/causes.h"

namespace tidecp::ledger {

inline constexpr std::string_view kLacksMemory = "is near its memory limit";
inline constexpr std::string_view kLacksRoomToRefresh =
    "needs a higher limit for its first refresh since the upgrade, as it is near its memory limit";
static_assert(kLacksRoomToRefresh.ends_with(kLacksMemory));
inline constexpr std::string_view kLacksDisk = "is full";

// Whether expiry could end that refusal. It takes a full refresh.
inline bool is_for_room(std::string_view cause) {
  if (cause.ends_with(kLacksRoomToRefresh)) return false;
  return cause.ends_with(kLacksMemory) || cause.ends_with(kLacksDisk) ||
         cause.ends_with(kOnlySmallerBatches);
}

// A cluster that lacks room only for a large batch moves its window as a full one does, but still
// takes the batches that fit.
inline bool refuses_all(std::string_view cause) {
  return !cause.empty() && !cause.ends_with(kOnlySmallerBatches);
}

}  // namespace tidecp::ledger
