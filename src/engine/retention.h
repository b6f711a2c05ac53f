#pragma once

#include <map>

#include "engine/share.h"
#include "engine/site.h"

namespace tidecp::engine {

// The first time label of a window of `bins` bins that ends at the newest bin with real traffic.
// A bin that lies ahead of the wall clock, or has only a few stray cells, never ends the window.
std::optional<Key> choose_window(const std::map<Key, int64_t>& nonzeros_by_time, uint64_t bins,
                                 const flows::Schema& schema, int64_t wall_seconds);

// Collective. Moves the window forward if the data has moved on, and returns whether it did.
bool move_window(const Attempt& attempt, Team& team, uint64_t bins, Share& share);

// When the root has the workers see whether the window should move. Use it under the node's lock.
class WindowSchedule {
 public:
  explicit WindowSchedule(const Attempt& attempt) : attempt_(attempt) {}

  // The bins to retain, if it is time for move_window(), which must then be called.
  std::optional<uint64_t> take_check();

  void note_time(Key time) { newest_time_ = std::max(newest_time_, time); }

 private:
  const Attempt& attempt_;
  Time next_;
  uint64_t checked_bins_ = 0;
  Key newest_time_;  // Among the entries since the last check.
};

}  // namespace tidecp::engine
