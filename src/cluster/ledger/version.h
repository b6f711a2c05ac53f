#pragma once

#include <memory>

#include "base/key.h"
#include "base/shared.h"
#include "cluster/ledger/book.h"
#include "partition/placement.h"
#include "versions/location.h"

namespace tidecp::ledger {

struct Column {
  uint32_t place = 0;  // In the stored rows, where some columns may be unused.
  uint64_t id = 0;
  double weight = 0;
  std::vector<float> scales;  // By mode: what gives the stored column a norm of 1.
};

// What a version says about its model.
struct Figures {
  std::vector<Column> columns;
  uint64_t next_component_id = 1;
  uint64_t nonzeros = 0;
  uint64_t cell_digest = 0;
  double fit = 0;
  bool fit_is_exact = false;
  std::optional<Key> window_start;     // The first time that is modelled.
  double energy = 0;                   // The sum of the squares of the cells' values.
  wire::Added<bool> was_staged_early;  // The workers logged their rows before they knew the fit.
};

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
  std::optional<Key> history_start;      // Set if the times from here to its window are stored.
  std::optional<Key> complete_from;      // The latest stored_start() of any version up to this.
  bool is_of_level6 = true;              // Only 0.7.0 reads this.

  // The first time that is stored, unless all are.
  std::optional<Key> stored_start() const {
    if (history_start == Key()) return std::nullopt;
    return history_start ? history_start : figures.window_start;
  }
  Shared<std::vector<NodeId>> backups;  // Of the workers. See versions::Location.

  versions::Location location() const {
    return {version, attempt, placement.pointer(), workers.pointer(), backups.pointer()};
  }
};

}  // namespace tidecp::ledger
