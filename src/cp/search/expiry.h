#pragma once

// When a small part of the window expires, it is taken out of the model, and no other cell is read.
// Least-squares rows P of mode n have the MTTKRP P (N + E), where N and E are the normal matrices
// of the bins that stay and of those that go. Without the latter's cells it is
//
//     P (N + E) - MTTKRP_n(expired cells; P)

#include <optional>

#include "cp/model.h"
#include "tensor/cells/cells.h"

namespace tidecp::cp {

// The model without the time bins before `first_kept`, which had the cells `expired` on this
// member. No changes may wait in it. A label that is left with no cell keeps a row of about zero.
// Absent if some component would lose too much, or one of those bins is filling. Collective.
std::optional<Model> without_expired(Context context, Model model, const tensor::Cells& expired,
                                     Key first_kept);

}  // namespace tidecp::cp
