#include "cluster/ledger/recent_moves.h"

#include "base/bytes.h"

namespace tidecp::ledger {
namespace {

constexpr size_t kMostMoves = 4096;

}  // namespace

// The new stripes are those of the offers that had a new batch, in the same order.
void RecentMoves::note(const State& state, const Advance& advance, StripeNumber before) {
  for (const Offer& offer : advance.admit) {
    if (before == state.catalog.last()) break;
    const Stripe& stripe = state.catalog.stripe(before + 1);
    if (stripe.receipt.id != offer.receipt.id) continue;
    ++before;
    for (const auto& [place, move] : offer.moves.value) {
      if (place >= offer.batches.size() || std::ranges::binary_search(stripe.repeats, place))
        continue;
      const BatchStub& batch = offer.batches[place];
      const Moved moved{
          checksum(move.cursor),
          {batch.id.seq, state.next_version(), batch.digest, batch.entries, batch.rows}};
      if (moves_.insert_or_assign(batch.id, moved).second) order_.push_back(batch.id);
    }
  }
  for (; order_.size() > kMostMoves; order_.pop_front()) moves_.erase(order_.front());
}

std::optional<Admission> RecentMoves::find(const BatchId& id, std::string_view cursor) const {
  const auto found = moves_.find(id);
  if (found == moves_.end() || found->second.cursor_hash != checksum(cursor)) return std::nullopt;
  return found->second.admission;
}

}  // namespace tidecp::ledger
