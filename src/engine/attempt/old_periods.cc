#include "engine/attempt/old_periods.h"

#include <numeric>

#include "base/parallel.h"
#include "base/ranges.h"
#include "engine/attempt/tasks.h"

namespace tidecp::engine {
namespace {

using ledger::Region;
using tensor::CellStore;
using tensor::Times;

// A late row reads a page of some 4,000 cells. From one for every third page, fetching all at once
// is quicker.
constexpr double kCellsForABusyRow = 12'000;

// It is stored in the model log.
struct Memo {
  struct Period {
    Times times;
    CellTotals totals;
    ledger::StripeNumber changed_in = 0;
  };

  std::vector<Period> periods;
  ledger::StripeNumber counted_through = 0;
};

// It reads no cell, unless some lie together with those of other times.
CellTotals totals_in(const CellStore& store, size_t place, Times times) {
  const tensor::Tile& whole = store.tiles()[place];
  const auto slabs = whole.slabs_meeting(times);
  const tensor::Tile tile{.slabs = {slabs.begin(), slabs.end()},
                          .extents = whole.extents_meeting(times)};
  if (std::ranges::all_of(slabs, [&](const auto& it) { return times.contains(it->times); }) &&
      std::ranges::all_of(tile.extents,
                          [&](const auto& it) { return times.contains(it->times()); })) {
    return {tile.nonzeros(), tile.digest(), tile.energy()};
  }
  const tensor::Cells cells = store.cells_of(place, times);
  return {cells.nonzeros(), cells.digest(), cells.energy()};
}

CellTotals totals_in(const CellStore& store, Times times) {
  std::vector<CellTotals> by_tile(store.tiles().size());
  parallel_for(by_tile.size(),
               [&](size_t i, int /*slot*/) { by_tile[i] = totals_in(store, i, times); });
  return std::accumulate(by_tile.begin(), by_tile.end(), CellTotals());
}

}  // namespace

void OldPeriods::count(Team& team, std::span<const Times> times, const CellStore& store,
                       ledger::StripeNumber through) {
  check(!defers_any(), "whole periods are counted");
  using Totals = std::vector<CellTotals>;
  Totals totals(times.size());
  std::ranges::transform(times, totals.begin(), [&](Times it) { return totals_in(store, it); });
  const auto add = [](const Bytes& earlier, const Bytes& later) {
    auto sums = wire::decode<Totals>(earlier);
    const auto more = wire::decode<Totals>(later);
    std::ranges::transform(sums, more, sums.begin(), std::plus());
    return wire::encode(sums);
  };
  if (!times.empty())
    totals = wire::decode<Totals>(team.broadcast(team.reduce(wire::encode(totals), add)));

  const std::vector<Period> before = std::exchange(periods_, {});
  for (size_t i = 0; i < std::min(times.size(), totals.size()); ++i) {
    Period& period = periods_.emplace_back(times[i], totals[i]);
    for (const Period& old : before) {
      if (old.times.meets(period.times))
        period.changed_in = std::max(period.changed_in, old.changed_in);
    }
  }
  counted_through_ = through;
}

Bytes OldPeriods::remember() const {
  if (periods_.empty()) return {};
  Memo memo{.counted_through = counted_through_};
  for (const Period& it : periods_) memo.periods.push_back({it.times, it.totals, it.changed_in});
  return wire::encode(memo);
}

void OldPeriods::recall(BytesView remembered) {
  if (remembered.empty()) return;
  const auto memo = wire::decode<Memo>(remembered);
  counted_through_ = memo.counted_through;
  for (const auto& [times, totals, changed_in] : memo.periods)
    periods_.push_back({.times = times, .totals = totals, .changed_in = changed_in});
}

void OldPeriods::keep_within(std::span<const Range> tiles) {
  for (Period& period : periods_) period.deferred = intersection(period.deferred, tiles);
}

// A new member has no periods. A count needs no new version, so a survivor's may be the last but
// one. Returns what this member had deferred, if that was of other periods.
std::vector<Region> OldPeriods::learn_from_others(Team& team) {
  const Bytes bytes = from_any(team, remember());
  if (bytes.empty()) return {};
  const std::vector<Memo::Period> known = wire::decode<Memo>(bytes).periods;
  if (std::ranges::equal(known, periods_, {}, &Memo::Period::times, &Period::times)) return {};
  std::vector<Region> others = deferred();
  periods_.clear();
  for (const Memo::Period& period : known) periods_.emplace_back(period.times, period.totals);
  return others;
}

OldPeriods::Needed OldPeriods::defer_cold(Team& team, const Region& adopted,
                                          ledger::StripeNumber since) {
  std::vector<Region> warmed = learn_from_others(team);  // An earlier recovery deferred these.
  std::vector<double> changers(periods_.size());
  std::ranges::transform(periods_, changers.begin(), [&](const Period& period) {
    return period.changed_in > std::min(since, counted_through_) ? 1 : 0;
  });
  for (const Period& period : periods_) changers.push_back(period.entries);
  if (!periods_.empty()) team.sum(changers);
  const std::span entries = std::span(changers).last(periods_.size());

  std::vector<Region> needed{adopted};
  std::vector<Times> busy;
  for (size_t i = 0; i < periods_.size(); ++i) {
    Period& period = periods_[i];
    period.is_cold = changers[i] == 0 && adopted.times.contains(period.times);
    if (entries[i] * kCellsForABusyRow >= period.totals.nonzeros) busy.push_back(period.times);
    if (period.is_cold) {
      needed = ledger::without(needed, {period.times});
      std::ranges::copy(adopted.ranges, std::back_inserter(period.deferred));
      std::ranges::sort(period.deferred);
    } else if (!period.deferred.empty()) {
      warmed.push_back({period.times, std::exchange(period.deferred, {})});
    }
  }
  std::ranges::move(warmed, std::back_inserter(needed));
  return {needed, busy};
}

std::vector<Region> OldPeriods::warm_newest(size_t count) {
  std::vector<Region> regions;
  for (auto period = periods_.rbegin(); period != periods_.rend() && count > 0; ++period) {
    count -= std::exchange(period->is_cold, false) ? 1 : 0;
    if (!period->deferred.empty())
      regions.insert(regions.begin(), {period->times, std::exchange(period->deferred, {})});
  }
  return regions;
}

CellTotals OldPeriods::total(Team& team, const CellStore& store) {
  deferred_totals_ = {};
  for (const Period& period : periods_) {
    if (!period.is_cold) continue;
    if (team.is_root()) deferred_totals_ = deferred_totals_ + period.totals;
    deferred_totals_ = deferred_totals_ - totals_in(store, period.times);
  }
  return CellTotals::of_team(team, CellTotals::of(store) + deferred_totals_);
}

std::vector<Region> OldPeriods::note_entries(std::span<const tensor::PackedEntries> entries,
                                             ledger::StripeNumber through) {
  if (periods_.empty()) return {};
  const Key last = periods_.back().times.last;
  const auto end_of = [](const Period& period) { return period.times.last; };
  for (const tensor::PackedEntries& part : entries) {
    part.times().for_each_streak([&](Key time, size_t first, size_t end) {
      if (time > last) return;
      Period& period = *std::ranges::lower_bound(periods_, time, {}, end_of);
      if (!period.times.contains(time)) return;
      period.changed_in = through;
      period.entries += end - first;
    });
  }
  std::vector<Region> named;
  for (const Period& period : periods_) {
    if (period.changed_in == through && !period.deferred.empty())
      named.push_back({period.times, period.deferred});
  }
  return named;
}

std::vector<Region> OldPeriods::deferred() const {
  std::vector<Region> regions;
  for (const Period& period : periods_) {
    if (!period.deferred.empty()) regions.push_back({period.times, period.deferred});
  }
  return regions;
}

void OldPeriods::join(Times times, const CellStore& cells, CellStore& store) {
  const auto period = std::ranges::find(periods_, times, &Period::times);
  check(period != periods_.end(), "only a period is deferred");
  if (std::exchange(period->deferred, {}).empty()) return;
  store.join(cells);
  deferred_totals_ = deferred_totals_ - CellTotals::of(cells);
}

bool OldPeriods::has_cold() const { return std::ranges::any_of(periods_, &Period::is_cold); }

Key OldPeriods::whole_from() const {
  Key first;
  for (const Period& period : periods_) {
    if (period.is_cold) first = ledger::key_after(period.times.last);
  }
  return first;
}

void OldPeriods::end_deferral() {
  check(!defers_any(), "all that was deferred is joined");
  for (Period& period : periods_) period.is_cold = false;
  deferred_totals_ = {};
}

}  // namespace tidecp::engine
