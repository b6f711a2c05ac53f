#pragma once

#include "cp/model.h"
#include "tensor/cells.h"

namespace tidecp::cp {

// Folds a batch's changes into the model, and reads no other cells. Only the rows that they name
// change, and each of those exists afterwards. A member may hold any part of the changes, or none.
// The model's rows lie as the context's placement says.
Model round(Context context, const Model& model, const tensor::Cells& changes);

}  // namespace tidecp::cp
