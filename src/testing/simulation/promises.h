#pragma once

// One checker for each promise. Each throws Violation. They judge a finished history, in which
// every batch that a version covers has been sent until it was acknowledged.

#include "testing/simulation/history.h"

namespace tidecp::simulation {

// Every version published after an acknowledgement covers the batch.
void check_acknowledged_means_included(const History& history);

// A version's cells are those of the batches that it names, each once, and versions only advance.
void check_exact_coverage(const History& history);

// A version is the same bytes wherever and whenever it is read, and it stays for as long as
// promised unless two nodes stop. `stops` has the times at which any did.
void check_identical_factors(const History& history);
void check_versions_stay(const History& history, std::span<const Time> stops, bool has_copies);

// A refusal has no effect and never answers an admitted batch. Staleness is never understated.
void check_backpressure(const History& history);

// An id names one event for ever and on every node, no event that was served goes missing, and the
// events add up to each version's findings.
void check_events(const History& history);

// A version's history has exactly the rows of its batches from its `history_start` to its window.
void check_archives(const History& history);

// The cells that `version` should model.
CellCounts expected_cells(const History& history, const Document& version);

}  // namespace tidecp::simulation
