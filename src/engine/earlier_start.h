#pragma once

#include "engine/attempt/site.h"

namespace tidecp::engine {

struct EarlierStart {
  ledger::Published version;
  ModelLog::Entry logged;  // Without its rows. Empty unless this member was one of its workers.
};

// Collective, under the node's lock. A loss of power takes the last entries of the model logs. This
// finds the newest version before `latest` that all of its workers still have there, and gives the
// holder their rows. Rounds can then redo the rest, where otherwise a full refresh would.
//
// Returns nothing if some member `has_share` of the latest version, or if none of its rows are
// lost, or if no earlier version will do.
std::optional<EarlierStart> find_earlier_start(const Attempt& attempt, Team& team,
                                               const ledger::Published& latest,
                                               bool has_share) LOCKED;

}  // namespace tidecp::engine
