#pragma once

#include "engine/attempt/share.h"
#include "engine/attempt/tally.h"
#include "partition/forecast.h"

namespace tidecp::engine {

// Lets the root ask this node about the stripes that it wrote. Needs the lock; borrows the site.
void serve_forecasts(const Site& site);

// On the root, under the lock: asks the writers of the stripes after the share's up to `through`
// for their heavy sources. It is only advice, so a writer that is slow or has forgotten is left
// out.
partition::Forecast forecast(const Attempt& attempt, const Share& share,
                             ledger::StripeNumber through, std::span<const Tally> tallies) LOCKED;

}  // namespace tidecp::engine
