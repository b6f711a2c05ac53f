#pragma once

#include "base/team.h"
#include "factors/rows.h"
#include "partition/placement.h"

namespace tidecp::factors {

// Sends each row to the owner of its row_position, and returns the rows that this member then owns.
// Every member calls it, with rows of the same shape, and every owner is a member. When nothing
// moves it costs one empty exchange.
Rows redeal(Team& team, const Rows& rows, const partition::Placement& placement);

}  // namespace tidecp::factors
