#include "findings/novelty/agenda.h"

#include <algorithm>
#include <numeric>

#include "findings/novelty/memories.h"
#include "flows/real_traffic.h"

namespace tidecp::patterns {
namespace {

using Counts = std::vector<std::pair<uint64_t, uint64_t>>;  // Cells by period, ascending.
using Periods = std::span<const Counts::value_type>;

constexpr size_t kListedPeriods = 48;

// A fibre of the oldest listed period may be a day old, and was new only if the day before lacked
// it. No earlier period has a say.
constexpr size_t kMostRead = kListedPeriods + kRelearntTicks;

constexpr size_t kMostOpen = 15;    // A wrong time zone puts a sensor up to 14 hours ahead.
constexpr size_t kNearPeriods = 3;  // One period from further ahead may be misdated.
constexpr double kStrayShare = 0.02;
constexpr uint64_t kLeastSteadyCells = 30;
constexpr double kClosingShare = 0.25;     // Of a usual period's cells.
constexpr double kLateShare = 0.25;        // So many late cells void all that was judged.
constexpr uint64_t kFewCells = 5'000'000;  // So many are read again at any time.

// A log begins with a few long connections of earlier hours, which cannot show what is usual.
// Steady hours before a flood can.
void drop_early_strays(Counts& periods) {
  if (periods.size() <= kSettlingTicks) return;
  Counts by_size = periods;
  std::ranges::sort(by_size, std::greater(), &Counts::value_type::second);
  const double least = kStrayShare * static_cast<double>(by_size[kSettlingTicks].second);
  const auto is_steady = [&](size_t first) {
    const auto [fewest, most] = std::ranges::minmax(
        std::span(periods).subspan(first, kSettlingTicks + 1) | std::views::values);
    return fewest >= kLeastSteadyCells && most <= 2 * fewest;
  };
  size_t strays = 0;
  while (periods[strays].second < least && !is_steady(strays)) ++strays;
  periods.erase(periods.begin(), periods.begin() + static_cast<ptrdiff_t>(strays));
}

// The lower quartile of the last day, which follows neither a flood nor a few light periods.
double quiet_cells(Periods earlier) {
  std::vector<uint64_t> counts;
  for (const auto [start, cells] :
       earlier.last(std::min<size_t>(earlier.size(), FibreMemory::kTicks))) {
    if (std::cmp_greater_equal(cells, flows::kLeastCells)) counts.push_back(cells);
  }
  std::ranges::sort(counts);
  return counts.empty() ? 0 : static_cast<double>(counts[counts.size() / 4]);
}

double sum_of(Periods periods) {
  const auto counts = std::views::values(periods);
  return std::accumulate(counts.begin(), counts.end(), 0.0);
}

struct Front {
  size_t closed = 0;       // How many periods are.
  size_t newest_real = 0;  // Its place.
};

// Only real traffic closes the periods before it, and only with a share of a usual one's cells.
// Lighter traffic may be that of one sensor whose clock is ahead, so it has to last for longer than
// such a lead. However light, it then counts if it has come in most periods since the closed ones.
// If nothing has begun by the clock, it is rather the clock that is wrong.
Front find_front(Periods periods, const Agenda::Situation& now) {
  const uint64_t begun = flows::last_begun(now.clock, now.period_seconds);
  Front front;
  for (size_t i = 1; i < periods.size(); ++i) {
    const auto [start, cells] = periods[i];
    if (start > begun && periods[0].first <= begun) break;
    if (std::cmp_less(cells, flows::kLeastCells)) continue;
    // The first period alone may be a flood's.
    const size_t known = std::max(front.closed, std::min<size_t>(i, kSettlingTicks) + 1);
    const double quiet = quiet_cells(periods.first(known));
    const Periods open = periods.subspan(front.closed, i + 1 - front.closed);
    const bool is_steady = start - open[0].first < 2 * open.size() * now.period_seconds;
    const bool has_lasted =
        open.size() > kMostOpen && (is_steady || sum_of(open.subspan(1)) >= quiet);
    if (flows::is_light(static_cast<double>(cells), quiet) && !(has_lasted && is_steady)) continue;
    front.newest_real = i;
    const double usual =
        std::max<double>(quiet, std::min(periods[i - 1].second, periods[i > 1 ? i - 2 : 0].second));
    const bool is_near = start - periods[i - 1].first <= kNearPeriods * now.period_seconds;
    if (cells >= kClosingShare * usual && (is_near || open.size() > kNearPeriods)) {
      front.closed = i;
    } else if (has_lasted) {
      front.closed = i + 1 - kMostOpen;
    }
  }
  return front;
}

Periods up_to(Periods periods, uint64_t last) {
  return {periods.begin(), std::ranges::upper_bound(periods, last, {}, &Counts::value_type::first)};
}

// The periods that have had rows since they were judged.
struct Lateness {
  Counts periods;
  double new_cells = 0;
};

Lateness find_late(Periods judged, const Agenda::Situation& now) {
  Lateness late;
  for (const auto [start, cells] : judged) {
    const auto found = now.listed.closed.find(start);
    const uint64_t before = found != now.listed.closed.end() ? found->second : 0;
    if (cells == before && !now.changed.contains(start)) continue;
    late.periods.emplace_back(start, cells);
    late.new_cells += static_cast<double>(cells - std::min(cells, before));
  }
  return late;
}

// Whether periods that were judged have expired. 0.8.0 stored only the last 50 of them, so the
// oldest of so many need not be the feed's first.
bool has_lost_past(const Agenda::Situation& now) {
  const uint64_t judged = now.listed.closed.begin()->first;
  const uint64_t stored = now.cells.begin()->first;
  return judged < stored ||
         (now.listed.closed.size() >= kListedPeriods + kSettlingTicks && now.window_start > 0 &&
          (stored < judged || stored <= now.window_start));
}

void add_starts(Periods periods, std::vector<uint64_t>& starts) {
  std::ranges::copy(std::views::keys(periods), std::back_inserter(starts));
}

// All from the stored cells. If those have a past that is not read, a day of them only shows what
// is usual.
void judge_all(Periods closed, bool has_past, const Agenda::Situation& now, Agenda& agenda) {
  agenda.starts_anew = true;
  agenda.settling_ticks = has_past ? FibreMemory::kTicks : kSettlingTicks;
  const size_t first = has_past ? FibreMemory::kTicks : 0;
  add_starts(closed.first(first), agenda.relearnt);
  add_starts(closed.subspan(first), agenda.closing);
  agenda.judges_again_from =
      closed.empty() ? 0 : closed[std::min<size_t>(agenda.settling_ticks, closed.size() - 1)].first;
  agenda.progress.known_good = now.known_good;
  if (!has_past) agenda.progress.closed.clear();
}

// A reading that begins at another period would judge borderline traffic otherwise. So where the
// workers have only lost their memory, what was judged stands.
void keep_judged(uint64_t newest, Agenda& agenda) {
  const auto end = std::ranges::upper_bound(agenda.closing, newest);
  agenda.relearnt.insert(agenda.relearnt.end(), agenda.closing.begin(), end);
  agenda.closing.erase(agenda.closing.begin(), end);
  agenda.judges_again_from.reset();
}

}  // namespace

Agenda Agenda::of(const Situation& now) {
  Counts all(now.cells.begin(), now.cells.end());
  drop_early_strays(all);
  const Periods periods = all;
  const Progress& listed = now.listed;
  if (periods.empty()) return {.progress = listed};
  Front front = find_front(periods, now);

  const Periods judged_so_far = up_to(periods, listed.newest());
  const Periods judged = judged_so_far.last(std::min(judged_so_far.size(), kMostRead));
  const Lateness late = find_late(judged, now);
  const bool was_led_astray = listed.closed.empty() ||
                              listed.newest() > periods[front.newest_real].first ||
                              (now.cells.contains(listed.closed.begin()->first) &&
                               listed.closed.begin()->first < periods[0].first);
  const bool is_void =
      was_led_astray ||
      (late.new_cells > 0 && late.new_cells >= kLateShare * (sum_of(judged) - late.new_cells));
  const bool has_expired = !is_void && has_lost_past(now);
  const bool has_forgotten = now.learnt != listed.newest();
  // With a short window, the workers remember more than the cells can tell.
  const bool has_all = !has_expired || judged.size() >= kListedPeriods + FibreMemory::kTicks;
  const bool is_outdated =
      !late.periods.empty() || (has_all && now.known_good != listed.known_good);
  const bool has_time = !now.is_hurried && (now.may_read_again || sum_of(judged) <= kFewCells);

  Agenda agenda{.progress = listed};
  const bool is_far_behind = front.closed > judged_so_far.size() + kMostRead;
  if (is_void || is_far_behind || (has_all && (has_forgotten || (is_outdated && has_time)))) {
    if (has_expired) front.closed = std::max(front.closed, judged_so_far.size());
    const Periods closed = periods.first(front.closed).last(std::min(front.closed, kMostRead));
    judge_all(closed, has_expired || closed.size() < front.closed, now, agenda);
    if (!is_void && !is_far_behind && !is_outdated) keep_judged(listed.newest(), agenda);
    agenda.progress.closed.erase(
        agenda.progress.closed.lower_bound(closed.empty() ? 0 : closed[0].first),
        agenda.progress.closed.end());
  } else {
    front.closed = std::max(front.closed, judged_so_far.size());
    add_starts(periods.first(front.closed).subspan(judged_so_far.size()), agenda.closing);
    if (has_forgotten) {
      add_starts(judged.last(std::min<size_t>(judged.size(), kRelearntTicks)), agenda.relearnt);
      agenda.starts_anew = true;
      agenda.settling_ticks = settling_ticks_of(agenda.relearnt.size());
    } else {
      add_starts(late.periods, agenda.late);
      agenda.puts_off = has_all && is_outdated;
    }
  }
  const uint64_t last_open = periods[front.newest_real].first + kMostOpen * now.period_seconds;
  const Periods open = up_to(periods.subspan(front.closed), last_open - 1);
  // A hurried feed will soon have closed the open periods too.
  if (!now.is_hurried || agenda.closing.empty() || agenda.closing.back() < now.newest_listed)
    add_starts(open.first(std::min(open.size(), kMostOpen)), agenda.open);

  std::map<uint64_t, uint64_t>& closed = agenda.progress.closed;
  for (const auto* starts : {&agenda.relearnt, &agenda.late, &agenda.closing}) {
    if (starts == &agenda.late && agenda.puts_off) continue;
    for (const uint64_t start : *starts) closed[start] = now.cells.at(start);
  }
  while (closed.size() > kMostRead + 1) closed.erase(closed.begin());
  return agenda;
}

uint64_t Agenda::first_listed() const {
  const std::map<uint64_t, uint64_t>& closed = progress.closed;
  return closed.size() < kListedPeriods ? 0 : std::prev(closed.end(), kListedPeriods)->first;
}

}  // namespace tidecp::patterns
