#pragma once

// Two ways to do Team::exchange, and two for Team::scatter. All members must choose the same one.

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

// One hop, and a message from each sender to every other seat.
std::vector<Bytes> scatter_directly(Mailbox& mailbox, std::vector<Bytes> outgoing,
                                    std::span<const size_t> senders);

// Two hops. Each sender bundles its parts for a row of the grid, whose dealer passes them on, so
// any other seat gets one message and sends none.
std::vector<Bytes> scatter_by_rows(Mailbox& mailbox, const Lattice& grid,
                                   std::vector<Bytes> outgoing, std::span<const size_t> senders);

}  // namespace tidecp::net
