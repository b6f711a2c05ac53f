#pragma once

#include "cp/gate.h"
#include "tensor/cells/cells.h"

namespace tidecp::cp {

// The defaults are those of the fit promise.
struct VerifyEffort {
  int random_starts = 5;  // Each is run with the modes in both orders.
  int most_sweeps = 300;  // ALS stops earlier once the fit moves by under 1e-5 of itself.
  int contests = 1;  // With 0 there is no seeded refit. Each further one prolongs it by a step.
};

// Exact fits, the same on every member.
struct Verification {
  double fit = 0;        // Of the model itself.
  double continued = 0;  // Of ALS continued from it.
  double random = 0;     // The best of the random-start refits.
  double seeded = 0;     // Of a model grown from nothing. See seeded_refit.h.
  uint64_t nonzeros = 0;

  // The model's fit over that of the best refit. The promise is that this is kPromisedRatio or
  // more.
  double ratio() const;
};

// The model's fit, from one pass over the cells.
double exact_fit(Context context, const Model& model, const tensor::Cells& all);

// A step is one refit.
struct VerifyProgress {
  int steps_done = 0;
  int steps = 0;
};
using NoteProgress = absl::FunctionRef<void(VerifyProgress)>;

// It calls `note` at the start and after each step, on the root at least.
Verification verify(
    Context context, const Model& model, const tensor::Cells& all, VerifyEffort effort,
    uint64_t seed, NoteProgress note = [](VerifyProgress) {});

}  // namespace tidecp::cp
