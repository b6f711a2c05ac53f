#pragma once

#include "intake/stripe_writer.h"

namespace tidecp::intake {

// The door for batches: it answers resends, applies backpressure, and waits for admission. Use it
// under the node's lock. It lives as long as the node.
class Intake {
 public:
  Intake(net::Rpc& rpc, ledger::Ledger& ledger, StripeWriter& writer, uint64_t queue_entries);

  // Returns the first version that will cover the batch, once it is admitted. Throws kConflict,
  // kBusy if this attempt had no effect, or kUnavailable if the outcome is unknown.
  Version put(Batch batch);

  // Why a new batch would be refused here, or empty.
  std::string refusing() const { return refusal(1); }
  uint64_t refused() const { return refused_; }

 private:
  bool is_admitted(const ledger::BatchStub& stub) const;
  std::optional<Version> outcome(const ledger::BatchStub& stub) const;
  std::string refusal(uint64_t entries) const;
  NodeId choose_writer(const Batch& batch) const;
  Version forward(Batch batch);
  Version write_here(Batch batch);
  Version refuse(const ledger::BatchStub& stub, const std::string& cause);

  net::Rpc& rpc_;
  ledger::Ledger& ledger_;
  StripeWriter& writer_;
  const uint64_t queue_entries_;
  uint64_t refused_ = 0;
};

}  // namespace tidecp::intake
