#pragma once

#include <deque>
#include <functional>

#include "intake/stripe_writer.h"

namespace tidecp::intake {

// What this node's memory allows each worker, in units of Batch::weight().
struct Allowance {
  // On its way, between a queue and a published version.
  struct Limit {
    uint64_t weight = 0;
    uint64_t bare_entries = 0;  // What the same memory holds if they bring no label.
  };

  Limit usual;
  Limit if_empty;
  bool has_room_as_if_empty = false;
  uint64_t spare = 0;           // Beyond the usual, and only to move the window of a full cluster.
  bool is_provisional = false;  // The node has started, and cannot tell yet what it will hold.
};

// Keeps account of the memory that the batches on their way will take. Use it under the node's
// lock. It borrows what it is given.
class Room {
 public:
  Room(const net::Topology& topology, const ledger::State& state, const StripeWriter& writer)
      : topology_(topology), state_(state), writer_(writer) {}

  // Until this is called there is no limit.
  void set_allowance(Allowance allowance);

  // An allowance holds until the next version. What that publishes is no longer on its way, and
  // only a new measurement counts it as held. `renew` takes one, and sets the allowance.
  void renew_with(std::function<void()> renew) { renew_ = std::move(renew); }

  uint64_t spare() const { return allowance_ ? allowance_->spare : UINT64_MAX; }

  // The weight that is on its way to all workers, as far as this node can tell.
  uint64_t on_its_way();

  bool is_provisional() const { return allowance_ && allowance_->is_provisional; }

  bool fits(const Batch& batch);

  // For a batch that fits, but not if every writer takes one like it: the weight that may be on its
  // way beside it. See Claims.
  std::optional<uint64_t> most_ahead_of(const Batch& batch);

  // Whether it is so large that its not fitting says little about how full the node is.
  bool is_large(const Batch& batch) const;

  // Whether it would not fit an empty cluster. The room of the moment has no say in that.
  bool never_fits(const Batch& batch) const;

  // Whether it fits if the spare memory is used too. That cannot be told of a node with no usual
  // room left, which may be using the spare already.
  bool fits_with_spare(const Batch& batch);

  void note(std::shared_ptr<const StripeWriter::Ticket> submitted);

 private:
  size_t workers() const;
  size_t writers() const;
  double share_of_empty_cluster(const Batch& batch) const;
  bool finds_cluster_empty(const Batch& batch) const;
  bool is_done(const StripeWriter::Ticket& ticket) const;

  const net::Topology& topology_;
  const ledger::State& state_;
  const StripeWriter& writer_;
  std::optional<Allowance> allowance_;
  Version allowed_at_ = 0;
  std::function<void()> renew_;

  // The queue and the ledger count entries. These are this node's unpublished batches that weigh
  // more than that, and the sum of what they do.
  std::deque<std::shared_ptr<const StripeWriter::Ticket>> heavy_;
  uint64_t excess_ = 0;
};

}  // namespace tidecp::intake
