#pragma once

// Two ways to do Team::exchange. All members must choose the same one.

#include "net/mailbox.h"

namespace tidecp::net {

// Team::exchange_with. This member is in both lists or in neither.
std::vector<Bytes> hop(Mailbox& mailbox, std::span<const size_t> receivers,
                       std::vector<Bytes> parcels, std::span<const size_t> senders);

// One hop, and a message to every other seat.
std::vector<Bytes> exchange_directly(Mailbox& mailbox, std::vector<Bytes> outgoing);

// A message to each receiver of each hop, which carries the small parts in a bundle. A large part
// still goes directly, and only a notice of it takes the hops.
std::vector<Bytes> exchange_by_relays(Mailbox& mailbox, std::span<const Hop> hops,
                                      std::vector<Bytes> outgoing, size_t large_bytes);

}  // namespace tidecp::net
