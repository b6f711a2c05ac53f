#pragma once

#include "cp/model.h"
#include "engine/site.h"

namespace tidecp::engine {

// When the root starts a refresh, and how it brings one up to date. Use it under the node's lock.
// What a take_ method calls for must be done.
class RefreshSchedule {
 public:
  explicit RefreshSchedule(const Attempt& attempt) : attempt_(attempt) {}

  // The seed of a refresh, if one should start now.
  std::optional<uint64_t> take_start(const cp::Summary& summary);

  // Whether a refresh's new model should replay what it missed in the background.
  bool take_replay();

  void note_entries(uint64_t entries) { entries_ += entries; }

 private:
  const Attempt& attempt_;
  uint64_t entries_ = 0;      // Since the last refresh was started.
  uint64_t replayed_ = 0;     // Of those, by that refresh in the background,
  uint64_t last_replay_ = 0;  // and by its last replay alone.
};

}  // namespace tidecp::engine
