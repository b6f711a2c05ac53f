#pragma once

#include <optional>

#include "cp/algebra.h"
#include "cp/solve/layout.h"
#include "cp/watch.h"

namespace tidecp::cp {

// For each mode and each of a member's own rows, how many labels it stands for.
using Weights = std::vector<std::vector<float>>;

// A miniature is sure to show a pattern only if that has one part in so many of the energy.
inline constexpr double kUsualFineness = 5000;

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

// The cells of some time bins, with all labels of the other modes.
tensor::Cells cells_in_bins(const tensor::Cells& cells, absl::FunctionRef<bool(Key)> wanted);

// A large tensor in small: the cells among its heavy labels and a random few of its light ones.
// Sampling labels, and not cells, leaves a rank-1 pattern rank-1. With each light label weighted
// for those left out, patterns also keep their energy. Methods are local.
class Miniature {
 public:
  // In recent changes only a pattern with a large share matters, so far fewer cells will show it.
  enum class Of : uint8_t { kAllCells, kRecentChanges };

  // Nothing if it would not be much smaller than the team's cells. If what was weighed
  // `before` adds up to those cells, only its rest is weighed now. Collective.
  static std::optional<Miniature> of(Context context, const tensor::Cells& cells, uint64_t seed,
                                     Of what = Of::kAllCells, double fineness = kUsualFineness,
                                     Weighing before = {});

  // The same labels, with only the time bins from `first` on. Collective.
  Miniature from(Context context, Key first) const;

  const Layout& layout() const { return layout_; }
  const Weights& weights() const { return weights_; }
  const std::shared_ptr<const SliceEnergies>& slices() const { return slices_; }  // Of the whole.

  // Finds this member's own rows among those of the whole tensor.
  void place_in(const Layout& whole);

  // After that: those rows from the whole tensor's, and back. Rows left out become zeros, and have
  // no place in a mode that `like` has a subset for.
  tensor::Matrix shrunk(const Shards& whole, int mode) const;
  Shards enlarged(const Shards& rows, const Core& like) const;

 private:
  class Choice;

  Miniature(Context context, tensor::Cells kept, std::shared_ptr<const Choice> choice,
            std::shared_ptr<const SliceEnergies> slices);

  Layout layout_;
  Weights weights_;
  std::shared_ptr<const Choice> choice_;
  std::shared_ptr<const SliceEnergies> slices_;
  std::vector<std::vector<tensor::Index>> places_;  // Of each own row, among the whole's.
  std::vector<size_t> whole_rows_;
};

}  // namespace tidecp::cp
