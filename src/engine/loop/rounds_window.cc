// The steps that change which times the share holds.

#include <spdlog/spdlog.h>

#include "engine/loop/rounds.h"
#include "engine/save/checkpoint.h"
#include "engine/window/retention.h"

namespace tidecp::engine {

// Returns whether it has moved already. If cells expire, it moves when a refresh without them ends.
bool Rounds::move_window(const WindowCheck& check, Version version) {
  const auto [start, drops, far_future] = plan_window(attempt_, team_, check, share_);
  if (far_future) drop_far_future(*far_future, version);
  if (!start) return false;
  if (drops) {
    expiry_ = std::make_shared<Expiry>(*start);
    start_refresh(mix(version), /*in_full=*/true);
  } else {
    share_.window_start = start;
  }
  return !drops;
}

// A version says only where its window starts. So the catalog is told first, by a checkpoint of
// those times that has no cells. This happens once, so versions may wait for the refresh.
void Rounds::drop_far_future(Key first, Version version) {
  if (team_.is_root()) spdlog::warn("dropping the rows that are dated from {} on", first.low);
  await_checkpoint();  // A save that is under way has those cells.
  if (hand_over_) hand_over_->note_dropped_cells();
  share_.store.keep_times({.last = ledger::key_before(first)});
  share_.recent = share_.settling = {};
  share_.model = cp::distrust(share_.model);
  if (!save_times(attempt_, team_, share_, version, {.first = first})) {
    throw Error(Code::kUnavailable, "could not record that rows of the far future were dropped");
  }
}

// The log and the checkpoints still hold rows that have expired, and only the window keeps a
// recovery from bringing them back. So a save first rids the catalog of them. Then a checkpoint of
// the times before the window, which has no cells, tells a recovery that the window is gone.
// Returns whether it is. This happens once for each change of retention, so versions may wait.
bool Rounds::open_window(Version latest) {
  if (!share_.window_start) return false;
  await_checkpoint();
  Share opened = share_;
  const tensor::Times expired{.last = ledger::key_before(*share_.window_start)};
  opened.window_start.reset();
  if (!write_checkpoints(attempt_, team_, share_, latest, false) ||
      !save_times(attempt_, team_, opened, latest, expired)) {
    return false;
  }
  if (team_.is_root()) spdlog::info("storing rows from before {} again", share_.window_start->low);
  if (hand_over_) hand_over_->note_dropped_cells();
  share_.window_start.reset();
  return true;
}

void Rounds::await_checkpoint() {
  env_.locked(
      [&] { attempt_.wait_until(kNever, [&] { return !checkpoint_ || checkpoint_->done(); }); });
}

}  // namespace tidecp::engine
