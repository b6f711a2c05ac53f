#pragma once

#include "cluster/ledger/producers.h"

namespace tidecp::ledger {

// For tests: all that a retained version covers.
inline Coverage whole_coverage(const State& state, Version version) {
  Coverage coverage;
  Producers(state).add_coverage(version, "", SIZE_MAX / 2, coverage);
  return coverage;
}

}  // namespace tidecp::ledger
