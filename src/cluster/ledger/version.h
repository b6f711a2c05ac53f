#pragma once

#include <memory>

#include "base/shared.h"
#include "cluster/ledger/records.h"
#include "versions/location.h"

namespace tidecp::ledger {

struct Retired {
  uint64_t id = 0;
  Version born = 0;
  Version retired = 0;  // The first version without it.
};

// A published version, as every node knows it.
struct Published {
  Version version = 0;
  AttemptNumber attempt = 0;
  uint64_t index = 0;  // Of the record that published it.
  StripeNumber through = 0;
  uint64_t batches = 0;  // How many it covers.
  Shared<partition::Placement> placement;
  Shared<std::vector<NodeId>> workers;
  Figures figures;
  std::vector<Version> born;             // For each column.
  Shared<std::vector<Retired>> retired;  // The most recent few hundred, oldest first.

  versions::Location location() const {
    return {version, attempt, placement.pointer(), workers.pointer()};
  }
};

}  // namespace tidecp::ledger
