#include "cp/update/fans.h"

#include <absl/container/flat_hash_set.h>

#include <cmath>
#include <numeric>

#include "cp/solve/layout.h"
#include "cp/solve/row_ops.h"
#include "cp/solve/row_solver.h"
#include "cp/solve/sums.h"
#include "cp/update/mend.h"
#include "cp/update/sources.h"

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
  // It may have more sources, as a botnet's scan does, if as many of its destinations have under
  // this share.
  size_t most_sources_if_wide = 2048;
  double wide_share = 0.25;

  // It is due once the energy of its open bins has changed by this share, which moves rows by half
  // as much. Bins with under the second share of its energy hardly have rows. Its rows also move
  // with its sources and with other components, so the tensor's growth makes it due as well.
  double growth = 0.08;
  double least_open = 0.01;

  // A fan that has under this share of the rows that analysts read waits so many times as long.
  double least_rows = 0.003;
  double patience_if_minor = 16;

  double few_cells = 1e6;  // A fan has at most so many cells, or this share of all.
  double most_share = 0.02;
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

using Tops = std::vector<std::vector<Strong>>;

// On the root, the `count` strongest labels of each column. Other members get no lists.
Tops strongest(Team& team, const Model& model, int mode, std::span<const uint32_t> columns,
               size_t count) {
  Tops mine;
  for (const uint32_t column : columns) mine.push_back(model.rows.top(mode, column, count));
  const Bytes merged =
      team.reduce(wire::encode(mine), [&](const Bytes& earlier, const Bytes& later) {
        auto tops = wire::decode<Tops>(earlier);
        const auto more = wire::decode<Tops>(later);
        for (size_t i = 0; i < std::min(tops.size(), more.size()); ++i) {
          tops[i].insert(tops[i].end(), more[i].begin(), more[i].end());
          factors::keep_strongest(tops[i], count);
        }
        return wire::encode(tops);
      });
  return team.is_root() ? wire::decode<Tops>(merged) : Tops();
}

// Those of the columns that have very many destinations.
std::vector<uint32_t> wide_among(Team& team, const Model& model,
                                 std::span<const uint32_t> columns) {
  const Tops tops = strongest(team, model, 1, columns, kPolicy.most_sources);
  std::vector<uint32_t> wide;
  for (size_t i = 0; i < std::min(tops.size(), columns.size()); ++i) {
    double energy = 0;
    for (const Strong& top : tops[i]) energy += std::pow(top.value, 2);
    if (energy < kPolicy.wide_share * squared_norm(model.summary, 1, columns[i]))
      wide.push_back(columns[i]);
  }
  return team.agree(wide);
}

