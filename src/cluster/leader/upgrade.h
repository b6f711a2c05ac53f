#pragma once

// Which release computes while the members are of two (cluster/ledger/releases.h).

#include "cluster/leader/choice.h"
#include "cluster/leader/roll.h"

namespace tidecp::leader {

// The release that should compute while all members are up, by the ledger alone. It is the newer
// once half of the members run it, if those have the memory for the tensor.
uint32_t due_release(const ledger::State& state);

// As choose_workers(), but they are all of one release. That is the due one, unless only the other
// can hold the tensor on nodes that are not stopping. The workers may then be fewer than a
// majority, since the candidates that stand by store stripes too.
Choice choose_of_one_release(std::span<const Candidate> candidates, const ledger::State& state,
                             const Reports& reports);

// A node counts on the workers, and on the members that have booted since the attempt began: it
// writes its stripes to those, and stops gently if they are a majority. So
// the leader *enlists* a standby by recording its boot again. These are the ones that
// it has yet to enlist.
std::vector<NodeId> standbys_to_enlist(const Roll& roll);

// Whether a stopping worker would count on enlisted standbys to take its tiles, which would then
// overfill the other workers. A new attempt ends that, and the worker stops without a hand-over.
bool must_dismiss_standbys(const Roll& roll);

}  // namespace tidecp::leader
