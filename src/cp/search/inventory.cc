#include "cp/search/inventory.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

#include "base/parallel.h"
#include "cp/gate.h"
#include "cp/search/fold.h"
#include "cp/search/groups.h"
#include "cp/search/negative.h"
#include "cp/search/prune.h"
#include "cp/search_policy.h"
#include "cp/solve/row_ops.h"

namespace tidecp::cp {
namespace {

constexpr size_t kSeedsOfAKind = 16;  // In one party.
constexpr int kMostParties = 32;
constexpr size_t kMostChosen = 64;
constexpr double kListedCells = 50'000;
constexpr double kFewCells = 16;  // A pattern with no more in the sample may go unseen.

// Patterns that cross may grow by this share of the gate's allowance until they are weighed again.
constexpr double kGrowthOfGroups = 0.5;

constexpr double kSameCosine = 0.7;  // Of two sketches of one pattern.

// A column's *sketch* is its product with so many vectors of random signs. Sketches have about the
// cosines that their columns have, so no rows need be kept.
constexpr int kSketchSize = 64;

// The sketches of the columns. Nearly all entries are zeros, so the
// signs are made only for the others. Parts are added in one order, whatever the threads.
Small sketches_of(const tensor::Matrix& rows, std::span<const Key> keys, int mode) {
  constexpr size_t kParts = 16;
  const Indexes used = tensor::LabelSet::nonzero(rows).indexes();
  std::vector<Small> parts(kParts, Small::Zero(kSketchSize, rows.cols()));
  parallel_for(kParts, [&](size_t part, int /*slot*/) {
    for (size_t k = used.size() * part / kParts; k < used.size() * (part + 1) / kParts; ++k) {
      const size_t i = used[k];
      const uint64_t bits = mix(hash(keys[i], mode));
      Eigen::Matrix<double, kSketchSize, 1> signs;
      for (int bit = 0; bit < kSketchSize; ++bit) signs[bit] = 2.0 * (bits >> bit & 1) - 1;
      for (size_t column = 0; column < rows.cols(); ++column) {
        if (rows(i, column) != 0) parts[part].col(column) += rows(i, column) * signs;
      }
    }
  });
  for (size_t part = 1; part < kParts; ++part) parts[0] += parts[part];
  return parts[0];
}

double allowance_of(const Standing& model) {
  return allowance(fit(model.energy - hadamard(model.grams).sum(), model.energy), model.energy);
}

class Inventory {
 public:
  Inventory(const Standing& model, const Residual& residual, uint64_t seed)
      : model_(model),
        residual_(residual),
        seed_(mix(seed)),
        sample_(seed_sample(layout_.cells(), kListedCells, seed_)),
        sketches_(sketched(residual.explained)),
        worth_(price_of_each(model.grams)) {
    for (Small& sketch : sketches_) sketch.conservativeResize(Eigen::NoChange, rank_);
    if (least_ * kListedCells < kFewCells * model.energy)
      fibers_ = long_fibers(residual, layout_.cells(), sample_, seed_);
  }

  // Sends a party to cells that no earlier one has covered. Returns whether it added a pattern.
  bool extend() {
    std::vector<Seed> seeds = draw_seeds(residual_, sample_, kSeedsOfAKind, ++seed_);
    std::ranges::copy(draw_on_fibers(residual_, fibers_.value_or(sample_), kSeedsOfAKind, ++seed_),
                      std::back_inserter(seeds));
    const Scouts scouts = send(seeds);
    if (scouts.finds.empty()) return false;
    const size_t before = seeds_.size();
    const PerMode sketches = sketched(scouts.rows);
    for (const Scouts::Find& find : scouts.finds) {
      if (find.energy > least_) {
        add(sketches, find, seeds[find.column]);
      } else if (before == 0) {
        weak_.push_back(seeds[find.column]);
      }
    }
    if (seeds_.size() == before) return false;
    sample_ = uncovered(sample_, scouts.rows);
    if (fibers_) fibers_ = uncovered(*fibers_, scouts.rows);
    return true;
  }

  // Scouts do not see one another, so each finds again what it found before.
  Crossings scout_groups() {
    const std::vector<Seed> seeds = seeds_of_groups();
    const double room = std::min(least_ / 2, kGrowthOfGroups * allowance_of(model_));
    return {send(seeds), has_groups_ ? least_ - room : 0};
  }

 private:
  Scouts send(std::span<const Seed> seeds) const {
    Scouts scouts = send_scouts(residual_, seeds, model_.mean_energy);
    // No fold of a nonnegative model can use what needs negative entries.
    if (model_.settings.nonnegative()) discount_negative(scouts, HUGE_VAL);
    return scouts;
  }

