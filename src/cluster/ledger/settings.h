#pragma once

#include "factors/kind.h"
#include "flows/schema.h"
#include "tensor/columns/values.h"

namespace tidecp::ledger {

// Fixed when the cluster is founded.
struct Settings {
  flows::Schema schema;
  tensor::Values values = tensor::Values::kLog1p;
  uint32_t rank = 32;
  factors::Kind factors = factors::Kind::kSigned;  // Formats before 6 hold no other kind.

  // How many time bins it takes to hold so many seconds, or 0 for a tensor that has none.
  uint64_t bins_in(uint64_t seconds) const {
    const uint64_t bin = schema.bin_seconds();
    return bin == 0 ? 0 : (seconds + bin - 1) / bin;
  }

  bool operator==(const Settings&) const = default;
};

}  // namespace tidecp::ledger
