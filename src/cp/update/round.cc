#include "cp/update/round.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numeric>

#include "base/parallel.h"
#include "cp/gate.h"
#include "cp/solve/layout.h"
#include "cp/solve/row_ops.h"
#include "cp/solve/sums.h"
#include "cp/update/mend.h"
#include "cp/update/step.h"

namespace tidecp::cp {
namespace {

using tensor::Matrix;

// A round overstates <X, M> by up to twice these shares of its step's energy and of what it seems
// to take off the residual. A step from an exact model counts less, since no stale rows mislead it.
constexpr double kStepDrift = 0.07;
constexpr double kFirstStepDrift = 0.02;
constexpr double kReliefDrift = 0.22;

// The most that the old residual is taken to correlate with a step.
constexpr double kMostCorrelation = 0.25;

// What is left after that correction is no larger than it, but on raw counts may be half as large
// again: their heavy tails make a round err either way.
constexpr double kCountsDoubt = 1.5;

// However well a usual bin predicts the changes, this share of what is unexplained is unfamiliar.
constexpr double kLeastUnfamiliar = 0.2;

// How much of the tensor's share of noise is taken for granted in new cells.
constexpr double kUsualNoise = 0.8;

constexpr double kLeastOpening = 0.25;  // Of a cell's energy.

// Totals over the whole team's changes.
struct Batch {
  double pieces = 0;
  double opening = 0;  // Their squares, each over the model's energy in its time bin.
  double raw = 0;      // How many members hold changes that are raw counts.
  News news;
};

// Whether this member's changes at least double some component in some time bin, and by more than
// a stray cell would. `normal` turns a row of time into its energy.
bool opens_a_component(const Layout& layout, const Shards& rows, const Small& normal, double unit) {
  const int time = layout.modes() - 1;
  const Matrix& bins = layout.for_cells(rows, time);
  Matrix pulls;
  tensor::mttkrp(layout.cells(), layout.for_cells(rows), time, pulls);
  for (size_t i = 0; i < bins.rows(); ++i) {
    for (size_t r = 0; r < bins.cols(); ++r) {
      const double pull = std::abs(pulls(i, r));
      if (pull > std::abs(bins(i, r)) * normal(r, r) &&
          pull * pull > kLeastOpening * unit * normal(r, r))
        return true;
    }
  }
  return false;
}

Batch weigh(const Layout& layout, const Shards& rows, const PerMode& grams, double unit) {
  const int time = layout.modes() - 1;
  const Matrix& bins = layout.for_cells(rows, time);
  Matrix weighted;
  tensor::multiply(bins, hadamard(grams, time), weighted);
  std::vector<double> energies;
  for (size_t i = 0; i < bins.rows(); ++i) {
    const std::span<const float> row = bins.row(i);
    energies.push_back(std::inner_product(row.begin(), row.end(), weighted.row(i).begin(), 0.0));
  }

  const tensor::Cells& changes = layout.cells();
  std::vector<double> openings(thread_count());
  changes.visit([&](const tensor::Block& block, int slot) {
    double sum = 0;
    for (size_t i = 0; i < block.size; ++i) {
      const double square = double{block.value[i]} * block.value[i];
      const double bin = energies[block.index[time][i]];
      sum += square < bin ? square / bin : 1;
    }
    openings[slot] += sum;
  });
  double opening = std::reduce(openings.begin(), openings.end());
  if (opening < 1 && !changes.empty() &&
      opens_a_component(layout, rows, hadamard(grams, time), unit))
    opening = 1;
  const Batch mine{
      .pieces = static_cast<double>(changes.pieces()),
      .opening = opening,
      .raw = !changes.empty() && changes.values() == tensor::Values::kCount ? 1.0 : 0.0,
      .news = News::of(changes)};
  auto sums = std::bit_cast<std::array<double, sizeof(Batch) / sizeof(double)>>(mine);
  layout.team().sum(sums);
  return std::bit_cast<Batch>(sums);
}

// The cache takes the old residual E to be orthogonal to the step A - P. But E is negative where
// the model awaits cells, and the step is positive where they came. This estimates -<E, A - P>.
double drift(bool exact, double step_energy, double residual_before, double residual_now) {
  const double usual = (exact ? kFirstStepDrift : kStepDrift) * step_energy +
                       kReliefDrift * std::max(residual_before - residual_now, 0.0);
  return std::min(usual, kMostCorrelation * std::sqrt(residual_before * step_energy));
}

// A round under way.
class Round {
 public:
  Round(Context context, const Model& model, const tensor::Cells& changes)
      : layout_(context,
                Layout::pays_to_narrow(context.team, changes) ? changes.narrowed() : changes),
        kind_(context.settings.factors),
        model_(model),
        before_(model.summary),
        next_(model),
        rows_(layout_.read(model)),
        cache_(unflattened(before_.grams, before_.ids.size())) {
    layout_.share(rows_);
  }

  // Given the residual that interim rounds left, it is a large one.
  Model run(std::optional<double> interim_residual) && {
    Batch batch =
        weigh(layout_, rows_, cache_.grams(), unit_energy(before_.energy, before_.nonzeros));
    if (batch.pieces == 0) return std::move(next_);
    const bool large = interim_residual.has_value();
    // The interim rounds have noted those of a large one.
    if (!large) next_.early = early_hosts(model_, layout_, rows_);
    const std::vector<int> order = order_for(large, batch);
    for (const int mode : order) solve_mode(mode, mode == order.back(), large ? &sweep_ : nullptr);
    batch.news.usual = usual_;
    book(next_.summary, cache_, batch.news, inner_);
    discount(batch, interim_residual.value_or(residual_energy(before_)));
    return std::move(next_);
  }

