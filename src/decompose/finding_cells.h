#pragma once

#include "findings/packed.h"
#include "query/policy.h"
#include "query/query.h"

namespace tidecp::decompose {

// A finding's cells are those at its sources, destinations and ports, from its first bin to its
// last.
struct FindingCells {
  std::vector<query::Box> boxes;
  std::vector<uint64_t> ids;       // One for each box.
  std::vector<uint64_t> left_out;  // The findings that there was no room for, the best first.
};

// Takes the findings that were seen in those times, the best first, while the policy has room.
FindingCells cells_of(std::vector<const findings::Packed*> findings, tensor::Times times,
                      const query::Policy& policy);

}  // namespace tidecp::decompose
