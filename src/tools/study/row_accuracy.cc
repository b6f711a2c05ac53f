#include "tools/study/row_accuracy.h"

#include <numeric>

#include "cp/algebra.h"
#include "cp/solve/layout.h"
#include "cp/solve/row_ops.h"
#include "cp/solve/row_solver.h"

namespace tidecp::study {
namespace {

constexpr double kStrong = 0.01;
constexpr double kTolerance = 0.1;

std::vector<double> energies(const tensor::Matrix& rows, const cp::Small& normal) {
  tensor::Matrix weighted;
  tensor::multiply(rows, normal, weighted);
  std::vector<double> found(rows.rows());
  for (size_t i = 0; i < found.size(); ++i) {
    const std::span<const float> row = rows.row(i);
    found[i] = std::inner_product(row.begin(), row.end(), weighted.row(i).begin(), 0.0);
  }
  return found;
}

}  // namespace

RowAccuracy measure_rows(cp::Context context, const cp::Model& model, const tensor::Cells& all,
                         int mode) {
  const cp::Layout layout(context, all);
  cp::Shards rows = layout.read(model);
  layout.share(rows);
  const cp::Small normal =
      cp::hadamard(cp::unflattened(model.summary.grams, model.summary.ids.size()), mode);
  tensor::Matrix best;
  layout.mttkrp(rows, mode, best);
  cp::RowSolver(context.settings.factors, normal, std::nullopt).solve(best, best);
  cp::subtract(rows.own[mode], best, rows.own[mode]);
  const std::vector<double> wanted = energies(best, normal);
  const std::vector<double> errors = energies(rows.own[mode], normal);

  std::array<double, 2> counts{};
  for (size_t i = 0; i < wanted.size(); ++i) {
    counts[0] += wanted[i] >= kStrong;
    counts[1] += wanted[i] >= kStrong && errors[i] <= kTolerance * kTolerance * wanted[i];
  }
  context.team.sum(counts);
  return {counts[0], counts[1]};
}

}  // namespace tidecp::study
