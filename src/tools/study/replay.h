#pragma once

#include <set>
#include <vector>

#include "cp/search/check.h"
#include "cp/search/refresh.h"
#include "cp/search/verify.h"
#include "cp/update/waiting.h"
#include "sealed/test_files.h"
#include "tensor/store/cell_store.h"
#include "tools/study/row_accuracy.h"
#include "tools/study/thread_team.h"

namespace tidecp::study {

struct Setup {
  cp::Settings settings;
  tensor::Values values = tensor::Values::kLog1p;
  size_t members = 1;
  // A refresh ends after this many more rounds, and after as many more entries as would arrive
  // during its CPU time. It ends at once if the gate closes, unless it is a full one and a check
  // opens the gate. A flush lags by as many rounds.
  int lag_rounds = 2;
  double entries_per_refresh_second = 0;
  uint64_t seed = 1;
  size_t retained_bins = 0;   // The newest time bins are kept, or with 0 all of them.
  uint64_t preload = 0;       // So many entries come first, as a backlog. Their cost is left out.
  int preload_refreshes = 1;  // Each comes once the backlog has doubled.
  bool seals = false;         // Closed time bins go into files, whose reads are counted.
  bool measure_all = false;   // Compare every version's reported fit with the exact one.
  bool measure_rows = false;  // At each check, compare the rows with least-squares ones.
};

struct Cost {
  uint64_t calls = 0;
  double cpu_seconds = 0;
  Traffic traffic;
};

struct Costs {
  Cost store, rounds, flushes, probes, looks, expiries, sweeps, catch_ups;
  uint64_t entries = 0;
  uint64_t waits = 0;  // Batches whose version had to wait for the gate.
};

// Streams batches through rounds, the gate and refreshes in the order that a cluster would, with no
// log, network or clock. The team is threads of this process. Not thread-safe.
class Replay {
 public:
  struct SealedBin {
    std::shared_ptr<sealed::MemoryFile> file;
    uint64_t page_bytes;
  };
  struct Member {
    tensor::CellStore store;
    cp::Model model;
    std::vector<tensor::Cells> recent;  // Changes since the last frozen version.
    size_t checked = 0;                 // Of those, how many a check has seen,
    tensor::Cells settling;             // and the changes before, unless it has seen them.
    std::optional<cp::Refreshed> refreshed;
    std::optional<cp::Flushed> flushed;
    std::vector<SealedBin> files;
  };

  explicit Replay(const Setup& setup);

  // Afterwards the model is one that a cluster would publish.
  void ingest(const tensor::Entries& batch);

  // The steps of ingest(), whatever the gate says.
  void round(const tensor::Entries& batch);
  void load(const tensor::Entries& batch);  // The same, but it leaves the model to a refresh.
  void start_flush();
  void catch_up_flush();
  void finish_flush();
  void start_refresh();  // It begins with a check, and is a full one only if that calls for it.
  void check();
  void finish_refresh();

  // Puts each time bin but the newest into a file of its own, in memory.
  void seal();
  double passes_over_files() const;  // How many times their cells have been read since, on average.

  // Moves cells and rows. A refresh may be under way.
  void place(const partition::Placement& placement);

  cp::Verification verify(cp::VerifyEffort effort);
  double exact_fit();
  RowAccuracy row_accuracy(int mode);

  const cp::Summary& summary() const { return members_[0].model.summary; }
  factors::Rows rows() const;  // Of all members.
  std::vector<Member>& members() { return members_; }
  const Costs& costs() const { return costs_; }
  void forget_costs() { costs_ = {}; }

 private:
  Cost run(absl::FunctionRef<void(cp::Context, Member&)> step);
  void store(const tensor::Entries& batch);
  bool must_expire() const {
    return setup_.retained_bins > 0 && bins_.size() > setup_.retained_bins;
  }
  tensor::Cells take_unchecked(Member& member) const;
  tensor::Cells recent(const Member& member) const;
  std::vector<tensor::Entries> deal(const tensor::Entries& entries) const;

  Setup setup_;
  partition::Placement placement_;
  std::vector<Member> members_;
  Costs costs_;
  std::set<Key> bins_;  // From the start of the window on.
  Key window_start_;
  Key first_unsealed_;
  bool refreshing_ = false;
  uint64_t flush_round_ = 0;
  uint64_t due_round_ = 0;
  uint64_t due_entries_ = 0;
};

}  // namespace tidecp::study
