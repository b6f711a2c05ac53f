#pragma once

#include <deque>
#include <span>

#include "cluster/ledger/records.h"
#include "cluster/ledger/regions.h"

namespace tidecp::ledger {

struct Stripe {
  fragments::Receipt receipt;
  NodeId writer = 0;
  uint64_t entries = 0;           // Of the batches that count.
  std::vector<uint32_t> repeats;  // Places in the stripe of batches that were admitted before.
  bool damaged = false;           // A holder has lost its fragment.
  bool degraded = false;          // Written while many nodes were down, so coded wastefully.
};

struct Saved {
  Checkpoint checkpoint;
  std::vector<Region> current = {Region()};  // Where its cells are neither replaced nor expired.
  bool damaged = false;
  bool degraded = false;
  uint32_t overlays = 0;  // Recorded after it.
};

// Where everything irreplaceable is: the checkpoints, and the stripes after them. Together they
// hold every admitted batch.
struct Catalog {
  // Oldest first. Each cell that has not expired is current in just one of them, and perhaps in the
  // overlay too. At first that is one with no writers.
  std::vector<Saved> checkpoints = {Saved()};
  // Every cell is saved as of this version. Those of a save that is not complete are further on.
  StripeNumber saved_through = 0;
  std::optional<Key> saved_window_start;
  std::deque<Stripe> stripes;
  uint64_t stripe_bytes = 0;
  uint64_t degraded_bytes_per_node = 0;

  const Checkpoint& newest() const { return checkpoints.back().checkpoint; }
  size_t model_place() const;  // Of the newest checkpoint that has the model.

  StripeNumber last() const { return saved_through + stripes.size(); }
  const Stripe& stripe(StripeNumber number) const { return stripes.at(number - saved_through - 1); }
  uint64_t entries(StripeNumber after, StripeNumber through) const;
  uint64_t checkpoint_bytes() const;
  std::vector<fragments::Receipt> receipts() const;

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
};

bool is_safe(const fragments::Receipt& receipt, std::span<const fragments::NodeSet> configurations);

}  // namespace tidecp::ledger
