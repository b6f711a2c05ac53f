#pragma once

#include <absl/functional/function_ref.h>

#include "cp/gate.h"
#include "tensor/cells.h"

namespace tidecp::cp {

// One member's share of a refresh's result.
struct Refreshed {
  Model model;  // Of the frozen cells.
  std::shared_ptr<const Watch> watch;
  bool is_swept = true;  // Whether it has read all cells.
};

// Reads all cells, and improves the frozen model as far as a search can. `all` are this member's
// cells as of that model, and `recent` the changes that its watch lacks. Without those, it searches
// as if they could hold anything. `seed` is the same on every member.
Refreshed full_refresh(Context context, const Model& frozen, const tensor::Cells& all,
                       uint64_t seed, const tensor::Cells& recent = {});

// The cells before `first_kept` in the last mode. It borrows what it refers to.
struct Expired {
  Key first_kept;
  absl::FunctionRef<tensor::Cells()> cells;  // Gives this member's.
  const tensor::Cells& recent;               // As above, but only those that stay.
};

// The refresh that takes over once those are gone. `kept` are the others. It is
// a full one unless they are a small part of a large tensor. See expiry.h.
Refreshed refresh_after_expiry(Context context, Model frozen, const tensor::Cells& kept,
                               const Expired& expired, uint64_t seed);

// Brings a refresh's result up to date, in at most one round. `live` is the frozen model after
// rounds on `changes_since_frozen`. The members are the refresh's, but the placement may be newer.
// With no changes since, the gate is open afterwards.
Model catch_up(Context context, const Refreshed& refreshed, const Model& live,
               const tensor::Cells& changes_since_frozen);

}  // namespace tidecp::cp
