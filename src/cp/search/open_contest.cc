#include "cp/search/open_contest.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cp/gate.h"
#include "cp/search/core_labels.h"
#include "cp/search/fold.h"
#include "cp/search/negative.h"
#include "cp/search/prune.h"
#include "cp/search/search.h"
#include "cp/search_policy.h"
#include "cp/solve/row_ops.h"

namespace tidecp::cp {
namespace {

// To sift a cell for long fibers costs more than to sweep it. So a member with far more sifts only
// a sample of so many, in which a pattern that matters has at least the second number.
constexpr double kLeastSifted = 4e6;
constexpr double kCellsOfAPattern = 500;

// What the root makes of a widened model.
struct Pruning {
  std::vector<std::vector<double>> mix;  // Empty unless the narrow model is worth a sweep.
  std::vector<double> rivals;
  double best_scout = 0;
};

// How much of a wide model's energy remains if its factors are multiplied by the mix.
double kept_by(const PerMode& mix, const PerMode& wide) {
  PerMode shared;
  PerMode narrow;
  for (size_t mode = 0; mode < mix.size(); ++mode) {
    shared.emplace_back(wide[mode] * mix[mode]);
    narrow.emplace_back(mix[mode].transpose() * shared[mode]);
  }
  return 2 * hadamard(shared).sum() - hadamard(narrow).sum();
}

// It borrows its arguments. Methods are collective.
class Contests {
 public:
  Contests(const Als& als, Factors& model, uint64_t seed)
      : als_(als), model_(model), seed_(mix(seed)) {}

  OpenContests run(int idle_parties) {
    const double wanted =
        std::max(kLeastSifted,
                 kCellsOfAPattern * fineness_for(model_.grams, als_.fit(model_), als_.energy()));
    sifted_ = layout_.cells();
    if (sifted_.pieces() > 2 * wanted)
      sifted_ = seed_sample(sifted_, wanted, ++seed_ + mix(team_.seat()));
    // Narrow parties make up for their width by their number.
    for (size_t idle = 0; idle < idle_parties * full_party_;) {
      const size_t scouts = team_.agree(affordable_scouts(als_, model_));
      idle = hold(Party(scouts)) ? 0 : idle + scouts;
    }
    return std::move(result_);
  }

  OpenContests run_one(Factors wide, double least_gain) {
    least_gain_ = least_gain;
    judge(std::move(wide));
    return std::move(result_);
  }

 private:
  double allowance() const { return cp::allowance(als_.fit(model_), als_.energy()); }

  // What a refit would gain if it had as many patterns of this energy as it liked.
  double at_stake(double pattern) const {
    double gain = 0;
    for (const double price : prices(model_.grams)) gain += std::max(pattern - price, 0.0);
    return gain;
  }

  // Returns whether another party may gain much. Scouts find only a sample of the patterns that
  // are left out, so even a small gain calls for one if many components are as easy to replace.
  bool hold(Party party) {
    const std::vector<Seed> seeds = draw(party.seeds);
    if (seeds.empty()) return false;
    model_.rows.copies.clear();
    return judge(widened(seeds, party.broad));
  }

  bool judge(Factors wide) {
    const size_t scouts = wide.width() - rank_;
    wide.faint = {};
    wide.rows.copies.clear();
    const Pruning pruning = team_.agree(team_.is_root() ? prune_of(wide) : Pruning());
    result_.rivals = pruning.rivals;
    const double gain = pruning.mix.empty() ? 0 : challenge(std::move(wide), pruning);
    if (gain == 0) layout_.share(model_.rows);
    if (team_.is_root()) {
      spdlog::debug("scouts on all cells: {} gained {:.2f} of the allowance, for a fit of {:.5f}",
                    scouts, gain / allowance(), als_.fit(model_));
    }
    return team_.agree(gain > 0 && std::max(gain, at_stake(pruning.best_scout)) >
                                       policy_.worth_lifting * allowance());
  }

  // Half of the seeds are fine ones.
  std::vector<Seed> draw(size_t count) {
    const Weights none;
    const Residual residual{layout_, model_.rows, none};
    const tensor::Cells sample = seed_sample(sifted_, kSampleCells, ++seed_ + mix(team_.seat()));
    std::vector<Seed> seeds = draw_seeds(residual, sample, count / 2, seed_, tried_);
    tried_.insert(tried_.end(), seeds.begin(), seeds.end());
    const tensor::Cells fibers = long_fibers(residual, sifted_, sample, seed_);
    for (const Seed& seed : draw_on_fibers(residual, fibers, count - seeds.size(), seed_)) {
      if (std::ranges::count(seeds, seed) == 0) seeds.push_back(seed);
    }
    return seeds;
  }

