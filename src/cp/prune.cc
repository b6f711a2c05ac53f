#include "cp/prune.h"

#include <algorithm>
#include <numeric>

namespace tidecp::cp {
namespace {

// Finds the cheapest components to drop from a model, one after another.
class Dropper {
 public:
  struct Choice {
    double loss;
    Eigen::Index component;
    size_t mode;
  };

  explicit Dropper(PerMode grams) : grams_(std::move(grams)), kept_(grams_[0].cols()) {
    std::iota(kept_.begin(), kept_.end(), 0);
    invert();
  }

  const std::vector<Eigen::Index>& kept() const { return kept_; }

  // Solving a whole mode again, and not just the weights, sees through blends: two components that
  // hold one strong pattern and one faint one each look strong by weight.
  Choice cheapest_for(Eigen::Index r) const {
    Choice best{std::numeric_limits<double>::infinity(), r, 0};
    for (size_t mode = 0; mode < grams_.size(); ++mode) {
      const double inverse = inverses_[mode](r, r);
      const double loss = inverse > 0 ? std::max(grams_[mode](r, r), 0.0) / inverse : 0;
      if (loss < best.loss) best = {loss, r, mode};
    }
    return best;
  }

  Choice cheapest() const {
    return cheapest_for(std::ranges::min(kept_, {}, [&](auto r) { return cheapest_for(r).loss; }));
  }

  // Returns how much of the dropped column each column of the chosen mode takes on.
  Eigen::RowVectorXd drop(const Choice& choice) {
    const auto [loss, r, mode] = choice;
    std::erase(kept_, r);
    Eigen::RowVectorXd taken = Eigen::RowVectorXd::Zero(grams_[mode].cols());
    if (loss > 0) taken = -inverses_[mode].row(r) / inverses_[mode](r, r);
    taken[r] = -1;

    Small& gram = grams_[mode];
    Eigen::ArrayXd growth = taken.transpose().array().square() * gram(r, r);
    growth[r] = 0;
    const bool reshaped = (growth > 0.01 * gram.diagonal().array()).any();
    gram += Eigen::VectorXd(gram.col(r)) * taken;
    gram += taken.transpose() * Eigen::RowVectorXd(gram.row(r));
    for (Small& other : grams_) other(r, r) = 0;
    reshaped ? invert() : downdate(r);
    return taken;
  }

 private:
  void invert() {
    inverses_.clear();
    for (int mode = 0; mode < grams_.size(); ++mode) {
      inverses_.push_back(ridge_inverse(hadamard(grams_, mode), 1e-8));
    }
  }

  // Takes a component out of the inverses, which is enough if the others hardly changed.
  void downdate(Eigen::Index r) {
    for (Small& inverse : inverses_) {
      const Eigen::VectorXd column = inverse.col(r);
      if (column[r] > 0) inverse.noalias() -= column * (column.transpose() / column[r]);
    }
  }

  PerMode grams_;
  PerMode inverses_;  // Of each mode's normal matrix.
  std::vector<Eigen::Index> kept_;
};

// A model whose columns are combinations of a wider model's.
class Narrow {
 public:
  explicit Narrow(const PerMode& wide) : wide_(wide), shared_(wide), grams_(wide) {
    mix_.assign(wide.size(), Small::Identity(wide[0].rows(), wide[0].cols()));
  }

  size_t width() const { return mix_[0].cols(); }

  // Drops the least useful components down to `width`, and then those that are useless.
  void drop(size_t width, double least_energy) {
    Dropper dropper(grams_);
    while (dropper.kept().size() > 1) {
      const Dropper::Choice choice = dropper.cheapest();
      if (dropper.kept().size() <= width && choice.loss >= least_energy) break;
      Small& mix = mix_[choice.mode];
      mix += Eigen::VectorXd(mix.col(choice.component)) * dropper.drop(choice);
    }
    for (size_t mode = 0; mode < mix_.size(); ++mode) {
      set(mode, mix_[mode](Eigen::all, dropper.kept()));
    }
  }

  // An ALS sweep with the wide model as the tensor.
  void polish() {
    for (const int mode : solving_order(mix_.size())) {
      set(mode, hadamard(shared_, mode) * ridge_inverse(hadamard(grams_, mode), kRidge));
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
  void set(size_t mode, Small mix) {
    mix_[mode] = std::move(mix);
    shared_[mode] = wide_[mode] * mix_[mode];
    grams_[mode] = mix_[mode].transpose() * shared_[mode];
  }

  const PerMode& wide_;  // A'A
  PerMode mix_;          // T
  PerMode shared_;       // A'A T
  PerMode grams_;        // T'A'A T
};

}  // namespace

std::vector<double> losses(const PerMode& grams) {
  const Dropper dropper(grams);
  std::vector<double> all;
  for (const Eigen::Index r : dropper.kept()) all.push_back(dropper.cheapest_for(r).loss);
  std::ranges::sort(all);
  return all;
}

PerMode prune(const PerMode& grams, int rank, double least_energy) {
  // The last few to go are the close calls, so the rest are refitted before those are made.
  constexpr size_t kCloseCalls = 2;
  Narrow narrow(grams);
  for (const size_t width : {rank + kCloseCalls, size_t(rank)}) {
    narrow.drop(width, least_energy);
    narrow.polish();
  }
  narrow.polish();
  return narrow.padded(rank);
}

}  // namespace tidecp::cp
