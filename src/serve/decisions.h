#pragma once

#include "findings/book/triage.h"
#include "serve/call.h"

namespace tidecp::serve {

// The change that a request's body asks for. Throws kInvalid.
findings::Decision decision_of(const Call& call);

// Throws kConflict if a decision that has been recorded had no effect, for want of room.
void insist_on_room(const findings::Triage& triage, const findings::Subject& subject,
                    const findings::Decision& decision);

}  // namespace tidecp::serve
