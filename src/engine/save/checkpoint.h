#pragma once

// Writing checkpoints to the coded store.

#include "engine/attempt/share.h"
#include "engine/attempt/site.h"

namespace tidecp::engine {

// Which cells outside a worker's own file count towards sealing their period again.
enum class Scatter : uint8_t {
  kAll,
  kInMemory,  // Nodes are away. Their files will be in the right place once they are back.
  kNone,      // Tiles are moving in bulk, so new files would be scattered at once.
};

// What a save includes beside the cells that have changed.
struct SaveScope {
  bool with_model = false;
  bool with_files = false;  // It seals quiet periods.
  bool is_quiet = false;    // No batches come, so all periods are quiet.
  Scatter scatter = Scatter::kAll;
};

enum class SaveOutcome : uint8_t {
  kFailed,
  kFailedToSeal,
  kComplete,
  kMoreToSeal,   // It is complete, but there was more to seal than one save should.
  kAwaitsQuiet,  // It is complete, but an old period was too busy to be sealed.
};

constexpr bool is_recorded(SaveOutcome outcome) { return outcome >= SaveOutcome::kComplete; }

// Collective. Saves the share of a published version as plan_save() says, and has the root record
// each checkpoint. Every member gets the same outcome.
SaveOutcome save(const Attempt& attempt, Team& team, Share share, Version version, SaveScope scope);

// Collective. The same for one checkpoint of these times alone. `version` may be one that is to
// come. Returns whether it was recorded.
bool save_times(const Attempt& attempt, Team& team, const Share& share, Version version,
                tensor::Times times);

// SavedFiles::swap_in() with the catalog's checkpoints, unless those are ahead of the share. It
// takes too long for the rounds' thread.
bool swap_in_files(const Attempt& attempt, Share& share);

}  // namespace tidecp::engine
