#include "cp/search/prune.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <optional>

#include "base/types.h"

namespace tidecp::cp {
namespace {

// The best single component for a pair of them.
struct Merger {
  double loss = std::numeric_limits<double>::infinity();
  std::array<Eigen::Vector2d, kMaxModes> blends;  // Per mode, how much it has of each of the two.
};

// Two components that are alike in all modes but two form a matrix of rank 2, which ALS may split
// between them in any way. Each can then look strong although the matrix is nearly of rank 1.
bool may_merge(const PerMode& grams, Eigen::Index r, Eigen::Index s) {
  constexpr double kLeastSquaredCosine = 0.5;
  const auto alike = [&](const Small& gram) {
    return gram(r, s) * gram(r, s) > kLeastSquaredCosine * gram(r, r) * gram(s, s);
  };
  return std::ranges::count_if(grams, alike) + 2 >= std::ssize(grams);
}

// Rank-1 ALS on the sum of components r and s, started at s.
Merger merger(const PerMode& grams, Eigen::Index r, Eigen::Index s) {
  constexpr int kSweeps = 4;
  constexpr double kRounding = 1e-14;  // Else a huge component would swallow a small one for free.
  const size_t modes = grams.size();
  std::array<Eigen::Matrix2d, kMaxModes> pair;
  Eigen::Matrix2d overlap = Eigen::Matrix2d::Ones();
  Merger best;
  for (size_t mode = 0; mode < modes; ++mode) {
    pair[mode] = grams[mode](std::array{r, s}, std::array{r, s});
    overlap.array() *= pair[mode].array();
    best.blends[mode] = {0, 1};
  }
  for (size_t step = 0; step < kSweeps * modes; ++step) {
    const size_t mode = step % modes;
    Eigen::Array2d shared = Eigen::Array2d::Ones();
    double normal = 1;
    for (size_t other = 0; other < modes; ++other) {
      if (other == mode) continue;
      const Eigen::Vector2d inner = pair[other] * best.blends[other];
      shared *= inner.array();
      normal *= inner.dot(best.blends[other]);
    }
    if (!(normal > 0)) return {};
    const Eigen::Vector2d& blend = best.blends[mode] = shared / normal;
    best.loss = std::max(overlap.sum() - normal * blend.dot(pair[mode] * blend),
                         kRounding * overlap.trace());
  }
  return best;
}

// For each component, the energy of those that it overlaps, itself included.
Eigen::VectorXd touched(const PerMode& grams) {
  constexpr double kLeastCongruence = 1e-4;
  const Small overlap = hadamard(grams);
  const Eigen::VectorXd own = overlap.diagonal();
  const Eigen::VectorXd norms = own.cwiseMax(0).cwiseSqrt();
  const Small least = kLeastCongruence * norms * norms.transpose();
  return (overlap.array().abs() > least.array()).cast<double>().matrix() * own;
}

// Gives up the cheapest components of a model, one after another.
class Dropper {
 public:
  struct Choice {
    double loss = std::numeric_limits<double>::infinity();
    Eigen::Index component = 0;
    size_t mode = 0;                      // The mode that is solved again,
    std::optional<Eigen::Index> partner;  // unless the component merges into this one.

    bool is_useless(const Eigen::VectorXd& least) const {
      return loss <= 0 || loss < least[component];
    }
  };

  explicit Dropper(PerMode grams) : grams_(std::move(grams)), kept_(grams_[0].cols()) {
    std::iota(kept_.begin(), kept_.end(), 0);
    invert();
  }

  const std::vector<Eigen::Index>& kept() const { return kept_; }

  // Solving a whole mode again, and not just the weights, sees through blends: two components that
  // hold one strong pattern and one faint one each look strong by weight.
  Choice cheapest_for(Eigen::Index r) const {
    Choice best{.component = r};
    for (size_t mode = 0; mode < grams_.size(); ++mode) {
      const double inverse = inverses_[mode](r, r);
      const double loss = inverse > 0 ? std::max(grams_[mode](r, r), 0.0) / inverse : 0;
      if (loss < best.loss) best = {loss, r, mode};
    }
    for (const auto [s, loss] : mergers_[r]) {
      if (loss < best.loss) best = {loss, r, 0, s};
    }
    return best;
  }

  // One that is useless comes first. The rounding of a huge component's twin can exceed all that a
  // small pattern holds.
  Choice cheapest(const Eigen::VectorXd& least) const {
    return cheapest_for(std::ranges::min(kept_, {}, [&](auto r) {
      const Choice choice = cheapest_for(r);
      return std::pair(!choice.is_useless(least), choice.loss);
    }));
  }

  // Makes the same change to the columns of `mix` as to those of the model.
  void drop(const Choice& choice, PerMode& mix) {
    const Eigen::Index r = choice.component;
    std::erase(kept_, r);
    const bool reshaped = choice.partner ? merge(r, *choice.partner, mix) : hand_over(choice, mix);
    for (Small& gram : grams_) gram(r, r) = 0;
    reshaped ? invert() : downdate(r);
  }

