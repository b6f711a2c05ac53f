#pragma once

#include "engine/attempt/share.h"
#include "engine/attempt/site.h"
#include "engine/balance/rebalance.h"

namespace tidecp::engine {

// Collective, and the first thing that an attempt does. Returns this member's share of `latest`,
// which is unset before the first version. `kept` is the share that it had then, if it still does.
// If it has restarted since, it may have `remembered` that version's summary.
//
// Survivors keep their tiles. The tiles of all others are spread over the team and rebuilt from the
// checkpoints and the log. Their sealed cells stay in files, which are copied later.
// Their rows come from either node that held them, or from their fragments. If those are lost too,
// and that version's model was not saved, the model is only a warm start, and the gate stays closed
// until a refresh has solved it again.
Share recover(const Attempt& attempt, Team& team, const std::optional<ledger::Published>& latest,
              std::optional<Share> kept, const std::optional<Remembered>& remembered);

// Gives the tiles of all but the `survivors` to the workers, which ascend.
partition::Edits deal_lost(const partition::Placement& before,
                           const std::map<NodeId, TileLoads>& survivors,
                           std::span<const NodeId> workers, partition::Strategy strategy);

}  // namespace tidecp::engine
