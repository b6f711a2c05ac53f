#include "cp/search/inspection.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cp/gate.h"
#include "cp/search/fold.h"
#include "cp/search/negative.h"
#include "cp/search/plan.h"
#include "cp/search/prune.h"
#include "cp/search/search.h"
#include "cp/search_policy.h"
#include "cp/solve/row_ops.h"

namespace tidecp::cp {
namespace {

constexpr double kRounding =
    5e-5;  // What floats may lose of <X, M>. It shows only at a fit near 1.

// One model on one core, on the root. It borrows its arguments.
class Inspection {
 public:
  // `rows` are scaled, and the model is their first columns.
  Inspection(const Settings& settings, const CoreTensor& core, const Summary& summary, Shards rows,
             const Watch& watch, uint64_t seed)
      : settings_(settings),
        core_(core),
        summary_(summary),
        watch_(watch),
        rows_(std::move(rows)),
        seed_(seed) {}

  // One broad, thin pattern can draw most of the usual seeds. The fine ones pass it by.
  Suspects scout(size_t count, double sampled_cells, bool with_fine_seeds, bool may_list) {
    const Party party(count);
    const tensor::Cells sample = seed_sample(layout_.cells(), sampled_cells, seed_);
    std::vector<Seed> seeds = draw_seeds(residual_, sample, party.seeds, seed_);
    if (with_fine_seeds ||
        fineness_for(grams_, fit(summary_), summary_.energy) > policy_.core.usual_fineness) {
      std::ranges::copy(draw_fine_seeds(residual_, sample, party.seeds, seed_),
                        std::back_inserter(seeds));
    }
    Scouts scouts = send_scouts(residual_, seeds, mean_energy(summary_), party.broad);
    if (settings_.nonnegative()) discount_negative(scouts, watch_.futile);

    Suspects found{scouts.energies()};
    if (core_.values() != tensor::Values::kBinary)
      found.holes = find_holes(residual_, scouts, weakest_, mean_energy(summary_));
    add_fold(scouts, 2, found);
    if (may_list && is_worth_an_inventory(scouts.energies())) {
      const Crossings crossings = scout_crossings(standing(), residual_, seed_);
      add_fold(crossings.scouts, kLargestFold, found);
      if (!has_fold_) unlisted_ = crossings.unlisted;
    }
    std::ranges::sort(found.energies, std::greater());
    return found;
  }

  Look look() {
    Look look{scout(search_scouts(settings_.rank, core_.values()), kSampleCells,
                    /*with_fine_seeds=*/false, /*may_list=*/!watch_.unlisted)};
    look.unlisted = unlisted_;
    Factors model = als_.factors(rows_);
    measure(model, look);
    if (!creeps(als_, model)) return look;
    // The first sweeps fit the core's noise.
    double gained = 0;
    for (int done = 0; done < policy_.core.base_sweeps; ++done) gained = als_.sweep(model);
    const double before = als_.cost(model);
    settle(als_, model, gained);
    look.unsettled = before - als_.cost(model);
    return look;
  }

 private:
  Standing standing() const { return {settings_, grams_, summary_.energy, mean_energy(summary_)}; }

  bool is_decisive(double energy) const {
    return policy_.is_decisive(energy, allowance_, mean_energy(summary_));
  }

  // A decisive pattern calls for a full refresh in any case.
  bool is_worth_an_inventory(std::span<const double> finds) const {
    return !finds.empty() && !is_decisive(finds[0]) &&
           most_gain_by_sharing(standing(), finds) > policy_.check.worth_an_inventory * allowance_;
  }

  void add_fold(const Scouts& scouts, size_t most_columns, Suspects& found) {
    const auto folded = fold(grams_, scouts, allowance_, Widths::up_to(most_columns, settings_));
    if (folded) found.energies.push_back(weakest_ + folded->gain);
    has_fold_ |= folded.has_value();
  }

  // The excess is a sum over the labels of any one mode. Those terms also give the variance that
  // comes of sampling that mode. No time bin is left out.
  void measure(Factors& model, Look& look) const {
    double variance = 0;
    for (int mode = 0; mode + 1 < layout_.modes(); ++mode) {
      const tensor::Matrix& rows = model.rows.own[mode];
      tensor::Matrix gradient;
      layout_.mttkrp(model.rows, mode, gradient);
      tensor::multiply_add(rows, -hadamard(model.grams, mode), gradient);
      for (size_t i = 0; i < rows.rows(); ++i) {
        const double term = std::transform_reduce(rows.row(i).begin(), rows.row(i).end(),
                                                  gradient.row(i).begin(), 0.0);
        if (mode == 0) look.excess += term;
        variance += (1 - 1 / core_.weights()[mode][i]) * term * term;
      }
    }
    look.noise = std::sqrt(variance);
    look.doubt = 2 * look.noise + kRounding * hadamard(model.grams).sum();
  }

  const Settings& settings_;
  const CoreTensor& core_;
  const Summary& summary_;
  const Watch& watch_;
  const Shards rows_;
  const uint64_t seed_;
  const SearchPolicy& policy_ = *settings_.search;
  const SoloAls als_{settings_, core_.cells(), summary_.energy, summary_.nonzeros, core_.values()};
  const Layout& layout_ = als_.layout();
  const Residual residual_{layout_, rows_, core_.weights()};
  const PerMode grams_ = unflattened(summary_.grams, summary_.ids.size());
  const double weakest_ = losses(grams_).front();
  const double allowance_ = allowance(summary_);
  std::optional<double> unlisted_;
  bool has_fold_ = false;
};

}  // namespace

Suspects find_suspects(const Settings& settings, CoreTensor& core, const Model& model,
                       const Model* before, const Watch& watch, uint64_t seed) {
  Shards rows = core.rows_of(model);
  Shards earlier = before != nullptr ? core.rows_of(*before) : Shards();
  if (rows.own.empty()) return {};
  if (before != nullptr) {
    scale_columns(earlier.own.back(), -Eigen::VectorXd::Ones(settings.rank));
    for (size_t mode = 0; mode < rows.own.size(); ++mode)
      rows.own[mode] = side_by_side(rows.own[mode], earlier.own[mode]);
  }
  return Inspection(settings, core, model.summary, core.shrunk(std::move(rows)), watch, seed)
      .scout(scout_count(settings.rank, core.values()), settings.search->check.probe_sample,
             /*with_fine_seeds=*/before != nullptr, /*may_list=*/true);
}

Look look_at(const Settings& settings, CoreTensor& core, const Model& model, const Watch& watch,
             uint64_t seed) {
  Shards rows = core.rows_of(model);
  if (rows.own.empty()) return {};
  const PerMode grams = unflattened(model.summary.grams, model.summary.ids.size());
  rows = core.shrunk(std::move(rows), &grams);
  return Inspection(settings, core, model.summary, std::move(rows), watch, seed).look();
}

}  // namespace tidecp::cp
