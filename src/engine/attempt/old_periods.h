#pragma once

#include "engine/attempt/cell_totals.h"

namespace tidecp::engine {

// What a worker knows of the sealed times, so that a recovery can leave most of them for later.
// A round needs only the cells whose times its entries name. journal/failover.md has the reasons.
//
// A period is *cold* if no worker has lately had an entry for it. Its totals then still hold, so
// the other cells can be checked without it. An heir *defers* its lost ranges of the cold periods.
// No entry since the checkpoints lies in a deferred region, so those are the whole truth there.
class OldPeriods {
 public:
  struct Needed {
    std::vector<ledger::Region> regions;  // The store must get these now.
    std::vector<tensor::Times> busy;      // The log's late rows name most pages of these.
  };

  // Collective. Counts the cells of these times, which ascend. No member defers any.
  void count(Team& team, std::span<const tensor::Times> times, const tensor::CellStore& store,
             ledger::StripeNumber through);

  // Collective. Defers the `adopted` ranges of the periods in the window that have had no entries
  // after the stripe `since`.
  Needed defer_cold(Team& team, const ledger::Region& adopted, ledger::StripeNumber since);

  // So many of the newest cold periods are cold no longer. Returns what the store must get for
  // that. All members must do the same.
  std::vector<ledger::Region> warm_newest(size_t count);

  // Collective, once the store has all that is not deferred. On the root, returns what the team's
  // cells come to, with the cold periods as they were counted.
  CellTotals total(Team& team, const tensor::CellStore& store);

  // Returns the deferred regions that the store must get before it can take these entries.
  std::vector<ledger::Region> note_entries(std::span<const tensor::PackedEntries> entries,
                                           ledger::StripeNumber through);

  // The counts, and when this worker last changed each period, for recall() after a restart.
  Bytes remember() const;
  void recall(BytesView remembered);

  // Forgets what it has deferred outside these tiles.
  void keep_within(std::span<const Range> tiles);

  std::vector<ledger::Region> deferred() const;  // They ascend in time.
  bool defers_any() const { return !deferred().empty(); }

  // Gives the store the cells of a region that was deferred, unless it has them already.
  void join(tensor::Times times, const tensor::CellStore& cells, tensor::CellStore& store);

  // The sum of these over the team is what all deferred cells come to.
  const CellTotals& deferred_totals() const { return deferred_totals_; }

  // Whether the team still relies on the totals of cold periods. It stops once all are joined.
  bool has_cold() const;
  void end_deferral();

  // No member defers anything from this time on.
  Key whole_from() const;

 private:
  struct Period {
    tensor::Times times;
    CellTotals totals;     // Over the team.
    bool is_cold = false;  // As of the last recovery. The rest is this worker's own.
    ledger::StripeNumber changed_in = 0;
    uint64_t entries = 0;  // Since the count.
    std::vector<Range> deferred;
  };

  std::vector<ledger::Region> learn_from_others(Team& team);

  std::vector<Period> periods_;
  ledger::StripeNumber counted_through_ = 0;
  CellTotals deferred_totals_;
};

}  // namespace tidecp::engine