  PerMode sketched(const Shards& rows) const {
    PerMode sketches;
    for (int mode = 0; mode < layout_.modes(); ++mode)
      sketches.push_back(sketches_of(rows.own[mode], layout_.keys(mode), mode));
    return sketches;
  }

  void add(const PerMode& sketches, Scouts::Find find, const Seed& seed) {
    Eigen::ArrayXd cosines = Eigen::ArrayXd::Ones(seeds_.size());
    for (size_t mode = 0; mode < sketches.size(); ++mode) {
      cosines *= (sketches_[mode].rightCols(seeds_.size()).transpose() *
                  sketches[mode].col(find.column).normalized())
                     .array();
    }
    if ((cosines.abs() > kSameCosine).any()) return;
    for (size_t mode = 0; mode < sketches.size(); ++mode) {
      sketches_[mode].conservativeResize(Eigen::NoChange, worth_.size() + 1);
      sketches_[mode].rightCols(1) = sketches[mode].col(find.column).normalized();
    }
    worth_.push_back(find.energy);
    seeds_.push_back(seed);
  }

  std::vector<Seed> seeds_of_groups() {
    PerMode grams;
    for (const Small& sketch : sketches_) grams.emplace_back(sketch.transpose() * sketch);
    Terms all(worth_.size());
    std::iota(all.begin(), all.end(), 0);
    const double weakest = *std::min_element(worth_.begin(), worth_.begin() + rank_);
    // A stronger term has a component in any case.
    std::vector<double> worth = worth_;
    for (double& energy : worth) energy = std::min(energy, weakest);
    std::vector<Seed> chosen;
    const auto choose = [&](Eigen::Index term) {
      if (term >= rank_ && std::ranges::count(chosen, seeds_[term - rank_]) == 0)
        chosen.push_back(seeds_[term - rank_]);
    };
    size_t freed = 0;
    for (const auto& [terms, columns, is_loose] :
         crossing_groups(cosines_of(std::move(grams)), worth, all, rank_,
                         Widths::up_to(kLargestFold, model_.settings).most)) {
      has_groups_ = true;
      if (worth_of(terms, worth) <= columns * weakest) continue;
      if (chosen.size() + terms.size() > kMostChosen) continue;
      std::ranges::for_each(terms, choose);
      freed += std::lower_bound(terms.begin() + 1, terms.end(), rank_) - (terms.begin() + 1);
    }
    // All components of a group but one may make room for finds that need not cross anything.
    std::ranges::stable_sort(all, std::greater(), [&](auto term) { return worth_[term]; });
    const size_t most = std::min(chosen.size() + freed, kMostChosen);
    for (size_t i = 0; i < all.size() && chosen.size() < most; ++i) choose(all[i]);
    for (size_t i = 0; i < weak_.size() && chosen.size() < most; ++i) chosen.push_back(weak_[i]);
    spdlog::debug("an inventory has {} patterns, and {} may join", seeds_.size(), chosen.size());
    return chosen;
  }

  const Standing model_;
  const Residual residual_;
  const Layout& layout_ = residual_.layout;
  const Eigen::Index rank_ = model_.grams[0].cols();
  const double least_ = least_useful(model_);  // The energy of a find that is listed.
  uint64_t seed_;
  tensor::Cells sample_;                 // The cells for the usual seeds that no scout has covered.
  std::optional<tensor::Cells> fibers_;  // The same for the fine ones, if the sample will not do.
  PerMode sketches_;                     // A column for each term. Those of finds have unit norms.
  std::vector<double> worth_;            // Of each term.
  std::vector<Seed> seeds_;              // Of each find.
  std::vector<Seed> weak_;               // Unlisted finds, best first. A freed column takes any.
  bool has_groups_ = false;              // However weak.
};

}  // namespace

// Components that cancel hold fewer patterns each than there are modes but one. A few cells are
// taken for strays, unless the tensor is so small that they matter to its fit.
double least_useful(const Standing& model) {
  constexpr double kMatters = 0.15;  // Of the gate's allowance.
  const SearchPolicy& policy = *model.settings.search;
  const double matters = kMatters * allowance_of(model);
  const double strays = std::min(policy.least_decisive_cells * model.mean_energy,
                                 std::max(matters, policy.effort.least_cells * model.mean_energy));
  return std::max(losses(model.grams).front() / (model.grams.size() - 1), strays);
}

double most_gain_by_sharing(const Standing& model, std::span<const double> energies) {
  const double least = least_useful(model);
  double gain = 0;
  for (const double energy : energies) gain += std::max(energy - least, 0.0);
  return gain;
}

Crossings scout_crossings(const Standing& model, const Residual& residual, uint64_t seed) {
  Inventory inventory(model, residual, seed);
  for (int sent = 0; sent < kMostParties && inventory.extend();) ++sent;
  return inventory.scout_groups();
}

}  // namespace tidecp::cp
