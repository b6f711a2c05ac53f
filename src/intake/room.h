#pragma once

#include <deque>
#include <functional>

#include "intake/stripe_writer.h"

namespace tidecp::intake {

// What the cluster's memory allows to be on its way, between the queues and a published version.
// It is a *weight*: an entry weighs 1, and a new label `label_weight`.
struct Allowance {
  uint64_t free = 0;
  uint64_t if_empty = 0;
  uint64_t spare = 0;  // This node's part of what a full cluster takes to move its window.
  double label_weight = 0;
  ledger::StripeNumber counted_through =
      0;  // The labels of these stripes are no longer on their way.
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
  // only a new allowance counts it as held. `renew` sets one.
  void renew_with(std::function<void()> renew) { renew_ = std::move(renew); }

  uint64_t weight(const Batch& batch) const;
  uint64_t spare() const { return allowance_ ? allowance_->spare : UINT64_MAX; }

  // The weight that is on its way to all workers, as far as this node can tell.
  uint64_t on_its_way();

  bool fits(const Batch& batch);

  // Whether it fits if the spare memory is used too. That cannot be told of a cluster with nothing
  // free, which may be using the spare already.
  bool fits_with_spare(const Batch& batch);

  // For a batch that fits, but not if every writer takes one like it: the weight that may be on its
  // way beside it. See Claims.
  std::optional<uint64_t> most_ahead_of(const Batch& batch);

  // Whether it is so large that its not fitting says little about how full the cluster is.
  bool is_large(const Batch& batch) const;

  // Whether it would not fit an empty cluster. The room of the moment has no say in that.
  bool never_fits(const Batch& batch) const;

  void note(std::shared_ptr<const StripeWriter::Ticket> submitted);

 private:
  // One of this node's batches, whose new labels no allowance has counted yet.
  struct Uncounted {
    std::shared_ptr<const StripeWriter::Ticket> ticket;
    uint64_t weight_of_labels = 0;
    std::optional<ledger::StripeNumber> admitted_by;  // It is in this stripe or an earlier one.
  };

  size_t writers() const;
  uint64_t room_needed(const Batch& batch, uint64_t new_labels) const;
  bool is_done(const Uncounted& batch) const;

  const net::Topology& topology_;
  const ledger::State& state_;
  const StripeWriter& writer_;
  std::optional<Allowance> allowance_;
  Version allowed_at_ = 0;
  std::function<void()> renew_;
  std::deque<Uncounted> uncounted_;
  uint64_t weight_of_labels_ = 0;  // Their sum.
};

}  // namespace tidecp::intake
