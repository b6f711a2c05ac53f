#include "tools/ingest/replies.h"

namespace tidecp::ingest {
namespace {

constexpr size_t kSlots = 1 << 18;
constexpr uint8_t kSyn = 2;
constexpr uint8_t kRst = 4;
constexpr uint8_t kPush = 8;
constexpr uint8_t kAck = 16;

// Lower for ports that are more likely to be a service's: well known, registered, ephemeral.
int tier(uint64_t port) { return (port >= 1024) + (port >= 32768); }

uint64_t flow_hash(Key from, uint64_t from_port, Key to, uint64_t to_port, uint8_t protocol) {
  return hash(from, hash(to, from_port << 24 | to_port << 8 | protocol));
}

}  // namespace

bool Replies::is_reply(const Row& row) {
  requests_.resize(kSlots);
  const auto [src_port, protocol, flags, ack_marks_reply] = *row.direction;
  const Key src = row.cell[flows::kSrc];
  const Key dst = row.cell[flows::kDst];
  const uint64_t dst_port = row.cell[flows::kPort].low;

  if (src_port == 0) return false;  // The log adds up flows over their source ports.
  if (ack_marks_reply && (flags & (kSyn | kAck)) == (kSyn | kAck)) return true;

  // A SYN with no ACK opens a connection whatever its ports, and scanners do send from low ones.
  if ((flags & (kSyn | kAck)) != kSyn) {
    const uint64_t opposite = flow_hash(dst, dst_port, src, src_port, protocol);
    const bool refusal =
        (flags & (kSyn | kRst | kPush | kAck)) == (kRst | kAck) && tier(src_port) == tier(dst_port);
    if (requests_[opposite % kSlots] == opposite || refusal || tier(src_port) < tier(dst_port)) {
      return true;
    }
  }
  const uint64_t request = flow_hash(src, src_port, dst, dst_port, protocol);
  requests_[request % kSlots] = request;
  return false;
}

}  // namespace tidecp::ingest
