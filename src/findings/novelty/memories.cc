#include "findings/novelty/memories.h"

#include <numeric>

#include "base/parallel.h"
#include "findings/novelty/fibres.h"

namespace tidecp::patterns {
namespace {

// There is room for so many fibres that recur for each cell of a period, and of the day.
constexpr double kRecurringOfPeriod = 1.1;
constexpr double kRecurringOfDay = 0.05;

// A memory that is too small is made anew from the cells, so one of a growing window gets room for
// the rest of the window or of a day, up to the second.
constexpr double kSpareRoom = 1.15;
constexpr double kGrowingRoom = 1.5;
constexpr size_t kMostExcess = 2;
constexpr size_t kLeastExcessBytes = 64 << 10;

// A small tensor gets this many slots in all, and so next to no mistakes.
constexpr double kLeastSlots = 1 << 19;
constexpr double kMostSlack = 32;

bool covers(Range outer, Range inner) {
  return outer.first <= inner.first && inner.last <= outer.last;
}

// Whether some ascending ranges have all of this one.
bool cover(std::span<const Range> ranges, Range inner) {
  auto it = std::ranges::partition_point(ranges, [&](Range one) { return one.last < inner.first; });
  for (; it != ranges.end() && it->first <= inner.first; ++it) {
    if (it->last >= inner.last) return true;
    inner.first = it->last + 1;
  }
  return false;
}

double cells_in(const tensor::Tile& tile, const Period& period,
                std::span<const tensor::Labels> labels) {
  const tensor::Times times = period.times();
  int64_t cells = 0;
  const auto add = [&](const std::map<Key, int64_t>& by_time) {
    for (auto it = by_time.lower_bound(times.first); it != by_time.upper_bound(times.last); ++it)
      cells += it->second;
  };
  for (const auto& extent : tile.extents_meeting(times)) add(extent->nonzeros_by_time());
  for (const auto& slab : tile.slabs_meeting(times)) add(slab->nonzeros_by_time(labels.back()));
  return static_cast<double>(cells);
}

// The slots that a group's fibres fill.
struct Need {
  double single = 0;
  double recurring = 0;
};

Need need_of(const Memories::Group& group, const tensor::CellStore& store,
             std::span<const tensor::Labels> labels, std::span<const Period> periods,
             size_t kept_periods) {
  std::vector<double> cells(periods.size());
  for (size_t i = 0; i < periods.size(); ++i) {
    for (const size_t tile : group.tiles)
      cells[i] += cells_in(store.tiles()[tile], periods[i], labels);
  }
  std::ranges::sort(cells, std::greater());
  // Expiry may lag, which is no reason to read the window again.
  cells.resize(kept_periods + 2);
  const double of_day = std::reduce(cells.begin(), cells.end());
  return {of_day * group.single_share,
          kRecurringOfPeriod * (cells[0] + cells[1]) / 2 + kRecurringOfDay * of_day};
}

void learn(const tensor::Tile& tile, std::span<const tensor::Labels> labels, const Period& period,
           FibreMemory& memory) {
  read_fibres(tile, labels, period.times(), [&](std::span<const Fibre> fibres) {
    see_all(fibres, memory, period.tick, true, [](auto... /*unused*/) {});
  });
}

}  // namespace

void Memories::assign(const tensor::CellStore& store) {
  std::vector<Group> fresh;
  std::vector<Range> held;
  for (Group& group : groups_) group.tiles.clear();
  for (const tensor::Tile& tile : store.tiles()) {
    // A later group may lie within an earlier one, and then has the newer memory.
    const auto old = std::ranges::find_if(groups_.rbegin(), groups_.rend(), [&](const Group& it) {
      return it.range.first <= tile.range.last && tile.range.first <= it.range.last;
    });
    if (old != groups_.rend() && covers(old->range, tile.range) && cover(held_, tile.range)) {
      old->tiles.push_back(held.size());
    } else {
      fresh.push_back({tile.range, {held.size()}});
    }
    held.push_back(tile.range);
  }
  std::erase_if(groups_, [](const Group& it) { return it.tiles.empty(); });
  std::ranges::move(fresh, std::back_inserter(groups_));
  held_ = std::move(held);
}

std::span<Memories::Group> Memories::as_they_are(const tensor::CellStore& store) {
  assign(store);
  return {groups_.begin(), std::ranges::find(groups_, nullptr, &Group::memory)};
}

std::span<Memories::Group> Memories::prepare(const tensor::CellStore& store,
                                             std::span<const Period> learnt,
                                             std::span<const Period> coming,
                                             uint64_t window_periods, double most_bytes) {
  assign(store);
  const std::vector<tensor::Labels> labels = store.labels();

  const auto is_stored = [&](const Period& period) {
    return std::ranges::any_of(store.tiles(),
                               [&](auto& it) { return cells_in(it, period, labels) > 0; });
  };
  const std::span<const Period> stored(std::ranges::find_if(learnt, is_stored), learnt.end());
  const auto full = static_cast<double>(std::min<uint64_t>(window_periods, FibreMemory::kTicks));
  const double growth =
      std::clamp(full / std::max<size_t>(stored.size() + coming.size(), 1), 1.0, kGrowingRoom);

  const std::span remembered = learnt.last(std::min<size_t>(learnt.size(), FibreMemory::kTicks));
  std::vector<Period> periods(remembered.begin(), remembered.end());
  periods.insert(periods.end(), coming.begin(), coming.end());
  std::vector<Need> needs(groups_.size());
  parallel_for(groups_.size(), [&](size_t i, int /*slot*/) {
    needs[i] = need_of(groups_[i], store, labels, periods, static_cast<size_t>(full));
  });
  double slots = 1;
  double bytes = 1;
  for (const Need& it : needs) {
    slots += it.single + it.recurring;
    bytes += 2 * it.single + 4 * it.recurring;
  }
  const double slack = std::clamp(kLeastSlots / slots, 1.0, kMostSlack);
  const double room = std::min(slack * kSpareRoom * growth, most_bytes / bytes);
  const double least_room = std::min(slack / kSpareRoom, room / kSpareRoom / kSpareRoom);

  parallel_for(groups_.size(), [&](size_t i, int /*slot*/) {
    Group& group = groups_[i];
    const auto size_for = [&](double times) {
      return FibreMemory::Size{
          static_cast<size_t>(needs[i].single * times),
          static_cast<size_t>(needs[i].recurring * std::min(times, slack * kSpareRoom))};
    };
    const FibreMemory::Size wanted = size_for(room);
    if (group.memory) {
      const FibreMemory::Size own = group.memory->size();
      const FibreMemory::Size least = size_for(least_room);
      const bool is_too_small =
          own.single < least.single || kMostExcess * own.recurring < least.recurring;
      const bool is_too_large = own.bytes() > kMostExcess * wanted.bytes() + kLeastExcessBytes;
      if (!is_too_small && !is_too_large) return;
    }
    group.memory = nullptr;
    const uint32_t first = !stored.empty() ? stored[0].tick : coming.empty() ? 0 : coming[0].tick;
    group.memory = std::make_shared<FibreMemory>(
        wanted,
        std::max(settling_ticks_, first == 0 ? 0 : first + settling_ticks_of(stored.size())));
    for (const Period& period : stored) {
      group.memory->advance(period.tick);
      for (const size_t tile : group.tiles)
        learn(store.tiles()[tile], labels, period, *group.memory);
    }
  });
  return groups_;
}

std::vector<Memories::Group> Memories::with_drafts(std::span<const Group> groups,
                                                   const tensor::CellStore& store,
                                                   std::span<const Period> open) {
  const std::vector<tensor::Labels> labels = store.labels();
  std::vector<Group> copies(groups.begin(), groups.end());
  for (Group& group : copies) {
    const auto [single, recurring] = need_of(group, store, labels, open, open.size());
    const double least = kLeastSlots / static_cast<double>(groups.size());
    group.draft = std::make_shared<FibreMemory>(
        FibreMemory::Size{static_cast<size_t>(least + kGrowingRoom * single),
                          static_cast<size_t>(least + recurring / 4)},
        0);
  }
  return copies;
}

size_t Memories::bytes() const {
  size_t sum = 0;
  for (const Group& it : groups_) sum += it.memory ? it.memory->size().bytes() : 0;
  return sum;
}

}  // namespace tidecp::patterns
