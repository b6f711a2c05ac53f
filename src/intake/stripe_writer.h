#pragma once

#include <deque>
#include <map>
#include <memory>

#include "cluster/ledger/ledger.h"
#include "cluster/ledger/messages.h"
#include "fragments/store.h"
#include "intake/batch.h"

namespace tidecp::intake {

// What a batch is answered with if the queue has no room for it.
Error full_queue(const ledger::State& state);

// Packs batches into stripes, makes each durable, and offers it to the leader until it is admitted.
// Use it under the node's lock. It lives as long as the node.
class StripeWriter {
 public:
  // The ledger's signal is notified when `failure` is set. Success shows in the ledger itself.
  struct Ticket {
    Batch batch;
    bool may_use_headroom = false;  // Of disks that count as full.
    std::optional<Error> failure;   // kBusy if the batch can never be admitted from this ticket.
  };

  StripeWriter(net::Rpc& rpc, ledger::Ledger& ledger, fragments::Store& store);
  void start();

  // A batch that comes while the cluster refuses others for lack of disk is from the Reserve.
  std::shared_ptr<const Ticket> submit(Batch batch);

  // The ticket of a batch that was submitted, and is neither admitted nor failed yet.
  std::shared_ptr<const Ticket> find(const ledger::BatchId& id) const;
  size_t waiting_batches() const { return waiting_.size(); }
  uint64_t waiting_entries() const { return waiting_entries_; }

  // Waits for batches to leave the queue until `ready()` holds.
  void wait_until(Time deadline, absl::FunctionRef<bool()> ready) {
    wake_->wait_until(deadline, ready);
  }

  // At least 1. Near a bare majority a byte is sent to hundreds of nodes, and counts this many
  // times against the queue.
  double surcharge() const;

  // A stripe written here stays in memory until it is published, to save its round a decoding.
  std::shared_ptr<const Bytes> cached(fragments::ObjectId stripe) const;
  void uncache(fragments::ObjectId stripe) { cache_.erase(stripe); }

  // The rounds have lately had to wait for these, so other nodes should write. They ascend.
  std::vector<NodeId> resting_writers;

 private:
  using Tickets = std::vector<std::shared_ptr<Ticket>>;

  // The leader's word that no admission is due for a while.
  struct Gathering {
    NodeId leader;
    ledger::Gather order;
    Time until;
  };

  void pack_forever();
  void pack();
  void gather(const Gathering& gathering);
  void linger();
  bool has_enough(uint64_t entries = UINT64_MAX) const;
  void shed();
  void carry(const Tickets& tickets);
  bool is_turned_away(const ledger::Offer& offer) const;
  void yield_to_recovery();
  fragments::Receipt write(const Bytes& bytes, fragments::Patience patience);
  void fail(const Tickets& tickets, const Error& error);
  void settle(const Tickets& tickets);

  net::Rpc& rpc_;
  Env& env_;
  ledger::Ledger& ledger_;
  fragments::Store& store_;
  std::unique_ptr<Signal> wake_;
  std::deque<std::shared_ptr<Ticket>> unpacked_;
  std::map<ledger::BatchId, std::shared_ptr<Ticket>> waiting_;
  uint64_t waiting_entries_ = 0;
  int writes_under_way_ = 0;
  double expansion_ = 1;  // Of the last stripe, by its code.
  std::optional<Gathering> gathering_;
  std::map<fragments::ObjectId, std::shared_ptr<const Bytes>> cache_;
};

}  // namespace tidecp::intake
