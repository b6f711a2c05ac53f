#pragma once

#include "engine/attempt/rebuilt.h"
#include "engine/attempt/site.h"

namespace tidecp::engine {

// What a member still has of the latest version as an attempt begins.
struct Remains {
  std::optional<Share> share;
  // If it has no share, its model log may have these two.
  std::optional<Remembered> remembered;
  Bytes old_periods;
  std::optional<Rebuilt> rebuilt;  // By an earlier attempt that published nothing.
};

// Collective, and the first thing that an attempt does. Returns this member's share of `latest`,
// which is unset before the first version. It calls `keep`, from any task, as it gets further.
//
// Survivors keep their tiles. The tiles of all others are spread over the team and rebuilt from the
// checkpoints and the log. Their sealed cells stay in files, most of which are opened later.
// Their rows come from either node that held them, or from their fragments. If those are lost too,
// and that version's model was not saved, the model is only a warm start, and the gate stays closed
// until a refresh has solved it again.
Share recover(const Attempt& attempt, Team& team, const std::optional<ledger::Published>& latest,
              Remains remains, absl::FunctionRef<void(Rebuilt)> keep);

}  // namespace tidecp::engine
