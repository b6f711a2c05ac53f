#include "cp/search/search.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>
#include <tuple>

#include "cp/gate.h"
#include "cp/search/fold.h"
#include "cp/search/negative.h"
#include "cp/search/prune.h"
#include "cp/search/rehearsal.h"
#include "cp/search/splits.h"
#include "cp/search/tangle.h"
#include "cp/search_policy.h"
#include "cp/solve/row_ops.h"
#include "cp/solve/sums.h"

namespace tidecp::cp {
namespace {

// Shares of the tensor's energy below this are lost in the rounding of floats.
constexpr double kNegligible = 3e-7;
constexpr double kMostRounding = 1e-5;  // Of a fit that a sweep has summed.

// A scout grows once the incumbent makes way for it, so it need not beat the weakest outright.
constexpr double kRival = 0.8;

// A faint contest is won if, in the order of their worth, some component has this many times more.
constexpr double kFaintLead = 1.1;

// A search sends this many times the scouts of a probe. A pass over the cells costs little more for
// them, and they often make another contest needless.
constexpr size_t kMoreScouts = 2;

// On each member. A community that rivals the weakest component then has several cells in the
// sample for each of its hosts, which tells it from the hundreds that do not.
constexpr double kSampleCells = 200'000;

constexpr int kMostCatchingUp = 3;  // More sweeps of a quick challenger.

constexpr int kSplitSweeps = 2;  // Of the wide model, in a split contest.

// In shares of the gate's allowance.
constexpr double kClearWin = 0.1;
constexpr double kWellAhead = 0.3;
constexpr double kRehearsedWin = 0.3;  // A miniature's chance gives up to a third of this.

// An escape's ALS stops once a sweep moves the fit by under this share of itself.
constexpr double kEscapeTolerance = 3e-4;
constexpr int kFirstSweeps = 4;  // Of a random start, which are too wild for momentum.

// An estimate's doubt is calibrated and no bound, so a lead must exceed it this many times over.
constexpr double kDoubtMargin = 2;

}  // namespace

size_t scout_count(int rank, tensor::Values values) {
  // Among raw counts, many seeds fall on single large cells that lead nowhere.
  return rank <= 4 ? 8 : rank <= 32 && values != tensor::Values::kCount ? 16 : 32;
}

size_t search_scouts(int rank, tensor::Values values) {
  return kMoreScouts * scout_count(rank, values);
}

tensor::Cells search_sample(const Layout& layout, uint64_t seed) {
  return seed_sample(layout, kSampleCells, seed);
}

Search::Search(Als& als, Factors start, uint64_t seed, std::optional<Miniature> miniature)
    : als_(als),
      incumbent_(std::move(start)),
      seed_(mix(seed)),
      miniature_(std::move(miniature)),
      sample_(search_sample(scouted(), seed)) {
  if (miniature_) miniature_->place_in(als.layout());
}

void Search::scout_in(std::optional<Miniature> miniature) {
  miniature_.reset();
  if (miniature) miniature_.emplace(*std::move(miniature)).place_in(als_.layout());
  sample_ = search_sample(scouted(), ++seed_);
}

void Search::estimate_incumbent(double inner, double doubt) {
  incumbent_.inner = inner;
  doubt_ = doubt;
}

double Search::contest() {
  Scouts scouts = scout(incumbent_.rows, 2 * als_.layout().modes());
  if (scouts.finds.empty()) return 0;
  const PerMode choice = scouts.choice(scouts.finds.size());
  for (size_t mode = 0; mode < choice.size(); ++mode) {
    tensor::Matrix& own = scouts.rows.own[mode];
    tensor::multiply(own, choice[mode], own);
    if (als_.settings().nonnegative()) drop_negative(own);
    own = side_by_side(incumbent_.rows.own[mode], own);
  }
  Factors wide = als_.factors(std::move(scouts.rows));
  als_.sweep(wide);
  Factors challenger = narrowed(std::move(wide));
  als_.sweep(challenger);
  return judge(std::move(challenger));
}

double Search::quick_contest(double least) {
  const double timely = doubt_ ? 0 : als_.solve_time(incumbent_);
  const double gain = hopeful_contest(least);
  doubt_ = 0;
  return timely + (gain > 0 ? gain : als_.quick_sweep(incumbent_));
}

// Finds that overlap count some cells twice, and many of them can mislead the pruning. So if they
// lose although the best is well ahead, the same scouts go out again, and only that one joins.
double Search::hopeful_contest(double least) {
  const double weakest = losses(incumbent_.grams).front();
  const double rival = kRival * weakest + kNegligible * als_.energy();
  const size_t tried = tried_.size();
  const uint64_t seed = seed_;
  folding_ = !als_.settings().nonnegative() && !regrowing_ && !fold_lost_;
  negative_lead_ = 0;
  const double gain = judge_quickly(quick_challenger(least, rival));
  if (gain == 0 && negative_lead_ > 0) {
    futile_.finds = std::max(futile_.finds, negative_lead_);
    scouts_kind_ = factors::Kind::kNonnegative;
    tried_.resize(tried);
    return hopeful_contest(least);
  }
  if (std::exchange(folding_, false)) {
    // The other finds have not had their contest.
    tried_.resize(tried);
    fold_lost_ = gain == 0;
    if (als_.layout().team().is_root())
      spdlog::debug("a fold gained {:.2f} of the allowance", gain / allowance());
    return fold_lost_ ? hopeful_contest(least) : gain;
  }
  if (gain > 0) return gain;
  const double lead = rivals_.size() > 1 && rivals_[1] > rival ? rivals_[0] - weakest : 0;
  if (!als_.layout().team().agree(lead > std::max(least, kWellAhead * allowance()))) return 0;
  tried_.resize(tried);
  seed_ = seed;
  return judge_quickly(quick_challenger(0, rival, /*most_joining=*/1));
}

// The gate goes by what the usual scouts saw, since those look for every kind of pattern.
double Search::with_seeding(Seeding seeding, absl::FunctionRef<double()> contest) {
  const auto seen = std::tuple(rivals_, holes_, tried_);
  seeding_ = seeding;
  const double gain = contest();
  seeding_ = Seeding::kUsual;
  std::tie(rivals_, holes_, tried_) = seen;
  return gain;
}

double Search::fine_contest(double least) {
  return with_seeding(Seeding::kFine, [&] { return hopeful_contest(least); });
}

double Search::folding_contest() {
  return with_seeding(Seeding::kInventory, [&] {
    folding_ = true;
    negative_lead_ = 0;
    const double gain = judge_quickly(quick_challenger(0, 0, /*most_joining=*/0));
    if (std::exchange(folding_, false) && als_.layout().team().is_root())
      spdlog::debug("an inventory's folds gained {:.2f} of the allowance", gain / allowance());
    return gain;
  });
}

double Search::judge_quickly(std::optional<Factors> challenger) {
  if (!challenger) return 0;
  als_.quick_sweep(*challenger);
  if (negative_lead_ > 0) sweep_while_catching_up(*challenger);
  const double lead = als_.cost(incumbent_) - als_.cost(*challenger);
  const bool unsure = als_.layout().team().agree(doubt_ > 0 && lead <= kDoubtMargin * 2 * *doubt_);
  if (unsure) {
    als_.layout().share(incumbent_.rows);
    als_.solve_time(incumbent_);
  }
  const double gain = judge(*std::move(challenger));
  if (gain == 0 && !unsure) als_.layout().share(incumbent_.rows);
  return gain;
}

// A find that has lost its negative entries needs a few sweeps to make up for them.
void Search::sweep_while_catching_up(Factors& challenger) {
  double gain = std::numeric_limits<double>::infinity();
  for (int done = 0; done < kMostCatchingUp; ++done) {
    const double behind = als_.cost(challenger) - als_.cost(incumbent_);
    if (!als_.layout().team().agree(behind >= 0 && gain > behind)) return;
    gain = als_.quick_sweep(challenger);
  }
}

bool Search::faint_contest() {
  Team& team = als_.layout().team();
  const double rounding = kMostRounding * als_.energy();
  const std::vector<double> before = losses(incumbent_.grams, kNegligible);
  if (!team.agree(before.front() < rounding)) return false;
  std::optional<Factors> challenger = quick_challenger(0, kClearLead * before.front());
  if (!challenger) return false;
  als_.quick_sweep(*challenger);
  const auto no_better = [](double now, double then) { return now <= kFaintLead * then; };
  if (team.agree(als_.cost(*challenger) > als_.cost(incumbent_) + rounding ||
                 std::ranges::equal(losses(challenger->grams, kNegligible), before, no_better))) {
    als_.layout().share(incumbent_.rows);
    return false;
  }
  incumbent_ = *std::move(challenger);
  return true;
}

std::optional<Factors> Search::quick_challenger(double least_promise, double least_find,
                                                size_t most_joining) {
  PerMode grams = incumbent_.grams;
  Scouts scouts = miniature_ ? scout_miniature(grams) : scout_all_cells();
  scouts.rows.copies.clear();
  const std::vector<double> weakest = losses(incumbent_.grams);
  if (!regrowing_)
    holes_ = find_holes(scouted(), scouts, weakest.front(), als_.mean_energy(), weights());
  if (std::exchange(folding_, false)) {
    Team& team = als_.layout().team();
    const Widths widths =
        seeding_ == Seeding::kInventory ? Widths::up_to(kLargestFold, als_.settings()) : Widths();
    const auto folded = team.is_root() ? fold(grams, scouts, allowance(), widths) : std::nullopt;
    folding_ = team.agree(folded.has_value());
    if (folding_) {
      const PerMode wide = widened(grams, scouts, scouts.finds.size());
      return mixed_with(std::move(scouts), wide,
                        agreed_mix(team, wide, incumbent_.width(), [&](const PerMode&) {
                          return folded ? folded->mix : PerMode();
                        }));
    }
  }
  size_t joining = 0;
  double promise = 0;
  for (; joining < scouts.finds.size() && scouts.finds[joining].energy > least_find; ++joining) {
    if (joining < weakest.size()) {
      promise += std::max(scouts.finds[joining].energy - weakest[joining], 0.0);
    }
  }
  joining =
      als_.layout().team().agree(promise >= least_promise ? std::min(joining, most_joining) : 0);
  if (joining == 0) return std::nullopt;
  if (joining > scouts.finds.size()) throw Error(Code::kCorrupt, "there are not so many finds");

  if (als_.settings().nonnegative())
    negative_lead_ = als_.layout().team().agree(negative_lead(scouts, joining, least_find));
  const PerMode wide = widened(grams, scouts, joining);
  return mixed_with(std::move(scouts), wide, agreed_pruning(wide));
}

// The wide model is never built. Its Gram matrices follow from those at hand.
Factors Search::mixed_with(Scouts scouts, const PerMode& wide, const PerMode& mix) {
  const Eigen::Index rank = incumbent_.width();
  const size_t joining = wide[0].cols() - rank;
  const PerMode choice = scouts.choice(joining);
  incumbent_.rows.copies.clear();
  PerMode of_incumbent;
  PerMode of_scouts;
  for (size_t mode = 0; mode < mix.size(); ++mode) {
    of_incumbent.emplace_back(mix[mode].topRows(rank));
    of_scouts.emplace_back(choice[mode] * mix[mode].bottomRows(joining));
  }
  if (miniature_) scouts.rows = miniature_->enlarged(scouts.rows, incumbent_.rows.core);
  Factors challenger = completed(
      mixed(als_.layout(), incumbent_.rows, of_incumbent, std::move(scouts.rows), of_scouts), wide,
      mix);
  als_.drop_faint(challenger.rows, challenger.grams);
  return shared(std::move(challenger));
}

double Search::split_contest() {
  const Layout& layout = als_.layout();
  std::vector<Split> splits = find_splits(scouted(), explained(), incumbent_.grams, tried_, ++seed_,
                                          als_.mean_energy(), weights());
  const double least =
      layout.team().agree(least_split(splits, losses(incumbent_.grams), allowance()));
  std::erase_if(splits, [&](const Split& split) { return split.gain <= least; });
  if (splits.empty()) return 0;

  const Eigen::Index rank = incumbent_.width();
  std::vector<size_t> components(splits.size());
  std::ranges::transform(splits, components.begin(), &Split::component);
  Shards rows = with_twins(components);
  const std::span<const Key> times = layout.keys(layout.modes() - 1);
  for (size_t i = 0; i < splits.size(); ++i) {
    for (size_t row = 0; row < times.size(); ++row) {
      rows.own.back()(row, times[row] < splits[i].time ? rank + i : splits[i].component) = 0;
    }
  }
  Factors wide = als_.factors(std::move(rows));
  for (int done = 0; done < kSplitSweeps; ++done) als_.quick_sweep(wide);
  Factors challenger = narrowed(std::move(wide));
  als_.quick_sweep(challenger);
  const double gain = judge(std::move(challenger), kClearWin * allowance());
  if (gain == 0 && als_.settings().nonnegative())
    futile_.splits = std::max(futile_.splits, splits[0].gain - losses(incumbent_.grams).front());
  return gain;
}

bool Search::unfold() {
  Team& team = als_.layout().team();
  const std::vector<size_t> spent = agreed(spent_pairs(incumbent_.grams, allowance()));
  if (spent.empty()) return true;
  Factors start = als_.factors(without(spent));
  Factors held = std::move(incumbent_);
  regrow(std::move(start));
  const double loss = judge(std::move(held), kClearWin * allowance());
  if (team.is_root())
    spdlog::debug("unfolding {} components lost {:.2f} of the allowance", spent.size(),
                  loss / allowance());
  return team.agree(loss == 0);
}

double Search::parting_contest(int most_sweeps) {
  const Eigen::Index rank = incumbent_.width();
  const std::vector<size_t> parted =
      components_by([seed = mix(++seed_)](size_t r) { return mix(seed + r); }, (rank + 1) / 2);
  Shards rows = with_twins(parted);
  const Shards shares = random_rows(als_.layout(), parted.size(), ++seed_, rows.core);
  for (size_t mode = 0; mode < rows.own.size(); ++mode) {
    tensor::Matrix& own = rows.own[mode];
    for_each_row(own.rows(), [&](size_t i) {
      for (size_t twin = 0; twin < parted.size(); ++twin) {
        own(i, rank + twin) *= shares.own[mode](i, twin);
        own(i, parted[twin]) -= own(i, rank + twin);
      }
    });
  }
  Factors wide = als_.factors(std::move(rows));
  als_.quick_sweep(wide);
  als_.accelerate(wide, kFirstSweeps, kEscapeTolerance);
  Factors challenger = narrowed(std::move(wide));
  als_.quick_sweep(challenger);
  return judge_settled(std::move(challenger), most_sweeps);
}

double Search::regrowing_contest(int most_sweeps) {
  const Eigen::VectorXd energies = hadamard(incumbent_.grams).diagonal();
  const std::vector<size_t> weakest = components_by(
      [&](size_t r) { return energies[r]; }, 1 + mix(++seed_) % ((incumbent_.width() + 1) / 2));
  Shards rows = without(weakest);
  const Shards random = random_rows(als_.layout(), (weakest.size() + 1) / 2, ++seed_, rows.core);
  for (size_t mode = 0; mode < rows.own.size(); ++mode) {
    tensor::Matrix& own = rows.own[mode];
    for_each_row(own.rows(), [&](size_t i) {
      for (size_t k = 0; k < random.own[mode].cols(); ++k)
        own(i, weakest[k]) = random.own[mode](i, k);
    });
  }
  Factors start = als_.factors(std::move(rows));
  for (int done = 0; done < kFirstSweeps; ++done) als_.quick_sweep(start);
  Factors held = std::move(incumbent_);
  regrow(std::move(start));
  parting_contest(most_sweeps);
  std::swap(held, incumbent_);
  return judge_settled(std::move(held), most_sweeps);
}

std::vector<size_t> Search::components_by(absl::FunctionRef<double(size_t)> key,
                                          size_t count) const {
  std::vector<size_t> all(incumbent_.width());
  std::iota(all.begin(), all.end(), 0);
  std::ranges::stable_sort(all, {}, key);
  all.resize(count);
  return agreed(std::move(all));
}

std::vector<size_t> Search::agreed(std::vector<size_t> components) const {
  components = als_.layout().team().agree(components);
  for (const size_t r : components) {
    if (r >= incumbent_.width()) throw Error(Code::kCorrupt, "there is no such component");
  }
  return components;
}

Shards Search::without(std::span<const size_t> components) const {
  Small kept = Small::Identity(incumbent_.width(), incumbent_.width());
  for (const size_t r : components) kept(r, r) = 0;
  return remixed(PerMode(als_.layout().modes(), kept));
}

Shards Search::with_twins(std::span<const size_t> components) const {
  const Eigen::Index rank = incumbent_.width();
  Small copies = Small::Identity(rank, rank + components.size());
  for (size_t i = 0; i < components.size(); ++i) copies(components[i], rank + i) = 1;
  return remixed(PerMode(als_.layout().modes(), copies));
}

double Search::escape(Escape plan) {
  const auto wins = [&](Factors challenger) {
    return judge_settled(std::move(challenger), plan.most_sweeps) > 0;
  };
  const auto has_ride = [&] { return als_.layout().team().agree(holds_a_ride(incumbent_.grams)); };
  Factors held = incumbent_;
  if (plan.from_nothing) {
    regrow(als_.zeros(held.width()));
  } else if (has_ride()) {
    regrow(als_.factors(
        remixed(agreed_mix(als_.layout().team(), held.grams, held.width(), untangle))));
  }
  const bool rides = plan.random_sweeps > 0 &&
                     wins(crossed(random_start(plan.random_sweeps, plan.signs))) && has_ride();
  if (auto challenger = rides || als_.settings().nonnegative() ? std::nullopt : ridden())
    wins(*std::move(challenger));
  std::swap(held, incumbent_);
  return judge(std::move(held), kClearWin * allowance());
}

double Search::random_contest(int random_sweeps, int most_sweeps, Signs signs) {
  std::optional<Factors> other =
      miniature_ ? rehearsed_start(random_sweeps, signs) : random_start(random_sweeps, signs);
  const double gain = other ? judge_settled(crossed(*std::move(other)), most_sweeps) : 0;
  if (als_.layout().team().is_root())
    spdlog::debug("a random contest gained {:.2f} of the allowance", gain / allowance());
  return gain;
}

double Search::restart(std::optional<Signs> signs, int most_sweeps) {
  const double before = als_.cost(incumbent_);
  const int sweeps = als_.sweeps();
  Factors other = signs ? random_start(most_sweeps, *signs) : from_nothing(most_sweeps);
  const double lead = before - als_.cost(other);
  if (als_.layout().team().agree(lead > kClearWin * allowance())) std::swap(incumbent_, other);
  judge_settled(blended(std::move(other)), most_sweeps);
  const double gain = before - als_.cost(incumbent_);
  if (als_.layout().team().is_root()) {
    spdlog::debug("a refit from {} led by {:.2f} of the allowance, and gained {:.2f} in {} sweeps",
                  signs ? "a random start" : "nothing", lead / allowance(), gain / allowance(),
                  als_.sweeps() - sweeps);
  }
  return gain;
}

// The gate goes by what scouts saw beside the incumbent.
Factors Search::from_nothing(int most_sweeps) {
  const auto seen = std::tuple(rivals_, tried_);
  Factors other = std::move(incumbent_);
  regrow(als_.zeros(other.width()));
  std::swap(other, incumbent_);
  std::tie(rivals_, tried_) = seen;
  als_.accelerate(other, most_sweeps, kEscapeTolerance / 10);
  return other;
}

double Search::judge_settled(Factors challenger, int most_sweeps) {
  als_.accelerate(challenger, most_sweeps, kEscapeTolerance);
  return judge(std::move(challenger), kClearWin * allowance());
}

void Search::regrow(Factors start) {
  incumbent_ = std::move(start);
  als_.quick_sweep(incumbent_);
  tried_.clear();
  for (regrowing_ = true; regrowing_;) {
    const double gain = hopeful_contest(kClearWin * allowance());
    regrowing_ = als_.layout().team().agree(gain > kClearWin * allowance());
  }
}

Shards Search::remixed(const PerMode& mix) const {
  Shards rows{.own = std::vector<tensor::Matrix>(mix.size()), .core = incumbent_.rows.core};
  for (size_t mode = 0; mode < mix.size(); ++mode) {
    tensor::multiply(incumbent_.rows.own[mode], mix[mode], rows.own[mode]);
  }
  return rows;
}

Factors Search::random_start(int sweeps, Signs signs) {
  Factors other = als_.random(incumbent_.width(), ++seed_, incumbent_.rows.core, signs);
  for (int done = 0; done < std::min(sweeps, kFirstSweeps); ++done) als_.quick_sweep(other);
  als_.accelerate(other, sweeps - kFirstSweeps, kEscapeTolerance / 10);
  return other;
}

std::optional<Factors> Search::rehearsed_start(int sweeps, Signs signs) {
  Shards start = random_rows(scouted(), incumbent_.width(), ++seed_, {}, signs);
  const Rehearsal trial = rehearse(als_.settings().factors, *miniature_, explained(),
                                   std::move(start), sweeps, als_.mean_energy());
  if (!als_.layout().team().agree(trial.gain > kRehearsedWin * allowance())) return std::nullopt;
  Factors other = als_.factors(miniature_->enlarged(trial.start, incumbent_.rows.core));
  // The first sweep meets only the cells of the miniature's labels.
  als_.quick_sweep(other);
  als_.quick_sweep(other);
  return other;
}

// A few sweeps from a random start find the broad patterns, wherever they are. Pruning keeps those
// that the incumbent lacks, so the start need not be good as a whole.
Factors Search::crossed(Factors other) {
  if (als_.layout().team().agree(als_.cost(other) < als_.cost(incumbent_))) return other;
  return blended(std::move(other));
}

Factors Search::blended(Factors other) {
  Factors wide = als_.factors(joined(als_.layout(), incumbent_.rows, other.rows));
  other = {};
  als_.quick_sweep(wide);
  Factors challenger = narrowed(std::move(wide));
  als_.sweep(challenger);
  return challenger;
}

// The first sweep ties the family, and the second brings the rider's other labels into the core.
std::optional<Factors> Search::ridden() {
  const Layout& layout = als_.layout();
  const std::optional<Ride> ride = layout.team().agree(ride_on(incumbent_.grams, ++seed_));
  if (!ride) return std::nullopt;
  if (ride->mode < 0 || ride->mode >= layout.modes())
    throw Error(Code::kCorrupt, "there is no such mode");
  expect_shape({&ride->row, 1}, 1, incumbent_.width());
  const Key rider = draw_label(layout, incumbent_.rows, ride->mode, seed_);
  Factors challenger =
      als_.factors(with_added_row(als_.layout(), incumbent_.rows, ride->mode, rider, ride->row));
  als_.sweep(challenger);
  als_.quick_sweep(challenger);
  return challenger;
}

bool Search::has_room(double times) const {
  double rows = 0;
  for (const tensor::Matrix& own : incumbent_.rows.own) rows += own.rows();
  als_.layout().team().sum({&rows, 1});
  const Settings& settings = als_.settings();
  const EffortPolicy& policy = settings.search->effort;
  const double fitting =
      settings.search_bytes / times * als_.layout().team().size() / (settings.rank * sizeof(float));
  const double few = std::min(policy.few_rows, fitting / policy.copies_at_most);
  const double many = std::min(policy.most_rows_a_cell * als_.nonzeros(), fitting / policy.copies);
  return als_.layout().team().agree(rows < std::max(few, many));
}

Standing Search::standing() const {
  return {als_.settings(), incumbent_.grams, als_.energy(), als_.mean_energy()};
}

double Search::allowance() const { return cp::allowance(als_.fit(incumbent_), als_.energy()); }

// The owners' rows of the incumbent, for the labels that scouts see.
Shards Search::explained() const {
  if (!miniature_) return whole(als_.layout(), incumbent_.rows);
  Shards rows;
  for (int mode = 0; mode < als_.layout().modes(); ++mode)
    rows.own.push_back(miniature_->shrunk(incumbent_.rows, mode));
  return rows;
}

Scouts Search::scout_all_cells() {
  const int passes = quick_passes(als_.layout().modes());
  if (!incumbent_.rows.core[0]) return scout(incumbent_.rows, passes);
  Shards explained = this->explained();
  als_.layout().share(explained);
  return scout(explained, passes);
}

Scouts Search::scout_miniature(PerMode& grams) {
  Shards explained = this->explained();
  std::vector<Small*> sums;
  for (size_t mode = 0; mode < grams.size(); ++mode) {
    tensor::Matrix own = explained.own[mode];
    grams[mode] = weigh(own, miniature_->weights()[mode]);
    sums.push_back(&grams[mode]);
  }
  scouted().share(explained);
  sum_over(scouted().team(), sums);
  Scouts scouts = scout(explained, quick_passes(grams.size()));
  // The incumbent's norms are known exactly. The sample's would misjudge which is its weakest.
  for (size_t mode = 0; mode < scouts.shared.size(); ++mode) {
    const Eigen::VectorXd scale =
        incumbent_.grams[mode].diagonal().cwiseSqrt().cwiseProduct(inverse_norms(grams[mode]));
    grams[mode] = scale.asDiagonal() * grams[mode] * scale.asDiagonal();
    grams[mode].diagonal() = incumbent_.grams[mode].diagonal();
    scouts.shared[mode] = scale.asDiagonal() * scouts.shared[mode];
  }
  return scouts;
}

Scouts Search::scout(const Shards& explained, int passes) {
  if (seeding_ == Seeding::kInventory) {
    Crossings found = scout_crossings(standing(), {scouted(), explained, weights(), ++seed_});
    is_barren_ = found.is_barren;
    return std::move(found.scouts);
  }
  const Party party(search_scouts(incumbent_.width(), sample_.values()));
  const std::vector<Seed> seeds =
      seeding_ == Seeding::kFine
          ? draw_fine_seeds(scouted(), sample_, explained, party.seeds, ++seed_)
          : draw_seeds(scouted(), sample_, explained, party.seeds, ++seed_, tried_);
  tried_.insert(tried_.end(), seeds.begin(), seeds.end());
  Scouts scouts = send_scouts(scouts_kind_, scouted(), explained, seeds, passes, als_.mean_energy(),
                              weights(), party.broad);
  if (als_.settings().nonnegative()) discount_negative(scouted().team(), scouts, futile_.finds);
  rivals_ = scouts.energies();
  if (!regrowing_) all_finds_.insert(all_finds_.end(), rivals_.begin(), rivals_.end());
  return scouts;
}

double Search::best_find_below(double energy) const {
  double best = 0;
  for (const double find : all_finds_) {
    if (find < energy) best = std::max(best, find);
  }
  return best;
}

Factors Search::narrowed(Factors wide) {
  const PerMode mix = agreed_pruning(wide.grams);
  for (size_t mode = 0; mode < mix.size(); ++mode) {
    tensor::multiply(wide.rows.own[mode], mix[mode], wide.rows.own[mode]);
  }
  return shared(completed(std::move(wide.rows), wide.grams, mix));
}

Factors Search::shared(Factors factors) const {
  if (!als_.settings().nonnegative()) {
    als_.layout().share(factors.rows);
    return factors;
  }
  for (tensor::Matrix& own : factors.rows.own) drop_negative(own);
  return als_.factors(std::move(factors.rows));
}

PerMode Search::agreed_pruning(const PerMode& wide) const {
  return agreed_mix(als_.layout().team(), wide, incumbent_.width(), [&](const PerMode& grams) {
    return prune(grams, incumbent_.width(), kNegligible);
  });
}

Factors Search::completed(Shards rows, const PerMode& wide, const PerMode& mix) {
  Factors factors{std::move(rows)};
  for (size_t mode = 0; mode < mix.size(); ++mode) {
    factors.grams.push_back(mix[mode].transpose() * wide[mode] * mix[mode]);
  }
  for (size_t mode = 0; mode < mix.size(); ++mode) {
    sparsify(factors.rows.own[mode], hadamard(factors.grams, mode).diagonal(), als_.unit());
  }
  return factors;
}

double Search::judge(Factors challenger, double least_gain) {
  const double gain = als_.cost(incumbent_) - als_.cost(challenger);
  if (!als_.layout().team().agree(gain > least_gain + kNegligible * als_.energy())) return 0;
  incumbent_ = std::move(challenger);
  return gain;
}

}  // namespace tidecp::cp
