#include "cp/mend.h"

#include <cmath>

#include "cp/gate.h"
#include "cp/layout.h"
#include "cp/row_ops.h"
#include "cp/sums.h"
#include "cp/waiting.h"

namespace tidecp::cp {
namespace {

using tensor::Matrix;

// Rows are mended whenever a bin's share of a component passes a power of this.
constexpr double kGrowth = 1.2;

// Less than this share of a cell's energy in a bin is what a stray cell leaves.
constexpr double kLeastInBin = 0.25;

// A row stays unless its error has this share of its energy, so that a version changes few rows.
constexpr double kTolerance = 1e-3;
constexpr double kLeastError = 1e-5;  // Of a cell's energy.

void mend_mode(const Layout& layout, int mode, Shards& rows, Model& model) {
  Summary& summary = model.summary;
  PerMode grams = unflattened(summary.grams, summary.ids.size());
  const Small normal = hadamard(grams, mode);
  const double unit = unit_energy(summary.energy, summary.nonzeros);
  const tensor::Negligible slight = negligible(normal.diagonal(), unit);
  Matrix sums;
  layout.mttkrp(rows, mode, sums);
  Matrix best(sums.rows(), sums.cols());
  tensor::solve(sums, ridge_inverse(normal, kRidge), &slight, best);

  Matrix& own = rows.own[mode];
  Small added = -tensor::gram(own);
  Small inner = Small::Constant(1, 1, -dot(sums, own));
  const Eigen::ArrayXd weights = normal.diagonal();
  std::vector<char> changed(own.rows());
  for_each_row(own.rows(), [&](size_t i) {
    auto row = Eigen::ArrayXf::Map(own.row(i).data(), own.cols());
    const auto due = Eigen::ArrayXf::Map(best.row(i).data(), own.cols());
    changed[i] = ((due - row).cast<double>().square() * weights).sum() >
                 kTolerance * (due.cast<double>().square() * weights).sum() + kLeastError * unit;
    if (changed[i]) row = due;
  });
  added += tensor::gram(own);
  inner(0) += dot(sums, own);
  layout.share(rows, mode);
  sum_over(layout.team(), {&added, &inner});

  grams[mode] += added;
  summary.grams = flattened(grams);
  summary.inner += inner(0);
  scale_columns(own, as_vector(summary.scales[mode]).cwiseInverse(), best);
  model.rows =
      model.rows.with(mode, layout.keys(mode), best, [&](size_t i) { return changed[i] != 0; });
}

}  // namespace

bool has_grown(const Summary& summary, const Matrix& before, const Matrix& now,
               absl::FunctionRef<bool(size_t bin)> was_open) {
  const PerMode grams = unflattened(summary.grams, summary.ids.size());
  const Eigen::VectorXd weights = hadamard(grams, grams.size() - 1).diagonal();
  const double least = kLeastInBin * unit_energy(summary.energy, summary.nonzeros);
  // The marks lie between the powers, so that none is at the share of a component's only bin.
  const auto mark = [](double share) { return std::round(std::log(share) / std::log(kGrowth)); };
  for (size_t i = 0; i < now.rows(); ++i) {
    for (size_t r = 0; r < now.cols(); ++r) {
      const double whole = grams.back()(r, r);
      const double had = std::pow(double{before(i, r)}, 2);
      const double has = std::pow(double{now(i, r)}, 2);
      if (has * weights[r] > least && mark(has / (whole - had + has)) > mark(had / whole) &&
          was_open(i))
        return true;
    }
  }
  return false;
}

Model mend(Context context, Model model, const tensor::Cells& all) {
  const Summary& summary = model.summary;
  // The refresh that opens the gate of an overdue model solves all rows.
  const bool superfluous = need(summary) == Need::kRefreshNow && sweep_due(summary);
  if (!std::exchange(model.unmended, false) || !summary.accounts.trusted() || superfluous ||
      is_doubtful(summary) || may_lag(context, model))
    return model;

  const Layout layout(context, all);
  Shards rows = layout.read(model);
  layout.share(rows);
  for (const int mode : {0, 1}) mend_mode(layout, mode, rows, model);
  return model;
}

}  // namespace tidecp::cp