 private:
  // Each of these returns whether the other components changed much.
  bool hand_over(const Choice& choice, PerMode& mix) {
    const auto [loss, r, mode, partner] = choice;
    Eigen::RowVectorXd taken = Eigen::RowVectorXd::Zero(grams_[mode].cols());
    if (loss > 0) taken = -inverses_[mode].row(r) / inverses_[mode](r, r);
    taken[r] = -1;

    Small& gram = grams_[mode];
    Eigen::ArrayXd growth = taken.transpose().array().square() * gram(r, r);
    growth[r] = 0;
    const bool reshaped = (growth > 0.01 * gram.diagonal().array()).any();
    gram += Eigen::VectorXd(gram.col(r)) * taken;
    gram += taken.transpose() * Eigen::RowVectorXd(gram.row(r));
    mix[mode] += Eigen::VectorXd(mix[mode].col(r)) * taken;
    return reshaped;
  }

  bool merge(Eigen::Index r, Eigen::Index s, PerMode& mix) {
    const Merger merged = merger(grams_, r, s);
    for (size_t mode = 0; mode < grams_.size(); ++mode) {
      const Eigen::Vector2d& blend = merged.blends[mode];
      Small& gram = grams_[mode];
      gram.col(s) = blend[0] * gram.col(r) + blend[1] * gram.col(s);
      gram.row(s) = blend[0] * gram.row(r) + blend[1] * gram.row(s);
      mix[mode].col(s) = blend[0] * mix[mode].col(r) + blend[1] * mix[mode].col(s);
    }
    return true;
  }

  void invert() {
    inverses_.clear();
    for (int mode = 0; mode < grams_.size(); ++mode) {
      inverses_.push_back(ridge_inverse(hadamard(grams_, mode), 1e-8));
    }
    const Eigen::VectorXd energy = hadamard(grams_).diagonal();
    mergers_.assign(energy.size(), {});
    for (const Eigen::Index r : kept_) {
      for (const Eigen::Index s : kept_) {
        if (std::pair(energy[r], r) < std::pair(energy[s], s) && may_merge(grams_, r, s)) {
          mergers_[r].emplace_back(s, merger(grams_, r, s).loss);
        }
      }
    }
  }

  // Takes a component out of the inverses, which is enough if the others hardly changed.
  void downdate(Eigen::Index r) {
    for (Small& inverse : inverses_) {
      const Eigen::VectorXd column = inverse.col(r);
      if (column[r] > 0) inverse.noalias() -= column * (column.transpose() / column[r]);
    }
    for (auto& some : mergers_) std::erase_if(some, [r](const auto& it) { return it.first == r; });
  }

  PerMode grams_;
  PerMode inverses_;  // Of each mode's normal matrix.
  // For each component, the stronger ones that it may merge into, and what each merger loses.
  std::vector<std::vector<std::pair<Eigen::Index, double>>> mergers_;
  std::vector<Eigen::Index> kept_;
};

// A model whose columns are combinations of a wider model's.
class Narrow {
 public:
  explicit Narrow(const PerMode& wide) : wide_(wide), shared_(wide), grams_(wide) {
    mix_.assign(wide.size(), Small::Identity(wide[0].rows(), wide[0].cols()));
  }

  size_t width() const { return mix_[0].cols(); }

  // Drops the components that are useless, and the least useful others down to `width`.
  void drop(size_t width, double least_share) {
    Dropper dropper(grams_);
    const Eigen::VectorXd least = least_share * touched(grams_);
    while (dropper.kept().size() > 1) {
      const Dropper::Choice choice = dropper.cheapest(least);
      if (dropper.kept().size() <= width && !choice.is_useless(least)) break;
      dropper.drop(choice, mix_);
    }
    for (size_t mode = 0; mode < mix_.size(); ++mode) {
      set(mode, mix_[mode](Eigen::all, dropper.kept()));
    }
  }

  // An ALS sweep with the wide model as the tensor.
  void polish(double ridge = kRidge) {
    for (const int mode : solving_order(mix_.size())) {
      set(mode, hadamard(shared_, mode) * ridge_inverse(hadamard(grams_, mode), ridge));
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

std::vector<double> loss_of_each(const PerMode& grams, double least_share) {
  const Dropper dropper(grams);
  const Eigen::VectorXd least = least_share * touched(grams);
  std::vector<double> all;
  for (const Eigen::Index r : dropper.kept()) {
    const Dropper::Choice choice = dropper.cheapest_for(r);
    all.push_back(choice.is_useless(least) ? 0 : choice.loss);
  }
  return all;
}

std::vector<double> losses(const PerMode& grams, double least_share) {
  std::vector<double> all = loss_of_each(grams, least_share);
  std::ranges::sort(all);
  return all;
}

double level_for(std::span<const double> losses, double gain) {
  double level = HUGE_VAL;
  int weaker = 0;
  for (const double loss : losses) level = std::min(level, (gain += loss) / ++weaker);
  return level;
}

PerMode prune(const PerMode& grams, int rank, double least_share) {
  // The last few to go are the close calls, so the rest are refitted before those are made.
  constexpr size_t kCloseCalls = 2;
  Narrow narrow(grams);
  for (const size_t width : {rank + kCloseCalls, size_t(rank)}) {
    narrow.drop(width, least_share);
    narrow.polish();
  }
  narrow.polish();
  return narrow.padded(rank);
}

PerMode untangle(const PerMode& grams) {
  // A ridge charges each component for its own energy. A heavy one also shrinks the model, and the
  // last sweep makes up for that.
  constexpr int kSweeps = 20;
  constexpr double kHeavyRidge = 0.15;
  constexpr double kLightRidge = 3e-3;
  Narrow narrow(grams);
  for (int done = 0; done < kSweeps; ++done) narrow.polish(kHeavyRidge);
  narrow.polish(kLightRidge);
  return narrow.padded(grams[0].cols());
}

}  // namespace tidecp::cp
