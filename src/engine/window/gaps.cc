#include "engine/window/gaps.h"

#include <algorithm>
#include <ranges>

namespace tidecp::engine {
namespace {

constexpr uint64_t kMostIdleBins = 1;  // More are a gap.

// A bin has traffic with kLeastCells, or in a trickle with as many cells as any bin before it.
std::map<uint64_t, bool> find_traffic(const history::CellsByTime& cells) {
  std::map<uint64_t, bool> has_traffic;
  int64_t most = 0;
  int64_t total = 0;
  for (const auto& [time, count] : cells) {
    most = std::max(most, count);
    total += count;
    has_traffic[time.low] = count >= std::min(most, kLeastCells) && total >= kLeastCells;
  }
  return has_traffic;
}

// The times of some traffic with no gap.
struct Run {
  uint64_t first = 0;
  uint64_t end = 0;
};

std::optional<uint64_t> first_bin_without_traffic(const Traffic& traffic, tensor::Times times,
                                                  const ledger::ArrivalBook& arrivals) {
  const uint64_t width = traffic.bin_seconds;
  for (uint64_t time = times.first.low / width * width; time <= times.last.low; time += width) {
    if (!arrivals.knows(time, /*has_traffic=*/true)) return time;
  }
  return std::nullopt;
}

bool is_of_one_bin(const Traffic& traffic, const ledger::Pack& pack) {
  return pack.times.first.low / traffic.bin_seconds == pack.times.last.low / traffic.bin_seconds;
}

history::CellsByTime packed_cells(const Traffic& traffic) {
  history::CellsByTime cells;
  for (const ledger::Pack& pack : traffic.filed.packs) {
    if (is_of_one_bin(traffic, pack)) {
      cells[{0, pack.times.first.low / traffic.bin_seconds * traffic.bin_seconds}] += pack.cells;
    } else if (const auto read = traffic.contents.find(pack.serial);
               read != traffic.contents.end()) {
      for (const auto& [time, count] : read->second) {
        if (count > 0 && pack.times.contains(time)) cells[time] += count;
      }
    }
  }
  return cells;
}

// The first bin that may have new traffic in a late stripe, or in a pack that could not be read.
std::optional<uint64_t> first_uncounted_bin(const Traffic& traffic,
                                            const ledger::ArrivalBook& arrivals) {
  std::optional<uint64_t> first;
  const auto take = [&](tensor::Times times, int64_t cells) {
    const auto bin = first_bin_without_traffic(traffic, times, arrivals);
    if (bin && cells >= kLeastCells) first = std::min(*bin, first.value_or(*bin));
  };
  for (const ledger::LateStripe& late : traffic.filed.late) take(late.times, late.stripe.entries);
  for (const ledger::Pack& pack : packs_to_read(traffic, arrivals)) {
    if (!traffic.contents.contains(pack.serial)) take(pack.times, pack.cells);
  }
  return first;
}

// Refused cells count too, since a full cluster is shown no other traffic.
std::vector<Run> find_runs(const Traffic& traffic, const ledger::ArrivalBook& arrivals,
                           int64_t clock) {
  std::map<uint64_t, bool> bins = find_traffic(seen_cells(traffic, clock));
  for (const auto& [time, bin] : arrivals.bins) bins[time] |= bin.has_traffic;
  std::vector<Run> runs;
  for (const auto& [time, has_traffic] : bins) {
    if (!has_traffic) continue;
    if (runs.empty() || time > runs.back().end + kMostIdleBins * traffic.bin_seconds) {
      runs.push_back({time});
    }
    runs.back().end = time + traffic.bin_seconds;
  }
  return runs;
}

// The stored bins, as they stand to a span of that many seconds.
class Ages {
 public:
  Ages(const ledger::ArrivalBook& arrivals, int64_t length, int64_t clock)
      : arrivals_(arrivals), length_(length), clock_(clock) {}

  // Of the bins from `first` to before `end`.
  std::optional<uint64_t> first_young(uint64_t first, uint64_t end) const {
    for (const auto& [time, bin] : between(std::max(first, arrivals_.released_before), end)) {
      if (is_young(bin)) return time;
    }
    return std::nullopt;
  }

  std::optional<uint64_t> last_stored(uint64_t first, uint64_t end) const {
    const Bins bins = between(first, end);
    return bins.empty() ? std::nullopt : std::optional(bins.back().first);
  }

