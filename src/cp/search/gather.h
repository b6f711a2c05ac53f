#pragma once

// A small tensor is solved on the root alone, which is faster than hundreds of collectives.

#include <absl/functional/function_ref.h>

#include "cp/model.h"
#include "tensor/cells/cells.h"

namespace tidecp::cp {

// Whether a tensor of this many cells is worth gathering, and the root has the memory to solve it.
// `cells` are this member's. Collective.
bool should_gather(Context context, double pieces, const tensor::Cells& cells);

// Brings all rows and cells to the root, and there calls `solve` with a team of one. With
// `with_shown`, the model's `shown` comes too. Collective.
void on_root(Context context, const Model& model, const tensor::Cells& cells,
             absl::FunctionRef<void(Context, const Model&, const tensor::Cells&)> solve,
             bool with_shown = false);

// Each member's value, straight to the root. The others get an empty list.
template <class T>
std::vector<T> sent_to_root(Team& team, const T& mine) {
  if (team.size() == 1) return {mine};
  std::vector<Bytes> outgoing(team.size());
  outgoing[0] = wire::encode(mine);
  std::vector<T> all;
  for (const Bytes& part : team.exchange(std::move(outgoing))) {
    if (team.is_root()) all.push_back(wire::decode_message<T>(part));
  }
  return all;
}

// The rows of all members, on the root. The others get none. Collective.
factors::Rows rows_on_root(Team& team, const factors::Rows& rows);

}  // namespace tidecp::cp
