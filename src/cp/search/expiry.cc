#include "cp/search/expiry.h"

#include "cp/search_policy.h"
#include "cp/solve/als.h"
#include "cp/solve/row_ops.h"
#include "cp/solve/sums.h"
#include "cp/update/cache.h"
#include "cp/update/open_bins.h"

namespace tidecp::cp {
namespace {

using tensor::Matrix;

// Stores those rows of a core that are not zeros both `before` and `after`. It spoils the latter.
void store(const Layout& layout, const Shards& before, int mode, Matrix& after, Model& model) {
  std::vector<Key> keys(layout.keys(mode).begin(), layout.keys(mode).end());
  if (const auto& core = before.core[mode]) {
    keys.clear();
    for (const tensor::Index i : core->labels().indexes()) keys.push_back(layout.keys(mode)[i]);
  }
  const auto had = tensor::LabelSet::nonzero(before.own[mode]);
  const auto has = tensor::LabelSet::nonzero(after);
  scale_columns(after, as_vector(model.summary.scales[mode]).cwiseInverse());
  model.rows = model.rows.with(mode, keys, after,
                               [&](size_t i) { return had.contains(i) || has.contains(i); });
}

}  // namespace

std::optional<Model> without_expired(Context context, Model model, const tensor::Cells& expired,
                                     Key first_kept) {
  const CheckPolicy& policy = context.settings.search->check;
  const int time = context.settings.modes - 1;
  Summary& summary = model.summary;
  const auto has_expired = [&](const OpenBin& bin) { return bin.key < first_kept; };
  if (context.team.agree(model.open && std::ranges::any_of(model.open->bins, has_expired)))
    return std::nullopt;
  const Als als(context, expired.narrowed());
  const Layout& layout = als.layout();
  Factors named = als.warm_start(model);
  PerMode kept = unflattened(summary.grams, summary.ids.size());
  PerMode gone = kept;
  gone[time] = named.grams[time];
  kept[time] -= gone[time];
  if (context.team.agree((gone[time].diagonal().array() >
                          policy.most_of_a_component * kept[time].diagonal().array())
                             .any())) {
    return std::nullopt;
  }

  // The rows lack as much after the step as before it, so <X - M, M> stays as it is.
  const double excess = summary.inner - hadamard(kept).sum() - hadamard(gone).sum();
  Cache cache(kept);
  for (int mode = 0; mode < time; ++mode) {
    const Matrix& before = named.rows.own[mode];
    Matrix pull;
    layout.mttkrp(named.rows, mode, pull);
    layout.share(named.rows, mode);
    const Small lacking = hadamard(gone, mode);
    scale_columns(pull, -Eigen::VectorXd::Ones(before.cols()));
    tensor::multiply_add(before, lacking, pull);
    Matrix after = before;
    RowSolver(context.settings.factors, hadamard(cache.grams(), mode), als.unit())
        .step(pull, after);
    Matrix& step = pull;
    subtract(after, before, step);
    Cache::Move move{tensor::gram(before), tensor::cross(before, step), tensor::gram(step)};
    sum_over(context.team,
             {&move.previous_by_previous, &move.previous_by_step, &move.step_by_step});
    const Eigen::VectorXd scales = cache.best_scales(mode, move.previous_by_previous, lacking);
    cache.advance(mode, move, scales);
    as_vector(summary.scales[mode]).array() *= scales.array();
    store(layout, named.rows, mode, after, model);
  }

  const double explained = hadamard(cache.grams()).sum();
  summary.grams = flattened(cache.grams());
  summary.inner = explained + excess;
  summary.energy -= als.energy();
  summary.nonzeros -= als.nonzeros();
  summary.exact = false;
  summary.accounts.now.drift +=
      policy.drift_of_an_expiry * std::abs(explained - hadamard(kept).sum());
  summary = context.team.agree(summary);
  expect_shape(summary, context.settings);
  model.rows = model.rows.without_before(time, first_kept);
  model.upkeep.unchecked += als.energy();
  return model;
}

}  // namespace tidecp::cp
