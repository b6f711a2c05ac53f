#pragma once

#include <optional>

#include "cp/model.h"
#include "cp/update/batch.h"
#include "cp/update/sift.h"

namespace tidecp::cp {

// What makes a round a flush. See waiting.h.
struct FlushTerms {
  double period;            // The energy that may change before the next flush.
  double interim_residual;  // What the rounds that it replaces have left.
};

// It borrows what it refers to.
struct RoundInput {
  const tensor::Cells& changes;  // A member may hold any part of them, or none.
  const Batch& batch;            // The whole team's.

  // If given, the round reads only this of the changes. It solves time from the sample, and then
  // the rows that are not settled. The others are taken to have sent what the model expects.
  const Sifted* sifted = nullptr;

  // The round sums these bins anew, from `all` of this member's cells, the changes included.
  std::vector<Key> read_bins;
  const tensor::Cells* all = nullptr;

  std::optional<FlushTerms> flush;
};

// Folds changes into the model: time first, and then each other mode. Each label that they name has
// a row afterwards. Other rows change only by a scale for each column, or as open_bins.h says. The
// model's rows lie as the context's placement says.
Model round(Context context, const Model& model, const RoundInput& input);

// The same with nothing but the changes.
Model round(Context context, const Model& model, const tensor::Cells& changes);

}  // namespace tidecp::cp
