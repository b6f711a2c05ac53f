#pragma once

#include <deque>
#include <span>

#include "cluster/ledger/object_book.h"
#include "cluster/ledger/regions.h"
#include "sealed/directory.h"

namespace tidecp::ledger {

// A file of one worker's cells of some times. The coded bytes at `extent` are the truth, and a copy
// on a node's disk is only a cache of them.
struct SealedFile {
  NodeId writer = 0;
  sealed::Identity identity;
  fragments::Extent extent;
  uint64_t labels = 0;  // In all modes.

  bool operator==(const SealedFile&) const = default;
};

// A part of one version. It is one of these:
// - All the cells of some times in some tiles. For those it replaces all older checkpoints, and the
//   stripes up to `through`. If it is *sealed*, they are in files, and it has no writers.
// - An overlay: every cell that has changed since it was saved in that way. It replaces the overlay
//   before it, and the stripes up to `through`. If no cell has changed it has no writers.
// - A *lasting* overlay: one period's changes since some stripe. In its times it replaces the
//   ordinary overlay, and the lasting ones from after that stripe. Before kLevel8 that is all.
// - The model. Releases up to 0.3.0 saved it together with cells.
struct Checkpoint {
  struct Tile {
    Range range;
    NodeId writer = 0;
    bool has_cells = true;
  };

  struct Changes {
    tensor::Times times;
    StripeNumber since = 0;
  };

  AttemptNumber attempt = 0;
  StripeNumber through = 0;
  std::optional<Key> window_start;
  std::vector<Tile> tiles = {Tile()};  // Ascending. With the model, all are listed, for their rows.
  bool has_model = true;
  std::vector<NodeId> writers;
  std::vector<fragments::Receipt> receipts;  // One for each writer.
  tensor::Times times;
  // The nonzeros of those times in all tiles. Unset if a release up to 0.3.0 wrote the checkpoint.
  std::optional<uint64_t> cells = 0;
  std::optional<std::vector<Changes>> overlay;  // What an overlay holds.
  Version version = 0;                          // Zero if it is not known.
  uint32_t tiles_sharing_keys = 0;  // So many of a writer's tiles have one list, or each its own.
  std::vector<SealedFile> files;    // By writer, for those whose tiles had cells.
  sealed::Totals tensor;            // With files, what the cells of all times came to.
  // In place of the receipts, where each writer's part lies in one object of them all.
  std::vector<fragments::Extent> parts;

  bool is_sealed() const { return !files.empty(); }
  bool is_lasting_overlay() const { return overlay && times != tensor::Times(); }
  bool ends_save() const { return overlay && !is_lasting_overlay(); }
  bool is_written() const {
    return writers.size() == (parts.empty() ? receipts.size() : parts.size());
  }

  // The file that has the tile's cells, or null if there are none.
  const SealedFile* file_of(const Tile& tile) const;

  uint64_t bytes() const {
    uint64_t sum = 0;
    for (const SealedFile& file : files) sum += file.identity.bytes;
    for (const fragments::Extent& part : parts) sum += part.bytes;
    for (const fragments::Receipt& receipt : receipts) sum += receipt.bytes;
    return sum;
  }
};

// Frees the fragments of a checkpoint that failed, by voiding every receipt not yet admitted.
struct Discard {};

// A node has compared its disk with the catalog.
struct Audit {
  NodeId node = 0;
  BootId boot = 0;
  std::vector<fragments::ObjectId> missing;
  bool emptied = false;  // All from earlier boots are missing, and no others. Spares a long list.
};

struct Stripe {
  fragments::Receipt receipt;
  NodeId writer = 0;
  uint64_t entries = 0;           // Of the batches that count.
  std::vector<uint32_t> repeats;  // Places in the stripe of the batches that do not count.
  bool damaged = false;           // A holder has lost its fragment.
  bool degraded = false;          // Written while many nodes were down, so coded wastefully.
  tensor::Times times;            // No row lies outside them.
};

struct Saved {
  Checkpoint checkpoint;
  std::vector<Region> current = {Region()};  // Where its cells are neither replaced nor expired.
  bool damaged = false;
  bool degraded = false;
  uint32_t overlays = 0;  // Recorded after it.
};

// The book of where everything irreplaceable is: the checkpoints, and the stripes after them.
// Together they hold every admitted batch.
struct Catalog {
  static constexpr Section kSection{"catalog"};

  // Oldest first. Each cell that has not expired is current in just one of them, and perhaps in the
  // overlay too. At first that is one with no writers.
  std::vector<Saved> checkpoints = {Saved()};
  // Every cell is saved as of this version. Those of a save that is not complete are further on.
  StripeNumber saved_through = 0;
  std::optional<Key> saved_window_start;
  std::deque<Stripe> stripes;
  uint64_t stripe_bytes = 0;
  uint64_t degraded_bytes_per_node = 0;
  fragments::Era oldest_era = 0;  // Older receipts are refused, so their fragments can go.
  bool needs_repair = false;      // It is damaged, or unsafe under the next membership.

  void apply(const Entry& entry, const Discard& /*discard*/) { oldest_era = entry.index; }

  // Returns false, and changes nothing, if the checkpoint is stale or not stored safely.
  bool save(const State& state, const Checkpoint& checkpoint);

  const Checkpoint& newest() const { return checkpoints.back().checkpoint; }
  size_t model_place() const;  // Of the newest checkpoint that has the model.

  StripeNumber last() const { return saved_through + stripes.size(); }
  const Stripe& stripe(StripeNumber number) const { return stripes.at(number - saved_through - 1); }
  uint64_t entries(StripeNumber after, StripeNumber through) const;
  uint64_t checkpoint_bytes() const;
  std::vector<fragments::Receipt> receipts() const;  // Sealed files have none.
  void name_objects(ObjectNames& names) const;

  bool is_damaged() const;
  bool has_degraded_checkpoint() const;
  bool is_safe(std::span<const fragments::NodeSet> configurations) const;

  void append(Stripe stripe);
  // Drops the checkpoints and stripes that `newer` leaves without a use. Returns an era that is
  // later than all of theirs.
  fragments::Era add(Checkpoint newer, bool degraded);

  // Returns whether `node` was a holder of any of them.
  bool mark_lost(NodeId node, std::span<const fragments::ObjectId> objects);
  void remove_holder(NodeId node);

  Flaw flaw(const State& state) const;
};

bool is_safe(const fragments::Receipt& receipt, std::span<const fragments::NodeSet> configurations);

}  // namespace tidecp::ledger
