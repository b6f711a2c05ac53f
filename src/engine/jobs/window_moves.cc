#include "engine/jobs/window_moves.h"

#include <spdlog/spdlog.h>

#include "engine/save/checkpoint.h"

namespace tidecp::engine {

bool WindowMoves::before_round(const Step& step) {
  if (step.open_window) return open(step.version - 1);
  return step.window_check && move(*step.window_check, step.version);
}

// Returns whether it has moved already. If cells expire, it moves when a refresh without them ends.
bool WindowMoves::move(const WindowCheck& check, Version version) {
  const auto [start, drops, far_future] =
      plan_window(shop_.attempt, shop_.team, check, shop_.share);
  if (far_future) drop_far_future(*far_future, version);
  if (!start) return false;
  if (drops) {
    refreshes_.expire(*start, mix(version));
  } else {
    shop_.share.window_start = start;
  }
  return !drops;
}

// A version says only where its window starts. So the catalog is told first, by a checkpoint of
// those times that has no cells. This happens once, so versions may wait for the refresh.
void WindowMoves::drop_far_future(Key first, Version version) {
  if (shop_.team.is_root()) spdlog::warn("dropping the rows that are dated from {} on", first.low);
  saves_.await_end();  // A save that is under way has those cells.
  rebalances_.note_dropped_cells();
  shop_.share.store.keep_times({.last = ledger::key_before(first)});
  shop_.share.recent = shop_.share.settling = {};
  shop_.share.model = cp::distrust(shop_.share.model);
  if (!save_times(shop_.attempt, shop_.team, shop_.share, version, {.first = first})) {
    throw Error(Code::kUnavailable, "could not record that rows of the far future were dropped");
  }
}

// The log and the checkpoints still hold rows that have expired, and only the window keeps a
// recovery from bringing them back. So a save first rids the catalog of them. Then a checkpoint of
// the times before the window, which has no cells, tells a recovery that the window is gone.
// Returns whether it is. This happens once for each change of retention, so versions may wait.
bool WindowMoves::open(Version latest) {
  if (!shop_.share.window_start) return false;
  saves_.await_end();
  Share opened = shop_.share;
  const tensor::Times expired{.last = ledger::key_before(*shop_.share.window_start)};
  opened.window_start.reset();
  if (!write_checkpoints(shop_.attempt, shop_.team, shop_.share, latest, false) ||
      !save_times(shop_.attempt, shop_.team, opened, latest, expired)) {
    return false;
  }
  if (shop_.team.is_root())
    spdlog::info("storing rows from before {} again", shop_.share.window_start->low);
  rebalances_.note_dropped_cells();
  shop_.share.window_start.reset();
  return true;
}

}  // namespace tidecp::engine
