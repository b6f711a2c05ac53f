#include "net/streams.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace tidecp::net {
namespace {

// Half of a lane's bytes are divided evenly among its streams, so that no slow receiver can hold
// up another. The other half goes to whichever streams need it, up to the largest window.
constexpr size_t kLeastWindowBytes = 32 << 10;
constexpr size_t kMostWindowBytes = 4 << 20;
constexpr size_t kKeptOverheadBytes = 128;

// After so many, only the pings of a waiting member cause more.
constexpr int kMostFruitlessAsks = 8;

}  // namespace

Streams::Streams(Rpc& rpc, size_t most_bytes, std::function<void()> on_room)
    : rpc_(rpc), shared_bytes_(most_bytes / 2), on_room_(std::move(on_room)) {
  rpc.on_routed<Receipt>([this](NodeId from, const Path& back, const Receipt& receipt) {
    if (receipt.attempt >= first_attempt_) hear({receipt.attempt, from, back.lane}, receipt);
  });
  rpc.router().on_broken_connection(std::bind_front(&Streams::note_drop, this));
}

Streams::Stream& Streams::open(StreamId id) {
  check(id.attempt >= first_attempt_, "no stream of a dropped attempt is opened");
  const auto [place, is_new] = streams_.try_emplace(id);
  lanes_[size_t(id.lane)].streams += is_new ? 1 : 0;
  return place->second;
}

size_t Streams::own_window(Lane lane) const {
  const size_t streams = std::max<size_t>(lanes_[size_t(lane)].streams, 1);
  return std::clamp(shared_bytes_ / streams, kLeastWindowBytes, kMostWindowBytes);
}

size_t Streams::room(StreamId id) const {
  const auto stream = streams_.find(id);
  const size_t kept = stream == streams_.end() ? 0 : stream->second.kept_bytes;
  const size_t spare = shared_bytes_ - std::min(shared_bytes_, kept_bytes(id.lane));
  const size_t window = std::clamp(kept + spare, own_window(id.lane), kMostWindowBytes);
  return window - std::min(window, kept);
}

// No chunk is cut very small.
bool Streams::has_room(StreamId id, size_t wanted_bytes) const {
  return room(id) > std::min(wanted_bytes, own_window(id.lane) / 2);
}

std::optional<Streams::Slot> Streams::reserve(StreamId id, size_t wanted_bytes) {
  Stream& stream = open(id);
  const size_t half_window = own_window(id.lane) / 2;
  if (!has_room(id, wanted_bytes)) {
    if (stream.unasked_bytes >= half_window) ask(id);  // The window has shrunk.
    return std::nullopt;
  }
  Slot slot{{.number = stream.next++, .receipt = stream.received_below},
            std::min(wanted_bytes, room(id))};
  const size_t bytes = slot.bytes + kKeptOverheadBytes;
  stream.kept.push_back({slot.stamp.number, bytes});
  stream.kept_bytes += bytes;
  lanes_[size_t(id.lane)].kept_bytes += bytes;
  stream.unasked_bytes += bytes;
  if (stream.unasked_bytes >= half_window) {
    slot.stamp.ask = ++stream.asks;
    stream.unasked_bytes = 0;
  }
  return slot;
}

void Streams::send(StreamId id, const Stamp& stamp, Bytes message, Bytes copy) {
  const auto found = streams_.find(id);
  if (found == streams_.end()) return;
  Stream& stream = found->second;
  const auto kept = std::ranges::lower_bound(stream.kept, stamp.number, {}, &Kept::number);
  if (kept == stream.kept.end() || kept->number != stamp.number) return;
  kept->message = std::move(copy);
  kept->asks = stream.asks;
  rpc_.router().send(id.peer, {id.lane}, std::move(message));
}

bool Streams::accept(StreamId id, const Stamp& stamp) {
  Stream& stream = open(id);
  bool is_new = stamp.number == stream.received_below;
  if (is_new) {
    while (stream.received_beyond.erase(++stream.received_below) > 0) continue;
  } else if (stamp.number > stream.received_below) {
    is_new = stream.received_beyond.insert(stamp.number).second;
  }
  if (is_new) stream.fruitless_asks = 0;
  release(id, stream, stamp.receipt, {});
  stream.answers = std::max(stream.answers, stamp.ask);
  if (stamp.ask != 0) send_receipt(id, stream, false);
  return is_new;
}

