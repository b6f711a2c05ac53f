#pragma once

#include <optional>

#include "cp/model.h"
#include "cp/update/cache.h"
#include "tensor/kernels.h"

namespace tidecp::cp {

// How a round moves one mode's rows, from P to A. With N = * A_k'A_k over the other modes:
//
//     A = P + (the changes' MTTKRP + P shortfall) N^-1
//
// It is written as a step so that the ridge damps the step, and does not shrink rows every round.
struct Rule {
  Small shortfall;
  Small inverse;  // Of N, with a ridge.
  tensor::Negligible negligible;
};

// None if the summary is distrusted.
std::optional<Rule> rule_for(const Summary& before, const Cache& cache, int mode);

struct Stepped {
  Cache::Move move;
  double inner = 0;  // The sum of the elementwise product of the MTTKRP and A.
};

// Turns `rows` from P into A, in one pass. With no rule they stay.
Stepped step_rows(const std::optional<Rule>& rule, const tensor::Matrix& mttkrp,
                  tensor::Matrix& rows);

}  // namespace tidecp::cp
