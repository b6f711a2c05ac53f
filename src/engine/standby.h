#pragma once

// A second copy of every tile, in another worker's memory, that takes over if the owner is lost.

#include "engine/share.h"
#include "engine/site.h"

namespace tidecp::engine {

// Collective, after the placement may have changed. Each owner copies a few of its tiles that lack
// a standby.
void mirror(Team& team, Share& share);

// Collective. Brings the standbys from the share's stripe up to `through`.
void follow(const Attempt& attempt, Team& team, ledger::StripeNumber through, Share& share);

}  // namespace tidecp::engine
