#pragma once

#include "engine/attempt/site.h"
#include "findings/compare.h"

namespace tidecp::engine {

// The known-good entries that have not ended, by this node's clock. It needs the node's lock.
std::vector<findings::KnownGood::Rule> known_good(const Attempt& attempt);

// Puts a survey's result into the ledger, if that changes anything. The root calls it without the
// lock. It fills in what the ledger knows of the circumstances.
void record_findings(const Attempt& attempt, findings::Surveyed surveyed,
                     findings::Circumstances now);

}  // namespace tidecp::engine
