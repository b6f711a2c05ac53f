#pragma once

// Kernels work in floats, and see no value beyond tensor::kLargestValue. But a cell's raw counts
// may add up to more. Such an *outsize* tensor is fitted at a smaller scale, and the model is then
// magnified by its summary alone. No round can follow it, so every change takes a full refresh.

#include "cp/model.h"
#include "tensor/cells/cells.h"

namespace tidecp::cp {

// Whether a tensor with this energy may have such a cell.
bool is_outsize(double energy);

tensor::Cells shrunk(const tensor::Cells& cells);
Model shrunk(Model model);
Model magnified(Model model);
bool is_magnified(const Summary& summary);

}  // namespace tidecp::cp