std::vector<Fan> fans_among(Team& team, const Model& model, std::span<const uint32_t> columns,
                            size_t most_sources) {
  if (columns.empty()) return {};
  const Tops tops = strongest(team, model, 0, columns, most_sources);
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

std::vector<Fan> find_fans(Team& team, const Model& model, std::span<const uint32_t> columns) {
  std::vector<Fan> fans = fans_among(team, model, columns, kPolicy.most_sources);
  std::vector<uint32_t> others(columns.begin(), columns.end());
  for (const Fan& fan : fans) std::erase(others, fan.column);
  if (others.empty()) return fans;
  std::ranges::move(
      fans_among(team, model, wide_among(team, model, others), kPolicy.most_sources_if_wide),
      std::back_inserter(fans));
  return fans;
}

// The layout has all cells of the column's sources, and `rows` are its shared rows. Returns
// how many rows the column matters to, of those that analysts read.
double solve_column(Context context, const Layout& layout, int mode, size_t column, Shards& rows,
                    Model& model) {
  Summary& summary = model.summary;
  PerMode grams = unflattened(summary.grams, summary.ids.size());
  const Small normal = hadamard(grams, mode);
  const double unit = unit_energy(summary.energy, summary.nonzeros);
  Matrix best;
  layout.mttkrp(rows, mode, best);
  Matrix& own = rows.own[mode];
  const Matrix sums = summary.exact ? best : Matrix();
  const double inner_before = summary.exact ? dot(sums, own) : 0;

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
  std::vector<char> matters(own.rows());
  for_each_row(own.rows(), [&](size_t i) {
    const auto row = Eigen::ArrayXf::Map(own.row(i).data(), own.cols()).cast<double>();
    const double error = std::pow(best(i, column) - own(i, column), 2) * weights[column];
    const double energy = (row.square() * weights).sum();
    matters[i] = std::pow(best(i, column), 2) * weights[column] + error > kLeastRead / 2 * unit;
    changed[i] = error > kPolicy.tolerance * energy + kPolicy.least_error * unit;
    if (changed[i]) own(i, column) = best(i, column);
  });
  added += tensor::gram(own);
  Small figures = Eigen::Vector2d(summary.exact ? dot(sums, own) - inner_before : 0,
                                  std::ranges::count(matters, 1));
  sum_over(layout.team(), {&added, &figures});

  grams[mode] += added;
  summary.grams = flattened(grams);
  // Rounds have booked the residual as if these rows were right, so after them it stays.
  summary.inner += summary.exact ? figures(0) : added.cwiseProduct(normal).sum() / 2;
  scale_columns(own, as_vector(summary.scales[mode]).cwiseInverse(), best);
  model.rows =
      model.rows.with(mode, layout.keys(mode), best, [&](size_t i) { return changed[i] != 0; });
  return figures(1);
}

tensor::Cells cells_of_sources(const tensor::Cells& cells, std::span<const Fan> fans) {
  absl::flat_hash_set<Key> sources;
  for (const Fan& fan : fans) sources.insert(fan.sources.begin(), fan.sources.end());
  return cells_of(cells, 0, [&](Key source) { return sources.contains(source); });
}

// Whether the team's cells are too many, or their rows too large for some member.
bool is_too_large(Context context, const Summary& summary, const tensor::Cells& cells) {
  const size_t width = std::max<size_t>(context.settings.rank, Matrix::kPadding);
  const double bytes = kPolicy.row_copies * cells.label_count() * width * sizeof(float);
  const bool lacks_memory =
      !cells.empty() && bytes > kPolicy.most_memory * context.settings.search_bytes;
  std::array<double, 2> sums{static_cast<double>(cells.pieces()), lacks_memory ? 1.0 : 0.0};
  context.team.sum(sums);
  return sums[0] > std::max(kPolicy.few_cells, kPolicy.most_share * summary.nonzeros) ||
         sums[1] > 0;
}

// Solves the fans among these columns, and notes when each is due again.
void solve_fans(Context context, Model& model, const tensor::Cells& all,
                std::span<const uint32_t> columns) {
  for (const uint32_t column : columns) {
    FanWatch& watch = model.fans[column];
    watch = {watch.first, time_energy(model.summary, column), model.summary.accounts.now.changed,
             HUGE_VAL};
  }
  const std::vector<Fan> fans = find_fans(context.team, model, columns);
  if (fans.empty()) return;
  const tensor::Cells of_all_fans = cells_of_sources(all, fans);
  for (const Fan& fan : fans) {
    tensor::Cells cells = fans.size() == 1 ? of_all_fans : cells_of_sources(of_all_fans, {&fan, 1});
    if (is_too_large(context, model.summary, cells)) continue;
    const Layout layout(context, std::move(cells));
    Shards rows = layout.read(model);
    layout.share(rows);
    const bool is_minor = solve_column(context, layout, 1, fan.column, rows, model) <
                          kPolicy.least_rows * model.sources.read_rows;
    model.fans.at(fan.column).patience = is_minor ? kPolicy.patience_if_minor : 1;
  }
}

void watch_new_columns(Model& model) {
  for (size_t column = model.fans.size(); column < model.summary.ids.size(); ++column) {
    const double energy = time_energy(model.summary, column);
    model.fans.push_back({energy, energy, model.summary.accounts.swept.changed});
  }
}

}  // namespace

void solve_due_fans(Context context, Model& model, const tensor::Cells& all) {
  watch_new_columns(model);
  const Summary& summary = model.summary;
  std::vector<uint32_t> due;
  for (uint32_t column = 0; column < model.fans.size(); ++column) {
    const FanWatch& watch = model.fans[column];
    const double now = time_energy(summary, column);
    const double open = std::max(std::abs(now - watch.first), kPolicy.least_open * now);
    if (std::abs(now - watch.solved) > watch.patience * kPolicy.growth * open ||
        summary.accounts.now.changed - watch.solved_at >
            watch.patience * kGrowthToMend * summary.energy) {
      due.push_back(column);
    }
  }
  solve_fans(context, model, all, due);
}

void solve_all_fans(Context context, Model& model, const tensor::Cells& all) {
  watch_new_columns(model);
  std::vector<uint32_t> columns(model.fans.size());
  std::iota(columns.begin(), columns.end(), 0);
  solve_fans(context, model, all, columns);
}

void hasten_fans(Model& model) {
  for (FanWatch& watch : model.fans) watch.solved_at -= kGrowthToMend * model.summary.energy;
}

}  // namespace tidecp::cp
