#include "engine/window/gaps.h"

#include <algorithm>
#include <ranges>
#include <set>

namespace tidecp::engine {
namespace {

constexpr uint64_t kMostIdleBins = 1;  // More are a gap.

// The times of some traffic with no gap.
struct Run {
  uint64_t first = 0;
  uint64_t end = 0;
};

bool has_only_traffic(const Traffic& traffic, tensor::Times times,
                      const ledger::ArrivalBook& arrivals) {
  const uint64_t width = traffic.bin_seconds;
  for (uint64_t time = times.first.low / width * width; time <= times.last.low; time += width) {
    if (!arrivals.knows(time, /*has_traffic=*/true)) return false;
  }
  return true;
}

// The bins before this time have a gap between them and a run that begins at `first`.
uint64_t last_gap_before(const Traffic& traffic, uint64_t first) {
  return start_of(traffic, first, kMostIdleBins + 1);
}

bool is_of_one_bin(const Traffic& traffic, const ledger::Pack& pack) {
  return pack.times.first.low / traffic.bin_seconds == pack.times.last.low / traffic.bin_seconds;
}

// All that is stored, in the window, in packs or in late stripes.
struct Account {
  // A bin has at least so many cells. Two packs may have the same ones, so they do not add up.
  // Packs whose bins all have traffic in the book are left out.
  history::CellsByTime cells;

  // Of late stripes and of packs that could not be read, only the bounds are known.
  std::vector<std::pair<tensor::Times, int64_t>> uncounted;
};

Account take_account(const Traffic& traffic, const ledger::ArrivalBook& arrivals, int64_t clock) {
  Account account{traffic.modelled};
  const auto count = [&](Key time, int64_t cells) {
    account.cells[time] = std::max(account.cells[time], cells);
  };
  for (const ledger::Pack& pack : traffic.filed.packs) {
    const auto read = traffic.contents.find(pack.serial);
    if (is_of_one_bin(traffic, pack)) {
      count({0, pack.times.first.low / traffic.bin_seconds * traffic.bin_seconds}, pack.cells);
    } else if (read != traffic.contents.end()) {
      for (const auto& [time, cells] : read->second) {
        if (cells > 0 && pack.times.contains(time)) count(time, cells);
      }
    } else if (!has_only_traffic(traffic, pack.times, arrivals)) {
      account.uncounted.emplace_back(pack.times, pack.cells);
    }
  }
  for (const ledger::LateStripe& late : traffic.filed.late) {
    account.uncounted.emplace_back(late.times, late.stripe.entries);
  }
  account.cells = begun_cells(traffic, std::move(account.cells), clock);
  return account;
}

// Refused cells count too, since a full cluster is shown no other traffic. What is stored before
// all traffic waits like any other bin, for which the first run is an empty one. But a few stray
// cells at the top of a log hold nothing up.
std::vector<Run> find_runs(const Traffic& traffic, const Account& account,
                           const ledger::ArrivalBook& arrivals, int64_t clock) {
  std::set<uint64_t> busy;
  for (const auto& [time, cells] : seen_cells(traffic, clock)) {
    if (cells >= kLeastCells) busy.insert(time.low);
  }
  for (const auto& [time, bin] : arrivals.bins) {
    if (bin.has_traffic) busy.insert(time);
  }
  const Key gap{0, last_gap_before(traffic, busy.empty() ? UINT64_MAX : *busy.begin())};
  int64_t earlier = 0;
  for (const auto& [time, cells] : account.cells) earlier += time < gap ? cells : 0;
  for (const auto& [times, most] : account.uncounted) earlier += times.first < gap ? most : 0;

  std::vector<Run> runs(earlier >= kLeastCells ? 1 : 0);
  for (const uint64_t time : busy) {
    if (runs.empty() || time > runs.back().end + kMostIdleBins * traffic.bin_seconds) {
      runs.push_back({time});
    }
    runs.back().end = time + traffic.bin_seconds;
  }
  return runs;
}

// Where a trickle begins, if a few stray cells and a silence come before it. Otherwise it is 0.
uint64_t start_after_strays(const Traffic& traffic, const Account& account) {
  const auto is_busy = [](const auto& bin) { return bin.second >= kLeastCells; };
  if (!traffic.filed.empty() || std::ranges::any_of(account.cells, is_busy)) return 0;
  int64_t earlier = 0;
  uint64_t last = 0;
  for (const auto& [time, cells] : account.cells) {
    if (earlier >= kLeastCells) break;
    if (earlier > 0 && last < last_gap_before(traffic, time.low)) return time.low;
    earlier += cells;
    last = time.low;
  }
  return 0;
}

// Whether the bins that an earlier release stored came from a feed that is dated now. Either such
// rows would still continue their traffic, or the cluster is as old as that traffic's end, which
// the clocks have within the history.
bool was_live(const Traffic& traffic, const std::map<uint64_t, bool>& has_traffic, int64_t clock) {
  const uint64_t idle = kMostIdleBins * traffic.bin_seconds;
  uint64_t end = traffic.stored_end;  // A shorter retention puts it before the traffic's end.
  for (const auto& [time, is_busy] : has_traffic) {
    if (is_busy && time >= end && time <= end + idle) end = time + traffic.bin_seconds;
  }
  return std::cmp_less(clock, end + idle + traffic.bin_seconds) ||
         (std::cmp_less(traffic.founded_at, end) &&
          std::cmp_less(clock, end + traffic.stored_bins * traffic.bin_seconds));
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
      if (!is_young(bin) && bin.came_within(time, length_)) return time;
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
    return is_of_one_bin(traffic, pack) || has_only_traffic(traffic, pack.times, arrivals);
  });
  return packs;
}

ledger::NoteBins find_new_bins(const Traffic& traffic, const ledger::ArrivalBook& arrivals,
                               int64_t clock) {
  ledger::NoteBins note{clock};
  for (const auto& [time, cells] : take_account(traffic, arrivals, clock).cells) {
    note.has_traffic[time.low] = cells >= kLeastCells;
  }
  const bool are_older_than_book = arrivals.bins.empty() && traffic.stored_end != 0;
  note.were_live = are_older_than_book && was_live(traffic, note.has_traffic, clock);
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
  const Account account = take_account(traffic, arrivals, clock);
  const std::vector<Run> runs = find_runs(traffic, account, arrivals, clock);
  // Until cells are counted, they are taken to be in a new bin, and to close no gap.
  for (const auto& [times, cells] : account.uncounted) {
    if (const auto bin = arrivals.first_new_bin(times, 0, width)) arrivals.bins[*bin] = {clock};
  }
  // Only the first window passes them, or a sparse trickle would go a few cells at a time.
  if (traffic.stored_end == 0) {
    arrivals.released_before =
        std::max(arrivals.released_before, start_after_strays(traffic, account));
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
    const uint64_t next = run + 1 == runs.end() ? UINT64_MAX : (run + 1)->first;
    const uint64_t gap_end = std::min(last_gap_before(traffic, next), wanted_start);
    if (!ages.first_young(start(), gap_end)) continue;
    end = std::max(end, follow(traffic, span, clock, run->end));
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
