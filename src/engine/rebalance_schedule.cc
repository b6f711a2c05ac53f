#include "engine/rebalance_schedule.h"

#include "engine/forecast.h"

namespace tidecp::engine {
namespace {

size_t count_tiles(std::span<const Tally> tallies) {
  size_t tiles = 0;
  for (const Tally& tally : tallies) tiles += tally.tiles;
  return tiles;
}

}  // namespace

std::optional<partition::Limits> RebalanceSchedule::wanted(std::span<const Tally> tallies) const {
  if (tallies.empty() || attempt_.env().now() < next_) return std::nullopt;
  const std::vector<NodeId> staying = hosts();
  if (settled_ && staying.size() == settled_hosts_) return std::nullopt;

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
  const auto limits = partition::limits(total, staying.size(), attempt_.site.options.strategy);
  const bool needed = draining || needs_split(largest, limits) || !partition::is_balanced(totals) ||
                      partition::is_crowded(count_tiles(tallies), tiles_, staying.size());
  return needed || continuing_ ? std::optional(limits) : std::nullopt;
}

partition::Edits RebalanceSchedule::spread_for(const Share& share,
                                               ledger::StripeNumber through) const {
  const partition::Strategy strategy = attempt_.site.options.strategy;
  if (through == share.through || attempt_.workers->size() == 1 ||
      strategy == partition::Strategy::kNaive || attempt_.env().now() < next_spread_) {
    return {};
  }
  partition::Forecast coming = forecast(attempt_, share.through, through);
  coming.stored = share.model.summary.nonzeros;
  return partition::spread(*share.placement, coming, hosts(), strategy);
}

// Spreading too gets at most a third of the time, but may save some up for a burst of new sources.
void RebalanceSchedule::note_spread(Duration took) {
  next_spread_ = std::max(next_spread_, attempt_.env().now() - 2s) + 3 * took;
}

void RebalanceSchedule::note_rebalance(bool changed, Duration took,
                                       std::span<const Tally> tallies) {
  tiles_ = count_tiles(tallies);
  // Rebalancing delays a round, so it gets at most a third of the time.
  next_ = attempt_.env().now() + (changed ? 2 * took : 1s + 20 * took);
  continuing_ = changed;
  settled_ = !changed;
  settled_hosts_ = hosts().size();
}

std::vector<NodeId> RebalanceSchedule::hosts() const {
  std::vector<NodeId> staying;
  std::ranges::copy_if(*attempt_.workers, std::back_inserter(staying), [&](NodeId node) {
    const ledger::Member* member = attempt_.state().roster.find(node);
    return member != nullptr && !member->leaving;
  });
  return staying.empty() ? *attempt_.workers : staying;
}

}  // namespace tidecp::engine
