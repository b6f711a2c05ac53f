#pragma once

#include <atomic>

#include "cluster/leader/report.h"
#include "engine/worker.h"
#include "intake/intake.h"
#include "node/page_keeper.h"

namespace tidecp::node {

// Keeps this node within its memory limit, as intake/memory_plan.h describes: it prices its share,
// tells its intake how much may be accepted, and gives its work the budgets. Use it under the
// node's lock. It borrows all that it is given.
class MemoryWatch {
 public:
  MemoryWatch(const engine::Site& site, engine::Worker& worker, intake::Intake& intake,
              const Options& options);

  void start();

  // Looks at the node, and fills in what its report says of memory. Call it a few times a second.
  void describe(leader::Report& report);

  // The room for its share, or 0 if it has no limit.
  uint64_t room_bytes() const;

  // The limit at which it would be just full.
  uint64_t needed_bytes() const { return needed_bytes_; }

  double fullness() const { return fullness_; }           // See engine::Site.
  MemoryBudget budget() const;                            // It needs no lock.
  bool may_widen_by(const intake::Holdings& more) const;  // See engine::Site.

  // Makes the node count as busy, so that the allocator keeps freed pages for a while.
  void note_work();

 private:
  // The rows that it owned in some version, and the labels that it had then.
  struct RowCount {
    ledger::AttemptNumber attempt = 0;
    uint64_t rows = 0;
    uint64_t labels = 0;
  };

  bool has_limit() const { return options_.memory_limit_bytes > 0; }
  void count_rows_forever();
  void count_findings_forever();
  void keep_reserve_forever();
  void look();
  intake::Prices prices() const;
  std::optional<intake::Holdings> holdings() const;
  std::optional<double> shares_like_own() const;
  double usual_room() const;
  double cluster_room(double excess) const;
  double tensor_price(std::optional<double> shares) const;
  void allow(double free_bytes, double room, bool is_counted);

  const engine::Site& site_;
  const ledger::State& state_;
  engine::Worker& worker_;
  intake::Intake& intake_;
  const Options& options_;
  const intake::MemoryPlan plan_;
  PageKeeper pages_;
  RowCount counted_;
  std::atomic<double> price_ = 0;  // Of its share, when it last had a whole one.
  std::atomic<double> price_of_dense_rows_ = 0;
  std::atomic<double> price_of_ledger_ = 0;
  std::atomic<double> fullness_ = 0;
  double memory_fullness_ = 0;
  size_t finding_bytes_ = 0;
  uint64_t spill_room_bytes_ = 0;
  uint64_t needed_bytes_ = 0;
  uint64_t entries_applied_ = 0;  // At the last look.
  bool is_full_ = false;
};

}  // namespace tidecp::node
