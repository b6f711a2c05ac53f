#include "cp/solve/als.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "cp/gate.h"
#include "cp/solve/row_ops.h"
#include "cp/solve/sums.h"
#include "cp/update_policy.h"

namespace tidecp::cp {
namespace {

// Only keeps a singular system solvable in floats.
constexpr double kSlightRidge = 1e-7;

// The price of energy that cancels, beside that of energy unexplained. The charge stops at a share
// of the gate's allowance: where cancelling gains more than that, a refit would use it too.
constexpr double kCancelPrice = 0.01;
constexpr double kMostCharge = 0.25;

// A row is faint if, were all rows like it, they would hold only this share of the energy. Such
// rows are those of noise, and name nearly half of the cells. A small tensor has no need to tell.
constexpr double kFaintShare = 2e-4;
constexpr double kLeastCellsForFaint = 2e6;

// Faint rows of the modes after the first may stay as rounds left them, which can be half their
// size. Analysts read rows from 0.01 of a cell's energy on, so none that might be one is left so.
constexpr double kMostLeft = 2.5e-3;

// Below this, what floats lose moves a fit by under 0.0001.
constexpr double kCloseFit = 0.6;

constexpr double kTrimmedShare = 1e-3;
constexpr double kMostTrimmed = 1e-4;  // Of a cell's energy.
constexpr double kMostTrimmedIfCoarse = 1e-2;

// For each component, the part of its energy that the others cancel.
Eigen::ArrayXd cancelled(const Small& overlap) {
  const Eigen::ArrayXd own = overlap.diagonal();
  return (own - overlap.rowwise().sum().array()).max(0).min(own);
}

// The mode before time comes right after it, which lets the kernels share most of a pass.
std::vector<int> modes_in(Order order, int modes) {
  std::vector<int> all(modes);
  std::iota(all.begin(), all.end(), 0);
  if (order == Order::kByNumber) return all;
  std::rotate(all.begin(), all.end() - 2, all.end());
  std::swap(all[0], all[1]);
  return all;
}

Shards random_rows(const Layout& layout, int width, uint64_t seed, Signs signs) {
  Shards rows;
  for (int mode = 0; mode < layout.modes(); ++mode) {
    const std::span<const Key> keys = layout.keys(mode);
    tensor::Matrix& own = rows.own.emplace_back(keys.size(), width);
    const float centre = signs != Signs::kPositive && mode + 1 < layout.modes() ? 0.5F : 0;
    const float least = signs == Signs::kBoth ? -1 : 0;
    for_each_row(keys.size(), [&](size_t i) {
      const uint64_t row_seed = hash(keys[i], mix(seed) + mode);
      for (int r = 0; r < width; ++r)
        own(i, r) = std::max((mix(row_seed + r) >> 40) * 0x1p-24F - centre, least);
    });
  }
  return rows;
}

// A team of one keeps no state, so all threads can share it.
Context solo_context(Settings settings) {
  static SoloTeam team;
  static const partition::Placement kPlacement;
  return {team, kPlacement, settings};
}

}  // namespace

SoloAls::SoloAls(Settings settings, const tensor::Cells& sample, double energy, uint64_t nonzeros,
                 tensor::Values values)
    : Als(solo_context(settings), sample) {
  stand_for(energy, nonzeros, values);
}

void Als::stand_for(double energy, uint64_t nonzeros, tensor::Values values) {
  energy_ = std::max(energy_, energy);
  nonzeros_ = nonzeros;
  values_ = values;
  faint_ = 0;
}

Als::Als(Context context, const tensor::Cells& all)
    : layout_(context, all), settings_(context.settings) {
  std::array<double, 3> totals{all.energy(), static_cast<double>(all.nonzeros())};
  for (int mode = 0; mode < layout_.modes(); ++mode) totals[2] += layout_.keys(mode).size();
  context.team.sum(totals);
  nonzeros_ = static_cast<uint64_t>(totals[1]);
  energy_ = nonzeros_ > 0 ? totals[0] : 0;
  // A row that holds a whole cell is never faint, or all would be beside one huge count.
  if (nonzeros_ >= kLeastCellsForFaint)
    faint_ = std::min(kFaintShare * energy_ / totals[2], unit());
}

double Als::unit() const { return unit_energy(energy_, nonzeros_); }

double Als::residual_energy(const Factors& factors) const {
  return energy_ - 2 * factors.inner + hadamard(factors.grams).sum();
}

double Als::most_charge(const Small& overlap) const {
  // Raw counts leave no room for it within the promise.
  if (values_ == tensor::Values::kCount) return 0;
  // Near a least-squares solution, the residual is what the model's energy leaves.
  return kMostCharge * allowance(cp::fit(energy_ - overlap.sum(), energy_), energy_);
}

double Als::cost(const Factors& factors) const {
  const Small overlap = hadamard(factors.grams);
  return residual_energy(factors) +
         std::min(kCancelPrice * cancelled(overlap).sum(), most_charge(overlap));
}

RowSolver Als::solver(const PerMode& grams, int mode, Restraint restraint) const {
  Small normal = hadamard(grams, mode);
  if (restraint == Restraint::kExact)
    return {settings_.factors, normal, std::nullopt, kSlightRidge};
  if (restraint == Restraint::kNone) return {settings_.factors, normal, unit(), kSlightRidge};
  const Small overlap = hadamard(grams);
  const Eigen::ArrayXd charges = kCancelPrice * cancelled(overlap);
  if (charges.sum() < most_charge(overlap)) {
    normal.diagonal().array() *= 1 + charges * inverse_norms(overlap).array().square();
  }
  return {settings_.factors, normal, unit()};
}

double Als::fit(const Factors& factors) const { return cp::fit(residual_energy(factors), energy_); }

Factors Als::factors(Shards rows) const {
  Factors factors{std::move(rows), PerMode(layout_.modes())};
  layout_.share(factors.rows);
  std::vector<Small*> grams;
  for (int mode = 0; mode < layout_.modes(); ++mode) {
    factors.grams[mode] = tensor::gram(factors.rows.own[mode]);
    grams.push_back(&factors.grams[mode]);
  }
  sum_over(layout_.team(), grams);
  return factors;
}

Factors Als::warm_start(const Model& model) const {
  const PerMode grams = unflattened(model.summary.grams, model.summary.ids.size());
  const bool trusted = layout_.team().agree(model.summary.accounts.trusted());
  Shards rows;
  decltype(Factors::faint) faint;
  std::vector<Small*> sums;
  for (int mode = 0; mode < layout_.modes(); ++mode) {
    rows.own.push_back(may_be_faint(mode) ? tensor::Matrix() : layout_.read(model, mode));
    if (!may_be_faint(mode)) continue;
    Sorter sorter(layout_.keys(mode).size(), hadamard(grams, mode).diagonal(), faint_below(mode));
    const bool keeps = trusted && mode > 0;
    layout_.read(model, mode, [&](tensor::Matrix& some, const tensor::Subset* slab) {
      if (keeps) return sorter.add(some, slab, tensor::gram(some));
      sorter.add_strong(some, slab);
    });
    sorter.finish(mode, rows);
    if (keeps) sums.push_back(&faint[mode].emplace(std::move(sorter).faint()).gram);
  }
  if (!sums.empty()) sum_over(layout_.team(), sums);
  Factors start = factors(std::move(rows));
  start.faint = std::move(faint);
  return start;
}

double Als::faint_below(int mode) const {
  const double peer = std::max(kMostLeft * unit(), settings_.update->least_peer_share * energy_);
  return mode == 0 ? faint_ : std::min(faint_, peer);
}

bool Als::may_be_faint(int mode) const { return faint_ > 0 && mode + 2 < layout_.modes(); }

// A member's part of a row is left out if it is very faint. Even if the parts of all members that
// are lost were to add up in the same rows, they would be worth a small share of the energy. A
// source with one cell may be a new client of a large service, so mode 0 has no floor.
Floor Als::floor(const PerMode& grams, int mode, Care care) const {
  if (mode == 0) return {};
  const double members = layout_.team().size();
  const double rows = layout_.cells().labels(mode).size() + 1;
  const double most = (care == Care::kCoarse ? kMostTrimmedIfCoarse : kMostTrimmed) * unit();
  const double energy = std::min(kTrimmedShare * energy_ / (members * members * rows), most);
  return Floor::of(grams, care == Care::kFinal ? 0 : energy, unit());
}

Factors Als::zeros(int width) const {
  return factors(layout_.read(empty_model({layout_.modes(), width})));
}

Factors Als::random(int width, uint64_t seed, Signs signs) const {
  Factors start = factors(random_rows(layout_, width, seed, signs));
  const double norm = std::pow(energy_, 0.5 / layout_.modes());
  for (int mode = 0; mode < layout_.modes(); ++mode) {
    scale_columns(start.rows.own[mode], norm * inverse_norms(start.grams[mode]));
  }
  return factors(std::move(start.rows));
}

void Als::measure(Factors& factors) const {
  factors.inner = tensor::exact_inner(layout_.cells(), layout_.for_cells(factors.rows));
  layout_.team().sum({&factors.inner, 1});
  for (int mode = 0; mode < layout_.modes(); ++mode) {
    factors.grams[mode] = tensor::exact_gram(factors.rows.own[mode]);
    sum_over(layout_.team(), {&factors.grams[mode]});
  }
}

bool Als::measure_if_close(Factors& factors, double fit) const {
  if (!layout_.team().agree(fit > kCloseFit)) return false;
  layout_.share(factors.rows);
  measure(factors);
  return true;
}

double Als::sweep(Factors& factors, Restraint restraint, Order order) const {
  const Gains gains = solve(factors, modes_in(order, layout_.modes()), restraint);
  return gains.of_time + gains.of_others;
}

void Als::solve_time(Factors& factors) const {
  solve(factors, std::array{layout_.modes() - 1}, Restraint::kReadable);
}

Als::Gains Als::sweep_every_label(Factors& factors, Care care) const {
  return solve(factors, modes_in(Order::kTimeFirst, layout_.modes()), Restraint::kReadable, care);
}

void Als::solve_every_host(Factors& factors, Care care) const {
  solve(factors, modes_in(Order::kByNumber, layout_.modes() - 2), Restraint::kReadable, care);
}

// Faint rows that were kept are no longer so if their component has grown manyfold.
void Als::complete(Factors& factors) const {
  bool lacking = false;
  bool is_rough = false;
  for (int mode = 0; factors.rows.core[mode]; ++mode) {
    std::optional<Faint>& faint = factors.faint[mode];
    const double held = faint ? faint->energy(factors.grams, mode) : 0;
    if (layout_.team().agree(held > 2 * kFaintShare * energy_)) faint.reset();
    lacking |= !faint;
    is_rough |= faint && faint->is_rough;
  }
  if (lacking) {
    sweep_every_label(factors, Care::kFinal);
  } else if (is_rough) {
    solve_every_host(factors, Care::kFinal);
  }
}

tensor::Solved Als::solve_core(Factors& factors, int mode, bool first, Restraint restraint,
                               tensor::Sweep& passes) const {
  tensor::Matrix& own = factors.rows.own[mode];
  tensor::Matrix kept;
  tensor::Matrix& sums = first ? kept : own;
  layout_.mttkrp(factors.rows, mode, sums, &passes);
  return solver(factors.grams, mode, restraint).solve(sums, own);
}

// Such a mode is never the first of a whole sweep, so this gives no `inner_before`.
tensor::Solved Als::solve_every_label(Factors& factors, int mode, Care care) const {
  Shards& rows = factors.rows;
  const Eigen::VectorXd weights = hadamard(factors.grams, mode).diagonal();
  const RowSolver solver = this->solver(factors.grams, mode, Restraint::kReadable);
  Sorter sorter(layout_.keys(mode).size(), weights, faint_below(mode));
  tensor::Solved solved;
  const auto solve_slab = [&](tensor::Matrix& sums, const tensor::Subset* slab) {
    const tensor::Solved some = solver.solve(sums, sums);
    solved.inner += some.inner;
    sorter.add(sums, slab, some.gram);
  };
  std::optional<Faint> left = std::exchange(factors.faint[mode], {});
  if (mode == 0 || (left && left->is_rough)) left.reset();
  std::optional<tensor::LabelSet> wanted;
  if (left) {
    wanted = left->rows.take_above(weights, kMostLeft * unit()).named();
    for (const tensor::Index label : rows.core[mode]->labels().indexes()) wanted->insert(label);
  }
  layout_.mttkrp(rows, mode, floor(factors.grams, mode, care), std::move(wanted), solve_slab);
  if (mode == 0 && care == Care::kFinal) sorter.widen(settings_.update->least_peer * unit());
  solved.gram = sorter.finish(mode, rows);
  Faint& faint = factors.faint[mode].emplace(std::move(sorter).faint());
  faint.is_rough = care != Care::kFinal;
  solved.inner -= faint.energy(factors.grams, mode);
  if (!left) return solved;
  faint.gram += left->rows.gram();
  faint.rows.add(std::move(left->rows));
  return solved;
}

Als::Gains Als::solve(Factors& factors, std::span<const int> order, Restraint restraint,
                      std::optional<Care> every_label) const {
  tensor::Sweep passes;
  const double energy_before = hadamard(factors.grams).sum();
  double before = 0;  // The residual's energy, before the first mode and after it.
  double between = 0;
  for (const int mode : order) {
    // A_n = MTTKRP_n(X; A) (* A_k'A_k)^-1
    const bool first = mode == order.front();
    std::optional<Faint>& faint = factors.faint[mode];
    // Rounds keep the faint rows of later modes well enough to tell when one has become strong.
    const bool widens =
        every_label && may_be_faint(mode) && (mode == 0 || !faint || every_label == Care::kFinal);
    if (!every_label) faint.reset();
    tensor::Solved solved = widens ? solve_every_label(factors, mode, *every_label)
                                   : solve_core(factors, mode, first, restraint, passes);
    factors.grams[mode] = std::move(solved.gram);
    // The MTTKRPs give <X, M> for free.
    Small inners = Eigen::Vector2d(solved.inner_before, solved.inner);
    std::vector<Small*> sums{&factors.grams[mode], &inners};
    if (widens) sums.push_back(&faint->gram);
    layout_.share(factors.rows, mode);
    sum_over(layout_.team(), sums);
    factors.inner = inners(1);
    if (!first) continue;
    before = energy_ - 2 * inners(0) + energy_before;
    between = residual_energy(factors);
  }
  return {before - between, between - residual_energy(factors)};
}

void Als::converge(Factors& factors, int most, double tolerance, Order order) const {
  constexpr double kSetback = 0.01;
  Restraint restraint = Restraint::kNone;
  double before = 0;
  for (int done = 0; done < most; ++done) {
    sweep(factors, restraint, order);
    const double now = fit(factors);
    if (layout_.team().agree(std::abs(now - before) <= tolerance * std::abs(now))) return;
    // Exact ALS never loses fit. In floats it does if it has more components than the data can
    // tell apart, and it then needs a real ridge.
    if (layout_.team().agree(now < before - kSetback)) restraint = Restraint::kReadable;
    before = now;
  }
}

bool Als::accelerate(Factors& factors, int most, double tolerance) const {
  Shards before = factors.rows;
  for (int done = 0, streak = 0; done < most; ++done) {
    for (int mode = 0; mode < layout_.modes(); ++mode) {
      extrapolate(before.own[mode], factors.rows.own[mode], streak / (streak + 2.0F));
      if (settings_.nonnegative()) drop_negative(before.own[mode]);
    }
    Factors trial = this->factors(std::move(before));
    sweep(trial);
    const auto [better, settled] = layout_.team().agree(
        std::pair(cost(trial) < cost(factors) || streak == 0,
                  std::abs(fit(trial) - fit(factors)) <= tolerance * std::abs(fit(trial))));
    if (better) std::swap(factors, trial);
    if (settled && (better || streak == 1)) return true;
    streak = better ? streak + 1 : 0;
    before = std::move(trial.rows);
  }
  return false;
}

}  // namespace tidecp::cp