 private:
  // A batch that opens a time bin, or a component in one, solves time first, or the other modes
  // would not see it. Otherwise sources come first: time would spread the batch over those that
  // have sent nothing yet, and the cache would take that for data.
  std::vector<int> order_for(bool large, const Batch& batch) const {
    std::vector<int> order(layout_.modes());
    std::iota(order.begin(), order.end(), 0);
    const bool opens = batch.opening >= 1;
    if (!large || order.size() == kMinModes) return opens ? solving_order(layout_.modes()) : order;
    // Time shares a pass with the mode before it. Mode 1 has the most rows to send, and those of
    // the last mode are not sent back.
    std::reverse(order.begin() + 1, order.end());
    if (opens) std::rotate(order.begin(), order.begin() + 1, order.end() - 1);
    return order;
  }

  // Takes the cache's usual error off the summary. `sure_residual` owes nothing to this step.
  void discount(const Batch& batch, double sure_residual) {
    Summary& summary = next_.summary;
    const double previous_energy = hadamard(unflattened(before_.grams, before_.ids.size())).sum();
    const double step_energy = std::max(
        hadamard(cache_.grams()).sum() - 2 * cache_.inner_with_previous() + previous_energy, 0.0);
    const double optimism =
        drift(before_.exact, step_energy, sure_residual, residual_energy(summary));
    // Behind a closed gate the estimate is a poor one, and would only pile up.
    if (uncertainty(summary) <= kTooUncertain) summary.inner -= optimism;
    summary.accounts.now.drift += optimism * (batch.raw > 0 ? kCountsDoubt : 1);
  }

  void solve_mode(int mode, bool last, tensor::Sweep* sweep) {
    Matrix mttkrp;
    layout_.mttkrp(rows_, mode, mttkrp, sweep);
    const bool is_time = mode == layout_.modes() - 1;
    Small inners = Small::Zero(is_time ? 3 : 2, 1);  // The third counts what has grown.
    if (is_time && !before_.usual_bin.empty()) {
      inners(0) = totals(mttkrp).dot(as_vector(before_.usual_bin));
    }
    Matrix& rows = rows_.own[mode];
    const Matrix bins = is_time ? rows : Matrix();
    auto [move, inner] = step_rows(rule_for(kind_, before_, cache_, mode), mttkrp, rows);
    if (is_time) {
      const std::vector<Growth> grown = growth(model_, layout_.keys(mode), bins, rows);
      next_.grown.insert(next_.grown.end(), grown.begin(), grown.end());
      inners(2) = grown.size();
    }
    if (last) {
      inners(1) = inner;
    } else {
      layout_.share(rows_, mode);
    }
    sum_over(layout_.team(),
             {&move.previous_by_previous, &move.previous_by_step, &move.step_by_step, &inners});
    if (is_time && inners(2) > 0) ++next_.unmended;
    usual_ += inners(0);
    inner_ += inners(1);
    auto scales = as_vector(next_.summary.scales[mode]);
    scales.array() *= cache_.advance(mode, move).array();

    Matrix& stored = mttkrp;
    scale_columns(rows, scales.cwiseInverse(), stored);
    next_.rows = layout_.written(next_.rows, mode, stored);
  }

  Layout layout_;
  const factors::Kind kind_;
  const Model& model_;
  const Summary& before_;
  Model next_;
  Shards rows_;
  Cache cache_;
  tensor::Sweep sweep_;
  double inner_ = 0;  // <changes, the new model>
  double usual_ = 0;  // <changes, a usual time bin>
};

}  // namespace

News News::of(const tensor::Cells& changes) {
  return {changes.energy(), static_cast<double>(changes.nonzeros()), changes.turnover()};
}

void book(Summary& summary, const Cache& cache, News news, double inner) {
  const double residual_before = residual_energy(summary);
  const double previous_energy = hadamard(unflattened(summary.grams, summary.ids.size())).sum();
  const double mean_energy = summary.energy / std::max<double>(summary.nonzeros, 1);
  summary.grams = flattened(cache.grams());
  summary.energy = std::max(summary.energy + news.energy, 0.0);
  summary.nonzeros += static_cast<int64_t>(news.nonzeros);
  // <X, A> = <old cells, A> + <changes, A>.
  summary.inner += cache.inner_with_previous() - previous_energy + inner;
  summary.exact = false;

  // Two kinds of unexplained energy are no news: a known pattern that has not yet filled its time
  // bin, and the tensor's usual share of noise. A new campaign comes on top of both.
  const double unexplained = std::max(residual_energy(summary) - residual_before, 0.0);
  double unusual = unexplained;
  if (!summary.usual_bin.empty() && summary.energy > 0) {
    unusual = news.energy * (1 - kUsualNoise * residual_before / summary.energy) - news.usual;
  }
  Accounts::Totals& totals = summary.accounts.now;
  totals.unexplained += unexplained;
  totals.unfamiliar += std::clamp(unusual, kLeastUnfamiliar * unexplained, unexplained);
  totals.changed += news.size();
  totals.reach += reach(news.size(), news.nonzeros, mean_energy);
}

Model round(Context context, const Model& model, const tensor::Cells& changes) {
  return Round(context, model, changes).run(std::nullopt);
}

Model large_round(Context context, const Model& model, const tensor::Cells& changes,
                  double interim_residual) {
  return Round(context, model, changes).run(interim_residual);
}

}  // namespace tidecp::cp