  // The last that came while the clocks had it within the span, and has been stored for as long.
  std::optional<uint64_t> last_of_live_feed(uint64_t first, uint64_t end) const {
    for (const auto& [time, bin] : std::views::reverse(between(first, end))) {
      if (!is_young(bin) && std::cmp_less(bin.arrived_at, time + length_)) return time;
    }
    return std::nullopt;
  }

 private:
  using Bin = ledger::ArrivalBook::Bin;
  using Bins = std::ranges::subrange<std::map<uint64_t, Bin>::const_iterator>;

  Bins between(uint64_t first, uint64_t end) const {
    return {arrivals_.bins.lower_bound(first), arrivals_.bins.lower_bound(std::max(first, end))};
  }

  bool is_young(const Bin& bin) const { return clock_ < bin.arrived_at + length_; }

  const ledger::ArrivalBook& arrivals_;
  int64_t length_;
  int64_t clock_;
};

}  // namespace

std::vector<ledger::Pack> packs_to_read(const Traffic& traffic,
                                        const ledger::ArrivalBook& arrivals) {
  std::vector<ledger::Pack> packs = traffic.filed.packs;
  std::erase_if(packs, [&](const ledger::Pack& pack) {
    return is_of_one_bin(traffic, pack) ||
           !first_bin_without_traffic(traffic, pack.times, arrivals);
  });
  return packs;
}

ledger::NoteBins find_new_bins(const Traffic& traffic, const ledger::ArrivalBook& arrivals,
                               int64_t clock) {
  ledger::NoteBins note{clock, find_traffic(begun_cells(traffic, traffic.modelled, clock))};
  if (arrivals.bins.empty() && traffic.stored_end != 0) {
    // The bins are older than the book. They count as new, unless their feed is dated now.
    const uint64_t gap_start = traffic.stored_end + (kMostIdleBins + 1) * traffic.bin_seconds;
    note.were_live = std::cmp_less(clock, gap_start);
  }
  for (const auto& [time, has_traffic] : find_traffic(packed_cells(traffic))) {
    note.has_traffic[time] |= has_traffic;
  }
  std::erase_if(note.has_traffic,
                [&](const auto& bin) { return arrivals.knows(bin.first, bin.second); });
  return note;
}

SpanEnd choose_end(const Traffic& traffic, Span span, ledger::ArrivalBook arrivals, int64_t clock) {
  const bool is_window = span == Span::kWindow;
  const uint64_t bins = is_window ? traffic.window_bins : traffic.stored_bins;
  const uint64_t width = traffic.bin_seconds;
  const uint64_t wanted = follow(traffic, span, clock);
  const uint64_t wanted_start = start_of(traffic, wanted, bins);
  std::vector<Run> runs = find_runs(traffic, arrivals, clock);
  // Until cells are counted, they are taken to be new, and to close no gap.
  if (const auto bin = first_uncounted_bin(traffic, arrivals); bin && !is_window) {
    arrivals.bins[*bin].arrived_at = clock;
    if (!runs.empty() && runs.front().first > *bin + (1 + kMostIdleBins) * width) {
      runs.insert(runs.begin(), {*bin, *bin + width});
    }
  }
  const Ages ages(arrivals, bins * width, clock);

  uint64_t end = is_window ? traffic.window_end : traffic.stored_end;
  const auto start = [&] { return start_of(traffic, end, bins); };
  const auto expire = [&](std::optional<uint64_t> bin) {
    if (bin) end = std::max(end, *bin + (bins + 1) * width);
  };
  // Bins go in order, so a collector whose clock is behind would otherwise hold up a live feed's.
  for (const Run run : runs) {
    const uint64_t due = std::min(start_of(traffic, run.end, bins), wanted_start);
    expire(ages.last_of_live_feed(run.first, due));
  }
  for (auto run = runs.begin(); run != runs.end(); ++run) {
    const uint64_t gap_end =
        run + 1 == runs.end() ? wanted_start : std::min((run + 1)->first, wanted_start);
    if (!ages.first_young(start(), gap_end)) continue;
    end = std::max(end, follow(traffic, span, clock, run->end + kMostIdleBins * width));
    if (const std::optional<uint64_t> young = ages.first_young(start(), gap_end)) {
      expire(ages.last_stored(start(), *young));
      // Strays move no end, but a full cluster can file bins only once it has a window.
      if (end == 0) end = *young + width;
      return {end, wanted};
    }
  }
  return {wanted, wanted};
}

}  // namespace tidecp::engine
