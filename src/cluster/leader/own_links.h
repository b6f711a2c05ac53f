#pragma once

// What the leader concludes about cut and lossy links, its own among them.

#include "cluster/leader/choice.h"
#include "cluster/leader/roll.h"

namespace tidecp::leader {

// Whether this leader's links are worse than most, or it has no sound majority to choose while
// others reach a node that it does not.
bool is_held_back_by_own_links(const Roll& roll, const Choice& choice);

// Whether attempts keep failing for a node that is needed only because others seem to be away. The
// fault may then lie in this leader's own links. `stalled_for` is how long no version has appeared.
bool is_cornered(const Roll& roll, const Choice& choice, int fruitless_attempts,
                 Duration stalled_for);

}  // namespace tidecp::leader
