#pragma once

// A round needs only the cells of the time bins that its entries name. So a worker that adopts lost
// tiles reads each period from the checkpoints when an entry first names it, and the others behind
// the rounds. Until then they are its *arrears*. See journal/arrears.md.

#include "base/shared.h"
#include "base/team.h"
#include "cluster/ledger/catalog.h"
#include "engine/attempt/site.h"
#include "tensor/cell_store.h"

namespace tidecp::engine {

// What a version says of its cells. Each figure is a sum over them.
struct CellTotals {
  int64_t nonzeros = 0;
  uint64_t digest = 0;
  double energy = 0;

  static CellTotals of(const tensor::CellStore& store);
  CellTotals operator+(const CellTotals& other) const;
  CellTotals operator-(const CellTotals& other) const;
};

// Whether the cells that were `found` can be the published ones, as far as that can be told for
// counts of these kinds.
bool have_same_cells(const CellTotals& published, const CellTotals& found,
                     const ledger::Settings& settings, ledger::CountKinds counts);

// Whether a sum of whole counts, each far within the precision of a double, may have outgrown it in
// one of these cells.
bool may_have_rounded(const tensor::CellStore& store, ledger::CountKinds counts);

// One worker's part. A value. No entry since the checkpoints lies in an absent region, so they have
// all its cells. While any worker has arrears, the store's tiles must stay as they are, and nothing
// but a round may take its cells for the tensor's.
class Arrears {
 public:
  // The cells of one absent region, in a store of their own.
  struct Payment {
    ledger::Region region;
    tensor::CellStore cells;
  };

  // Reads what the checkpoints hold of a region into a store.
  using Restore = void (*)(const Attempt&, std::span<const ledger::Saved>, const ledger::Region&,
                           tensor::CellStore&);

  // Adds all that is saved of `ranges`, which are tiles of the store, from `window_start` on.
  void incur(Shared<std::vector<ledger::Saved>> checkpoints, Restore restore,
             std::span<const Range> ranges, std::optional<Key> window_start);

  // Notes what the absent cells should come to, so that each region is checked as it is read. Those
  // of which `saved_totals` knows nothing are read at once.
  using SavedTotals = absl::FunctionRef<std::optional<CellTotals>(Range, tensor::Times)>;
  void expect(const Attempt& attempt, SavedTotals saved_totals, tensor::CellStore& store);

  // Call it once the store, with what is absent, should hold this worker's part of `published`.
  void open_account(const CellTotals& published, const tensor::CellStore& store);

  // Collective, after expect() and open_account(). Unless what was read and what is expected add up
  // to the published cells, it reads the rest at once, and leaves the verdict to audit().
  void check_expected(const Attempt& attempt, Team& team, tensor::CellStore& store);

  bool empty() const { return absent_.empty(); }
  bool meets(Range range) const;

  // These read from the checkpoints into the store. Call the first before applying the entries.
  void pay_for(const Attempt& attempt, std::span<const tensor::Entries> entries,
               tensor::CellStore& store);
  void pay_all(const Attempt& attempt, tensor::CellStore& store);

  // Reads some absent regions, and changes nothing. accept() ignores those that were read since.
  std::vector<Payment> read_some(const Attempt& attempt, const tensor::CellStore& store) const;
  void accept(std::span<const Payment> payments, tensor::CellStore& store);

  // What to add to the store's totals, so that their sum over the team is the whole tensor's.
  CellTotals correction(bool is_root) const;

  // Collective. Returns whether no worker has anything left to read. Then it throws kCorrupt if all
  // that was read differs from the published cells.
  bool audit(const Attempt& attempt, Team& team, const tensor::CellStore& store) const;

 private:
  const CellTotals* expected_of(const ledger::Region& region) const;
  std::vector<Payment> read(const Attempt& attempt, std::span<const ledger::Region> regions,
                            const tensor::CellStore& store, Priority priority) const;

  Shared<std::vector<ledger::Saved>> checkpoints_;
  Restore restore_ = nullptr;
  std::vector<ledger::Region> absent_;
  std::vector<std::pair<ledger::Region, CellTotals>> expected_;  // Of absent regions.
  CellTotals published_;  // Of the version that the attempt began from, on all workers.
  CellTotals found_;      // Of that version, on this worker so far.
};

}  // namespace tidecp::engine
