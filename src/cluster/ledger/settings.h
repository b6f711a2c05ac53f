#pragma once

#include "flows/schema.h"
#include "tensor/values.h"

namespace tidecp::ledger {

// Fixed when the cluster is founded.
struct Settings {
  flows::Schema schema;
  tensor::Values values = tensor::Values::kLog1p;
  uint32_t rank = 32;

  bool operator==(const Settings&) const = default;
};

}  // namespace tidecp::ledger
