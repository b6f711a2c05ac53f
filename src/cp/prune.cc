#include "cp/prune.h"

#include <algorithm>
#include <numeric>

namespace tidecp::cp {
namespace {

// A model whose columns are combinations of a wider model's.
class Narrow {
 public:
  explicit Narrow(const PerMode& wide) : wide_(wide), shared_(wide), grams_(wide) {
    mix_.assign(wide.size(), Small::Identity(wide[0].rows(), wide[0].cols()));
  }

  Eigen::Index width() const { return mix_[0].cols(); }

  // Drops the least useful components one by one, down to `width`, then those that are useless.
  void drop(Eigen::Index width, double least_energy) {
    Small inverse = ridge_inverse(hadamard(grams_), 1e-8);
    Eigen::VectorXd weights = Eigen::VectorXd::Ones(this->width());
    std::vector<Eigen::Index> kept(this->width());
    std::iota(kept.begin(), kept.end(), 0);
    const auto loss = [&](Eigen::Index r) {
      return inverse(r, r) > 0 ? weights[r] * weights[r] / inverse(r, r) : 0;
    };
    while (kept.size() > 1) {
      const auto weakest = std::ranges::min_element(kept, {}, loss);
      const Eigen::Index r = *weakest;
      if (kept.size() <= width && loss(r) >= least_energy) break;
      kept.erase(weakest);
      if (inverse(r, r) <= 0) continue;
      // The others' weights take over what they can of it.
      const Eigen::VectorXd column = inverse.col(r);
      weights -= column * (weights[r] / column[r]);
      inverse.noalias() -= column * (column.transpose() / column[r]);
    }
    for (size_t mode = 0; mode < mix_.size(); ++mode) {
      mix_[mode] = mix_[mode](Eigen::all, kept).eval();
      shared_[mode] = shared_[mode](Eigen::all, kept).eval();
      grams_[mode] = grams_[mode](kept, kept).eval();
    }
  }

  // An ALS sweep with the wide model as the tensor.
  void polish() {
    for (const int mode : solving_order(mix_.size())) {
      mix_[mode] = hadamard(shared_, mode) * ridge_inverse(hadamard(grams_, mode), kRidge);
      shared_[mode] = wide_[mode] * mix_[mode];
      grams_[mode] = mix_[mode].transpose() * shared_[mode];
    }
  }

  PerMode padded(int rank) const {
    const std::vector<Eigen::VectorXd> scales = balancing_scales(grams_);
    PerMode mix(mix_.size(), Small::Zero(mix_[0].rows(), rank));
    for (size_t mode = 0; mode < mix.size(); ++mode) {
      mix[mode].leftCols(width()) = mix_[mode] * scales[mode].asDiagonal();
    }
    return mix;
  }

 private:
  const PerMode& wide_;  // A'A
  PerMode mix_;          // T
  PerMode shared_;       // A'A T
  PerMode grams_;        // T'A'A T
};

}  // namespace

PerMode prune(const PerMode& grams, int rank, double least_energy, int stages) {
  Narrow narrow(grams);
  do {
    const Eigen::Index surplus = std::max<Eigen::Index>(narrow.width() - rank, 0);
    narrow.drop(rank + (--stages > 0 ? surplus / 2 : 0), least_energy);
    narrow.polish();
  } while (narrow.width() > rank);
  narrow.polish();
  return narrow.padded(rank);
}

}  // namespace tidecp::cp
