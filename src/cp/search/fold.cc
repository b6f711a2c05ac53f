#include "cp/search/fold.h"

#include <Eigen/Eigenvalues>
#include <algorithm>
#include <array>
#include <numeric>

#include "base/key.h"
#include "base/parallel.h"
#include "cp/search/groups.h"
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

constexpr size_t kStarts = 3;       // For each column of a fit beyond its first.
constexpr size_t kMostStarts = 64;  // Of all groups in one go, for each column that one may get.

constexpr int kSweeps = 150;  // They read no cells.

// No further start is tried once a fit lacks only this share of the group's weakest term.
constexpr double kCloseFit = 0.15;

struct Fitted {
  PerMode mix;  // Of the group's columns.
  double misfit = std::numeric_limits<double>::infinity();
};

// ALS with a group as the tensor, from a random start, which is far from the saddle. A single
// column starts as an even blend, which keeps a nonnegative group so.
Fitted fitted(const PerMode& group, size_t columns, uint64_t seed) {
  Fitted fit;
  PerMode shared;
  PerMode grams;
  for (const Small& gram : group) {
    Small& start = fit.mix.emplace_back(gram.rows(), columns);
    for (double& entry : start.reshaped()) entry = (mix(++seed) >> 11) * 0x1p-52 - 1;
    if (columns == 1) start.setOnes();
    start = inverse_norms(gram).asDiagonal() * start;
    shared.emplace_back(gram * start);
    grams.emplace_back(start.transpose() * shared.back());
  }
  for (size_t step = 0; step < kSweeps * group.size(); ++step) {
    const int mode = step % group.size();
    fit.mix[mode] = hadamard(shared, mode) * ridge_inverse(hadamard(grams, mode), kRidge);
    shared[mode] = group[mode] * fit.mix[mode];
    grams[mode] = fit.mix[mode].transpose() * shared[mode];
  }
  const std::vector<Eigen::VectorXd> scales = balancing_scales(grams);
  for (size_t mode = 0; mode < group.size(); ++mode) fit.mix[mode] *= scales[mode].asDiagonal();
  fit.misfit = hadamard(group).sum() - 2 * hadamard(shared).sum() + hadamard(grams).sum();
  return fit;
}

// A sample's noise can make cosines that no vectors have, and ALS would then diverge.
Small nearest_gram(const Small& gram) {
  const Eigen::VectorXd scale = inverse_norms(gram);
  const Eigen::SelfAdjointEigenSolver<Small> eigen(scale.asDiagonal() * gram * scale.asDiagonal());
  const Small root = gram.diagonal().cwiseMax(0).cwiseSqrt().asDiagonal() * eigen.eigenvectors();
  return root * eigen.eigenvalues().cwiseMax(0).asDiagonal() * root.transpose();
}

// Shares out a model's columns among terms, which are its components and then the finds. A group
// that crosses may share some, and any other term needs one.
class Folder {
 public:
  // With `only_weak`, no term is folded for the sake of one that could have a column of its own, or
  // that is too weak for its share of one.
  Folder(const PerMode& grams, const Scouts& scouts, Widths widths, bool only_weak)
      : rank_(grams[0].cols()),
        widths_(widths),
        only_weak_(only_weak),
        wide_(widened(grams, scouts, scouts.finds.size())),
        worth_(price_of_each(grams)),
        single_(rank_),
        mix_(wide_.size(), Small::Identity(wide_[0].rows(), wide_[0].cols())) {
    const double weakest = std::ranges::min(worth_);
    std::iota(single_.begin(), single_.end(), 0);
    for (const Scouts::Find& find : scouts.finds) {
      const bool is_worth_sharing = find.energy * (grams.size() - 1) > weakest;
      if (!only_weak || (find.energy <= weakest && is_worth_sharing))
        single_.push_back(std::ssize(worth_));
      worth_.push_back(find.energy);
    }
  }

  // Makes each fold that leads by more than `least`.
  Folded run(double least) && {
    const auto is_single = [&](auto term) { return std::ranges::binary_search(single_, term); };
    for (const Group& group :
         crossing_groups(cosines_of(wide_), worth_, single_, rank_, widths_.most)) {
      if (starts_ >= kMostStarts * widths_.most) break;
      if (only_weak_ && group.terms.back() < rank_) continue;
      if (std::ranges::all_of(group.terms, is_single)) try_fold(group, least);
    }
    return result();
  }

 private:
  size_t columns() const { return rank_ - holders_.size(); }  // Those left for single terms.

  Terms best(Terms terms, size_t count) const {
    std::ranges::stable_sort(terms, std::greater(), [&](auto term) { return worth_[term]; });
    terms.resize(std::min(count, terms.size()));
    return terms;
  }

  double worth(const Terms& terms) const { return worth_of(terms, worth_); }

  Fitted best_fit(const Terms& terms, size_t width) {
    PerMode grams;
    for (const Small& gram : wide_) grams.push_back(nearest_gram(gram(terms, terms)));
    const double enough = kCloseFit * as_vector(worth_)(terms).minCoeff();
    Fitted closest;
    const size_t starts = std::max(kStarts * (width - 1), 1UL);
    std::vector<Fitted> fits(starts);
    for (size_t start = 0; start < starts && closest.misfit > enough; ++start, ++starts_) {
      if (const size_t at_once = threads_at_hand(); start % at_once == 0) {
        parallel_for(std::min(at_once, starts - start), [&](size_t i, int /*slot*/) {
          fits[start + i] = fitted(grams, width, mix(start + i));
        });
      }
      if (fits[start].misfit < closest.misfit) closest = std::move(fits[start]);
    }
    return closest;
  }

