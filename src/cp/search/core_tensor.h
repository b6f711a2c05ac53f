#pragma once

// A *core* is a tensor in small, which the root holds: the cells among some labels, each times the
// roots of its labels' weights. A model's rows, scaled likewise, fit it about as well as they fit
// the whole. So it is an ordinary tensor to a search. A small tensor is its own core.

#include "cp/search/core_labels.h"
#include "cp/solve/layout.h"
#include "tensor/labels/dictionary.h"

namespace tidecp::cp {

// For each mode and row, how many labels it stands for.
using Weights = std::vector<std::vector<float>>;

class CoreTensor {
 public:
  // Of all the team's cells, or of the bins of these slices of them. It borrows the team.
  // Collective.
  CoreTensor(Team& team, int modes, const tensor::Cells& cells, CoreSize size, uint64_t seed,
             const Slices* slices = nullptr);

  const CoreLabels& labels() const { return labels_; }
  double grain() const { return labels_.grain(); }

  // On the root, the model's rows for the core's labels, not yet scaled. Collective.
  Shards rows_of(const Model& model) const;

  // The rest is local, and only for the root.

  // Such rows as a model of the core. Given the model's Gram matrices, the weights are first
  // adjusted so that each column has its exact norm there, since the noise of a sample would decide
  // between near ties.
  Shards shrunk(Shards rows, const PerMode* grams = nullptr);

  tensor::Cells cells() const;                               // With the present weights.
  tensor::Values values() const { return cells_.values(); }  // Of the whole.
  const Weights& weights() const { return weights_; }
  void scale(int mode, tensor::Matrix& rows) const;     // By the roots of the weights.
  Indexes places(int mode, std::span<const Key> keys);  // The rows of these kept labels.

 private:
  void rake();
  void calibrate(int mode, const tensor::Matrix& rows, const PerMode& grams);

  Team& team_;
  CoreLabels labels_;

  // Only on the root.
  tensor::Cells cells_;  // With the values that they have in the whole.
  std::array<tensor::Dictionary, kMaxModes> dictionaries_;
  Weights weights_;
};

}  // namespace tidecp::cp
