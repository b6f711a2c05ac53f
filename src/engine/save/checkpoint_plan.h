#pragma once

// What a save writes. The time axis is divided into *periods*, each one large bin or some small
// ones. A period is saved whole only if it has changed much, or if its checkpoints are weak. What
// has changed in all the others goes into one *overlay*. A large period that has gone quiet is
// *sealed*: it is saved as files, which the workers then use in place of its cells in memory.
// A period with many changes gets a *lasting* overlay, so that not every save repeats them. Those
// of the open bin form a chain, and so it is not written again until it is sealed.

#include <map>

#include "cluster/ledger/state.h"
#include "engine/files/policy.h"
#include "engine/save/checkpoint.h"
#include "tensor/store/cell_store.h"

namespace tidecp::engine {

struct CheckpointPolicy {
  uint64_t most_periods = 64;  // Of equal size. Smaller neighbours are joined.
  uint64_t most_parts = 16;    // About this share of the tensor is on the disks twice at a time.
  uint64_t bytes_per_cell = 4;

  // With retention even a small bin is a period, since a file that partly expires is written again.
  uint64_t periods_per_retained_bin = 8;
  uint64_t most_retained_periods = 512;

  // A period is not sealed until the later bins have this share of its cells.
  double least_later_share = 1.0 / 64;

  // Under a slow feed, a save that may have something to seal or to free comes this soon. One that
  // frees the second figure's share of the window comes at once.
  Duration longest_wait_to_seal = 5min;
  double least_freed_share = 1.0 / 25;

  // A cell takes this much in an overlay. A further checkpoint costs as much as the second figure's
  // share of SaveRequest::least_bytes.
  uint64_t bytes_per_overlaid_cell = 10;
  double lasting_overlay_cost = 0.5;

  // A part of a chain is written again, with all later ones, once those are this many times its
  // size. A period is saved whole if its chain has the second figure's bytes for each cell, as when
  // the same cells keep changing, or if the third's share of its cells has changed.
  double chain_ratio = 8;
  double most_chained_bytes_per_cell = 16;
  double most_chained_share = 2.0 / 3;

  // A period is sealed again once its scatter_of() is this share of its cells, or the second share
  // of one worker's.
  double most_scatter = 1.0 / 8;
  double most_own_scatter = 1.0 / 2;

  // A sealed cell takes this much of the disks, with its local copy. Sealing leaves room for the
  // second figure's share of what a disk holds.
  uint64_t bytes_per_sealed_cell = 14;
  double room_kept_share = 1.0 / 8;

  // Tiles with about this many cells share a list of keys. Whoever needs one tile reads all of it.
  uint64_t cells_sharing_keys = 16'000'000;
  uint64_t most_tiles_sharing_keys = 64;
  size_t most_list_bytes = 64 << 20;  // A list is one segment, which has to fit in a message.

  // The log may grow to this share of the checkpoints. Recovering one node reads all of it, so each
  // worker's part is bounded too, though not below what that node's own cells take to read.
  double log_share = 0.25;
  double most_log_bytes_per_worker = 192 << 20;

  // A lone node has no failover that a short log would hasten, and a restart replays this much in
  // seconds. So its log may be as long as its checkpoints, up to this.
  double lone_log_bytes = 600 << 20;

  // A save at the end of a bin writes its cells for the last time. So once the open bin has this
  // share of the cells of the one before, the log may grow longer by the second figure.
  double nearly_closed_share = 0.6;
  double closing_log_factor = 1.7;

  // Where the disks set no bound, a load's log may reach this many times Options::least_log_bytes.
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

  // The log yields so that the disks stay under 16 bytes a nonzero, of which the model's log and
  // the control log take a part. If the checkpoints come close to that by themselves, the log still
  // gets the second figure's share of their room. journal/disk.md has what was measured.
  double most_bytes_per_nonzero = 15.5;
  double least_log_room_share = 1.0 / 10;

  // A save starts at these shares of the log's room, since the log grows until it has ended.
  double stream_room_share = 0.85;
  double load_room_share = 0.5;

  // A load never waits for a log that is shorter than this.
  double least_bounded_log_per_worker = 8 << 20;
  double most_foreseen_growth = 24;
  double admissions_to_come = 3;  // Under a backlog these reach the disks whatever the rounds do.

  uint64_t stripe_overhead_bytes = 8 << 10;

  // The workers of a wide cluster write one joint object, unless one of them has more than this for
  // each node. Its own fragments are then as large as a joint object's chunks.
  uint64_t most_joint_bytes_per_node = 32 << 10;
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
  bool is_sealed = false;
  bool is_lost = false;     // See is_lost().
  bool may_vanish = false;  // Its cells may cancel, which an overlay cannot say.

  struct Lasting {
    ledger::StripeNumber through = 0;
    uint64_t bytes = 0;
    bool is_weak = false;
  };
  std::vector<Lasting> lasting;  // Oldest first. `overlays` count from the last.

  // An overlay that follows so many of those needs the changes after this stripe.
  ledger::StripeNumber saved_through(size_t kept) const {
    return kept == 0 ? through : lasting[kept - 1].through;
  }
  ledger::StripeNumber saved_through() const { return saved_through(lasting.size()); }
};

// They ascend, and cover all times.
std::vector<Period> periods_of(const ledger::State& state);

// Whether a checkpoint is damaged or unsafe, or would now be coded less wastefully.
bool is_weak(const ledger::State& state, const ledger::Saved& saved);

// Whether a sealed checkpoint's object is beyond repair, as after rot on a lone node. The local
// copies of its files may still be whole.
bool is_lost(const ledger::State& state, const ledger::Checkpoint& checkpoint);

std::vector<ledger::Checkpoint::Tile> all_tiles(const partition::Placement& placement,
                                                bool has_cells);

// What one store holds, or the sum over all.
struct Inventory {
  std::map<Key, int64_t> nonzeros;  // By time.
  std::vector<uint64_t> changed;    // By period: about how many cells an overlay would need.
  std::map<Key, int64_t> busy;    // By time: about how many cells lie in slabs that are not quiet.
  std::vector<uint64_t> scatter;  // By period. See scatter_of().
  std::vector<uint64_t> worst_scatter;  // The same for the store that has most.
  uint64_t least_room_bytes = 0;        // That any worker's disk has for files.

  static Inventory of(const tensor::CellStore& store, std::span<const Period> periods,
                      Scatter counted);
  void add(const Inventory& other);
};

struct SaveRequest {
  const ledger::Catalog& catalog;
  std::span<const Period> periods;
  const Inventory& inventory;
  const partition::Placement& placement;
  uint64_t least_bytes;  // That a checkpoint should come to, unless the tensor is smaller.
  bool with_model;
  const FilePolicy* files = nullptr;  // Without it nothing is sealed.
  size_t workers = 1;
  uint64_t retained_bins = 0;
  bool may_chain = false;  // Otherwise a period has at most one lasting overlay.
};

struct SavePlan {
  // They must be recorded in this order. The last is the overlay, and frees the log. What one says
  // of its version, its objects and its files is left to be filled in.
  std::vector<ledger::Checkpoint> checkpoints;
  SaveOutcome outcome = SaveOutcome::kComplete;  // If they all are.
};

// A period has at least so many cells, unless it is the last. `least_bytes` is as in SaveRequest.
uint64_t least_period_cells(uint64_t nonzeros, uint64_t least_bytes, uint64_t retained_bins);

SavePlan plan_save(const SaveRequest& request);

}  // namespace tidecp::engine
