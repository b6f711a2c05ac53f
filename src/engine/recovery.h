#pragma once

#include "engine/share.h"
#include "engine/site.h"

namespace tidecp::engine {

// Collective, and the first thing that an attempt does. Returns this member's share of `latest`,
// which is unset before the first version. `kept` is the share that it had then, if it still does.
//
// Survivors keep their tiles. The tiles of all others are spread over the team and rebuilt from the
// checkpoints and the log. Their rows come from the second copy. If that is gone too, and that
// version's model was not saved, the model is only a warm start, and the gate stays closed until a
// refresh has solved it again.
Share recover(const Attempt& attempt, Team& team, const std::optional<ledger::Published>& latest,
              std::optional<Share> kept);

// Whether the cells that were `found` can be the published ones, as far as that can be told for
// counts of these kinds. It looks at their number, their digest and their energy.
bool have_same_cells(const ledger::Figures& published, const ledger::Figures& found,
                     const ledger::Settings& settings, ledger::CountKinds counts);

}  // namespace tidecp::engine
