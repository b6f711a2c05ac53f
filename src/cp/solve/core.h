#pragma once

// In a large tensor most rows are noise. There a refresh works on a model's *core*, the rows that
// are strong, and the other labels take no room in its matrices and no arithmetic. The cells are
// not copied: kernels pass over those that have a label outside the core.
//
// These functions are local, and work on the owners' rows. What they return has no copies.

#include "cp/algebra.h"
#include "cp/solve/layout.h"

namespace tidecp::cp {

// The rows of one mode that are too faint for the core.
struct Faint {
  PackedRows rows;
  Small gram;
  bool is_rough = false;  // They were solved, but not for publishing.

  // What they add to |M|^2. As least-squares rows they add as much to <X, M>.
  double energy(const PerMode& grams, int mode) const {
    return gram.cwiseProduct(hadamard(grams, mode)).sum();
  }
};

// Divides the rows of one mode, a slab at a time, into the core's and the faint ones. A row's
// energy is as in sparsify(), and one that has `least` is strong.
class Sorter {
 public:
  Sorter(size_t labels, const Eigen::VectorXd& weights, double least)
      : weights_(weights),
        least_(least),
        strong_(labels, weights.size()),
        faint_{strong_, Small::Zero(weights.size(), weights.size())} {}

  // `gram` is that of the rows.
  void add(const tensor::Matrix& rows, const tensor::Subset* slab, const Small& gram);
  // Forgets the faint ones. Returns the places of the others in `rows`.
  tensor::LabelSet add_strong(const tensor::Matrix& rows, const tensor::Subset* slab);

  // Lowers the bound as widened() does.
  void widen(double least);

  // Makes the strong rows that mode of `rows`, and returns their Gram matrix.
  Small finish(int mode, Shards& rows);
  Faint faint() && { return std::move(faint_); }  // After that.

 private:
  Eigen::VectorXd weights_;
  double least_;
  PackedRows strong_;
  Faint faint_;
};

// Faint rows add up in the sums of a weak peer. This lowers the bound `least` on their energy until
// up to twice as many are above it. There are so many `strong` ones beside those with `energies`.
double widened(std::vector<float> energies, double least, size_t strong = 0);

// One mode's rows, and back: the labels that have a packed row become that mode's core.
PackedRows packed(const Layout& layout, const Shards& rows, int mode);
void make_core(const PackedRows& strong, int mode, Shards& rows);

// The same rows, in matrices that have one for every label.
Shards whole(const Layout& layout, const Shards& rows);

}  // namespace tidecp::cp
