#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace tidecp::generator {

enum class Scenario : uint8_t {
  kStandard,
  kDrift,
  kHotDestination,
  kSpoofedFlood,
  kDeepBackfill,
  kFiveMinuteBins,
  kHunt,
  kClassic,  // A simpler and kinder stream. Those below are variants of it.
  kSteady,
  kManyCampaigns,
  kShiftingHeavyHosts,
  kBackfill,
  kOneOffFlood,
};

constexpr bool is_classic(Scenario scenario) { return scenario >= Scenario::kClassic; }

inline constexpr std::array<std::string_view, 13> kScenarioNames = {"standard",
                                                                    "drift",
                                                                    "hot-destination",
                                                                    "spoofed-flood",
                                                                    "deep-backfill",
                                                                    "five-minute-bins",
                                                                    "hunt",
                                                                    "classic",
                                                                    "steady",
                                                                    "many-campaigns",
                                                                    "shifting-heavy-hosts",
                                                                    "backfill",
                                                                    "one-off-flood"};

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

// The width of a stream's time bins, and how many it has.
constexpr uint64_t bin_seconds(const Spec& spec) {
  return spec.scenario == Scenario::kFiveMinuteBins ? 300 : 3600;
}
constexpr uint64_t bin_count(const Spec& spec) { return spec.hours * 3600 / bin_seconds(spec); }

// Each bin has an equal share of the entries. Returns the first that is sent during this one.
constexpr uint64_t first_entry_of(const Spec& spec, uint64_t bin) {
  return __uint128_t{spec.entries} * bin / bin_count(spec);
}

// The bin during which this entry is sent.
constexpr uint64_t bin_sending(const Spec& spec, uint64_t entry) {
  return (__uint128_t{entry + 1} * bin_count(spec) - 1) / spec.entries;
}

}  // namespace tidecp::generator
