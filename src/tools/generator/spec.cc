#include "tools/generator/spec.h"

#include <array>

#include "base/error.h"

namespace tidecp::generator {
namespace {

constexpr std::array<std::string_view, 6> kNames = {
    "standard", "steady", "many-campaigns", "shifting-heavy-hosts", "backfill", "one-off-flood"};

}  // namespace

std::string_view scenario_name(Scenario scenario) {
  return kNames.at(static_cast<size_t>(scenario));
}

Scenario scenario_named(std::string_view name) {
  for (size_t i = 0; i < kNames.size(); ++i) {
    if (kNames[i] == name) return static_cast<Scenario>(i);
  }
  throw Error(Code::kInvalid, "no scenario is called '{}'; choose from {}", name,
              fmt::join(kNames, ", "));
}

}  // namespace tidecp::generator
