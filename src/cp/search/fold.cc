#include "cp/search/fold.h"

#include <Eigen/Eigenvalues>
#include <algorithm>
#include <array>
#include <numeric>

#include "base/key.h"
#include "cp/search/prune.h"
#include "cp/search/tangle.h"

namespace tidecp::cp {
namespace {

// Components that cancel are hard to read, so folds must be worth these shares of the allowance.
constexpr double kLeastLead = 0.3;  // Together.
constexpr double kLeastLeadOfOne = 0.02;

// A find that outweighs the weakest component gets its own, unless a fold would lead by this share.
constexpr double kLeastLeadOfRivals = 1;

constexpr double kCancelling = -0.25;  // The congruence of two components.

constexpr double kAlike = 0.75;  // A squared cosine.

constexpr int kStarts = 3;
constexpr int kSweeps = 150;  // They read no cells.

using Triple = std::array<Eigen::Index, 3>;  // Two components and a find.

// Whether the find lies in the span of the pair in all modes but one, and in that of neither alone.
// What one alone can take in, a sweep gives it.
bool crosses(const PerMode& cosines, Triple triple) {
  const auto [r, s, find] = triple;
  int outside = 0;
  int unlike_r = 0;
  int unlike_s = 0;
  int apart = 0;
  for (const Small& cosine : cosines) {
    const double a = cosine(r, find);
    const double b = cosine(s, find);
    const double c = cosine(r, s);
    const double spanned = (a * a + b * b - 2 * a * b * c) / std::max(1 - c * c, 1e-6);
    outside += std::max({spanned, a * a, b * b}) < kAlike ? 1 : 0;
    if (outside > 1) return false;
    unlike_r += a * a < kAlike ? 1 : 0;
    unlike_s += b * b < kAlike ? 1 : 0;
    apart += c * c < kAlike ? 1 : 0;
  }
  return unlike_r > 1 && unlike_s > 1 && apart <= 2;
}

struct Pair {
  PerMode mix;  // Of the triple's columns.
  double misfit = std::numeric_limits<double>::infinity();
};

// ALS of rank 2 with the triple as the tensor, from a random start, which is far from the saddle.
Pair pair_for(const PerMode& triple, uint64_t seed) {
  Pair pair;
  PerMode shared;
  PerMode grams;
  for (const Small& gram : triple) {
    Small& start = pair.mix.emplace_back(3, 2);
    for (double& entry : start.reshaped()) entry = (mix(++seed) >> 11) * 0x1p-52 - 1;
    start = inverse_norms(gram).asDiagonal() * start;
    shared.emplace_back(gram * start);
    grams.emplace_back(start.transpose() * shared.back());
  }
  for (size_t step = 0; step < kSweeps * triple.size(); ++step) {
    const int mode = step % triple.size();
    pair.mix[mode] = hadamard(shared, mode) * ridge_inverse(hadamard(grams, mode), kRidge);
    shared[mode] = triple[mode] * pair.mix[mode];
    grams[mode] = pair.mix[mode].transpose() * shared[mode];
  }
  const std::vector<Eigen::VectorXd> scales = balancing_scales(grams);
  for (size_t mode = 0; mode < triple.size(); ++mode) pair.mix[mode] *= scales[mode].asDiagonal();
  pair.misfit = hadamard(triple).sum() - 2 * hadamard(shared).sum() + hadamard(grams).sum();
  return pair;
}

// A sample's noise can make cosines that no vectors have, and ALS would then diverge.
Small nearest_gram(const Small& gram) {
  const Eigen::VectorXd scale = inverse_norms(gram);
  const Eigen::SelfAdjointEigenSolver<Small> eigen(scale.asDiagonal() * gram * scale.asDiagonal());
  const Small root = gram.diagonal().cwiseMax(0).cwiseSqrt().asDiagonal() * eigen.eigenvectors();
  return root * eigen.eigenvalues().cwiseMax(0).asDiagonal() * root.transpose();
}

Pair best_pair(const PerMode& wide, Triple triple) {
  PerMode grams;
  for (const Small& gram : wide) grams.push_back(nearest_gram(gram(triple, triple)));
  Pair best;
  for (uint64_t start = 0; start < kStarts; ++start) {
    if (Pair pair = pair_for(grams, mix(start)); pair.misfit < best.misfit) best = std::move(pair);
  }
  return best;
}

PerMode cosines_of(const PerMode& grams) {
  PerMode cosines;
  for (const Small& gram : grams) {
    const Eigen::VectorXd scale = inverse_norms(gram);
    cosines.emplace_back(scale.asDiagonal() * gram * scale.asDiagonal());
  }
  return cosines;
}

std::optional<Triple> crossing(const PerMode& cosines, std::span<const Eigen::Index> components,
                               Eigen::Index find) {
  for (const Eigen::Index r : components) {
    for (const Eigen::Index s : components) {
      if (r < s && crosses(cosines, {r, s, find})) return Triple{r, s, find};
    }
  }
  return std::nullopt;
}

// Folds the finds from `first` on.
Folded fold_from(size_t first, const PerMode& grams, const Scouts& scouts, double weakest,
                 double allowance) {
  const Eigen::Index rank = grams[0].cols();
  const PerMode wide = widened(grams, scouts, scouts.finds.size());
  const PerMode cosines = cosines_of(wide);
  std::vector<Eigen::Index> unfolded(rank);
  std::iota(unfolded.begin(), unfolded.end(), 0);
  Folded folded{PerMode(wide.size(), Small::Identity(wide[0].rows(), rank))};
  const double least = kLeastLeadOfOne * allowance;
  for (size_t i = first; i < scouts.finds.size(); ++i) {
    const double energy = scouts.finds[i].energy;
    const double at_stake = std::min(energy, weakest);
    if (at_stake <= least) break;
    const std::optional<Triple> triple = crossing(cosines, unfolded, rank + i);
    if (!triple) continue;
    const Pair pair = best_pair(wide, *triple);
    if (at_stake - pair.misfit <= least) continue;
    const std::array both{(*triple)[0], (*triple)[1]};
    for (size_t mode = 0; mode < wide.size(); ++mode)
      folded.mix[mode](*triple, both) = pair.mix[mode];
    for (const Eigen::Index r : both) std::erase(unfolded, r);
    folded.gain += energy - pair.misfit;
    folded.lead += at_stake - pair.misfit;
  }
  return folded;
}

// The energy that a pair holds beyond a matrix, which is all that it has if it is alike in all
// modes but two. What a mode's second direction holds is the lesser eigenvalue of G N.
double third_pattern(const PerMode& grams, Eigen::Index r, Eigen::Index s) {
  PerMode pair;
  for (const Small& gram : grams) pair.emplace_back(gram(std::array{r, s}, std::array{r, s}));
  std::vector<double> seconds;
  for (size_t mode = 0; mode < pair.size(); ++mode) {
    const Eigen::Matrix2d product = pair[mode] * hadamard(pair, mode);
    seconds.push_back(product.eigenvalues().real().minCoeff());
  }
  std::ranges::sort(seconds);
  return std::reduce(seconds.begin(), seconds.end() - 2);
}

}  // namespace

PerMode widened(const PerMode& grams, const Scouts& scouts, size_t count) {
  const PerMode choice = scouts.choice(count);
  const Eigen::Index rank = grams[0].cols();
  PerMode wide;
  for (size_t mode = 0; mode < choice.size(); ++mode) {
    const Small shared = scouts.shared[mode].topRows(rank) * choice[mode];
    wide.emplace_back(rank + count, rank + count) << grams[mode], shared, shared.transpose(),
        choice[mode].transpose() * scouts.grams[mode] * choice[mode];
  }
  return wide;
}

std::optional<Folded> fold(const PerMode& grams, const Scouts& scouts, double allowance) {
  if (scouts.finds.empty() || !(allowance > 0)) return std::nullopt;
  const double weakest = losses(grams).front();
  Folded folded = fold_from(0, grams, scouts, weakest, allowance);
  // Most components of a crowded model cancel in any case.
  if (folded.lead > (is_crowded(grams) ? kLeastLead : kLeastLeadOfRivals) * allowance)
    return folded;
  const size_t rivals = std::ranges::count_if(
      scouts.finds, [&](const Scouts::Find& find) { return find.energy > weakest; });
  if (rivals > 0) folded = fold_from(rivals, grams, scouts, weakest, allowance);
  if (folded.lead > kLeastLead * allowance) return folded;
  return std::nullopt;
}

double forgone(const PerMode& grams, double rival, double allowance) {
  const double lead = std::min(rival, kLeastLeadOfRivals * allowance) - kLeastLead * allowance;
  if (!(lead > 0) || is_crowded(grams)) return 0;
  const PerMode cosines = cosines_of(grams);
  std::vector<Eigen::Index> components(grams[0].cols());
  std::iota(components.begin(), components.end(), 0);
  const auto is_crossing = [&](Eigen::Index third) {
    return crossing(cosines, components, third).has_value();
  };
  return std::ranges::any_of(components, is_crossing) ? lead : 0;
}

std::vector<size_t> spent_pairs(const PerMode& grams, double allowance) {
  const Small congruence = hadamard(cosines_of(grams));
  const double weakest = losses(grams).front();
  std::vector<size_t> spent;
  for (Eigen::Index r = 0; r < congruence.cols(); ++r) {
    Eigen::Index s = 0;
    if (congruence.col(r).minCoeff(&s) < kCancelling &&
        std::min(third_pattern(grams, r, s), weakest) < kLeastLeadOfOne * allowance)
      spent.push_back(r);
  }
  return spent;
}

std::vector<double> energies_with_fold(const PerMode& grams, const Scouts& scouts,
                                       double allowance) {
  std::vector<double> energies = scouts.energies();
  if (const std::optional<Folded> folded = fold(grams, scouts, allowance)) {
    energies.push_back(losses(grams).front() + folded->gain);
    std::ranges::sort(energies, std::greater());
  }
  return energies;
}

}  // namespace tidecp::cp
