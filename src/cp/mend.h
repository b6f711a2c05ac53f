#pragma once

// A host is solved against its time bin as that was when its flows came. If its pattern had hardly
// begun that bin, its row is too small, or zero, and the rounds that fill the bin do not name it.

#include "cp/model.h"
#include "tensor/cells.h"

namespace tidecp::cp {

// Local: whether a component has grown in one of these open bins, whose rows went from `before` to
// `now`. `summary` is that of before. A round that sees this leaves the model *unmended*.
bool has_grown(const Summary& summary, const tensor::Matrix& before, const tensor::Matrix& now,
               absl::FunctionRef<bool(size_t bin)> was_open);

// Solves the hosts' rows of an unmended model again from all cells, if the tensor is one in which
// no rows may lag. `all` are this member's cells as of the model. Collective.
Model mend(Context context, Model model, const tensor::Cells& all);

}  // namespace tidecp::cp
