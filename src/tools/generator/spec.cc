#include "tools/generator/spec.h"

#include "base/error.h"

namespace tidecp::generator {
std::string_view scenario_name(Scenario scenario) {
  return kScenarioNames.at(static_cast<size_t>(scenario));
}

Scenario scenario_named(std::string_view name) {
  for (size_t i = 0; i < kScenarioNames.size(); ++i) {
    if (kScenarioNames[i] == name) return static_cast<Scenario>(i);
  }
  throw Error(Code::kInvalid, "no scenario is called '{}'; choose from {}", name,
              fmt::join(kScenarioNames, ", "));
}

}  // namespace tidecp::generator
