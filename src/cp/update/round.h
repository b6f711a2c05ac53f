#pragma once

// A *round* folds changes into a model: time first, and then the other modes. Each label that they
// name has a row afterwards. Other rows change only by a scale for each column, or as open_bins.h
// says. A member may hold any part of the changes, or none. The model's rows lie as the context's
// placement says.

#include "cp/model.h"
#include "cp/update/exact_reader.h"
#include "cp/update/quick_reader.h"

namespace tidecp::cp {

// The round of a small tensor, which solves every row that the changes name.
Model round(Context context, const Model& model, const tensor::Cells& changes,
            const BinsToRead& reading = {});

// The round of a large tensor between flushes (waiting.h). The rows that are settled are taken to
// have sent what the model expects of them.
Model quick_round(Context context, const Model& model, QuickReader& reader);

struct FlushTerms {
  double period;          // The energy that may change before the next flush.
  double filled;          // The share of that which has changed before this one.
  double quick_residual;  // What the quick rounds that it replaces have left.
};

// The round of a flush. It also finds out which labels are settled.
Model flush_round(Context context, const Model& model, const tensor::Cells& changes,
                  const BinsToRead& reading, FlushTerms terms);

}  // namespace tidecp::cp
