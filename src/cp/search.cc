#include "cp/search.h"

#include <algorithm>

#include "cp/gate.h"
#include "cp/prune.h"
#include "cp/row_ops.h"

namespace tidecp::cp {
namespace {

// Shares of the tensor's energy below this are lost in the rounding of floats.
constexpr double kNegligible = 3e-7;

// A scout grows once the incumbent makes way for it, so it need not beat the weakest outright.
constexpr double kRival = 0.8;

// In shares of the gate's allowance.
constexpr double kClearWin = 0.1;

}  // namespace

size_t scout_count(int rank, tensor::Values values) {
  // Among raw counts, many seeds fall on single large cells that lead nowhere.
  return rank <= 4 ? 8 : rank <= 32 && values != tensor::Values::kCount ? 16 : 32;
}

Search::Search(Als& als, Factors start, uint64_t seed)
    : als_(als),
      incumbent_(std::move(start)),
      seed_(mix(seed)),
      sample_(seed_sample(als.layout(), seed)) {}

double Search::contest() {
  Scouts scouts = scout(2 * als_.layout().modes());
  if (scouts.finds.empty()) return 0;
  const PerMode choice = scouts.choice(scouts.finds.size());
  for (size_t mode = 0; mode < choice.size(); ++mode) {
    tensor::Matrix& own = scouts.rows.own[mode];
    tensor::multiply(own, choice[mode], own);
    own = side_by_side(incumbent_.rows.own[mode], own);
  }
  Factors wide = als_.factors(std::move(scouts.rows));
  als_.sweep(wide);

  const PerMode mix = agreed_pruning(wide.grams);
  for (size_t mode = 0; mode < mix.size(); ++mode) {
    tensor::multiply(wide.rows.own[mode], mix[mode], wide.rows.own[mode]);
  }
  return judge(swept(std::move(wide.rows), wide.grams, mix));
}

double Search::quick_contest() {
  Scouts scouts = scout(quick_passes(als_.layout().modes()));
  scouts.rows.copies.clear();
  const double bar = kRival * losses(incumbent_.grams).front() + kNegligible * als_.energy();
  const size_t joining = als_.layout().team().agree(
      std::ranges::count_if(scouts.finds, [&](const auto& find) { return find.energy > bar; }));
  if (joining == 0) return als_.sweep(incumbent_);

  // The wide model is never built. Its Gram matrices follow from those at hand.
  const PerMode choice = scouts.choice(joining);
  const Eigen::Index rank = incumbent_.width();
  PerMode grams;
  for (size_t mode = 0; mode < choice.size(); ++mode) {
    const Small shared = scouts.shared[mode] * choice[mode];
    grams.emplace_back(rank + joining, rank + joining) << incumbent_.grams[mode], shared,
        shared.transpose(), choice[mode].transpose() * scouts.grams[mode] * choice[mode];
  }
  const PerMode mix = agreed_pruning(grams);
  for (size_t mode = 0; mode < mix.size(); ++mode) {
    tensor::Matrix& own = scouts.rows.own[mode];
    tensor::multiply(own, choice[mode] * mix[mode].bottomRows(joining), own);
    tensor::multiply_add(incumbent_.rows.own[mode], mix[mode].topRows(rank), own);
  }

  als_.measure(incumbent_);
  incumbent_.rows.copies.clear();
  const double gain = judge(swept(std::move(scouts.rows), grams, mix));
  if (gain > 0) return gain;
  als_.layout().share(incumbent_.rows);
  return als_.sweep(incumbent_);
}

double Search::random_contest(int most_sweeps) {
  Factors challenger = als_.random(incumbent_.width(), ++seed_);
  als_.sweep(challenger);
  als_.accelerate(challenger, most_sweeps, 2e-5);
  const double reached = als_.fit(challenger);
  judge(std::move(challenger), kClearWin * allowance());
  return reached;
}

double Search::fresh_contest() {
  Factors held = std::exchange(incumbent_, als_.zeros(incumbent_.width()));
  while (als_.layout().team().agree(contest() > kClearWin * allowance())) {
  }
  std::swap(held, incumbent_);
  return judge(std::move(held), kClearWin * allowance());
}

double Search::allowance() const { return cp::allowance(als_.fit(incumbent_), als_.energy()); }

Scouts Search::scout(int passes) {
  const Layout& layout = als_.layout();
  const std::vector<Seed> seeds = draw_seeds(
      layout, sample_, incumbent_.rows, scout_count(incumbent_.width(), sample_.values()), ++seed_);
  Scouts scouts = send_scouts(layout, incumbent_.rows, seeds, passes, als_.unit());
  other_work_ += 3;
  rival_ = scouts.finds.empty() ? 0 : scouts.finds[0].energy;
  return scouts;
}

PerMode Search::agreed_pruning(const PerMode& wide) const {
  Team& team = als_.layout().team();
  PerMode mix;
  if (team.is_root()) mix = prune(wide, incumbent_.width(), kNegligible * als_.energy());
  return unflattened(team.agree(flattened(mix)), wide[0].cols());
}

Factors Search::swept(Spread mixed, const PerMode& wide, const PerMode& mix) {
  Factors factors{std::move(mixed)};
  for (size_t mode = 0; mode < mix.size(); ++mode) {
    factors.grams.push_back(mix[mode].transpose() * wide[mode] * mix[mode]);
  }
  for (size_t mode = 0; mode < mix.size(); ++mode) {
    sparsify(factors.rows.own[mode], hadamard(factors.grams, mode).diagonal(), als_.unit());
  }
  als_.layout().share(factors.rows);
  als_.sweep(factors);
  return factors;
}

double Search::judge(Factors challenger, double least_gain) {
  const double gain = als_.cost(incumbent_) - als_.cost(challenger);
  if (!als_.layout().team().agree(gain > least_gain + kNegligible * als_.energy())) return 0;
  incumbent_ = std::move(challenger);
  return gain;
}

}  // namespace tidecp::cp
