#include "tools/ingest/replies.h"

#include <algorithm>

namespace tidecp::ingest {
namespace {

constexpr size_t kSlots = 1 << 18;
constexpr uint64_t kRowsOfDoubt = 256;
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

Replies::Verdict Replies::judge(const Row& row) {
  ++rows_;
  next_.until = 0;
  if (row.direction && is_reply(row)) return Verdict::kReply;
  return next_.until == 0 && queue_.empty() ? Verdict::kRequest : Verdict::kWait;
}

void Replies::hold(Waiting waiting) { queue_.emplace_back(next_).waiting = std::move(waiting); }

std::optional<Replies::Waiting> Replies::release(bool hurry) {
  while (!queue_.empty() && (hurry || queue_.front().until <= rows_)) {
    Place place = std::move(queue_.front());
    queue_.pop_front();
    if (!place.is_reply) return std::move(place.waiting);
    if (!queue_.empty())
      queue_.front().waiting.entry.follows_header |= place.waiting.entry.follows_header;
  }
  return std::nullopt;
}

bool Replies::is_reply(const Row& row) {
  requests_.resize(kSlots);
  const auto [src_port, protocol, flags, ack_marks_reply, microseconds] = *row.direction;
  const Key src = row.cell[flows::kSrc];
  const Key dst = row.cell[flows::kDst];
  const uint64_t dst_port = row.cell[flows::kPort].low;
  if (src_port == 0) return false;  // The log adds up flows over their source ports.
  if (ack_marks_reply && (flags & (kSyn | kAck)) == (kSyn | kAck)) return true;

  // A SYN with no ACK opens a connection whatever its ports, and scanners do send from low ones.
  const bool opens = (flags & (kSyn | kAck)) == kSyn;
  const bool alike = tier(src_port) == tier(dst_port);
  const uint64_t opposite = flow_hash(dst, dst_port, src, src_port, protocol);
  uint64_t& opposite_slot = requests_[opposite % kSlots];
  next_.flow = flow_hash(src, src_port, dst, dst_port, protocol);
  next_.start = row.seconds * 1'000'000 + microseconds;

  const bool overturned = alike && opposite_slot == opposite && overturn(opposite, opens);
  if (overturned) opposite_slot = 0;
  if (!opens && !overturned) {
    const bool refusal = alike && (flags & (kSyn | kRst | kPush | kAck)) == (kRst | kAck);
    if (opposite_slot == opposite || refusal || tier(src_port) < tier(dst_port)) return true;
    if (alike && requests_[next_.flow % kSlots] != next_.flow) next_.until = rows_ + kRowsOfDoubt;
  }
  requests_[next_.flow % kSlots] = next_.flow;
  return false;
}

// Settles the doubt about the opposite flow, if it is waiting. Returns whether that was the reply.
bool Replies::overturn(uint64_t opposite, bool certain) {
  const auto place = std::ranges::find_if(
      queue_, [&](const Place& other) { return other.until != 0 && other.flow == opposite; });
  if (place == queue_.end()) return false;
  place->until = 0;
  place->is_reply = certain || next_.start < place->start;
  return place->is_reply;
}

}  // namespace tidecp::ingest
