#include "engine/jobs/window_moves.h"

#include <spdlog/spdlog.h>

#include "engine/save/checkpoint.h"
#include "engine/window/filing.h"
#include "engine/window/widening.h"

namespace tidecp::engine {
namespace {

constexpr Duration kAfterFailedFiling = 5s;
constexpr int kMostFailedOpenings = 5;

}  // namespace

void WindowMoves::collect() {
  if (!filing_ || !filing_->done()) return;
  if (!filing_->take(shop_.attempt)) {
    next_filing_ = shop_.env().now() + std::max(kAfterFailedFiling, filing_->took());
  }
  filing_.reset();
}

bool WindowMoves::before_round(const Step& step) {
  if (step.open_window) return open(step.version - 1);
  return step.window_check && move(*step.window_check, step.version);
}

// Returns whether it has moved already. If cells expire, it moves when a refresh without them ends.
bool WindowMoves::move(const WindowCheck& check, Version version) {
  WindowMove move = plan_window(shop_.attempt, shop_.team, check, shop_.share);
  if (move.needs_another_check)
    shop_.env().locked([&]() LOCKED { shop_.conductor.call_for_window_check(); });
  if (move.file_until) start_filing(move);
  // A filing is short beside the full refresh that the version waits for, and saves a second one.
  if (move.file_until && check.opens_gate) {
    shop_.env().locked([&]() LOCKED {
      shop_.attempt.wait_until(kNever, [&] { return !filing_ || filing_->done(); });
    });
    move = plan_window(shop_.attempt, shop_.team, check, shop_.share);
  }
  if (move.far_future) drop_far_future(*move.far_future, version);
  if (!move.start) return false;
  if (move.drops) {
    refreshes_.expire(*move.start, mix(version));
  } else {
    shop_.share.window_start = move.start;
  }
  return !move.drops;
}

// Another worker's last filing may not have ended yet, but has done all that the root's needed.
void WindowMoves::start_filing(const WindowMove& move) {
  if (!shop_.team.agree(!filing_ && shop_.env().now() >= next_filing_)) return;
  shop_.start(filing_, [share = shop_.share, move](const Attempt& attempt, Team& team) mutable {
    return file_cells(attempt, team, std::move(share), *move.file_until, move.stored_end);
  });
}

// A version says only where its window starts. So the catalog is told first, by a checkpoint of
// those times that has no cells. This happens once, so versions may wait for the refresh.
void WindowMoves::drop_far_future(Key first, Version version) {
  if (shop_.team.is_root()) spdlog::warn("dropping the rows that are dated from {} on", first.low);
  saves_.await_end();  // A save that is under way has those cells.
  rebalances_.note_dropped_cells();
  shop_.share.store.keep_times({.last = ledger::key_before(first)});
  shop_.share.unchecked = {};
  shop_.share.model = cp::distrust(shop_.share.model);
  if (!save_times(shop_.attempt, shop_.team, shop_.share, version, {.first = first})) {
    throw Error(Code::kUnavailable, "could not record that rows of the far future were dropped");
  }
}

// The log and the checkpoints still hold rows that have expired, and only the window keeps a
// recovery from bringing them back. So a save first rids the catalog of them. Then a checkpoint of
// the times before the window tells a recovery that the window is wider or gone. Its cells are
// those that come back from the history, if any. Returns whether that was done. This happens once
// for each change of retention, so versions may wait.
bool WindowMoves::open(Version latest) {
  const std::optional<uint64_t> wanted = shop_.team.agree(
      locked(shop_.env(), [&]() LOCKED { return shop_.attempt.state().history.widened_start; }));
  const std::optional<Key> present = shop_.share.window_start;
  if (!present || present->low <= wanted) return false;
  saves_.await_end();
  bool has_room = true;
  const bool is_last_try = failed_openings_ + 1 >= kMostFailedOpenings;
  if (is_recorded(save(shop_.attempt, shop_.team, shop_.share, latest, {}))) {
    Share wider = shop_.share;
    if (const auto first =
            wanted ? take_cells_back(shop_.attempt, shop_.team, *wanted, is_last_try, wider) : 0) {
      const std::optional<Key> start = *first > 0 ? std::optional(Key{0, *first}) : std::nullopt;
      has_room = start < present;
      if (has_room && save_wider(std::move(wider), start, latest)) return true;
    }
  }
  if (wanted && (!has_room || ++failed_openings_ >= kMostFailedOpenings)) stop_widening(*wanted);
  return false;
}

bool WindowMoves::save_wider(Share wider, std::optional<Key> start, Version latest) {
  const Key before = *std::exchange(wider.window_start, start);
  const tensor::Times added{start.value_or(Key()), ledger::key_before(before)};
  if (!save_times(shop_.attempt, shop_.team, wider, latest, added)) return false;
  if (shop_.team.is_root()) spdlog::info("modelling rows from before {} again", before.low);
  rebalances_.note_dropped_cells();
  shop_.share = std::move(wider);
  failed_openings_ = 0;
  return true;
}

// The window cannot move on while it waits to be widened.
void WindowMoves::stop_widening(uint64_t wanted) {
  if (!shop_.team.is_root()) return;
  shop_.env().locked([&]() LOCKED {
    if (shop_.attempt.state().roster.protocol() < kLevel7) return;
    spdlog::warn(
        "the history's hours do not fit or cannot be read, so the window will grow "
        "only with new ones");
    shop_.attempt.site.ledger.propose(ledger::StopWidening{wanted});
  });
}

}  // namespace tidecp::engine
