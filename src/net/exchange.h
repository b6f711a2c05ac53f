#pragma once

// The ways to do Team's calls. All members must choose the same one.

#include "net/hubs.h"
#include "net/mailbox.h"

namespace tidecp::net {

// Team::exchange_with. This member is in both lists or in neither.
std::vector<Bytes> hop(Mailbox& mailbox, std::span<const size_t> receivers,
                       std::vector<Bytes> parcels, std::span<const size_t> senders);

// One hop, and a message to every other seat.
std::vector<Bytes> exchange_directly(Mailbox& mailbox, std::vector<Bytes> outgoing);

// A message to each receiver of each hop, which carries the small parts in a bundle. A large part
// still goes directly, and only a notice of it takes the hops. It sends nothing if this member's
// small parts come to more than `most_bytes`, and then leaves them in `outgoing`.
struct Exchanged {
  std::vector<Bytes> incoming;
  bool is_complete;  // No member has held its parts back.
};
Exchanged exchange_by_relays(Mailbox& mailbox, std::span<const Hop> hops,
                             std::vector<Bytes>& outgoing, size_t large_bytes,
                             size_t most_bytes = SIZE_MAX);

// One hop, and a message from each sender to every other seat.
std::vector<Bytes> scatter_directly(Mailbox& mailbox, std::vector<Bytes> outgoing,
                                    std::span<const size_t> senders);

// Two hops. Each sender bundles its parts for a group, whose hub passes them on, so any other seat
// gets one message and sends none.
std::vector<Bytes> scatter_by_hubs(Mailbox& mailbox, const Hubs& hubs, std::vector<Bytes> outgoing,
                                   std::span<const size_t> senders);

// Two hops each, between the root and the hubs, and between each hub and its group.
Bytes reduce_by_hubs(Mailbox& mailbox, const Hubs& hubs, Bytes mine, Team::Merge merge);
Bytes broadcast_by_hubs(Mailbox& mailbox, const Hubs& hubs, Bytes value);

}  // namespace tidecp::net
