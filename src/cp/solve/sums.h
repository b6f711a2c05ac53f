#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "base/team.h"
#include "cp/algebra.h"

namespace tidecp::cp {

// Replaces each matrix by its sum over the team, in one collective: the same bits on every member.
void sum_over(Team& team, const std::vector<Small*>& parts);

// The root's matrices that turn a model with these Gram matrices into one of this `width`.
using Remix = absl::FunctionRef<PerMode(const PerMode& grams)>;
PerMode agreed_mix(Team& team, const PerMode& grams, size_t width, Remix remix);

}  // namespace tidecp::cp
