#include "findings/novelty/agenda.h"

#include <algorithm>

#include "findings/novelty/memories.h"
#include "findings/patterns/tracker.h"

namespace tidecp::patterns {
namespace {

using Counts = std::vector<std::pair<uint64_t, uint64_t>>;  // Cells by period, ascending.

constexpr size_t kMostClosed = Tracker::kKeptPeriods + kSettlingTicks;
constexpr size_t kMostOpen = 3;
constexpr double kStrayShare = 0.02;
constexpr uint64_t kLeastSteadyCells = 30;
constexpr double kClosingShare = 0.25;  // Later periods have this much of a period that is closed.
constexpr double kLateShare = 0.25;     // So many late cells have all periods judged again,
constexpr uint64_t kFewCells = 5'000'000;  // and in so small a tensor any do.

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

// A period is closed once the next have enough cells. So neither a stray row nor a sensor whose
// clock is far ahead closes it.
size_t count_closed(const Counts& periods, const Agenda::Situation& now) {
  for (size_t i = periods.size(); i-- > 0;) {
    const auto [start, cells] = periods[i];
    const auto later = std::span(periods).subspan(i + 1);
    uint64_t next_cells = 0;
    for (const auto [next, count] : later) {
      if (later.size() >= kMostOpen || next - start <= kMostOpen * now.period_seconds)
        next_cells += count;
    }
    const uint64_t usual = std::min(cells, periods[i > 0 ? i - 1 : i].second);
    if (now.listed.closed.contains(start) || next_cells >= kClosingShare * usual) return i + 1;
  }
  return 0;
}

bool must_judge_again(std::span<const Counts::value_type> closed, const Agenda::Situation& now) {
  const Progress& listed = now.listed;
  if (listed.closed.empty() || closed.empty()) return false;
  uint64_t judged = 0;
  uint64_t late = 0;
  for (const auto [start, cells] : closed) {
    if (start > listed.newest()) break;
    const auto found = listed.closed.find(start);
    const uint64_t before = found != listed.closed.end() ? found->second : 0;
    judged += before;
    late += cells - std::min(cells, before);
  }
  if (late > 0 && late >= kLateShare * judged) return true;
  // Once the oldest period has expired, that would judge by a shorter past.
  const uint64_t oldest = listed.closed.begin()->first;
  if (!now.cells.contains(oldest)) return false;
  const bool began_with_strays = oldest < closed[0].first && closed.size() < kMostClosed;
  return began_with_strays ||
         (judged <= kFewCells && (late > 0 || now.known_good != listed.known_good));
}

}  // namespace

Agenda Agenda::of(const Situation& now) {
  Counts periods(now.cells.begin(), now.cells.end());
  drop_early_strays(periods);
  const size_t end = count_closed(periods, now);
  const auto closed = std::span(periods).first(end).last(std::min(end, kMostClosed));

  Agenda agenda{.judges_again = must_judge_again(closed, now)};
  const bool has_judged = !now.listed.closed.empty() && !agenda.judges_again;
  agenda.starts_anew = !has_judged || now.learnt != now.listed.newest();
  for (const auto [start, cells] : closed) {
    if (!has_judged || start > now.listed.newest()) {
      agenda.closing.push_back(start);
    } else if (agenda.starts_anew) {
      agenda.relearnt.push_back(start);
    }
  }
  while (agenda.relearnt.size() > FibreMemory::kTicks)
    agenda.relearnt.erase(agenda.relearnt.begin());
  for (size_t i = end; i < std::min(end + kMostOpen, periods.size()); ++i)
    agenda.open.push_back(periods[i].first);
  return agenda;
}

Progress Agenda::outcome(const Situation& now) const {
  Progress next = now.listed;
  if (judges_again) next.closed.clear();
  if (next.closed.empty()) next.known_good = now.known_good;
  for (const uint64_t start : closing) next.closed[start] = now.cells.at(start);
  while (next.closed.size() > kMostClosed) next.closed.erase(next.closed.begin());
  return next;
}

}  // namespace tidecp::patterns