  // Gives the group the number of columns with which it leads by most, if that is over `least`.
  void try_fold(const Group& group, double least) {
    const Terms& terms = group.terms;
    Terms rest;
    std::ranges::set_difference(single_, terms, std::back_inserter(rest));
    const double unfolded = worth(best(single_, columns()));
    const size_t widest = std::min({terms.size() - 1, widths_.most, columns()});
    Fitted chosen;
    double lead = least;
    for (size_t width = widths_.least; width <= widest;
         width = std::max(width + 1, group.columns)) {
      const double at_stake = worth(terms) + worth(best(rest, columns() - width)) - unfolded;
      if (at_stake <= lead) break;
      Fitted fit = best_fit(terms, width);
      if (at_stake - fit.misfit <= lead) continue;
      lead = at_stake - fit.misfit;
      chosen = std::move(fit);
    }
    if (chosen.mix.empty()) return;
    const Terms holders(terms.begin(), terms.begin() + chosen.mix[0].cols());
    for (size_t mode = 0; mode < mix_.size(); ++mode) mix_[mode](terms, holders) = chosen.mix[mode];
    holders_.insert(holders_.end(), holders.begin(), holders.end());
    single_ = std::move(rest);
    held_ += worth(terms) - chosen.misfit;
    lead_ += lead;
  }

  // A single find gets only a column that the folds have freed. The others await a contest.
  Folded result() const {
    const auto first_find = std::ranges::lower_bound(single_, rank_);
    Terms kept = best({single_.begin(), first_find}, columns());
    std::ranges::copy(best({first_find, single_.end()}, columns() - kept.size()),
                      std::back_inserter(kept));
    const double before = std::reduce(worth_.begin(), worth_.begin() + rank_);
    Folded folded{.gain = held_ + worth(kept) - before, .lead = lead_};
    kept.insert(kept.end(), holders_.begin(), holders_.end());
    std::ranges::sort(kept);
    for (const Small& mix : mix_) {
      folded.mix.emplace_back(Small::Zero(mix.rows(), rank_)).leftCols(kept.size()) =
          mix(Eigen::all, kept);
    }
    return folded;
  }

  const Eigen::Index rank_;
  const Widths widths_;
  const bool only_weak_;
  const PerMode wide_;
  std::vector<double> worth_;  // Of each term.
  Terms single_;               // Ascending.
  Terms holders_;              // The terms whose columns of `mix_` hold the folds.
  PerMode mix_;
  size_t starts_ = 0;
  double held_ = 0;  // By the folds.
  double lead_ = 0;
};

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

std::optional<Folded> fold(const PerMode& grams, const Scouts& scouts, double allowance,
                           Widths widths) {
  if (scouts.finds.empty() || !(allowance > 0)) return std::nullopt;
  const double least = kLeastLeadOfOne * allowance;
  Folded folded = Folder(grams, scouts, widths, /*only_weak=*/false).run(least);
  // Nothing cancels in a blend, and most components of a crowded model do in any case.
  const bool is_harmless = widths.most == 1 || is_crowded(grams);
  if (folded.lead > (is_harmless ? kLeastLead : kLeastLeadOfRivals) * allowance) return folded;
  if (folded.lead <= kLeastLead * allowance) return std::nullopt;
  folded = Folder(grams, scouts, widths, /*only_weak=*/true).run(least);
  if (folded.lead > kLeastLead * allowance) return folded;
  return std::nullopt;
}

double forgone(const PerMode& grams, double rival, double allowance) {
  const double lead = std::min(rival, kLeastLeadOfRivals * allowance) - kLeastLead * allowance;
  if (!(lead > 0) || is_crowded(grams)) return 0;
  Terms components(grams[0].cols());
  std::iota(components.begin(), components.end(), 0);
  const std::vector<double> worth(components.size());
  const auto groups = crossing_groups(cosines_of(grams), worth, components, components.size(), 2);
  return std::ranges::all_of(groups, &Group::is_loose) ? 0 : lead;
}

std::vector<double> price_of_each(const PerMode& grams) {
  const Small overlap = hadamard(grams);
  const Small congruence = hadamard(cosines_of(grams));
  std::vector<double> all = loss_of_each(grams);
  for (Eigen::Index r = 0; r < overlap.cols(); ++r) {
    // The family grows by the component that is most opposed to one of its members.
    Terms family{r};
    for (Eigen::VectorXd opposed = congruence.col(r);;) {
      opposed(family).setZero();
      Eigen::Index s = 0;
      if (!(opposed.minCoeff(&s) < kCancelling) || family.size() == kLargestFold) break;
      family.push_back(s);
      opposed = opposed.cwiseMin(congruence.col(s));
      all[r] = std::min(all[r], overlap(family, family).sum() / family.size());
    }
  }
  return all;
}

std::vector<double> prices(const PerMode& grams) {
  std::vector<double> all = price_of_each(grams);
  std::ranges::sort(all);
  return all;
}

std::vector<size_t> spent_components(const PerMode& grams, double rival, double allowance) {
  const Small congruence = hadamard(cosines_of(grams));
  const double weakest = losses(grams).front();
  const std::vector<double> price = price_of_each(grams);
  std::vector<size_t> spent;
  for (Eigen::Index r = 0; r < congruence.cols(); ++r) {
    Eigen::Index s = 0;
    if (congruence.col(r).minCoeff(&s) < kCancelling &&
        (price[r] < std::min(rival, weakest) ||
         std::min(third_pattern(grams, r, s), weakest) < kLeastLeadOfOne * allowance))
      spent.push_back(r);
  }
  return spent;
}

}  // namespace tidecp::cp
