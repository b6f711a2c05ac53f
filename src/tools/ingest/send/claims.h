#pragma once

// Two runs that meet one new log must agree on its number in its family. They would not if
// retention deleted a sibling between their look-ups. So a log that has siblings first claims a
// number with an empty batch, looks again, and voids all other claims. Number 0 is for a family
// with no log, and needs no claim. See journal/bugs/racing_runs_store_a_log_twice.md.

#include "tools/ingest/send/destination.h"

namespace tidecp::ingest {

bool is_claim(const Slot& slot);

// Whether it is a claim or a voided one, and so no log's cursor.
bool is_vacant(const Slot& slot);

// What Slot::siblings has for a log.
uint64_t sibling_of(const Slot& slot);

// Returns the slot for the first batch of a log that begins at `time`. Throws kConflict if the
// family has to be looked up again.
Slot claim(Destination& destination, const Slot& free, uint64_t time);

}  // namespace tidecp::ingest
