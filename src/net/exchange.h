#pragma once

// Two ways to do Team::exchange. All members must choose the same one.

#include "net/mailbox.h"

namespace tidecp::net {

// Team::exchange_with. This member is in both lists or in neither.
std::vector<Bytes> hop(Mailbox& mailbox, std::span<const size_t> receivers,
                       std::vector<Bytes> parcels, std::span<const size_t> senders);

// One hop, and a message to every other seat.
std::vector<Bytes> exchange_directly(Mailbox& mailbox, std::vector<Bytes> outgoing);

// Two hops, and about 2 sqrt(seats) messages, which carry the small parts in bundles. A large part
// still goes directly, and only a notice of it takes the grid.
std::vector<Bytes> exchange_on_grid(Mailbox& mailbox, std::vector<Bytes> outgoing,
                                    size_t large_bytes);

}  // namespace tidecp::net
