#pragma once

#include <deque>
#include <span>

#include "cluster/ledger/records.h"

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
  std::vector<Range> current = {Range()};  // Where no newer checkpoint has replaced its cells.
  bool damaged = false;
  bool degraded = false;
};

// Where everything irreplaceable is: the checkpoints, and the stripes after the oldest of them.
// Together they hold every admitted batch.
struct Catalog {
  // Oldest first. Each position is current in just one. At first that is one with no writers.
  std::vector<Saved> checkpoints = {Saved()};
  std::deque<Stripe> stripes;
  uint64_t stripe_bytes = 0;
  uint64_t degraded_bytes_per_node = 0;

  const Checkpoint& oldest() const { return checkpoints.front().checkpoint; }
  const Checkpoint& newest() const { return checkpoints.back().checkpoint; }
  size_t model_place() const;  // Of the newest checkpoint that has the model.

  StripeNumber last() const { return oldest().through + stripes.size(); }
  const Stripe& stripe(StripeNumber number) const {
    return stripes.at(number - oldest().through - 1);
  }
  uint64_t entries(StripeNumber after, StripeNumber through) const;
  uint64_t checkpoint_bytes() const;
  std::vector<fragments::Receipt> receipts() const;

  bool is_damaged() const;
  bool has_degraded_checkpoint() const;
  bool is_safe(std::span<const fragments::NodeSet> configurations) const;

  void append(Stripe stripe);
  // Drops the checkpoints and stripes that `newer` leaves without a use.
  void add(Checkpoint newer, bool degraded);

  // Returns whether `node` was a holder of any of them.
  bool mark_lost(NodeId node, std::span<const fragments::ObjectId> objects);
  void remove_holder(NodeId node);
};

bool is_safe(const fragments::Receipt& receipt, std::span<const fragments::NodeSet> configurations);

}  // namespace tidecp::ledger