uint64_t Streams::receipt(StreamId id) const {
  const auto stream = streams_.find(id);
  return stream == streams_.end() ? 0 : stream->second.received_below;
}

void Streams::take_receipt(StreamId id, uint64_t below) {
  if (const auto stream = streams_.find(id); stream != streams_.end())
    release(id, stream->second, below, {});
}

bool Streams::ask(StreamId id) {
  const auto stream = streams_.find(id);
  if (stream == streams_.end() || stream->second.kept.empty()) return false;
  send_receipt(id, stream->second, true);
  return true;
}

bool Streams::keeps_losing(StreamId id) const {
  const auto stream = streams_.find(id);
  return stream != streams_.end() && stream->second.fruitless_asks > kMostFruitlessAsks;
}

uint64_t Streams::progress(StreamId id) const {
  const auto found = streams_.find(id);
  if (found == streams_.end()) return 0;
  const Stream& stream = found->second;
  return stream.next - stream.kept.size() + stream.received_below + stream.received_beyond.size();
}

void Streams::drop_before(uint64_t attempt) {
  if (attempt <= first_attempt_) return;
  first_attempt_ = attempt;
  absl::erase_if(streams_, [&](const auto& entry) {
    const auto& [id, stream] = entry;
    if (id.attempt >= attempt) return false;
    --lanes_[size_t(id.lane)].streams;
    lanes_[size_t(id.lane)].kept_bytes -= stream.kept_bytes;
    return true;
  });
}

void Streams::send_receipt(StreamId id, Stream& stream, bool asks) {
  if (asks) stream.unasked_bytes = 0;
  const Receipt receipt{id.attempt,
                        stream.received_below,
                        {stream.received_beyond.begin(), stream.received_beyond.end()},
                        stream.answers,
                        asks ? ++stream.asks : 0};
  rpc_.router().send(id.peer, {id.lane}, pack(receipt));
}

void Streams::release(StreamId id, Stream& stream, uint64_t below,
                      std::span<const uint64_t> beyond) {
  size_t freed = 0;
  std::erase_if(stream.kept, [&](const Kept& kept) {
    const bool has_come = kept.number < below || std::ranges::binary_search(beyond, kept.number);
    freed += has_come ? kept.bytes : 0;
    return has_come;
  });
  if (freed == 0) return;
  stream.kept_bytes -= freed;
  lanes_[size_t(id.lane)].kept_bytes -= freed;
  stream.unasked_bytes = std::min(stream.unasked_bytes, stream.kept_bytes);
  stream.fruitless_asks = 0;
  on_room_();
}

void Streams::hear(StreamId id, const Receipt& receipt) {
  Stream& stream = open(id);
  release(id, stream, receipt.below, receipt.beyond);
  size_t lost = 0;
  for (Kept& kept : stream.kept) {
    if (kept.message.empty() || kept.asks >= receipt.answers) continue;
    kept.asks = stream.asks;
    rpc_.router().send(id.peer, {id.lane}, kept.message);
    ++lost;
  }
  resent_chunks_ += lost;
  if (lost > 0) spdlog::debug("sending {} chunks to node {} again", lost, id.peer);
  stream.answers = std::max(stream.answers, receipt.ask);
  const bool asks = lost > 0 && ++stream.fruitless_asks <= kMostFruitlessAsks;
  if (asks || receipt.ask != 0) send_receipt(id, stream, asks);
}

// The connection may have held a receipt too.
void Streams::note_drop(NodeId to, Lane lane) {
  std::vector<std::pair<uint64_t, NodeId>> hit;  // Sorted, since a hash map's order varies.
  for (const auto& [id, stream] : streams_) {
    const NodeId way = rpc_.router().detours().helper_for(id.peer).value_or(id.peer);
    if (id.lane == lane && way == to) hit.emplace_back(id.attempt, id.peer);
  }
  std::ranges::sort(hit);
  for (const auto& [attempt, peer] : hit) {
    const StreamId id{attempt, peer, lane};
    Stream& stream = streams_.at(id);
    if (++stream.fruitless_asks <= kMostFruitlessAsks)
      send_receipt(id, stream, !stream.kept.empty());
  }
}

}  // namespace tidecp::net
