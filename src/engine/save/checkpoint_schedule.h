#pragma once

// When the tensor is saved, and how fast.

#include "engine/save/checkpoint.h"

namespace tidecp::engine {

// How far the newest large bin is, as one worker's cells show.
enum class BinStage : uint8_t {
  kFilling,
  kClosing,  // It nearly has the cells of the bin before it.
  kClosed,   // A bin has gone quiet, and a save could seal it.
};

struct SaveOccasion {
  ledger::StripeNumber through = 0;  // Of the share that would be saved.
  // An idle cluster also saves a short log, and its model. If every node then restarts, none needs
  // a refresh.
  bool idle = false;
  std::optional<double> load_growth;         // In a load, foreseen_growth().
  std::optional<SaveOutcome> last_save;      // Of this attempt.
  bool is_quiet = false;                     // No batch has come for a while, which `idle` implies.
  Duration since_save{};                     // Or since the attempt began.
  const tensor::CellStore* store = nullptr;  // The root's cells, which stand for those of all.
  bool is_filling_a_host = false;
  double nonzeros = 0;         // Of all workers. The root's share may be half of an even one.
  bool is_cells_only = false;  // The rounds are, and so the disks keep no deliveries.
};

// Only a bin from `open` on can count as closed, and only if it has `least_cells`.
BinStage bin_stage(const tensor::CellStore& store, Key open, double least_cells);

// How long the log may grow before the disks hold too much for so many `nonzeros`. There is no
// bound if the checkpoints alone take more than that, as those of fractional counts do.
std::optional<double> log_room_bytes(const ledger::State& state, double nonzeros,
                                     bool is_cells_only = false);

// How long the log of a stream may grow.
double usual_log_bytes(const ledger::Catalog& catalog, size_t workers);

// Whether a bin has closed, or the log has grown long or is damaged, unsafe or wasteful. Needs the
// lock.
bool checkpoint_is_due(const Attempt& attempt, const SaveOccasion& occasion);

// By what factor the tensor will grow until its window is full, if the later bins are like its
// largest. The disks were sized for that, so a load may use their room for a longer log.
double foreseen_growth(const std::map<Key, int64_t>& nonzeros_by_time, uint64_t retained_bins);

// What a save that is due should include. Needs the lock.
SaveScope scope_of_save(const Attempt& attempt, const SaveOccasion& occasion);

// Paces a checkpoint, behind which every hop of a round would queue. It waits for the next
// admission and returns the bytes that this worker may then send, so all send together, once a
// version. There is no wait and no limit without a stream, or if the checkpoint is urgent.
double await_checkpoint_wave(const Attempt& attempt);

// Whether a backlog has made the log so long that disks for so many `nonzeros` need a checkpoint
// before more batches. While rounds are of cells only, they have so many entries admitted `ahead`.
bool log_outruns_checkpoints(const ledger::State& state, double nonzeros, uint64_t version_entries,
                             std::optional<uint64_t> ahead = {});

}  // namespace tidecp::engine
