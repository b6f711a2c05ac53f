#pragma once

// Where the cells say that the window ends. See journal/weighing-expiry.md.

#include "cluster/ledger/history_view.h"
#include "flows/real_traffic.h"
#include "history/pack.h"

namespace tidecp::engine {

using flows::kLeastCells;

// The bins that are modelled, or those that are stored. Only the latter's move deletes cells.
enum class Span : uint8_t { kWindow, kStored };

// What a cluster holds and has been offered. Times and lengths are in seconds.
struct Traffic {
  uint64_t bin_seconds = 1;
  uint64_t window_bins = 0;
  uint64_t stored_bins = 0;

  history::CellsByTime modelled;
  history::CellsByTime refused;  // For lack of room.
  ledger::HistoryView filed;     // The history, less what is already due to expire.

  // The first times after the window and after the history's traffic, or 0 before there are any.
  uint64_t window_end = 0;
  uint64_t stored_end = 0;

  int64_t founded_at = 0;  // By the clocks.

  std::map<ledger::Serial, history::CellsByTime> contents;  // Of some packs. See packs_to_read().
};

// The first time of a window that ends with the bin of `time`.
std::optional<Key> window_ending_at(const Traffic& traffic, uint64_t time);
std::optional<Key> window_before(const Traffic& traffic, uint64_t end);

// Where so many bins start, if they end there.
uint64_t start_of(const Traffic& traffic, uint64_t end, uint64_t bins);

// Those of the bins that have begun by the clock. The others play no part.
history::CellsByTime begun_cells(const Traffic& traffic, history::CellsByTime cells, int64_t clock);
history::CellsByTime seen_cells(const Traffic& traffic, int64_t clock);  // Modelled or refused.

// The latest end of the span whose traffic before `until` outweighs the cells that would leave.
uint64_t follow(const Traffic& traffic, Span span, int64_t clock, uint64_t until = UINT64_MAX);

// The window's start once the oldest bin that frees some room has left it.
Key start_after_oldest_bin(const Traffic& traffic, Key current);

// A sender that waits at a refused batch shows nothing of its later traffic. So the oldest bin that
// frees some room is filed, once the clock has left it behind. The window never starts after the
// traffic's end.
std::optional<Key> overdue_window(const Traffic& traffic, Key current, int64_t clock,
                                  uint64_t traffic_end);

// The true time lies between these, unless more than a minority of the voters' clocks are wrong.
struct Clocks {
  int64_t early = 0;  // What is due goes by this,
  int64_t late = 0;   // and a bin's arrival by this.
};

// From the clocks of the workers, which may be only a bare majority. With all of them it is their
// median. An early time that precedes all cells is plainly wrong, and gives way to the late one.
Clocks choose_clocks(std::vector<int64_t> clocks, size_t voters, const history::CellsByTime& cells);

// The first time of the cells that lie so far ahead of the clock and of the window that no wrong
// clock explains it, if there are any. They were stored before retention was set.
std::optional<Key> find_far_future(const history::CellsByTime& cells, std::optional<Key> window_end,
                                   int64_t wall_seconds);

}  // namespace tidecp::engine
