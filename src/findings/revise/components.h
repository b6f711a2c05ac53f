#pragma once

// Which of the model's components show a finding. Findings that share one are a campaign.

#include <span>

#include "findings/packed.h"
#include "flows/schema.h"

namespace tidecp::findings {

// How many labels of each column attribute() wants to see.
inline constexpr size_t kTopLabels = 256;

// A component's strongest labels in each mode but time, strongest first. Columns have unit norm.
struct Component {
  uint64_t id = 0;
  std::array<std::vector<std::pair<Key, float>>, flows::kHour> top;
};

// Sets the `components` of findings that have none yet.
void attribute(std::span<Packed> findings, std::span<const Component> components);

}  // namespace tidecp::findings
