#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "cp/gate.h"
#include "tensor/cells.h"

namespace tidecp::cp {

// One member's share of a refresh's result.
struct Refreshed {
  // The model of the frozen cells. Absent, on every member, after a probe or a look.
  std::optional<Model> model;
  Accounts accounts;  // The frozen model's, as the refresh settled them.
  std::shared_ptr<const Watch> watch;
  bool is_swept = model.has_value();  // Whether it was a full refresh.
};

using Report = absl::FunctionRef<void(Reading)>;

// Checks the frozen model against its cells, and improves it if that pays. `all` are this member's
// cells as of that model, and `recent` its changes since the previous refresh's frozen model. If
// many of those are missing, it reads `all` instead. `seed` is the same on every member. If it
// measures the frozen model on its way, it reports that at once, for the live model's sake. It
// also tells when it has become a full one.
Refreshed refresh(
    Context context, const Model& frozen, const tensor::Cells& all, const tensor::Cells& recent,
    uint64_t seed, Report report = [](Reading) {}, absl::FunctionRef<void()> before_sweep = [] {});

// The same, but always a full one.
Refreshed full_refresh(Context context, const Model& frozen, const tensor::Cells& all,
                       uint64_t seed);

// The cells before `first_kept` in the last mode. It borrows what it refers to.
struct Expired {
  Key first_kept;
  absl::FunctionRef<tensor::Cells()> cells;  // Gives this member's.
  const tensor::Cells& recent;               // As for refresh(), but only those that stay.
};

// The refresh that takes over once those are gone. `kept` are the others. It always makes a model,
// and is a full one unless they are a small part of a large tensor. See expiry.h.
Refreshed refresh_after_expiry(Context context, Model frozen, const tensor::Cells& kept,
                               const Expired& expired, uint64_t seed);

// Brings a refresh's result up to date, in at most one round. `live` is the frozen model after
// rounds on `changes_since_frozen`. The members are the refresh's, but the placement may be newer.
// With no changes since, the gate is open afterwards.
Model catch_up(Context context, const Refreshed& refreshed, const Model& live,
               const tensor::Cells& changes_since_frozen);

}  // namespace tidecp::cp
