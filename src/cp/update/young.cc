#include "cp/update/young.h"

#include "cp/algebra.h"
#include "cp/solve/layout.h"
#include "cp/solve/row_ops.h"
#include "cp/solve/row_solver.h"
#include "cp/solve/sums.h"
#include "cp/update/settled.h"
#include "tensor/loops.h"

namespace tidecp::cp {
namespace {

using tensor::LabelSet;
using tensor::Matrix;

// Most young sources belong to no pattern. Their rows have less than this share of a cell's energy.
constexpr double kLeastEnergy = 1e-3;

// In a flood of new sources, the rest wait for a sweep once this share of the cells is taken.
constexpr double kMostCells = 0.02;

constexpr size_t kRowsAtOnce = 16'384;

// Only the owner of a source's row can choose it, so it must have all of its cells.
bool has_all_cells(Context context, Key source) {
  const auto [first, end] = context.placement.tiles_in(slice_of(source));
  const NodeId self = context.team.members()[context.team.seat()];
  return first + 1 == end && context.placement.owner(first) == self;
}

LabelSet choose(Context context, const Model& model, const tensor::Cells& all,
                const Small& normal) {
  const Summary& summary = model.summary;
  const Settled::Pointer settled = Settled::fitted(model.settled, all.labels());
  Indexes young = settled->young();
  std::erase_if(young, [&](tensor::Index i) { return i >= all.labels(0).size(); });
  const Eigen::VectorXd weights =
      normal.diagonal().cwiseProduct(as_vector(summary.scales[0]).cwiseAbs2());
  const double least = kLeastEnergy * unit_energy(summary.energy, summary.nonzeros);

  LabelSet chosen(all.labels(0).size());
  double room = kMostCells * all.pieces();
  Matrix rows;
  for (size_t first = 0; first < young.size() && room > 0; first += kRowsAtOnce) {
    const auto some = tensor::slice(young, first, kRowsAtOnce);
    std::vector<Key> keys(some.size());
    all.labels(0).gather(some, keys.data());
    model.rows.gather(0, keys, rows);
    for (const size_t i : strong_rows(rows, weights, least).indexes()) {
      if (room <= 0 || !has_all_cells(context, keys[i])) continue;
      chosen.insert(some[i]);
      room -= settled->pieces_of(some[i]);
    }
  }
  return chosen;
}

}  // namespace

bool solve_young(Context context, Model& model, const tensor::Cells& all) {
  Summary& summary = model.summary;
  PerMode grams = unflattened(summary.grams, summary.ids.size());
  const Small normal = hadamard(grams, 0);
  const tensor::Subset chosen(all.empty() ? LabelSet() : choose(context, model, all, normal));
  double sources = chosen.size();
  context.team.sum({&sources, 1});
  if (sources == 0) return false;

  const Layout layout(context, all.among({&chosen}).narrowed());
  Shards rows = layout.read(model);
  layout.share(rows);
  Matrix sums;
  layout.mttkrp(rows, 0, sums);
  Matrix& own = rows.own[0];
  Small added = -tensor::gram(own);
  const RowSolver solver(context.settings.factors, normal,
                         unit_energy(summary.energy, summary.nonzeros));
  const tensor::Solved solved = solver.solve(sums, own);
  added += solved.gram;
  Small inner = Small::Constant(1, 1, solved.inner - solved.inner_before);
  sum_over(context.team, {&added, &inner});

  grams[0] += added;
  summary.grams = flattened(grams);
  summary.inner += inner(0);
  summary.exact = false;
  scale_columns(own, as_vector(summary.scales[0]).cwiseInverse());
  model.rows = layout.written(model.rows, 0, own);
  return true;
}

}  // namespace tidecp::cp
