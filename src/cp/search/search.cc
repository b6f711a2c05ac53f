#include "cp/search/search.h"

#include <algorithm>
#include <numeric>

#include "cp/gate.h"
#include "cp/search/fold.h"
#include "cp/search/negative.h"
#include "cp/search/prune.h"
#include "cp/search/tangle.h"
#include "cp/solve/row_ops.h"

namespace tidecp::cp {
namespace {

constexpr double kMostRounding = 1e-5;  // Of a fit that a sweep has summed.

// A scout grows once the model makes way for it, so it need not beat the weakest outright.
constexpr double kRival = 0.8;

// A faint contest is won if, in the order of their worth, some component has this many times more.
constexpr double kFaintLead = 1.1;

// The most sweeps of a challenger: one that scouts have made, one that comes of chance, and one
// whose components cancel, since ALS only creeps there.
constexpr int kFewSweeps = 2;
constexpr int kSomeSweeps = 12;
constexpr int kManySweeps = 100;
constexpr int kPartingSweeps = 4;    // Of a wide model whose twins have yet to differ.
constexpr double kTolerance = 2e-4;  // They stop once a sweep moves the fit by under this share.

// The share of a column's squared norm that lies outside the span of a model's, if it is new.
constexpr double kLeastNovelty = 0.05;

// Recruits start near a saddle, so they get so many sweeps unless they have come to a standstill.
constexpr int kRecruitsSweeps = 25;
constexpr double kStandstill = 1e-5;
constexpr size_t kFindsForDrafts = 16;  // Of one party.

constexpr int kMostContests = 60;
constexpr int kPartiesForReserves = 8;

Shards columns(const Shards& rows, const std::vector<size_t>& chosen) {
  const Small all = Small::Identity(rows.own[0].cols(), rows.own[0].cols());
  return times(rows, PerMode(rows.own.size(), all(Eigen::all, chosen)));
}

float uniform(uint64_t seed) { return (mix(seed) >> 40) * 0x1p-24F; }

}  // namespace

size_t scout_count(int rank, tensor::Values values) {
  // Among raw counts, many seeds fall on single large cells that lead nowhere.
  return rank <= 4 ? 8 : rank <= 32 && values != tensor::Values::kCount ? 16 : 32;
}

// A pass over the cells costs little more for twice as many.
size_t search_scouts(int rank, tensor::Values values) { return 2 * scout_count(rank, values); }

Shards times(const Shards& rows, const PerMode& mix) {
  Shards product{.own = std::vector<tensor::Matrix>(mix.size()), .core = rows.core};
  for (size_t mode = 0; mode < mix.size(); ++mode)
    tensor::multiply(rows.own[mode], mix[mode], product.own[mode]);
  return product;
}

Search::Search(const Als& als, Factors start, uint64_t seed, Weights weights, double least_find)
    : als_(als),
      best_(std::move(start)),
      seed_(mix(seed)),
      weights_(std::move(weights)),
      least_find_(least_find),
      sample_(seed_sample(als.layout().cells(), kSampleCells, seed)) {}

Search Search::fork(uint64_t seed) const {
  Search other = *this;
  other.seed_ = mix(seed);
  return other;
}

double Search::weakest() const { return losses(best_.grams).front(); }

double Search::allowance() const { return cp::allowance(als_.fit(best_), als_.energy()); }

Factors Search::joined(const Shards& base, const Shards& others) const {
  Shards rows;
  for (size_t mode = 0; mode < base.own.size(); ++mode)
    rows.own.push_back(side_by_side(base.own[mode], others.own[mode]));
  Factors wide = als_.factors(std::move(rows));
  als_.sweep(wide);
  return wide;
}

Factors Search::narrowed(Factors wide, int width) const {
  return als_.factors(feasible(als_, times(wide.rows, prune(wide.grams, width, kNegligibleShare))));
}

double Search::contest(Factors wide, int most_sweeps, double least_gain) {
  return judge(narrowed(std::move(wide), best_.width()), most_sweeps, least_gain);
}

double Search::judge(Factors challenger, int most_sweeps, double least_gain) {
  als_.sweep(challenger);
  als_.accelerate(challenger, most_sweeps, kTolerance);
  return adopt_if_better(std::move(challenger), least_gain);
}

double Search::adopt_if_better(Factors challenger, double least_gain) {
  const double gain = als_.cost(best_) - als_.cost(challenger);
  if (!(gain > least_gain + kNegligibleShare * als_.energy())) return 0;
  if (gain > kIdleGain * allowance()) outdated_finds_ = finds_.size();
  best_ = std::move(challenger);
  return gain;
}

// The scouts of a nonnegative model have both signs too. See negative.h.
Scouts Search::scout(Seeds kind) {
  const Party party(search_scouts(best_.width(), als_.values()));
  const std::vector<Seed> seeds =
      kind == Seeds::kFine ? draw_fine_seeds(residual(), sample_, party.seeds, ++seed_)
                           : draw_seeds(residual(), sample_, party.seeds, ++seed_, tried_);
  if (kind == Seeds::kUsual) tried_.insert(tried_.end(), seeds.begin(), seeds.end());
  Scouts scouts = send_scouts(residual(), seeds, als_.mean_energy(), party.broad);
  if (als_.settings().nonnegative()) discount_negative(scouts, 0);
  // Later parties avoid the hosts that this one has tried.
  if (finds_.size() == outdated_finds_) scouted_ = kept_for_drafts(scouts);
  std::ranges::copy(scouts.energies(), std::back_inserter(finds_));
  return scouts;
}

Factors Search::with_finds(const Scouts& scouts, size_t count) const {
  return joined(best_.rows, feasible(als_, times(scouts.rows, scouts.choice(count))));
}

// Finds that overlap can mislead the pruning. So if they lose although the best is well ahead, it
// has a contest of its own.
double Search::try_scouts(Seeds seeds) {
  const Scouts scouts = scout(seeds);
  const double weakest = this->weakest();
  const size_t rivals = std::ranges::count_if(scouts.energies(), [&](double energy) {
    return energy > kRival * weakest + kNegligibleShare * als_.energy();
  });
  if (rivals == 0) return 0;
  const double gain = contest(with_finds(scouts, rivals), kFewSweeps, 0);
  const double promised = scouts.finds[0].energy - weakest;
  if (rivals == 1 || promised - 2 * gain < kClearWin * allowance()) return gain;
  return gain + contest(with_finds(scouts, 1), kFewSweeps, 0);
}

double Search::grow(int most_idle) {
  double total = 0;
  for (int held = 0, idle = 0, turn = 0; held < kMostContests && idle < most_idle; ++held) {
    const double gain = try_scouts(turn % 2 == 0 ? Seeds::kUsual : Seeds::kFine);
    total += gain;
    idle = gain > kIdleGain * allowance() ? 0 : idle + 1;
    turn += idle > 0 ? 1 : 0;
  }
  return total;
}

// Raking (core_tensor.cc) takes out the error of one mode, so the second largest remains.
double Search::sampling_error(double bar) const {
  if (weights_.empty()) return 0;
  Small variances = sampling_variances(weights_, best_.rows, best_.grams);
  const std::vector<double> worth = loss_of_each(best_.grams);
  double total = 0;
  for (size_t r = 0; r < worth.size(); ++r) {
    auto by_mode = variances.row(r);
    std::sort(by_mode.begin(), by_mode.end(), std::greater());
    total += std::max(worth[r] * std::sqrt(by_mode[1]) - std::max(worth[r] - bar, 0.0), 0.0);
  }
  return total;
}

Search::Widened Search::with_reserves(const Factors& base, double least, size_t most) const {
  PerMode shared;
  for (size_t mode = 0; mode < base.grams.size(); ++mode)
    shared.push_back(tensor::cross(best_.rows.own[mode], base.rows.own[mode]));
  // `base` is swept, so <X, b> = <B, b> for each of its components b.
  const Small overlap = hadamard(base.grams);
  const Eigen::VectorXd missed = (overlap - hadamard(shared)).colwise().sum();
  std::vector<size_t> dropped;
  for (size_t r = 0; r < base.width(); ++r) {
    if (missed[r] > std::sqrt(least * overlap(r, r))) dropped.push_back(r);
  }

  Search wide = *this;
  wide.tried_.clear();
  const int width = best_.width() + most;
  double passed_over = 0;
  const auto adopt = [&](Factors model) {
    wide.best_ = std::move(model);
    if (wide.best_.width() <= width) return;
    wide.best_ = narrowed(std::move(wide.best_), width);
    als_.sweep(wide.best_);
    passed_over = wide.weakest();
  };
  if (!dropped.empty()) adopt(joined(best_.rows, columns(base.rows, dropped)));
  for (int sent = 0; sent < kPartiesForReserves && passed_over < 2 * least; ++sent) {
    const Scouts scouts = wide.scout(Seeds::kUsual);
    const size_t count =
        std::ranges::count_if(scouts.energies(), [&](double energy) { return energy > least; });
    if (count > 0) adopt(wide.with_finds(scouts, count));
    if (count == 0 || scouts.finds[0].energy < 2 * least)
      return {std::move(wide.best_), passed_over < 2 * least};
  }
  return {std::move(wide.best_), false};
}

double Search::try_folds() {
  const Standing model{als_.settings(), best_.grams, als_.energy(), als_.mean_energy()};
  const auto [scouts, unlisted] = scout_crossings(model, residual(), ++seed_);
  unlisted_ = unlisted;
  listed_ = kept_for_drafts(scouts);
  const auto folded =
      fold(best_.grams, scouts, allowance(), Widths::up_to(kLargestFold, als_.settings()));
  if (!folded) return 0;
  Shards wide = times(scouts.rows, scouts.choice(scouts.finds.size()));
  for (size_t mode = 0; mode < wide.own.size(); ++mode)
    wide.own[mode] = side_by_side(best_.rows.own[mode], wide.own[mode]);
  return judge(als_.factors(feasible(als_, times(wide, folded->mix))), kSomeSweeps, 0);
}

// A cut in time parts a community whose members drift, and any other parts overlapping patterns.
double Search::try_twins() {
  const int modes = als_.layout().modes();
  std::vector<size_t> order(best_.width());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [seed = mix(++seed_)](size_t r) { return mix(seed + r); });
  order.resize((order.size() + 1) / 2);
  Shards base = best_.rows;
  Shards twins = columns(base, order);
  const std::span<const Key> bins = als_.layout().keys(modes - 1);
  if (bins.empty()) return 0;
  for (size_t twin = 0; twin < order.size(); ++twin) {
    const uint64_t seed = mix(++seed_);
    const int mode = std::min<int>(seed % (2 * modes - 2), modes - 1);
    const Key cut = bins[mix(seed) % bins.size()];
    for (size_t i = 0; i < base.own[mode].rows(); ++i) {
      twins.own[mode](i, twin) *= mode + 1 < modes ? uniform(seed + i) : bins[i] >= cut;
      base.own[mode](i, order[twin]) -= twins.own[mode](i, twin);
    }
  }
  Factors wide = joined(base, twins);
  als_.accelerate(wide, kPartingSweeps, 0);
  return contest(std::move(wide), kSomeSweeps, clear_win());
}

