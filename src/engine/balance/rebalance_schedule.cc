#include "engine/balance/rebalance_schedule.h"

#include "engine/attempt/delivery.h"
#include "engine/balance/forecast.h"
#include "partition/spread.h"

FILE_RUNS_LOCKED

namespace tidecp::engine {
namespace {

// A rebalance keeps the entries that it misses, up to this many full rounds.
constexpr uint64_t kMostRoundsMissed = 4;

// A few entries shake the arriving loads and say nothing. So the next rebalance waits for this
// share of the stored cells, or so many entries for each worker. In a small tensor it is cheap, and
// does not.
constexpr double kFewCells = 100'000;
constexpr double kSlightShare = 0.005;
constexpr double kSlightEntries = 1000;

// On a sparse cluster a hand-over adds a dozen hops to its round, and some worker always has more
// arriving than the others. So while none stores this much more or less than the mean, they rest.
constexpr double kEvenlyStored = 0.05;
constexpr Duration kSparseRest = 30s;

// A host with less than this much of its share is still being filled. A slow one is still being
// relieved while it has this much of the mean above its share.
constexpr double kFilled = 0.75;
constexpr double kLeastExcess = 0.15;

// Emptying or filling a node takes this many steps, however large it is.
constexpr double kStepsToEmpty = 8;

// Sealed cells are not sent, but each step binds all the labels of their files. So they take fewer.
constexpr double kStepsForFiles = 2;

// A node that is filled from many others is sent even the sealed cells. So that the rounds need not
// wait for such a step, it is at most this many times as large as a usual one.
constexpr double kLargestFilling = 100;

double mean_stored(std::span<const Tally> tallies) {
  double mean = 0;
  for (const Tally& tally : tallies) mean += tally.load.stored / tallies.size();
  return mean;
}

size_t count_tiles(std::span<const Tally> tallies) {
  size_t tiles = 0;
  for (const Tally& tally : tallies) tiles += tally.tiles;
  return tiles;
}

}  // namespace

std::optional<partition::Limits> RebalanceSchedule::take_start(std::span<const Tally> tallies) {
  const auto limits = running_ ? std::nullopt : wanted(tallies);
  if (!limits) return std::nullopt;
  running_ = settled_ = true;
  aim_ = {hosts(), move_cells(tallies), is_any_stopping()};
  aim_.weights = weights();
  for (size_t seat = 0; seat < tallies.size(); ++seat) {
    if (tallies[seat].tiles == 0) returning_.insert((*attempt_.workers)[seat]);
  }
  std::ranges::set_intersection(returning_, aim_.hosts, std::back_inserter(aim_.returning));
  if (!aim_.returning.empty()) aim_.checkpoints = attempt_.state().catalog.checkpoints;
  missed_ = 0;
  stored_ = mean_stored(tallies) * tallies.size();
  started_at_ = attempt_.env().now();
  return limits;
}

bool RebalanceSchedule::must_finish(bool done) const {
  return running_ && (done || missed_ > kMostRoundsMissed * attempt_.version_entries());
}

bool RebalanceSchedule::is_filling_a_host(std::span<const Tally> tallies) const {
  return (running_ || continuing_ || wanted(tallies)) &&
         (!returning_.empty() || filled_hosts(tallies) != hosts() || is_reweighing(tallies));
}

std::optional<partition::Limits> RebalanceSchedule::wanted(std::span<const Tally> tallies) const {
  if (tallies.empty() || attempt_.env().now() < next_) return std::nullopt;
  const std::vector<NodeId> staying = hosts();
  const bool has_same_aim = staying == aim_.hosts && weights() == aim_.weights;
  if (settled_ && has_same_aim) return std::nullopt;

  partition::Load total;
  partition::Load largest;
  std::vector<partition::Load> totals;
  bool draining = false;
  for (size_t seat = 0; seat < tallies.size(); ++seat) {
    const Tally& tally = tallies[seat];
    total.stored += tally.load.stored;
    total.arriving += tally.load.arriving;
    largest.stored = std::max(largest.stored, tally.largest_tile.stored);
    largest.arriving = std::max(largest.arriving, tally.largest_tile.arriving);
    if (std::ranges::binary_search(staying, (*attempt_.workers)[seat])) {
      totals.push_back(tally.load);
    } else {
      draining |= tally.tiles > 0;
    }
  }
  const double change = missed_ + std::abs(total.stored - stored_);
  const bool is_slight =
      total.stored >= kFewCells &&
      change < std::min(kSlightShare * total.stored, kSlightEntries * tallies.size());
  if (is_slight && !draining && !continuing_ && has_same_aim) return std::nullopt;
  const std::vector<double> shares = weights().shares(staying);
  const auto is_even = [&, mean = total.stored / staying.size()](size_t host) {
    return std::abs(totals[host].stored - shares[host] * mean) <= kEvenlyStored * mean;
  };
  if (attempt_.site.rpc.topology().is_sparse(tallies.size()) && !draining &&
      attempt_.env().now() < finished_at_ + kSparseRest &&
      std::ranges::all_of(std::views::iota(size_t{0}, totals.size()), is_even)) {
    return std::nullopt;
  }
  const auto limits = partition::limits(total, staying.size(), attempt_.site.options.strategy);
  const bool needed = draining || needs_split(largest, limits) ||
                      !partition::is_balanced(totals, shares) ||
                      partition::is_crowded(count_tiles(tallies), tiles_, staying.size());
  return needed || continuing_ ? std::optional(limits) : std::nullopt;
}

partition::Edits RebalanceSchedule::spread_for(const Share& share, ledger::StripeNumber through,
                                               std::span<const Tally> tallies) {
  const partition::Strategy strategy = attempt_.site.options.strategy;
  if (through == share.through || attempt_.workers->size() == 1 ||
      strategy == partition::Strategy::kNaive || attempt_.env().now() < next_spread_) {
    return {};
  }
  if (tallies.empty() && share.model.summary.nonzeros > 0) return {};
  const Time began = attempt_.env().now();
  // All workers wait for this, so the first part of a load's round stands for the others.
  through = std::min(through, round_end(attempt_, share.through, /*is_load=*/false));
  const partition::Forecast coming = forecast(attempt_, share, through, tallies);
  if (is_wide_load_) note_spread(attempt_.env().now() - began);
  return partition::spread(*share.placement, coming, filled_hosts(tallies), strategy, weights());
}

void RebalanceSchedule::note_load(bool is_load) {
  is_wide_load_ = is_load && attempt_.site.rpc.topology().is_wide(attempt_.workers->size());
}

// Spreading and hand-overs each get at most a third of the time. A wide cluster's load gains far
// less by them, since its rounds mostly wait for the network.
int RebalanceSchedule::time_per_delay() const { return is_wide_load_ ? 16 : 3; }

// Beside an empty host all others look overloaded. They would hand it sources that have long been
// heavy, with all their cells, while the round waits.
std::vector<NodeId> RebalanceSchedule::filled_hosts(std::span<const Tally> tallies) const {
  const double mean = mean_stored(tallies);
  const std::vector<double> shares = weights().shares(*attempt_.workers);
  std::vector<NodeId> filled = hosts();
  for (size_t seat = 0; seat < tallies.size() && filled.size() > 1; ++seat) {
    if (tallies[seat].load.stored < kFilled * shares[seat] * mean)
      std::erase(filled, (*attempt_.workers)[seat]);
  }
  return filled;
}

// Spreading may save some time up for a burst of new sources.
void RebalanceSchedule::note_spread(Duration took) {
  next_spread_ = std::max(next_spread_, attempt_.env().now() - 2s) + time_per_delay() * took;
}

void RebalanceSchedule::note_finish(const Rebalanced& step, Duration hand_over_took) {
  const bool changed = step.changed;
  if (!step.brought_home) returning_.clear();
  const Time now = attempt_.env().now();
  next_ = now + (changed ? (time_per_delay() - 1) * hand_over_took : 1s + 2 * (now - started_at_));
  finished_at_ = now;
  running_ = false;
  continuing_ = changed;
  settled_ &= !changed;
}

void RebalanceSchedule::note_tiles(std::span<const Tally> tallies) {
  tiles_ = count_tiles(tallies);
}

uint64_t RebalanceSchedule::move_cells(std::span<const Tally> tallies) const {
  const double mean = mean_stored(tallies);
  const bool all_filled = returning_.empty() && filled_hosts(tallies).size() == tallies.size() &&
                          !is_reweighing(tallies);
  double unsealed = 0;
  for (const Tally& tally : tallies)
    unsealed += static_cast<double>(tally.unsealed) / tallies.size();
  const double steps =
      std::lerp(kStepsForFiles, kStepsToEmpty, std::min(unsealed / std::max(mean, 1.0), 1.0));
  const double usual = attempt_.site.options.rebalance_cells;
  const double most = is_any_stopping() ? HUGE_VAL : kLargestFilling * usual;
  return all_filled ? usual : std::clamp(mean / steps, usual, most);
}

const partition::Weights& RebalanceSchedule::weights() const {
  return attempt_.state().weights.current;
}

bool RebalanceSchedule::is_any_stopping() const {
  return std::ranges::any_of(*attempt_.workers,
                             [this](NodeId node) { return attempt_.state().is_stopping(node); });
}

// Whether a worker still holds far more than its weight calls for.
bool RebalanceSchedule::is_reweighing(std::span<const Tally> tallies) const {
  if (weights().percent.empty()) return false;
  const double mean = mean_stored(tallies);
  const std::vector<double> shares = weights().shares(*attempt_.workers);
  return std::ranges::any_of(std::views::iota(size_t{0}, tallies.size()), [&](size_t seat) {
    return shares[seat] < 1 && tallies[seat].load.stored > (shares[seat] + kLeastExcess) * mean;
  });
}

std::vector<NodeId> RebalanceSchedule::hosts() const {
  std::vector<NodeId> staying;
  std::ranges::copy_if(*attempt_.heirs, std::back_inserter(staying), [&](NodeId node) {
    const ledger::Member* member = attempt_.state().roster.find(node);
    return member != nullptr && !member->leaving && !attempt_.state().is_stopping(node);
  });
  return staying.empty() ? *attempt_.heirs : staying;
}

}  // namespace tidecp::engine
