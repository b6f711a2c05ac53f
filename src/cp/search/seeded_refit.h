#pragma once

// The refit from nothing by which `verify` judges a version. A judge that searched as a refresh
// does would miss what the refresh has missed. So this one has its own seeds and its own steps, and
// takes no core: every step weighs and fits all cells. Only the algebra is in common.

#include "cp/solve/als.h"

namespace tidecp::cp {

// Grows a model of `als`'s rank and kind. Each step widens it by single cells that it leaves out,
// fits all columns, and narrows it again. It ends after `most_idle` steps in a row that gain next
// to nothing. Collective.
Factors seeded_refit(const Als& als, int most_idle, uint64_t seed);

}  // namespace tidecp::cp
