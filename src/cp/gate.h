#pragma once

// The gate keeps a model from being published once a refit could beat its fit by 2%.

#include "cp/model.h"

namespace tidecp::cp {

enum class Need : uint8_t {
  kNothing,
  kRefreshSoon,
  kRefreshNow,  // The gate is closed: do not publish.
};

Need need(const Summary& summary);

// The energy that a refit could explain beyond the model before the promise breaks, less a margin.
double allowance(double fit, double energy);
double allowance(const Summary& summary);

// The energy that has changed since all cells were last read.
double unswept(const Accounts& accounts);

// Whether so much has changed since all cells were last read that the next refresh reads them.
bool sweep_due(const Accounts& accounts);

}  // namespace tidecp::cp
