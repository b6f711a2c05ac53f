#pragma once

#include <cstdint>
#include <string_view>

namespace tidecp::generator {

enum class Scenario : uint8_t {
  kStandard,
  kSteady,
  kManyCampaigns,
  kShiftingHeavyHosts,
  kBackfill,
  kOneOffFlood,
};

// Names are as in "many-campaigns". The second throws kInvalid, listing them.
std::string_view scenario_name(Scenario scenario);
Scenario scenario_named(std::string_view name);

// Everything that a stream depends on.
struct Spec {
  uint64_t seed = 1;
  uint64_t entries = 20'000'000;
  uint64_t batch_entries = 10'000;
  uint64_t hours = 24;  // The span of time that the entries cover.
  Scenario scenario = Scenario::kStandard;
};

}  // namespace tidecp::generator
