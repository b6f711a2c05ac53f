#include "cp/update/fans.h"

#include <absl/container/flat_hash_set.h>

#include <cmath>

#include "cp/solve/layout.h"
#include "cp/solve/row_ops.h"
#include "cp/solve/row_solver.h"
#include "cp/solve/sums.h"

namespace tidecp::cp {
namespace {

using tensor::Matrix;

double env(const char* name, double usual) { return getenv(name) ? atof(getenv(name)) : usual; }

const size_t kMostHubs = env("HUBS", 64);
const double kHubsShare = env("SHARE", 0.99);  // Of the column's energy.
const double kGrowth = env("GROWTH", 0.08);
const double kLeastShare = env("LEAST", 0.01);
const int kSides = env("SIDES", 2);

constexpr double kTolerance = 1e-4;

double time_energy(const Summary& summary, size_t r) {
  return summary.grams.back()[r * summary.ids.size() + r];
}

struct Fan {
  uint32_t column;
  int mode;  // Of the hubs.
  std::vector<Key> hubs;
};

// The fans among these columns.
std::vector<Fan> find_fans(Team& team, const Model& model, std::span<const uint32_t> columns) {
  using Top = std::vector<std::pair<float, Key>>;
  std::vector<Top> tops;
  for (const uint32_t r : columns) {
    for (int mode = 0; mode < kSides; ++mode) {
      Top& top = tops.emplace_back();
      for (const auto [key, value] : model.rows.top(mode, r, kMostHubs)) top.emplace_back(value * value, key);
    }
  }
  const auto merge = [](const Bytes& earlier, const Bytes& later) {
    auto all = wire::decode<std::vector<Top>>(earlier);
    const auto more = wire::decode<std::vector<Top>>(later);
    for (size_t i = 0; i < all.size(); ++i) {
      all[i].insert(all[i].end(), more.at(i).begin(), more[i].end());
      std::ranges::sort(all[i], std::greater());
      all[i].resize(std::min(all[i].size(), kMostHubs));
    }
    return wire::encode(all);
  };
  const Bytes merged = team.reduce(wire::encode(tops), merge);
  std::vector<Fan> fans;
  if (team.is_root()) tops = wire::decode<std::vector<Top>>(merged);
  const Summary& summary = model.summary;
  for (size_t i = 0; team.is_root() && i < tops.size(); ++i) {
    Fan fan{columns[i / kSides], static_cast<int>(i % kSides)};
    if (!fans.empty() && fans.back().column == fan.column) continue;
    double left = kHubsShare * summary.grams[fan.mode][fan.column * (summary.ids.size() + 1)] /
                  std::pow(summary.scales[fan.mode][fan.column], 2);
    for (const auto& [square, key] : tops[i]) {
      if (left <= 0) break;
      fan.hubs.push_back(key);
      left -= square;
    }
    if (left <= 0) fans.push_back(std::move(fan));
  }
  return team.agree(fans);
}

void solve_columns(Context context, const Layout& layout, int mode, std::span<const uint32_t> columns, Model& model) {
  Shards rows = layout.read(model);
  layout.share(rows);
  Summary& summary = model.summary;
  PerMode grams = unflattened(summary.grams, summary.ids.size());
  const Small normal = hadamard(grams, mode);
  const double unit = unit_energy(summary.energy, summary.nonzeros);
  Matrix sums;
  layout.mttkrp(rows, mode, sums);
  Matrix& own = rows.own[mode];
  // The other columns stay, so what they explain comes off the sums.
  Small free = Small::Zero(normal.rows(), normal.cols());
  for (const uint32_t r : columns) free(r, r) = 1;
  const Small fixed = Small::Identity(normal.rows(), normal.cols()) - free;
  Matrix best = sums;
  tensor::multiply_add(own, Small(-fixed * normal), best);
  RowSolver(context.settings.factors, free * normal * free, unit).solve(best, best);

  Small added = -tensor::gram(own);
  Small inner = Small::Constant(1, 1, -dot(sums, own));
  std::vector<char> changed(own.rows());
  for_each_row(own.rows(), [&](size_t i) {
    double error = 0;
    double energy = 0;
    for (size_t r = 0; r < own.cols(); ++r) energy += std::pow(own(i, r), 2) * normal(r, r);
    for (const uint32_t r : columns) error += std::pow(best(i, r) - own(i, r), 2) * normal(r, r);
    changed[i] = error > kTolerance * energy + 1e-5 * unit;
    for (const uint32_t r : columns) own(i, r) = changed[i] ? best(i, r) : own(i, r);
  });
  added += tensor::gram(own);
  inner(0) += dot(sums, own);
  sum_over(layout.team(), {&added, &inner});

  grams[mode] += added;
  summary.grams = flattened(grams);
  summary.inner += inner(0);
  summary.exact = false;
  scale_columns(own, as_vector(summary.scales[mode]).cwiseInverse(), best);
  model.rows = model.rows.with(mode, layout.keys(mode), best, [&](size_t i) { return changed[i] != 0; });
}

}  // namespace

void watch_fans(Model& model) {
  for (size_t r = model.fans.size(); r < model.summary.ids.size(); ++r) {
    model.fans.push_back({time_energy(model.summary, r), time_energy(model.summary, r)});
  }
}

bool solve_fans(Context context, Model& model, const tensor::Cells& all) {
  if (!getenv("FANS")) return false;
  std::vector<uint32_t> grown;
  for (uint32_t r = 0; r < model.fans.size(); ++r) {
    Model::FanWatch& watch = model.fans[r];
    const double now = time_energy(model.summary, r);
    const double open = std::max(std::abs(now - watch.first), kLeastShare * now);
    if (watch.is_broad || std::abs(now - watch.solved) <= kGrowth * open) continue;
    grown.push_back(r);
    watch.solved = now;
    watch.is_broad = true;
  }
  if (grown.empty()) return false;
  const std::vector<Fan> fans = find_fans(context.team, model, grown);
  for (int mode = 0; mode < kSides; ++mode) {
    absl::flat_hash_set<Key> hubs;
    std::vector<uint32_t> columns;
    for (const Fan& fan : fans) {
      if (fan.mode != mode) continue;
      hubs.insert(fan.hubs.begin(), fan.hubs.end());
      columns.push_back(fan.column);
      model.fans[fan.column].is_broad = false;
    }
    if (columns.empty()) continue;
    const tensor::Labels& keys = all.labels(mode);
    Core chosen;
    chosen.set(mode, tensor::LabelSet::where(keys.size(), [&](size_t i) { return hubs.contains(keys[i]); }));
    tensor::Cells cells = all.empty() ? all : all.among(chosen.subsets()).narrowed();
    if (getenv("SAY")) printf("fans: mode %d, %zu columns, %zu hubs, %zu cells\n", mode, columns.size(), hubs.size(), cells.pieces());
    solve_columns(context, Layout(context, std::move(cells)), 1 - mode, columns, model);
  }
  return !fans.empty();
}

}  // namespace tidecp::cp