std::shared_ptr<const Shards> Search::kept_for_drafts(const Scouts& scouts) const {
  if (scouts.finds.empty() || als_.settings().nonnegative() || scouts.finds[0].energy < allowance())
    return nullptr;
  return std::make_shared<const Shards>(
      times(scouts.rows, scouts.choice(std::min(scouts.finds.size(), kFindsForDrafts))));
}

Factors Search::terms_of_drafts() const {
  Shards rows = best_.rows;
  for (const Shards* finds : {scouted_.get(), listed_.get()}) {
    for (size_t mode = 0; finds != nullptr && mode < rows.own.size(); ++mode)
      rows.own[mode] = side_by_side(rows.own[mode], finds->own[mode]);
  }
  return als_.factors(std::move(rows));
}

std::vector<Draft> Search::drafts() const {
  if (!scouted_ && !listed_) return {};
  return cp::drafts(terms_of_drafts().grams, best_.width(), allowance(), seed_);
}

double Search::try_recruits(const Draft& draft) {
  Factors challenger =
      als_.factors(with_recruits(terms_of_drafts(), best_.width(), draft, ++seed_));
  als_.sweep(challenger);
  als_.accelerate(challenger, kRecruitsSweeps, kStandstill);
  return adopt_if_better(std::move(challenger), clear_win());
}

