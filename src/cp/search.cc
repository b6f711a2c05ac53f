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

size_t scout_count(int rank) { return rank <= 4 ? 8 : rank <= 32 ? 16 : 32; }

Search::Search(Als& als, Factors start, uint64_t seed)
    : als_(als),
      incumbent_(std::move(start)),
      seed_(mix(seed)),
      sample_(seed_sample(als.layout(), seed)) {
  if (!hadamard(incumbent_.grams).isZero(0)) als_.sweep(incumbent_);
}

double Search::contest() {
  Factors wide;
  {
    const Scouts scouts = scout();
    if (scouts.finds.empty()) return 0;
    wide = widened(scouts, scouts.finds.size());
  }
  als_.sweep(wide);
  Factors challenger = pruned(std::move(wide));
  als_.sweep(challenger);
  return judge(std::move(challenger));
}

double Search::quick_contest() {
  Factors wide;
  {
    const Scouts scouts = scout();
    const double bar = kRival * losses(incumbent_.grams).front() + kNegligible * als_.energy();
    const size_t finds = als_.layout().team().agree(
        std::ranges::count_if(scouts.finds, [&](const auto& find) { return find.energy > bar; }));
    if (finds == 0) return 0;
    wide = widened(scouts, finds);
  }
  Factors challenger = pruned(std::move(wide));
  als_.sweep(challenger);
  return judge(std::move(challenger));
}

double Search::random_contest(int most_sweeps) {
  Factors challenger = als_.random(incumbent_.width(), ++seed_);
  als_.converge(challenger, most_sweeps, 1e-4);
  return judge(std::move(challenger), kClearWin * allowance());
}

double Search::fresh_contest() {
  Factors held = std::exchange(incumbent_, als_.zeros(incumbent_.width()));
  while (als_.layout().team().agree(contest() > kClearWin * allowance())) {
  }
  std::swap(held, incumbent_);
  return judge(std::move(held), kClearWin * allowance());
}

double Search::allowance() const { return cp::allowance(als_.fit(incumbent_), als_.energy()); }

Scouts Search::scout() {
  const Layout& layout = als_.layout();
  const std::vector<Seed> seeds =
      draw_seeds(layout, sample_, incumbent_.rows, scout_count(incumbent_.width()), ++seed_);
  Scouts scouts = send_scouts(layout, incumbent_.rows, seeds, als_.unit());
  other_work_ += 3;
  rival_ = scouts.finds.empty() ? 0 : scouts.finds[0].energy;
  return scouts;
}

Factors Search::widened(const Scouts& scouts, size_t finds) const {
  const std::vector<Eigen::VectorXd> scales = balancing_scales(scouts.grams);
  Spread rows;
  tensor::Matrix chosen;
  for (size_t mode = 0; mode < scales.size(); ++mode) {
    Small choice = Small::Zero(scales[mode].size(), finds);
    for (size_t i = 0; i < finds; ++i) {
      choice(scouts.finds[i].column, i) = scales[mode][scouts.finds[i].column];
    }
    tensor::multiply(scouts.rows.own[mode], choice, chosen);
    rows.own.push_back(side_by_side(incumbent_.rows.own[mode], chosen));
  }
  return als_.factors(std::move(rows));
}

Factors Search::pruned(Factors wide) const {
  Team& team = als_.layout().team();
  PerMode mix;
  if (team.is_root()) {
    mix = prune(wide.grams, incumbent_.width(), kNegligible * als_.energy());
  }
  mix = unflattened(team.agree(flattened(mix)), wide.width());
  PerMode grams;
  for (size_t mode = 0; mode < mix.size(); ++mode) {
    grams.push_back(mix[mode].transpose() * wide.grams[mode] * mix[mode]);
  }
  for (size_t mode = 0; mode < mix.size(); ++mode) {
    tensor::Matrix& own = wide.rows.own[mode];
    tensor::multiply(own, mix[mode], own);
    sparsify(own, hadamard(grams, mode).diagonal(), als_.unit());
  }
  return als_.factors(std::move(wide.rows));
}

double Search::judge(Factors challenger, double least_gain) {
  const double gain = als_.residual_energy(incumbent_) - als_.residual_energy(challenger);
  if (!als_.layout().team().agree(gain > least_gain + kNegligible * als_.energy())) return 0;
  incumbent_ = std::move(challenger);
  return gain;
}

}  // namespace tidecp::cp
