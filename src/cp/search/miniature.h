#pragma once

#include <optional>

#include "cp/algebra.h"
#include "cp/search/core_tensor.h"
#include "cp/search/label_choice.h"
#include "cp/solve/layout.h"

namespace tidecp::cp {

// The fineness that a model calls for. It is more than the usual one if lighter patterns could take
// the places of so many components that together they would matter to its fit.
double fineness_for(const PerMode& grams, double fit, double energy);
double fineness_for(const Summary& summary);

// Some cells, as the slices of those that were weighed, which may be null, and this member's
// others.
struct Weighing {
  std::shared_ptr<const SliceEnergies> slices;
  tensor::Cells rest;
};

// A large tensor in small: the cells among its heavy labels and a random few of its light ones.
// Sampling labels, and not cells, leaves a rank-1 pattern rank-1. With each light label weighted
// for those left out, patterns also keep their energy. Methods are local.
class Miniature {
 public:
  using Of = Grain::Of;

  // Nothing if it would not be much smaller than the team's cells. If what was weighed
  // `before` adds up to those cells, only its rest is weighed now. Collective.
  static std::optional<Miniature> of(Context context, const tensor::Cells& cells, uint64_t seed,
                                     Of what = Of::kAllCells, double fineness = kUsualFineness,
                                     Weighing before = {});

  // Of cells that `choice` has kept. Collective.
  Miniature(Context context, tensor::Cells kept, std::shared_ptr<const LabelChoice> choice,
            std::shared_ptr<const SliceEnergies> slices = nullptr);

  // The same labels, with only the time bins from `first` on. Collective.
  Miniature from(Context context, Key first) const;

  const Layout& layout() const { return layout_; }
  const Weights& weights() const { return weights_; }
  const std::shared_ptr<const LabelChoice>& choice() const { return choice_; }
  const std::shared_ptr<const SliceEnergies>& slices() const { return slices_; }  // Of the whole.

 private:
  Layout layout_;
  Weights weights_;
  std::shared_ptr<const LabelChoice> choice_;
  std::shared_ptr<const SliceEnergies> slices_;
};

}  // namespace tidecp::cp
