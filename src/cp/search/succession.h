#pragma once

#include "cp/solve/als.h"

namespace tidecp::cp {

// Makes complete factors the model that follows `previous`, with its accounts unchanged. A
// component that resembles one of the previous model takes its id, its column and its signs. Any
// other gets a new id, and leans positive in every mode but time. `start` is the previous model's
// rows by mode, as the search began with them. Collective.
Model succeed(const Summary& previous, std::span<const PackedRows> start, const Als& als,
              Factors factors);

}  // namespace tidecp::cp
