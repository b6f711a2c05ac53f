#pragma once

#include <memory>

#include "cluster/ledger/version.h"
#include "cp/model.h"
#include "engine/attempt/old_periods.h"
#include "engine/attempt/site.h"
#include "tensor/store/cell_store.h"

namespace tidecp::engine {

// The changes of many rounds, oldest first. A copy is cheap.
class ChangeList {
 public:
  void push(tensor::Cells changes);
  void append(const ChangeList& later);
  tensor::Cells sum(const ledger::Settings& settings) const;

 private:
  std::vector<std::shared_ptr<const tensor::Cells>> parts_;
};

// One worker's part of the tensor and the model. A copy is a cheap snapshot, which is all that a
// rollback, a refresh or a checkpoint needs.
struct Share {
  Share(const ledger::Settings& settings, Atom atom);

  tensor::Times window() const { return {.first = window_start.value_or(Key())}; }
  std::optional<Remembered> remembered() const {
    if (has_old_summary) return std::nullopt;
    return Remembered{model.summary, cp::Legacy::of(model), checked_through};
  }

  Shared<partition::Placement> placement;
  tensor::CellStore store;  // The tiles that `placement` gives this worker.
  // Set on all workers after a recovery, while any reads some of its files from other nodes.
  // The stores may then even lack old periods, so nothing may take them for the tensor.
  bool lacks_files = false;
  OldPeriods old_periods;
  cp::Model model;
  bool has_old_summary = false;  // It was kept before its round's end, so only the rows are new.
  ledger::StripeNumber through = 0;  // The store holds the batches of all stripes up to this one,
  std::optional<Key> window_start;   // less the cells before this time.
  // The changes that the model's watch has yet to see. They are of the stripes after the second.
  ChangeList unchecked;
  ledger::StripeNumber checked_through = 0;
};

// The ranges of `node`'s tiles, ascending.
std::vector<Range> ranges_of(const partition::Placement& placement, NodeId node);

}  // namespace tidecp::engine
