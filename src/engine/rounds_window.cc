// The steps that change which times the share holds.

#include <spdlog/spdlog.h>

#include "engine/checkpoint.h"
#include "engine/retention.h"
#include "engine/rounds.h"

namespace tidecp::engine {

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
