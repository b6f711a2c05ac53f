#pragma once

#include "cluster/ledger/retention.h"

namespace tidecp::ledger {

// The root has counted the stripes up to `through`, and finds that under this retention the bins
// before `start` are due. It replaces the last such record. Times are in seconds.
struct PlanExpiry {
  AttemptNumber attempt = 0;
  Retain retention;
  StripeNumber through = 0;
  uint64_t start = 0;
};

// The book of the expiry that is under way. Deleting takes a while, in which batches go on being
// admitted. A bin that is new in one of them has played no part in the decision, so either the
// decision is made again, or the batch is told that it came too late. See journal/one-expiry.md.
struct ExpiryBook {
  static constexpr Section kSection{.name = "expiry", .level = kLevel9};

  // After this stripe, a batch with a new bin before that time is not acknowledged until it is
  // known whether the bin stays.
  StripeNumber closed_after = 0;
  uint64_t closed_before = 0;

  uint64_t approved_start = 0;  // The cells before it may be deleted.

  void apply(const Entry& entry, const PlanExpiry& plan);

  // The bins before this time are deleted, or will be with no further decision.
  uint64_t decided_start(const State& state) const;

  // Whether an acknowledgement must wait if its batch has rows in that bin.
  bool is_in_doubt(const State& state, uint64_t bin) const;

  // How much of a wish that the history end there has been approved.
  uint64_t approved_end(const State& state, uint64_t wish) const;

  Flaw flaw(const State& /*state*/) const {
    return approved_start <= closed_before ? "" : "only closed bins may be deleted";
  }
};

}  // namespace tidecp::ledger
