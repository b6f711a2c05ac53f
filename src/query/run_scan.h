#pragma once

#include "query/collector.h"
#include "tensor/cells/condition.h"
#include "tensor/store/cell_store.h"

namespace tidecp::query {

// A query's pass over the cells that a store has in memory. They are sorted by source and have no
// other index, so it decodes the column that rules out most, and the rest only for a match. It
// borrows its arguments.
class RunScan {
 public:
  RunScan(const tensor::CellStore& store, const Sink& sink)
      : store_(store),
        sink_(sink),
        labels_(store.labels()),
        times_(sink.query.times_within(store.modes())) {}

  void add(const tensor::Slab& slab);
  void read(Effort& effort);

 private:
  struct Step {
    const tensor::Run* run;
    size_t first_block;
    size_t end_block;
  };

  tensor::LabelSet labels_in(int mode, const flows::KeyRanges& wanted) const;
  std::vector<Step> plan(size_t step_blocks);
  void read(const Step& step, int slot) const;

  const tensor::CellStore& store_;
  const Sink& sink_;
  const std::vector<tensor::Labels> labels_;
  const flows::KeyRanges times_;
  std::vector<const tensor::Run*> runs_;
  std::vector<tensor::Condition> conditions_;  // The strictest first.
  const tensor::Condition* sources_ = nullptr;
  Collector::Unsure unsure_;
};

}  // namespace tidecp::query
