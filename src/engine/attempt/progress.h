#pragma once

#include <map>

#include "cp/search/verify.h"
#include "engine/attempt/pace_memory.h"
#include "engine/attempt/rebuilt.h"
#include "partition/evenness.h"

namespace tidecp::engine {

// A request, waiting at the root, to refit the latest version's cells.
struct Verifying {
  uint64_t seed = 0;
  Version version = 0;  // Set once it has started.
  double reported_fit = 0;
  cp::VerifyProgress progress;
  std::optional<cp::Verification> result;
  bool lacks_room = false;
};

// What a worker keeps from one attempt to the next. Use it under the node's lock.
struct Progress {
  // Its shares of the newest versions that it has staged, the last perhaps unpublished.
  std::map<std::pair<Version, ledger::AttemptNumber>, std::shared_ptr<const Share>> staged;
  std::shared_ptr<const Rebuilt> rebuilt;  // From a recovery until its first version.
  std::shared_ptr<Verifying> verifying;

  // Where its rounds have got to, which under a backlog is far ahead of any version.
  ledger::StripeNumber stored_through = 0;
  uint64_t stored_cells = 0;
  uint64_t stored_bytes = 0;  // Of its cells, labels and rows.
  size_t stored_labels = 0;
  size_t dead_labels = 0;  // Stored ones that the first refresh after an upgrade will shed.
  std::optional<uint64_t> most_rows;  // That it will own after a load's refresh.

  std::pair<ledger::AttemptNumber, PaceMemory> pace;  // Of the last step that it has heard.
  std::optional<Time> surveyed_at;  // The end of the last full survey, or else its first attempt.

  bool recovering = false;
  bool gate_closed = false;
  bool awaits_search =
      false;  // Its model is inherited. The figures above are then of a whole share.
  std::optional<Time> refreshing_since;
  bool refresh_presses = false;  // The gate or the window will soon need that refresh.

  uint64_t entries_applied = 0;
  uint64_t entries_routed = 0;  // To their tiles, from the stripes that it wrote.
  uint64_t rounds = 0;
  uint64_t refreshes = 0;
  uint64_t checkpoints = 0;
  uint64_t moved_bytes = 0;
  partition::Evenness evenness;  // Of the rounds in which this node was the root.
  Duration round_time{};
  Duration busy_time{};  // The part of round_time that was not spent waiting for others.
  Duration refresh_time{};
};

}  // namespace tidecp::engine