  // The model and the scouts, after a sweep and a half.
  Factors widened(std::span<const Seed> seeds, size_t broad) const {
    Shards rows;
    for (int mode = 0; mode < layout_.modes(); ++mode) {
      std::span<const Key> keys = layout_.keys(mode);
      std::vector<Key> core_keys;
      if (const auto& core = model_.rows.core[mode]) {
        const auto is_seeded = [&](Key key) {
          return std::ranges::any_of(seeds, [&](const Seed& seed) { return seed[mode] == key; });
        };
        rows.core.set(mode, tensor::LabelSet::where(keys.size(), [&](size_t i) {
                        return core->labels().contains(i) || is_seeded(keys[i]);
                      }));
        for (const tensor::Index i : rows.core[mode]->labels().indexes())
          core_keys.push_back(keys[i]);
        keys = core_keys;
      }
      const tensor::Matrix own = packed(layout_, model_.rows, mode).unpacked(rows.core[mode].get());
      tensor::Matrix scouts(own.rows(), seeds.size() + std::min(broad, seeds.size()));
      start_scouts(keys, seeds, mode, scout_height(als_.mean_energy(), layout_.modes()), scouts);
      rows.own.push_back(side_by_side(own, scouts));
    }
    Factors wide = als_.factors(std::move(rows));
    als_.solve_every_host(wide);
    wide.faint = {};
    als_.sweep_every_label(wide);
    return wide;
  }

  // Local. The mix that folds the patterns which cross, or none. See fold.h.
  PerMode folded(const PerMode& wide, std::span<const double> worth) const {
    const size_t count = worth.size() - rank_;
    PerMode grams;
    Scouts scouts;
    for (const Small& gram : wide) {
      grams.emplace_back(gram.topLeftCorner(rank_, rank_));
      scouts.grams.emplace_back(gram.bottomRightCorner(count, count));
      scouts.shared.emplace_back(gram.topRightCorner(rank_, count));
    }
    for (size_t s = 0; s < count; ++s) {
      if (worth[rank_ + s] > kNegligibleShare * als_.energy())
        scouts.finds.push_back({s, worth[rank_ + s]});
    }
    std::ranges::stable_sort(scouts.finds, std::greater(), &Scouts::Find::energy);
    // A fold must lead by much, since it is hard to read. But one party shows only a part of what
    // folds would gain, so that bar is as much lower as the one for another party is.
    const auto found = fold(grams, scouts, policy_.worth_lifting * allowance(),
                            Widths::up_to(kLargestFold, als_.settings()));
    if (!found) return {};
    PerMode mix;
    for (const Small& choice : scouts.choice(scouts.finds.size())) {
      const Small& of_finds = found->mix[mix.size()];
      mix.emplace_back(worth.size(), rank_) << of_finds.topRows(rank_),
          choice * of_finds.bottomRows(choice.cols());
    }
    return mix;
  }

  // Local. Near a least-squares solution, a model explains its own energy.
  Pruning prune_of(const Factors& wide) const {
    std::vector<double> worth = loss_of_each(wide.grams);
    PerMode mix = prune(wide.grams, rank_, kNegligibleShare);
    if (PerMode other = folded(wide.grams, worth);
        !other.empty() && kept_by(other, wide.grams) > kept_by(mix, wide.grams))
      mix = std::move(other);
    const double promised = kept_by(mix, wide.grams) - hadamard(model_.grams).sum();

    Pruning pruning{.best_scout = std::ranges::max(std::span(worth).subspan(rank_))};
    std::ranges::sort(worth, std::greater());
    pruning.rivals.assign(worth.begin() + rank_, worth.end());
    if (promised > least_gain_ &&
        std::max(promised, at_stake(pruning.best_scout)) > kIdleGain * allowance())
      pruning.mix = flattened(mix);
    return pruning;
  }

  // Returns the gain, or 0 if the model stays.
  double challenge(Factors wide, const Pruning& pruning) {
    expect_shape(pruning.mix, layout_.modes(), wide.width() * rank_);
    Shards rows = feasible(als_, times(wide.rows, unflattened(pruning.mix, wide.width())));
    wide = {};
    Factors challenger = als_.factors(std::move(rows));
    const double last_sweep = als_.sweep_every_label(challenger, Care::kFinal).of_others;
    const double gain = team_.agree(als_.cost(model_) - als_.cost(challenger));
    if (!(gain > kNegligibleShare * als_.energy())) return 0;
    model_ = std::move(challenger);
    result_.last_sweep = last_sweep;
    return gain;
  }

  const Als& als_;
  Factors& model_;
  uint64_t seed_;
  const Layout& layout_ = als_.layout();
  Team& team_ = layout_.team();
  const CorePolicy& policy_ = als_.settings().search->core;
  const size_t rank_ = model_.width();
  const size_t full_party_ = team_.agree(search_scouts(rank_, als_.values()));
  tensor::Cells sifted_;  // This member's cells in which seeds are sought.
  double least_gain_ = 0;
  std::vector<Seed> tried_;
  OpenContests result_;
};

}  // namespace

OpenContests hold_open_contests(const Als& als, Factors& model, int idle_parties, uint64_t seed) {
  return Contests(als, model, seed).run(idle_parties);
}

OpenContests hold_open_contest(const Als& als, Factors& model, Factors wide, double least_gain) {
  return Contests(als, model, /*seed=*/0).run_one(std::move(wide), least_gain);
}

// The model, the widened one and the challenger are held at once, each with its copies.
size_t affordable_scouts(const Als& als, const Factors& model) {
  double rows = 1;
  for (const tensor::Matrix& own : model.rows.own) rows += own.rows();
  const double columns = als.settings().search_bytes /
                         (rows * sizeof(float) * (als.layout().team().size() > 1 ? 2 : 1));
  return std::clamp<double>(columns - 3.0 * model.width(), tensor::Matrix::kPadding,
                            search_scouts(model.width(), als.values()));
}

}  // namespace tidecp::cp
