#pragma once

#include <absl/container/flat_hash_map.h>

#include "findings/findings.h"

namespace tidecp::findings {

// The traffic that all components together describe. Components cancel and add to each other, so
// one only suggests where to look, and this says what is there. It borrows the model.
class Traffic {
 public:
  explicit Traffic(const Model& model);

  // log1p of the flows in each of the model's hours. A label that is not among a component's
  // strongest counts as zero in it.
  std::vector<double> levels(Key src, Key dst, Key port) const;

 private:
  const Model& model_;
  std::vector<std::array<absl::flat_hash_map<Key, float>, flows::kHour>> columns_;
};

}  // namespace tidecp::findings
