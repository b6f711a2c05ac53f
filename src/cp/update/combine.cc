#include "cp/update/combine.h"

#include "cp/algebra.h"
#include "cp/solve/row_ops.h"
#include "cp/solve/sums.h"

namespace tidecp::cp {
namespace {

using tensor::Matrix;

double model_energy(const Summary& summary) {
  return hadamard(unflattened(summary.grams, summary.ids.size())).sum();
}

// <X - M, M>. A step leaves its changes' residual orthogonal to the other step, so this adds up.
double excess(const Summary& summary) { return summary.inner - model_energy(summary); }

// Adds `factors` times (`now` - `base`) to those rows. Returns what that adds to their Gram matrix.
Small add_steps(Settings settings, int mode, factors::Table now, const factors::Rows& base,
                const Eigen::VectorXd& factors, factors::Rows& rows) {
  Matrix& step = now.values;
  Matrix before;
  base.gather(mode, now.keys, before);
  subtract(step, before, step);
  scale_columns(step, factors);
  rows.gather(mode, now.keys, before);
  if (settings.nonnegative()) {
    for_each_row(step.rows(), [&](size_t i) {
      for (size_t r = 0; r < step.cols(); ++r) step(i, r) = std::max(step(i, r), -before(i, r));
    });
  }
  const Small cross = tensor::cross(before, step);
  const Small added = cross + cross.transpose() + tensor::gram(step);
  scale_columns(step, -Eigen::VectorXd::Ones(factors.size()));
  subtract(before, step, before);
  rows = rows.with(mode, now.keys, before);
  return added;
}

}  // namespace

Model combine(Context context, const Model& base, const Model& large, Model small) {
  Summary& summary = small.summary;
  const double total_excess = excess(summary) + (excess(large.summary) - excess(base.summary));
  const factors::Rows changed = small.rows.patch_from(base.rows).rows;
  small.rows = large.rows;

  // A step in stored rows is converted to the scales of `large`.
  PerMode added(changed.modes());
  std::vector<Small*> parts;
  for (int mode = 0; mode < changed.modes(); ++mode) {
    const Eigen::VectorXd factors =
        as_vector(base.summary.scales[mode]).cwiseQuotient(as_vector(large.summary.scales[mode]));
    added[mode] =
        add_steps(context.settings, mode, changed.all(mode), base.rows, factors, small.rows);
    parts.push_back(&added[mode]);
  }
  sum_over(context.team, parts);

  summary.scales = large.summary.scales;
  PerMode grams = unflattened(large.summary.grams, summary.ids.size());
  for (size_t mode = 0; mode < grams.size(); ++mode) {
    const auto scales = as_vector(summary.scales[mode]);
    grams[mode] += added[mode].cwiseProduct(scales * scales.transpose());
  }
  summary.grams = flattened(grams);
  summary.inner = model_energy(summary) + total_excess;
  summary.exact = false;
  return small;
}

}  // namespace tidecp::cp
