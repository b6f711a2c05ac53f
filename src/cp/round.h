#pragma once

#include "cp/model.h"
#include "tensor/cells.h"

namespace tidecp::cp {

// Folds a batch's changes into the model, and reads no other cells. Only the rows that they name
// change, and each of those exists afterwards. A member may hold any part of the changes, or none.
// The model's rows lie as the context's placement says.
Model round(Context context, const Model& model, const tensor::Cells& changes);

// A round in two halves, between which other rounds may come. The first solves only mode 0, and
// counts its changes in the summary. The second takes those among its `changes`, and again in
// `undone` with their signs reversed. The two have the same labels. It is made for many batches'
// changes.
Model round_of_sources(Context context, const Model& model, const tensor::Cells& changes);
Model large_round(Context context, const Model& model, tensor::Cells changes, tensor::Cells undone);

// Totals over the team's changes, as the gate sees them.
struct News {
  double energy = 0;   // What they add to |X|^2.
  double squares = 0;  // Their own squared norm.
  double usual = 0;    // Their inner product with a usual time bin.
};

// Local. Adds to the gate's totals, for changes that the rest of the summary already counts.
void book(Summary& summary, News news, double residual_before, double residual_now);

}  // namespace tidecp::cp
