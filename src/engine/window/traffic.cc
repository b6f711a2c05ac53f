#include "engine/window/traffic.h"

#include <algorithm>
#include <numeric>
#include <ranges>

namespace tidecp::engine {
namespace {

using history::CellsByTime;

// How many older cells one cell of a real bin outweighs, and one of a light bin with kLeastCells.
// One of any other bin outweighs one.
constexpr double kWeightIfReal = 500;
constexpr double kWeightIfLight = 100;

constexpr double kShareOfStrays = 0.1;  // Of the cells.

constexpr uint64_t kFarFutureSeconds = uint64_t{30} * 24 * 3600;

double sum(CellsByTime::const_iterator first, CellsByTime::const_iterator end) {
  double cells = 0;
  for (; first != end; ++first) cells += first->second;
  return cells;
}

struct Amount {
  double cells = 0;
  double bins = 0;

  double mean() const { return cells / std::max(bins, 1.0); }
  Amount operator+(Amount other) const { return {cells + other.cells, bins + other.bins}; }
};

// Of the bins from `first` to before `end` that have at least so many cells.
Amount amount_in(const CellsByTime& cells, uint64_t first, uint64_t end, double least) {
  Amount amount;
  for (auto bin = cells.lower_bound({0, first}); bin != cells.end() && bin->first.low < end;
       ++bin) {
    if (bin->second >= least) amount = amount + Amount{static_cast<double>(bin->second), 1};
  }
  return amount;
}

double bins_of(const Traffic& traffic, tensor::Times times) {
  const uint64_t bins =
      times.last.low / traffic.bin_seconds - times.first.low / traffic.bin_seconds + 1;
  return bins;
}

// Some times of the history. It is an estimate, which spreads each part evenly over its times.
Amount filed_in(const Traffic& traffic, uint64_t first, uint64_t end) {
  if (first >= end) return {};
  const tensor::Times wanted{{0, first}, {0, end - 1}};
  const auto part = [&](tensor::Times times, double cells) -> Amount {
    if (!times.meets(wanted)) return {};
    const double bins = bins_of(traffic, ledger::shared_times(times, wanted));
    return {cells * bins / bins_of(traffic, times), bins};
  };
  Amount late;
  for (const ledger::LateStripe& stripe : traffic.filed.late) {
    const Amount one = part(stripe.times, stripe.stripe.entries);
    late = {late.cells + one.cells, std::max(late.bins, one.bins)};
  }
  Amount packed;
  for (const ledger::Pack& pack : traffic.filed.packs)
    packed.cells += part(pack.times, pack.cells).cells;
  for (const tensor::Times run : traffic.filed.within(wanted).packed_times()) {
    packed.bins += bins_of(traffic, run);
  }
  return packed + late;
}

// The mean modelled bin, without the lightest, so that no number of strays lowers it much.
double usual_bin(const Traffic& traffic) {
  const auto counts = std::views::values(traffic.modelled);
  std::vector<int64_t> bins(counts.begin(), counts.end());
  std::ranges::sort(bins, std::greater());
  const double enough = (1 - kShareOfStrays) * std::reduce(bins.begin(), bins.end());
  Amount heaviest;
  for (auto bin = bins.begin(); heaviest.cells < enough; ++bin) {
    heaviest = heaviest + Amount{static_cast<double>(*bin), 1};
  }
  return heaviest.mean();
}

double weight_of_bin(int64_t cells, double mean) {
  if (cells < kLeastCells) return cells;
  return cells * (flows::is_light(cells, mean) ? kWeightIfLight : kWeightIfReal);
}

// The ends of the bins that, with those after them, have real traffic. They descend.
std::vector<uint64_t> real_ends(const Traffic& traffic, const CellsByTime& seen) {
  // Neither strays nor the bins that a full cluster has filed early lower the bar.
  const uint64_t due = start_of(traffic, traffic.stored_end, traffic.window_bins);
  const double mean =
      (amount_in(seen, 0, UINT64_MAX, kLeastCells) + filed_in(traffic, due, traffic.stored_end))
          .mean();

  std::vector<uint64_t> ends;
  auto first_kept = traffic.modelled.end();
  double leaving = sum(traffic.modelled.begin(), first_kept);
  double weight = 0;     // Of this bin and all later ones,
  double bins = 0;       // which are so many.
  int64_t in_a_row = 0;  // The cells of this bin, and of those that follow it with no gap.
  uint64_t following = 0;
  for (const auto& [time, cells] : std::views::reverse(seen)) {
    const std::optional<Key> start = window_ending_at(traffic, time.low);
    if (!start) break;
    const auto kept_before = std::exchange(first_kept, traffic.modelled.lower_bound(*start));
    leaving -= sum(first_kept, kept_before);
    in_a_row = cells + (time.low + traffic.bin_seconds == following ? in_a_row : 0);
    following = time.low;
    const double own = weight_of_bin(cells, mean);
    weight += own;
    ++bins;
    // Heavier bins that come later do not vouch for a stray one.
    const double support = std::min(weight, own * bins);
    if (in_a_row < kLeastCells || support < mean) continue;
    const uint64_t end = time.low + traffic.bin_seconds;
    const Amount expiring = filed_in(traffic, 0, start_of(traffic, end, traffic.stored_bins));
    if (support >= leaving + expiring.cells) ends.push_back(end);
  }
  return ends;
}

// Moves the end of a span of so many bins along the real traffic.
uint64_t move_end(const Traffic& traffic, const CellsByTime& seen, uint64_t end, uint64_t bins) {
  const std::vector<uint64_t> ends = real_ends(traffic, seen);
  for (const uint64_t next : std::views::reverse(ends)) {
    if (next <= end) continue;
    const uint64_t first = start_of(traffic, end, bins);
    const uint64_t kept = std::min(start_of(traffic, next, bins), end);
    const Amount older =
        amount_in(traffic.modelled, first, kept, kLeastCells) + filed_in(traffic, first, kept);
    // Only the bins that the end passes pay for that step, so that no cell counts twice.
    const Amount newer = amount_in(seen, end, next, kLeastCells);
    const double cells = amount_in(seen, end, next, 0).cells;
    const bool is_light = flows::is_light(newer.mean(), (older + newer).mean());
    if (std::max(cells, newer.cells * (is_light ? kWeightIfLight : kWeightIfReal)) >= older.cells) {
      end = next;
    }
  }
  return end;
}

// The window may cross a gap long before the history does. What it has filed since is newer traffic
// too. Late rows count once they are in packs, since their entries may all be of one cell.
Traffic with_filed_bins_as_modelled(Traffic traffic) {
  const uint64_t width = traffic.bin_seconds;
  const CellsByTime in_window = traffic.modelled;
  const auto is_newer = [&](const auto& pack) {
    return pack.times.first.low >= traffic.stored_end;
  };
  for (const ledger::Pack& pack : traffic.filed.packs) {
    const uint64_t first = pack.times.first.low / width;
    const uint64_t last = pack.times.last.low / width;
    for (uint64_t bin = std::max(first, traffic.stored_end / width); bin <= last; ++bin) {
      const Key time{0, bin * width};
      if (!in_window.contains(time)) traffic.modelled[time] += pack.cells / (last - first + 1);
    }
  }
  std::erase_if(traffic.filed.packs, is_newer);
  return traffic;
}

}  // namespace

std::optional<Key> window_ending_at(const Traffic& traffic, uint64_t time) {
  const uint64_t bin = time / traffic.bin_seconds;
  if (bin < traffic.window_bins) return std::nullopt;
  return Key{0, (bin - (traffic.window_bins - 1)) * traffic.bin_seconds};
}

std::optional<Key> window_before(const Traffic& traffic, uint64_t end) {
  return end == 0 ? std::nullopt : window_ending_at(traffic, end - 1);
}

uint64_t start_of(const Traffic& traffic, uint64_t end, uint64_t bins) {
  return end - std::min(end, bins * traffic.bin_seconds);
}

CellsByTime begun_cells(const Traffic& traffic, CellsByTime cells, int64_t clock) {
  cells.erase(cells.upper_bound({0, flows::last_begun(clock, traffic.bin_seconds)}), cells.end());
  return cells;
}

CellsByTime seen_cells(const Traffic& traffic, int64_t clock) {
  CellsByTime seen = traffic.modelled;
  // The refused cells may be the stored ones again.
  for (const auto& [time, cells] : traffic.refused) seen[time] = std::max(seen[time], cells);
  return begun_cells(traffic, std::move(seen), clock);
}

uint64_t follow(const Traffic& traffic, Span span, int64_t clock, uint64_t until) {
  const auto move = [&](const Traffic& weighed, uint64_t end, uint64_t bins) {
    CellsByTime seen = seen_cells(weighed, clock);
    seen.erase(seen.lower_bound({0, until}), seen.end());
    return move_end(weighed, seen, end, bins);
  };
  if (span == Span::kWindow) return move(traffic, traffic.window_end, traffic.window_bins);
  return move(with_filed_bins_as_modelled(traffic), traffic.stored_end, traffic.stored_bins);
}

Key start_after_oldest_bin(const Traffic& traffic, Key current) {
  const CellsByTime& cells = traffic.modelled;
  double wanted = kShareOfStrays * usual_bin(traffic);
  Key next{0, current.low + traffic.bin_seconds};
  for (auto bin = cells.lower_bound(current); bin != cells.end() && wanted > 0; ++bin) {
    wanted -= bin->second;
    next.low = bin->first.low + traffic.bin_seconds;
  }
  return next;
}

std::optional<Key> overdue_window(const Traffic& traffic, Key current, int64_t clock,
                                  uint64_t traffic_end) {
  const Key next =
      std::min({start_after_oldest_bin(traffic, current),
                window_ending_at(traffic, clock).value_or(Key()), Key{0, traffic_end}});
  return next > current ? std::optional(next) : std::nullopt;
}

Clocks choose_clocks(std::vector<int64_t> clocks, size_t voters, const CellsByTime& cells) {
  std::ranges::sort(clocks);
  const size_t wrong = std::min(largest_minority(voters), clocks.size() - 1);
  const auto [early, late] = std::minmax(clocks[wrong], clocks[clocks.size() - 1 - wrong]);
  const bool precedes_all = !cells.empty() && std::cmp_less(early, cells.begin()->first.low);
  return {precedes_all ? late : early, late};
}

std::optional<Key> find_far_future(const CellsByTime& cells, std::optional<Key> window_end,
                                   int64_t wall_seconds) {
  if (!window_end) return std::nullopt;
  const uint64_t now = std::max<int64_t>(wall_seconds, 0);
  const Key first{0, std::max(now, window_end->low) + kFarFutureSeconds};
  const auto future = cells.lower_bound(first);
  // With next to no traffic before the clock's time, it is rather the clock that is wrong.
  const bool is_outweighed =
      kWeightIfLight * sum(cells.begin(), future) >= sum(future, cells.end());
  return future != cells.end() && is_outweighed ? std::optional(first) : std::nullopt;
}

}  // namespace tidecp::engine
