#pragma once

// What a round adds to a model's summary and to the gate's totals. Local.

#include "cp/model.h"
#include "cp/update/batch.h"
#include "cp/update/cache.h"

namespace tidecp::cp {

// Inner products of a round's changes.
struct Products {
  double with_model = 0;      // With the new model.
  double with_usual_bin = 0;  // With a usual time bin in the place of each of theirs.
};

// Brings the summary up to date with a round that has led to `cache`.
void book(Summary& summary, const Cache& cache, const Batch& batch, Products products);

// Then takes the cache's usual error off it. `sure_residual` owes nothing to this round's step.
void discount(Summary& summary, const Summary& before, const Cache& cache, const Batch& batch,
              double sure_residual);

}  // namespace tidecp::cp
