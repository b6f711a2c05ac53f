#pragma once

// A survey counts scans and beacons in the cells of one version, where they are stored. It keeps
// nothing from one time to the next, so moves, recoveries, late rows and expiry cannot spoil a
// count.

#include <optional>

#include "base/team.h"
#include "findings/crowds.h"
#include "findings/finding.h"
#include "tensor/cell_store.h"

namespace tidecp::findings {

struct Surveyed {
  std::vector<Finding> findings;  // Only on the root.
  // After a quick survey, the sources that it counted, ascending. It says nothing of any others.
  std::optional<std::vector<Key>> sources;
  std::vector<Key> too_large;  // On every member: the sources that it gave up on.
};

// Collective. Reads every cell once.
Surveyed full_survey(Team& team, const tensor::CellStore& store, uint64_t bin_seconds);

// Collective. Counts the scans of the sources that any member suspects. It updates `crowds`.
Surveyed quick_survey(Team& team, const tensor::CellStore& store, std::vector<Key> suspects,
                      Crowds& crowds);

}  // namespace tidecp::findings
