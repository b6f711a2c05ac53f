#pragma once

// A full refresh sweeps all cells of a frozen model, and searches for a better one. These functions
// are collective. `all` are this member's cells as of that model, and `seed` is the same on every
// member.

#include "cp/watch.h"

namespace tidecp::cp {

// One member's share of a refresh's result.
struct Refreshed {
  Model model;           // Of the frozen cells.
  bool is_swept = true;  // Unless cells have expired with no sweep.
};

Refreshed full_refresh(Context context, const Model& frozen, const tensor::Cells& all,
                       uint64_t seed);

// The cells before `first_kept` in the last mode. It borrows what it refers to.
struct Expired {
  Key first_kept;
  absl::FunctionRef<tensor::Cells()> cells;  // Gives this member's.
  const tensor::Cells& recent;               // As for check_model(), but only those that stay.
};

// The refresh that takes over once those are gone. `kept` are the others. It is a full one unless
// they are a small part of a large tensor. See expiry.h.
Refreshed refresh_after_expiry(Context context, Model frozen, const tensor::Cells& kept,
                               const Expired& expired, uint64_t seed);

// Brings a refresh's result up to date, in at most one round. `live` is the frozen model after
// rounds on `changes_since_frozen`. The members are the refresh's, but the placement may be newer.
// With no changes since, the gate is open afterwards.
Model catch_up(Context context, const Refreshed& refreshed, const Model& live,
               const tensor::Cells& changes_since_frozen);

}  // namespace tidecp::cp
