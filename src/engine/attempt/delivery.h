#pragma once

#include "base/ranges.h"
#include "engine/attempt/site.h"
#include "tensor/entries/packed_entries.h"

namespace tidecp::engine {

// The seat that should get the entries at a position, or team.size() for none.
using SeatAt = absl::FunctionRef<size_t(Position)>;

// A SeatAt that names the owners within `ranges`, and none elsewhere. It borrows all three.
inline auto owners_within(std::span<const Range> ranges, const partition::Placement& placement,
                          const Team& team) {
  return [ranges, &placement, &team](Position at) {
    return contains(ranges, at) ? team.seat_of(placement.owner_at(at)) : team.size();
  };
}

// What it takes to read and route a stripe, in entries.
uint64_t reading_cost(const ledger::Stripe& stripe);

// The last admitted stripe that fits into one round after `after`. Needs the lock.
ledger::StripeNumber round_end(const Attempt& attempt, ledger::StripeNumber after,
                               bool is_load) LOCKED;

// Extends a load's round, which ends at `through`, by further parts of what is admitted. Each is as
// long as a round. Their bounds go to `cuts`. Needs the lock.
void add_parts(const Attempt& attempt, std::vector<ledger::StripeNumber>& cuts,
               ledger::StripeNumber& through) LOCKED;

// While a load's step runs, the leader admits so many entries beyond a full admission.
uint64_t admitted_ahead(uint64_t nonzeros, uint64_t version_entries);

struct Delivery {
  std::vector<tensor::PackedEntries> entries;
  std::map<NodeId, Bytes> sent;  // If they were asked for: the parts, this member's own included.
};

// Encoded entries: a stripe, or else parts that were delivered before, end to end.
struct Fetched {
  std::optional<ledger::Stripe> stripe;
  std::shared_ptr<const Bytes> bytes;
  ledger::StripeNumber number = 0;
};

// Admitted stripes, from the writer's memory or else from the log. Needs the lock.
std::vector<Fetched> fetch_stripes(const Attempt& attempt,
                                   std::span<const ledger::StripeNumber> numbers) LOCKED;

struct RoundStripes {
  std::vector<Fetched> own;
  std::vector<size_t> readers;  // The seats that have any, ascending.
};

// This member's part of the admitted stripes after `after` up to `through`. Needs the lock.
RoundStripes fetch_own_stripes(const Attempt& attempt, const Team& team, ledger::StripeNumber after,
                               ledger::StripeNumber through) LOCKED;

// Collective. Returns the entries of all members' stripes that `seat_at` sends here, less those
// before `window_start`. A member that keeps all of its own needs no `seat_at`. If given, `readers`
// are the only seats that have stripes.
Delivery deliver(Team& team, std::span<const Fetched> own, std::optional<Key> window_start,
                 Atom atom, std::optional<SeatAt> seat_at, bool returns_sent = false,
                 std::span<const size_t> readers = {});

// Collective. Delivers a round's stripes to the owners in `placement`. If the round `is_logged`,
// the DeliveryLog gets what this member sent.
std::vector<tensor::PackedEntries> deliver_round(const Attempt& attempt, Team& team,
                                                 const RoundStripes& stripes,
                                                 const Shared<partition::Placement>& placement,
                                                 std::optional<Key> window_start, bool is_logged);

// Frees the writer's copies of stripes that were delivered, unless their version is near. In a load
// or behind a long refresh it is not, and they would take 15 bytes for each entry until then.
void uncache_stripes(const Attempt& attempt, ledger::StripeNumber after,
                     ledger::StripeNumber through, bool is_load);

}  // namespace tidecp::engine