// Components that share all columns but two can be blended in any way, and chance does so. To keep
// the readable ones, the other model first lends only those that are new in some mode.
double Search::try_model(Factors other) {
  Eigen::ArrayXd novelty = Eigen::ArrayXd::Zero(other.width());
  for (size_t mode = 0; mode < other.grams.size(); ++mode) {
    const Small shared = tensor::cross(best_.rows.own[mode], other.rows.own[mode]) *
                         inverse_norms(other.grams[mode]).asDiagonal();
    const Small spanned = shared.transpose() * ridge_inverse(best_.grams[mode], kRidge) * shared;
    novelty = novelty.max(1 - spanned.diagonal().array());
  }
  std::vector<size_t> novel;
  for (size_t r = 0; r < novelty.size(); ++r) {
    if (novelty[r] > kLeastNovelty) novel.push_back(r);
  }
  const double gain = novel.empty() ? 0
                                    : contest(joined(best_.rows, columns(other.rows, novel)),
                                              kSomeSweeps, clear_win());
  const double lead = als_.cost(best_) - als_.cost(other);
  if (!(lead > clear_win() + kNegligibleShare * als_.energy())) return gain;
  std::swap(best_, other);
  return gain + lead + contest(joined(best_.rows, other.rows), kSomeSweeps, clear_win());
}

