#pragma once

#include <map>
#include <vector>

#include "base/key.h"
#include "base/types.h"

namespace tidecp::history {

// What is kept of the last model that had some bins, when they leave the window. It is a stored
// format. Columns have unit norm, as in a version.
struct KeptModel {
  static constexpr size_t kLabels = 10;  // So many are kept of each component, in each mode.

  struct Loading {
    Key label;
    float value = 0;
  };

  struct Component {
    uint64_t id = 0;
    double weight = 0;
    std::vector<std::vector<Loading>> top;  // For each mode but the last, the strongest first.
  };

  double fit = 0;
  std::vector<Component> components;
  std::map<Key, std::vector<float>> bins;  // The row of each bin that it is kept for.
};

}  // namespace tidecp::history
