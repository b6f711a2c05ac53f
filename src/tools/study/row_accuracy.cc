#include "tools/study/row_accuracy.h"

#include <numeric>

#include "cp/algebra.h"
#include "cp/solve/layout.h"
#include "cp/solve/row_ops.h"
#include "cp/solve/row_solver.h"
#include "tensor/cells/stretch.h"

namespace tidecp::study {
namespace {

constexpr double kStrong = 0.01;
constexpr double kTolerance = 0.1;
constexpr double kTrafficTolerance = 0.02;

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

// For each of the layout's own labels, the energy of its cells. It errs low for those in pieces.
std::vector<double> traffic(const cp::Layout& layout, int mode) {
  const tensor::Cells& cells = layout.cells();
  tensor::Matrix own(cells.labels(mode).size(), 1);
  tensor::Block block{};
  for (const tensor::Stretch& stretch : tensor::stretches_of(cells)) {
    stretch.for_each_block([&](const tensor::Run& run, size_t number) {
      run.decode(number, block);
      for (size_t i = 0; i < block.size; ++i)
        own(block.index[mode][i], 0) += block.value[i] * block.value[i];
    });
  }
  std::vector<cp::Layout::Addend> addends;
  addends.push_back(layout.addend(mode, {std::move(own)}));
  const cp::Sums sums = std::move(layout.sum(std::move(addends))[0]);
  std::vector<double> found(layout.keys(mode).size());
  for (size_t i = 0; i < found.size(); ++i)
    found[i] = sums.rows(sums.labels ? (*sums.labels)[i] : i, 0);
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
  const std::vector<double> cells = traffic(layout, mode);

  std::array<double, 3> counts{};
  for (size_t i = 0; i < wanted.size(); ++i) {
    if (wanted[i] < kStrong) continue;
    const bool is_right = errors[i] <= kTolerance * kTolerance * wanted[i];
    ++counts[0];
    counts[1] += is_right;
    counts[2] += is_right || errors[i] <= kTrafficTolerance * kTrafficTolerance * cells[i];
  }
  context.team.sum(counts);
  return {counts[0], counts[1], counts[2]};
}

}  // namespace tidecp::study