double Search::clear_win() const { return kClearWin * allowance(); }

double Search::best_left_out() const {
  const double most = kClearLead * weakest();
  double best = 0;
  for (const double find : finds_) best = std::max(best, find < most ? find : 0);
  return best;
}

Shards Search::without(std::span<const size_t> components) const {
  Small kept = Small::Identity(best_.width(), best_.width());
  for (const size_t r : components) kept(r, r) = 0;
  return times(best_.rows, PerMode(best_.grams.size(), kept));
}

Factors Search::regrown(Shards rows) {
  Factors start = als_.factors(std::move(rows));
  als_.sweep(start);
  Search other(als_, std::move(start), ++seed_, weights_, least_find_);
  other.grow(1);
  als_.accelerate(other.best_, kSomeSweeps, kTolerance);
  return std::move(other.best_);
}

// A model that holds a ride first gives it up, since no scout leads out of one.
double Search::try_ride() {
  Search rider(als_, best_, ++seed_, weights_, least_find_);
  if (holds_a_ride(best_.grams)) rider.best_ = regrown(times(best_.rows, untangle(best_.grams)));
  if (const std::optional<Ride> ride = ride_on(rider.best_.grams, ++seed_)) {
    Shards rows = rider.best_.rows;
    const size_t label = draw_label(rider.residual(), ride->mode, seed_);
    for (size_t r = 0; r < ride->row.size(); ++r) rows.own[ride->mode](label, r) += ride->row[r];
    rider.judge(als_.factors(std::move(rows)), kManySweeps, kClearWin * allowance());
  }
  return judge(std::move(rider.best_), kSomeSweeps, clear_win());
}

bool Search::unfold() {
  const std::vector<size_t> spent = spent_components(best_.grams, best_left_out(), allowance());
  if (spent.empty()) return false;
  Factors plain = regrown(without(spent));
  if (als_.cost(plain) > als_.cost(best_) + kClearWin * allowance()) return false;
  best_ = std::move(plain);
  return true;
}

bool Search::try_faint() {
  const double rounding = kMostRounding * als_.energy();
  const std::vector<double> before = losses(best_.grams, kNegligibleShare);
  if (!(before.front() < rounding)) return false;
  const Scouts scouts = scout(Seeds::kUsual);
  const size_t rivals = std::ranges::count_if(
      scouts.energies(), [&](double energy) { return energy > kClearLead * before.front(); });
  if (rivals == 0) return false;
  Factors challenger = narrowed(with_finds(scouts, rivals), best_.width());
  als_.sweep(challenger);
  const auto no_better = [](double now, double then) { return now <= kFaintLead * then; };
  if (als_.cost(challenger) > als_.cost(best_) + rounding ||
      std::ranges::equal(losses(challenger.grams, kNegligibleShare), before, no_better))
    return false;
  best_ = std::move(challenger);
  return true;
}

}  // namespace tidecp::cp
