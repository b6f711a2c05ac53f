#include "cp/update/mend.h"

#include <absl/container/flat_hash_set.h>

#include <cmath>
#include <ranges>
#include <set>

#include "cp/gate.h"
#include "cp/solve/layout.h"
#include "cp/solve/row_ops.h"
#include "cp/solve/row_solver.h"
#include "cp/solve/sums.h"
#include "cp/update/waiting.h"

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

// A host joins a pattern if that would explain this share of a cell's energy in its new flows. It
// is new if its row holds under the second share of that.
constexpr double kLeastPull = 0.01;
constexpr double kMostKnown = 0.5;

constexpr size_t kMostEarlyHosts = 1 << 15;  // That a member keeps in mind.

// Each label that their cells name takes a dense row. So in a large tensor they wait for a full
// refresh if they have over this share of the cells, as the victim of a flood may.
constexpr double kMostCells = 0.02;
constexpr double kFewCells = 100'000;

// Early hosts are recalled in parts, whose dense rows take about this share of a search's memory.
constexpr double kRecallShare = 0.1;
constexpr double kMostRecallParts = 64;

// The union of the members' sets, on each.
template <class T>
std::vector<T> united(Team& team, const std::set<T>& mine) {
  std::set<T> all;
  for (const auto& some : team.gather(std::vector(mine.begin(), mine.end())))
    all.insert(some.begin(), some.end());
  return team.agree(std::vector(all.begin(), all.end()));
}

// The layout has all cells of the labels that it names in this mode.
void mend_mode(factors::Kind kind, const Layout& layout, int mode, Model& model) {
  Shards rows = layout.read(model);
  layout.share(rows);
  Summary& summary = model.summary;
  PerMode grams = unflattened(summary.grams, summary.ids.size());
  const Small normal = hadamard(grams, mode);
  const double unit = unit_energy(summary.energy, summary.nonzeros);
  Matrix sums;
  layout.mttkrp(rows, mode, sums);
  Matrix best(sums.rows(), sums.cols());
  RowSolver(kind, normal, unit).solve(sums, best);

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
  sum_over(layout.team(), {&added, &inner});

  grams[mode] += added;
  summary.grams = flattened(grams);
  summary.inner += inner(0);
  scale_columns(own, as_vector(summary.scales[mode]).cwiseInverse(), best);
  model.rows =
      model.rows.with(mode, layout.keys(mode), best, [&](size_t i) { return changed[i] != 0; });
}

// If any member lacks notes, makes them from the cells of the bins that have grown and of later
// ones. Earlier bins wait until one of them grows.
void recall_early(Context context, Model& model, const tensor::Cells& all,
                  std::span<const Growth> grown) {
  const Key first = std::ranges::min(grown | std::views::values);
  const Key end = model.recalled_from;
  std::array lacking{std::exchange(model.forgot_early, false) ? 1.0 : 0.0, first < end ? 1.0 : 0.0};
  context.team.sum(lacking);
  const bool forgot = lacking[0] > 0;
  if (!forgot && lacking[1] == 0) return;
  model.recalled_from = forgot ? first : std::min(first, end);
  const Settings& settings = context.settings;
  const tensor::Cells later = cells_of(
      all, settings.modes - 1, [&](Key bin) { return bin >= first && (forgot || bin < end); });
  double labels = later.empty() ? 0 : later.label_count();
  context.team.sum({&labels, 1});
  const size_t width = std::max<size_t>(settings.rank, Matrix::kPadding);
  const double bytes = labels * width * sizeof(float) / context.team.size();
  const uint64_t parts = context.team.agree<uint64_t>(
      1 + std::min(bytes / (kRecallShare * settings.search_bytes), kMostRecallParts));
  for (const int mode : kHostModes) {
    for (uint64_t part = 0; part < parts; ++part) {
      const Layout layout(context, cells_of(later, mode, [&](Key host) {
                            return hash(host, mode) % parts == part;
                          }));
      Shards rows = layout.read(model);
      layout.share(rows);
      model.early = early_hosts(model, layout, rows, {&mode, 1}, /*recalled=*/true);
    }
  }
}

}  // namespace

tensor::Cells cells_of(const tensor::Cells& all, int mode, absl::FunctionRef<bool(Key)> wanted) {
  if (all.empty()) return all;
  const tensor::Labels& keys = all.labels(mode);
  Core chosen;
  chosen.set(mode, tensor::LabelSet::where(keys.size(), [&](size_t i) { return wanted(keys[i]); }));
  return all.among(chosen.subsets()).narrowed();
}

