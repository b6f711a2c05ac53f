#pragma once

#include <optional>

#include "cp/model.h"
#include "cp/solve/row_solver.h"
#include "cp/update/cache.h"
#include "tensor/kernels.h"

namespace tidecp::cp {

// How a round moves one mode's rows, from P to A. With N = * A_k'A_k over the other modes:
//
//     A = P + (the changes' MTTKRP + P shortfall) N^-1
//
// Nonnegative rows are the nearest to those in the norm that N gives.
struct Rule {
  Small shortfall;
  RowSolver solver;
};

// None if the summary is distrusted.
std::optional<Rule> rule_for(factors::Kind kind, const Summary& before, const Cache& cache,
                             int mode);

struct Stepped {
  Cache::Move move;
  double inner = 0;  // The sum of the elementwise product of the MTTKRP and A.
};

// Turns `rows` from P into A, in one pass. With no rule they stay.
Stepped step_rows(const std::optional<Rule>& rule, const tensor::Matrix& mttkrp,
                  tensor::Matrix& rows);

}  // namespace tidecp::cp
