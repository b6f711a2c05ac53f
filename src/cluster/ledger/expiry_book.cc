#include "cluster/ledger/expiry_book.h"

#include "cluster/ledger/state.h"

namespace tidecp::ledger {

void ExpiryBook::apply(const Entry& entry, const PlanExpiry& plan) {
  const State& state = entry.state;
  const Catalog& catalog = state.catalog;
  if (plan.attempt != state.work.attempt || plan.retention != state.retention.setting() ||
      plan.through < catalog.saved_through) {
    return;
  }
  bool misses_a_bin = false;
  for (StripeNumber number = plan.through + 1; number <= catalog.last(); ++number) {
    tensor::Times times = catalog.stripe(number).times;
    if (number > closed_after) times.first = std::max(times.first, Key{0, closed_before});
    const std::optional<uint64_t> bin = state.arrivals.first_new_bin(
        times, state.dropped_before(state.next_version()), state.seconds_in(1));
    misses_a_bin |= bin && *bin < plan.start;
  }
  if (plan.start > closed_before) closed_after = catalog.last();
  closed_before = plan.start;
  approved_start = misses_a_bin ? std::min(approved_start, plan.start) : plan.start;
}

uint64_t ExpiryBook::decided_start(const State& state) const {
  return std::max({approved_start, state.history.wanted_start(state),
                   state.dropped_before(state.next_version())});
}

bool ExpiryBook::is_in_doubt(const State& state, uint64_t bin) const {
  return bin < std::max(closed_before, decided_start(state)) &&
         state.arrivals.first_new_bin(
             {{0, bin}, {0, bin}}, state.dropped_before(state.next_version()), state.seconds_in(1));
}

uint64_t ExpiryBook::approved_end(const State& state, uint64_t wish) const {
  if (state.roster.protocol() < kLevel9) return wish;
  return std::min(wish, decided_start(state) + state.seconds_in(state.retention.stored_bins()));
}

}  // namespace tidecp::ledger