std::shared_ptr<const std::vector<EarlyHost>> early_hosts(const Model& model, const Layout& layout,
                                                          const Shards& rows,
                                                          std::span<const int> modes,
                                                          bool recalled) {
  const Summary& summary = model.summary;
  const tensor::Cells& changes = layout.cells();
  if (changes.empty()) return model.early;
  const int time = layout.modes() - 1;
  std::set<Key> bins;
  for (const tensor::Index bin : changes.named(time)) bins.insert(changes.labels(time)[bin]);

  // The pulls are as if every component had filled these bins.
  const tensor::Factors known = layout.for_cells(rows, changes);
  std::vector<Matrix> filled(known.begin(), known.end());
  for (size_t i = 0; i < filled[time].rows(); ++i)
    std::fill_n(filled[time].row(i).data(), filled[time].cols(), 1.0F);
  PerMode grams = unflattened(summary.grams, summary.ids.size());
  const Eigen::ArrayXd spread = grams[time].diagonal();
  grams[time].setOnes();
  // A host's flows may be split among all members.
  const double least = kLeastPull * unit_energy(summary.energy, summary.nonzeros) /
                       std::pow(layout.team().size(), 2);

  std::vector<EarlyHost> found;
  for (const int mode : modes) {
    tensor::Factors factors(filled, known.subsets);
    const tensor::Subset* subset = std::exchange(factors.subsets[mode], nullptr);
    Matrix pulls;
    tensor::mttkrp(changes, factors, mode, pulls);
    const Eigen::ArrayXd weights = hadamard(grams, mode).diagonal();
    for (const tensor::Index i : changes.named(mode)) {
      const float* row = known[mode].row(subset != nullptr ? (*subset)[i] : i).data();
      const double held =
          (Eigen::ArrayXf::Map(row, pulls.cols()).cast<double>().square() * weights * spread).sum();
      // Flows that a row holds already pull on it once for each of their bins.
      const double bar = std::max(least, (recalled ? bins.size() : 1) * held / kMostKnown);
      for (size_t r = 0; r < pulls.cols(); ++r) {
        if (std::pow(double{pulls(i, r)}, 2) <= bar * weights[r]) continue;
        found.push_back(
            {mode, changes.labels(mode)[i], summary.ids[r], *bins.begin(), *bins.rbegin()});
      }
    }
  }
  if (found.empty()) return model.early;
  if (model.early) found.insert(found.begin(), model.early->begin(), model.early->end());
  return std::make_shared<const std::vector<EarlyHost>>(
      found.end() - std::min(found.size(), kMostEarlyHosts), found.end());
}

std::vector<Growth> growth(const Model& model, std::span<const Key> bins, const Matrix& before,
                           const Matrix& now) {
  const Summary& summary = model.summary;
  const PerMode grams = unflattened(summary.grams, summary.ids.size());
  const int time = grams.size() - 1;
  const Eigen::VectorXd weights = hadamard(grams, time).diagonal();
  const double least = kLeastInBin * unit_energy(summary.energy, summary.nonzeros);
  // The marks lie between the powers, so that none is at the share of a component's only bin.
  const auto mark = [](double share) { return std::round(std::log(share) / std::log(kGrowth)); };
  std::vector<Growth> grown;
  for (size_t i = 0; i < now.rows(); ++i) {
    for (size_t r = 0; r < now.cols(); ++r) {
      const double whole = grams.back()(r, r);
      const double had = std::pow(double{before(i, r)}, 2);
      const double has = std::pow(double{now(i, r)}, 2);
      if (has * weights[r] > least && mark(has / (whole - had + has)) > mark(had / whole) &&
          model.rows.contains(time, bins[i]))
        grown.emplace_back(summary.ids[r], bins[i]);
    }
  }
  return grown;
}

bool solve_early(Context context, Model& model, const tensor::Cells& all) {
  const std::vector<Growth> mine = std::exchange(model.grown, {});
  model.unmended = 0;
  const std::vector<Growth> grown = united(context.team, std::set(mine.begin(), mine.end()));
  const bool limited = may_lag(context, model);
  if (!limited && !grown.empty()) recall_early(context, model, all, grown);
  std::set<std::pair<int, Key>> due;
  for (const EarlyHost& host :
       model.early ? std::span(*model.early) : std::span<const EarlyHost>()) {
    const auto next = std::ranges::lower_bound(grown, Growth(host.component, host.first_bin));
    if (next != grown.end() && *next <= Growth(host.component, host.last_bin))
      due.emplace(host.mode, host.key);
  }
  std::array<absl::flat_hash_set<Key>, kHostModes.size()> hosts;
  for (const auto& [mode, key] : united(context.team, due)) hosts.at(mode).insert(key);
  bool solved = false;
  for (const int mode : kHostModes) {
    if (hosts[mode].empty()) continue;
    tensor::Cells cells = cells_of(all, mode, [&](Key key) { return hosts[mode].contains(key); });
    double pieces = cells.pieces();
    if (limited) context.team.sum({&pieces, 1});
    if (limited && pieces > std::max(kMostCells * model.summary.nonzeros, kFewCells)) continue;
    mend_mode(context.settings.factors, Layout(context, std::move(cells)), mode, model);
    solved = true;
  }
  return solved;
}

Model mend(Context context, Model model, const tensor::Cells& all) {
  if (may_lag(context, model)) return mend_lagging(context, std::move(model), all);
  const Summary& summary = model.summary;
  if (model.unmended == 0) return model;
  // Even if a sweep is due, a check or a look may open the gate with these rows.
  if (summary.accounts.trusted() && !is_doubtful(summary)) solve_early(context, model, all);
  model.grown.clear();
  model.unmended = 0;
  return model;
}

}  // namespace tidecp::cp
