#include "cp/update/fans.h"

#include <absl/container/flat_hash_set.h>

#include <cmath>

#include "cp/solve/layout.h"
#include "cp/solve/row_ops.h"
#include "cp/solve/row_solver.h"
#include "cp/solve/sums.h"
#include "cp/update/mend.h"

namespace tidecp::cp {
namespace {

using factors::Strong;
using tensor::Matrix;

struct Policy {
  // A fan has the first share of its column's energy in so many sources. It is solved from those
  // that have the second.
  size_t most_sources = 40;
  double least_share = 0.99;
  double enough_share = 0.9995;

  // It is due once the energy of its open bins has changed by this share, which moves rows by half
  // as much. Bins with under the second share of its energy hardly have rows.
  double growth = 0.08;
  double least_open = 0.01;

  double most_cells_in_round = 1e6;
  double most_share_in_flush = 0.02;

  // Each label that its cells name takes so many dense rows, within this share of a search's
  // memory.
  double row_copies = 5;
  double most_memory = 0.25;

  // A row stays unless its error has this share of its energy, so that a version changes few rows.
  double tolerance = 1e-4;
  double least_error = 1e-5;  // Of a cell's energy.
};
constexpr Policy kPolicy;

struct Fan {
  uint32_t column;
  std::vector<Key> sources;
};

// As stored, without its scale. Rows that rounds leave alone then add the same all the time.
double squared_norm(const Summary& summary, size_t mode, size_t column) {
  return summary.grams[mode][column * summary.ids.size() + column] /
         std::pow(summary.scales[mode][column], 2);
}

double time_energy(const Summary& summary, size_t column) {
  return squared_norm(summary, summary.grams.size() - 1, column);
}

// The fans among these columns.
std::vector<Fan> find_fans(Team& team, const Model& model, std::span<const uint32_t> columns) {
  using Tops = std::vector<std::vector<Strong>>;
  Tops mine;
  for (const uint32_t column : columns)
    mine.push_back(model.rows.top(0, column, kPolicy.most_sources));
  const Bytes merged =
      team.reduce(wire::encode(mine), [](const Bytes& earlier, const Bytes& later) {
        auto tops = wire::decode<Tops>(earlier);
        const auto more = wire::decode<Tops>(later);
        for (size_t i = 0; i < std::min(tops.size(), more.size()); ++i) {
          tops[i].insert(tops[i].end(), more[i].begin(), more[i].end());
          factors::keep_strongest(tops[i], kPolicy.most_sources);
        }
        return wire::encode(tops);
      });
  const Tops tops = team.is_root() ? wire::decode<Tops>(merged) : Tops();
  std::vector<Fan> fans;
  for (size_t i = 0; i < std::min(tops.size(), columns.size()); ++i) {
    Fan fan{columns[i]};
    double share = 0;
    for (const auto [source, value] : tops[i]) {
      if (share >= kPolicy.enough_share) break;
      fan.sources.push_back(source);
      share += std::pow(value, 2) / squared_norm(model.summary, 0, fan.column);
    }
    if (share >= kPolicy.least_share) fans.push_back(std::move(fan));
  }
  return team.agree(fans);
}

// The layout has all cells of the column's sources, and `rows` are its shared rows.
void solve_column(Context context, const Layout& layout, int mode, size_t column, Shards& rows,
                  Model& model) {
  Summary& summary = model.summary;
  PerMode grams = unflattened(summary.grams, summary.ids.size());
  const Small normal = hadamard(grams, mode);
  const double unit = unit_energy(summary.energy, summary.nonzeros);
  Matrix best;
  layout.mttkrp(rows, mode, best);
  Matrix& own = rows.own[mode];

  // The other columns stay, so what they explain comes off the sums.
  Small others = -normal;
  others.row(column).setZero();
  Small alone = Small::Zero(normal.rows(), normal.cols());
  alone(column, column) = normal(column, column);
  tensor::multiply_add(own, others, best);
  RowSolver(context.settings.factors, alone, unit).solve(best, best);

  Small added = -tensor::gram(own);
  const Eigen::ArrayXd weights = normal.diagonal();
  std::vector<char> changed(own.rows());
  for_each_row(own.rows(), [&](size_t i) {
    const auto row = Eigen::ArrayXf::Map(own.row(i).data(), own.cols()).cast<double>();
    const double error = std::pow(best(i, column) - own(i, column), 2) * weights[column];
    changed[i] =
        error > kPolicy.tolerance * (row.square() * weights).sum() + kPolicy.least_error * unit;
    if (changed[i]) own(i, column) = best(i, column);
  });
  added += tensor::gram(own);
  sum_over(layout.team(), {&added});

  grams[mode] += added;
  summary.grams = flattened(grams);
  // Rounds have booked the residual as if these rows were right, so that stays.
  summary.inner += added.cwiseProduct(normal).sum() / 2;
  scale_columns(own, as_vector(summary.scales[mode]).cwiseInverse(), best);
  model.rows =
      model.rows.with(mode, layout.keys(mode), best, [&](size_t i) { return changed[i] != 0; });
}

tensor::Cells cells_of_sources(const tensor::Cells& cells, std::span<const Fan> fans) {
  absl::flat_hash_set<Key> sources;
  for (const Fan& fan : fans) sources.insert(fan.sources.begin(), fan.sources.end());
  return cells_of(cells, 0, [&](Key source) { return sources.contains(source); });
}

// Whether the team's cells are too many, or their rows too large for some member.
bool exceeds(Context context, const tensor::Cells& cells, double most_cells) {
  const size_t width = std::max<size_t>(context.settings.rank, Matrix::kPadding);
  const double bytes = kPolicy.row_copies * cells.label_count() * width * sizeof(float);
  const bool lacks_memory =
      !cells.empty() && bytes > kPolicy.most_memory * context.settings.search_bytes;
  std::array<double, 2> sums{static_cast<double>(cells.pieces()), lacks_memory ? 1.0 : 0.0};
  context.team.sum(sums);
  return sums[0] > most_cells || sums[1] > 0;
}

// Also notes the shapes of these columns.
void solve_fans(Context context, Model& model, const tensor::Cells& all,
                std::span<const uint32_t> columns, double most_cells) {
  if (columns.empty()) return;
  for (const uint32_t column : columns) model.fans[column].shape = FanWatch::Shape::kBroad;
  const std::vector<Fan> fans = find_fans(context.team, model, columns);
  if (fans.empty()) return;
  const tensor::Cells of_all_fans = cells_of_sources(all, fans);
  for (const Fan& fan : fans) {
    tensor::Cells cells = cells_of_sources(of_all_fans, {&fan, 1});
    const bool is_large = exceeds(context, cells, most_cells);
    model.fans.at(fan.column).shape = is_large ? FanWatch::Shape::kLargeFan : FanWatch::Shape::kFan;
    if (is_large) continue;
    const Layout layout(context, std::move(cells));
    Shards rows = layout.read(model);
    layout.share(rows);
    solve_column(context, layout, 1, fan.column, rows, model);
  }
}

}  // namespace

void solve_grown_fans(Context context, Model& model, const tensor::Cells& all) {
  // A full refresh may have left the rows of a weak component unconverged, so all are due at first.
  for (size_t column = model.fans.size(); column < model.summary.ids.size(); ++column) {
    model.fans.push_back({.first = time_energy(model.summary, column)});
  }
  std::vector<uint32_t> grown;
  for (uint32_t column = 0; column < model.fans.size(); ++column) {
    FanWatch& watch = model.fans[column];
    const double now = time_energy(model.summary, column);
    const double open = std::max(std::abs(now - watch.first), kPolicy.least_open * now);
    if (watch.shape != FanWatch::Shape::kFan ||
        std::abs(now - watch.solved) <= kPolicy.growth * open)
      continue;
    grown.push_back(column);
    watch.solved = now;
  }
  solve_fans(context, model, all, grown, kPolicy.most_cells_in_round);
}

void solve_all_fans(Context context, Model& model, const tensor::Cells& all) {
  std::vector<uint32_t> columns;
  for (uint32_t column = 0; column < model.fans.size(); ++column) {
    if (model.fans[column].shape != FanWatch::Shape::kBroad) columns.push_back(column);
  }
  solve_fans(
      context, model, all, columns,
      std::max(kPolicy.most_share_in_flush * model.summary.nonzeros, kPolicy.most_cells_in_round));
}

}  // namespace tidecp::cp
