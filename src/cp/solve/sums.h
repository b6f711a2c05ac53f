#pragma once

#include <vector>

#include "base/team.h"
#include "cp/algebra.h"

namespace tidecp::cp {

// Replaces each matrix by its sum over the team, in one collective: the same bits on every member.
void sum_over(Team& team, const std::vector<Small*>& parts);

}  // namespace tidecp::cp
