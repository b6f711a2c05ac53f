#pragma once

#include "base/memory_budget.h"
#include "cp/model.h"
#include "engine/files/policy.h"
#include "partition/planner.h"

namespace tidecp::engine {

struct Options {
  partition::Strategy strategy = partition::Strategy::kMaxMinFit;
  size_t first_tiles_per_node = 32;
  uint64_t round_entries = 250'000;        // The most that one round should bring each worker.
  uint64_t rebalance_cells = 2'000'000;    // The most that a worker splits, or moves, in one step.
  uint64_t least_log_bytes = 32ULL << 20;  // A shorter log is never worth a checkpoint.
  uint64_t least_checkpoint_bytes = 2ULL << 20;  // From each worker, unless it has less in all.
  uint64_t pin_bundle_bytes = 8ULL << 20;  // A reader of one pinned share reads its whole bundle.
  double refresh_effort = 1;
  MemoryBudget budget;   // The most that work gets, however much memory is free.
  int refresh_rest = 8;  // Under a backlog, rounds get up to this many times as long as refreshes.
  FilePolicy files;
  const cp::UpdatePolicy* update = &cp::kUpdatePolicy;
  const cp::SearchPolicy* search = &cp::kSearchPolicy;
};

}  // namespace tidecp::engine
