#pragma once

#include <optional>

#include "cp/layout.h"

namespace tidecp::cp {

// For each mode and each of a member's own rows, how many labels it stands for.
using Weights = std::vector<std::vector<float>>;

// A large tensor in small: the cells among its heavy labels and a random few of its light ones.
// Sampling labels, and not cells, leaves a rank-1 pattern rank-1. With each light label weighted
// for those left out, patterns also keep their energy. Methods are local.
class Miniature {
 public:
  // Nothing if it would not be much smaller than `whole`. Collective.
  static std::optional<Miniature> of(Context context, const Layout& whole, uint64_t seed);

  const Layout& layout() const { return layout_; }
  const Weights& weights() const { return weights_; }

  // This member's own rows, from those of the whole tensor and back. Rows left out become zeros.
  tensor::Matrix shrunk(int mode, const tensor::Matrix& whole) const;
  tensor::Matrix enlarged(int mode, const tensor::Matrix& own) const;

 private:
  class Choice;

  Miniature(Context context, const Layout& whole, const Choice& choice);

  Layout layout_;
  Weights weights_;
  std::vector<std::vector<tensor::Index>> places_;  // Of each own row, among the whole's.
  std::vector<size_t> whole_rows_;
};

}  // namespace tidecp::cp
