#pragma once

// What a save writes. The time axis is divided into *periods*, each one large bin or some small
// ones. A period is saved whole only if it has changed much, or if its checkpoints are weak. What
// has changed in all the others goes into one *overlay*. So a sealed bin is written once.

#include <map>

#include "cluster/ledger/state.h"
#include "tensor/cell_store.h"

namespace tidecp::engine {

struct CheckpointPolicy {
  uint64_t most_periods = 64;  // Of equal size. Smaller neighbours are joined.
  uint64_t most_parts = 16;    // About this share of the tensor is on the disks twice at a time.
  uint64_t bytes_per_cell = 4;

  // Tiles with about this many cells share a list of keys. Whoever needs one tile reads all of it.
  uint64_t cells_sharing_keys = 16'000'000;
  uint64_t most_tiles_sharing_keys = 64;
  size_t most_list_bytes = 64 << 20;  // A list is one segment, which has to fit in a message.

  // The log may grow to this share of the checkpoints. Recovering one node reads all of it, so each
  // worker's part is bounded too, though not below what that node's own cells take to read.
  double log_share = 0.25;
  double most_log_bytes_per_worker = 192 << 20;

  // A load's log may reach this many times Options::least_log_bytes, so a small one is saved once.
  double least_logs_in_load = 12;

  // A save writes only the newest periods, so a long history calls for no longer log than these.
  double periods_that_count = 8;
  double least_counted_bytes_per_worker = 256 << 20;

  // The model is saved again once the log since has come to this many times its size.
  double log_bytes_per_model_byte = 8;

  // A paced checkpoint sends this much for each entry admitted, from all workers together. It
  // hurries once the log is this many times as long as it may grow.
  double wave_bytes_per_entry = 60;
  double log_overrun = 1.8;
  double least_wave_bytes = 128 << 10;
  Duration longest_wave_gap = 3s;

  // The disks must stay under 16 bytes a nonzero, with the checkpoint that is being written. Fewer
  // nodes code less efficiently. A short log is left alone: cutting it costs a load a full refresh,
  // and every node keeps more than that free (journal/rehearsal.md).
  double most_bytes_per_nonzero = 14;
  size_t least_bounded_workers = 9;
  double least_bounded_log_per_worker = 384 << 20;
  double most_foreseen_growth = 8;
  double admissions_to_come = 3;  // Under a backlog these reach the disks whatever the rounds do.

  uint64_t stripe_overhead_bytes = 8 << 10;
};
inline constexpr CheckpointPolicy kCheckpointPolicy;

// Times that were saved whole together.
struct Period {
  tensor::Times times;
  ledger::StripeNumber through = 0;  // Of the oldest of its checkpoints.
  uint64_t cells = 0;                // At that version.
  uint64_t bytes = 0;
  uint32_t overlays = 0;  // Recorded since.
  bool rewrite = false;   // It must be saved whole, whatever has changed.
};

// They ascend, and cover all times.
std::vector<Period> periods_of(const ledger::State& state);

// Whether a checkpoint is damaged or unsafe, or would now be coded less wastefully.
bool is_weak(const ledger::State& state, const ledger::Saved& saved);

std::vector<ledger::Checkpoint::Tile> all_tiles(const partition::Placement& placement,
                                                bool has_cells);

// What one store holds, or the sum over all.
struct Inventory {
  std::map<Key, int64_t> nonzeros;  // By time.
  std::vector<uint64_t> changed;    // By period: about how many cells an overlay would need.

  static Inventory of(const tensor::CellStore& store, std::span<const Period> periods);
  void add(const Inventory& other);
};

struct SaveRequest {
  const ledger::Catalog& catalog;
  std::span<const Period> periods;
  const Inventory& inventory;
  const partition::Placement& placement;
  uint64_t least_bytes;  // That a checkpoint should come to, unless the tensor is smaller.
  bool with_model;
};

// The checkpoints of one save, which must be recorded in this order. The last is the overlay, and
// frees the log. What a checkpoint says of its version and its objects is left to be filled in.
std::vector<ledger::Checkpoint> plan_save(const SaveRequest& request);

}  // namespace tidecp::engine
