#pragma once

#include "flows/batch.h"
#include "serve/call.h"
#include "serve/services.h"

namespace tidecp::serve {

// If the call has the argument `site`, makes the batch's private addresses the hosts of that site.
// Throws kInvalid, kConflict or kUnavailable.
//
// For a resend with hashed hosts, it returns the entries as a release before 0.8.0 stored them.
std::optional<tensor::Entries> place_at_site(const Services& services, const Call& call,
                                             const ledger::BatchId& id,
                                             const std::optional<ledger::CursorMove>& move,
                                             tensor::Entries& entries);

// The same for a batch whose body gives each entry a site.
void place_at_sites(const Services& services, const Call& call, const ledger::BatchId& id,
                    const std::optional<ledger::CursorMove>& move, const flows::BatchSites& sites,
                    tensor::Entries& entries);

}  // namespace tidecp::serve
