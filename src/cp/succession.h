#pragma once

#include "cp/als.h"

namespace tidecp::cp {

// Makes swept factors the model that follows `previous`, with its accounts unchanged. A component
// that resembles one of the previous model takes its id, its column and its signs. Any other gets
// a new id, and leans positive in every mode but time. Collective.
Model succeed(const Model& previous, const Als& als, Factors factors);

}  // namespace tidecp::cp
