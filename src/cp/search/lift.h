#pragma once

#include "cp/search/core_tensor.h"
#include "cp/solve/als.h"

namespace tidecp::cp {

// A core of a tensor that is being swept, and the way of models to it and back. Methods are
// collective. Factors of the core mean something only on the root.
class Lift {
 public:
  Lift(const Als& whole, CoreSize size, uint64_t seed);  // Borrows `whole`.

  // Only on the root. They last until the next shrunk().
  const Als& als() const { return als_.value(); }
  const Weights& weights() const { return core_.weights(); }

  double grain() const { return core_.grain(); }  // Local.

  // A model of the whole as one of the core, whose weights are adjusted to it. The adjustment stays
  // for the columns of earlier calls, as far as these do not undo it.
  Factors shrunk(const Factors& model);

  // A start on the whole for `found`, which a sweep then completes. `model` has become `base` on
  // the core. What `found` shares with that comes from the model's rows, and so for all labels.
  Factors lifted(const Factors& model, const Factors& base, const Factors& found) const;

 private:
  const Als& whole_;
  CoreTensor core_;
  std::vector<Indexes> own_rows_;  // For each mode, this member's that are kept.

  // Only on the root.
  std::vector<std::vector<Indexes>> places_;  // Of each member's `own_rows_` in the core.
  std::optional<SoloAls> als_;
};

}  // namespace tidecp::cp
