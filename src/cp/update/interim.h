#pragma once

#include <span>

#include "cp/update/round.h"
#include "cp/update/sift.h"

namespace tidecp::cp {

// A round that stands in for the flush of its changes. It solves time from the sample, and then
// the rows that are not settled, in those `modes`. All other rows stay, as if they had sent just
// what the model expects of them. `news` is about all the team's changes, and has no `usual` yet.
Model interim_round(Context context, const Model& model, const Sifted& sifted,
                    std::span<const int> modes, News news);

}  // namespace tidecp::cp
