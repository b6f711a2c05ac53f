#pragma once

// A *core* is a tensor in small, which the root holds: the cells among some labels, each times the
// roots of its labels' weights. A model's rows, scaled likewise, fit it about as well as they fit
// the whole. So it is an ordinary tensor to a search.

#include "cp/search/core_labels.h"
#include "cp/solve/als.h"

namespace tidecp::cp {

// For each mode and row, how many labels it stands for.
using Weights = std::vector<std::vector<float>>;

// Methods are collective. Factors of the core mean something only on the root.
class CoreTensor {
 public:
  CoreTensor(const Als& whole, CoreSize size, uint64_t seed);  // Borrows `whole`.

  // Only on the root. They last until the next shrunk().
  const Als& als() const { return als_.value(); }
  const Weights& weights() const { return weights_; }

  double grain() const { return labels_.grain(); }  // Local.

  // A model of the whole as one of the core. The weights are first adjusted so that each of its
  // columns has its exact norm there, since the noise of a sample would decide between near ties.
  // The adjustment stays for the columns of earlier calls, as far as these do not undo it.
  Factors shrunk(const Factors& model);

  // A start on the whole for `found`, which a sweep then completes. `model` has become `base` on
  // the core. What `found` shares with that comes from the model's rows, and so for all labels.
  Factors lifted(const Factors& model, const Factors& base, const Factors& found) const;

 private:
  void calibrate(int mode, const tensor::Matrix& rows, const PerMode& grams);
  tensor::Cells weighted_cells() const;

  const Als& whole_;
  tensor::Cells cells_;  // On the root, with the values that they have in the whole.
  CoreLabels labels_;
  std::vector<Indexes> own_rows_;  // For each mode, this member's that are kept.

  // Only on the root.
  std::vector<std::vector<Indexes>> places_;  // Of each member's `own_rows_` in the core.
  Weights weights_;
  std::optional<SoloAls> als_;
};

}  // namespace tidecp::cp
