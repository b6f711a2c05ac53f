#pragma once

#include <deque>
#include <span>

#include "ledger/records.h"

namespace tidecp::ledger {

struct Stripe {
  log::Receipt receipt;
  NodeId writer = 0;
  uint64_t entries = 0;           // Of the batches that count.
  std::vector<uint32_t> repeats;  // Places in the stripe of batches that were admitted before.
  bool damaged = false;           // A holder has lost its fragment.
  bool degraded = false;          // Written while many nodes were down, so coded wastefully.
};

// Where everything irreplaceable is: the newest checkpoint and the stripes after it. Together they
// hold every admitted batch.
struct Catalog {
  Checkpoint checkpoint;  // Has no writers before the first.
  bool checkpoint_damaged = false;
  bool checkpoint_degraded = false;
  std::deque<Stripe> stripes;
  uint64_t stripe_bytes = 0;
  uint64_t degraded_bytes_per_node = 0;

  StripeNumber last() const { return checkpoint.through + stripes.size(); }
  const Stripe& stripe(StripeNumber number) const {
    return stripes.at(number - checkpoint.through - 1);
  }
  uint64_t checkpoint_bytes() const;
  std::vector<log::Receipt> receipts() const;

  bool is_damaged() const;
  bool is_safe(std::span<const log::NodeSet> configurations) const;

  void append(Stripe stripe);
  void replace_prefix(Checkpoint newer, bool degraded);

  // Returns whether `node` was a holder of any of them.
  bool mark_lost(NodeId node, std::span<const log::ObjectId> objects);
  void remove_holder(NodeId node);
};

bool is_safe(const log::Receipt& receipt, std::span<const log::NodeSet> configurations);

}  // namespace tidecp::ledger
