#pragma once

// Reliable delivery of chunks between the workers of an attempt. Use it under the node's lock.
//
// A *stream* is all that one node sends another on one lane in one attempt, for whichever teams.
// Its chunks are numbered, and the sender keeps each until a *receipt* names it. Each arrives once,
// in any order. Receipts ride on the chunks and pings that go the other way.
//
// No timer sends a chunk again, so congestion causes no resends. The sender *asks*, by a message
// that follows the chunks on their way, and sends again what the answer lacks. It asks when half of
// its window is used, when a connection breaks, and when the receiver says that it is waiting.
// See journal/receipts.md.

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "net/rpc.h"

namespace tidecp::net {

// A stream, as either of its ends names it.
struct StreamId {
  uint64_t attempt = 0;
  NodeId peer = 0;
  Lane lane{};

  friend bool operator==(const StreamId&, const StreamId&) = default;
  template <class Hash>
  friend Hash AbslHashValue(Hash hash, const StreamId& id) {
    return Hash::combine(std::move(hash), id.attempt, id.peer, id.lane);
  }
};

// What a chunk carries for its stream.
struct Stamp {
  uint64_t number = 0;
  uint64_t ask = 0;      // Unless it is 0, a Receipt is wanted that repeats it.
  uint64_t receipt = 0;  // All chunks below this number have come the other way.
};

// A receipt by itself. It travels on the stream's lane.
struct Receipt {
  static constexpr MessageKind kKind = 28;
  uint64_t attempt = 0;
  uint64_t below = 0;
  std::vector<uint64_t> beyond;  // The chunks that have come after a gap, in ascending order.
  uint64_t answers = 0;          // The newest ask that has come.
  uint64_t ask = 0;              // As in a Stamp.
};

class Streams {
 public:
  // A chunk's place in a stream, and how many bytes it may carry.
  struct Slot {
    Stamp stamp;
    size_t bytes = 0;
  };

  // It keeps about `most_bytes` at most on each lane. It calls `on_room` when a receipt frees some.
  Streams(Rpc& rpc, size_t most_bytes, std::function<void()> on_room);

  // The windows are divided among all streams, so announce those of a step before any is used.
  void announce(StreamId id) { open(id); }

  bool has_room(StreamId id, size_t wanted_bytes) const;

  // Nothing if the window is full. Otherwise send() must follow, even if the team has ended.
  std::optional<Slot> reserve(StreamId id, size_t wanted_bytes);
  void send(StreamId id, const Stamp& stamp, Bytes message, Bytes copy);

  // Takes a chunk's stamp, and returns whether the chunk is new.
  bool accept(StreamId id, const Stamp& stamp);

  // For a receipt that rides on another message.
  uint64_t receipt(StreamId id) const;
  void take_receipt(StreamId id, uint64_t below);

  // Returns whether any chunk lacks its receipt. If so, those that were lost will be sent again.
  bool ask(StreamId id);

  // Whether its chunks were lost many times in a row, and none arrived.
  bool keeps_losing(StreamId id) const;

  // It grows whenever a chunk arrives at either end.
  uint64_t progress(StreamId id) const;

  void drop_before(uint64_t attempt);

  size_t kept_bytes(Lane lane) const { return lanes_[size_t(lane)].kept_bytes; }
  uint64_t resent_chunks() const { return resent_chunks_; }

 private:
  struct Kept {
    uint64_t number = 0;
    size_t bytes = 0;
    Bytes message;      // Empty until it is sent.
    uint64_t asks = 0;  // Any later ask follows it.
  };

  struct Stream {
    std::vector<Kept> kept;  // In ascending order.
    size_t kept_bytes = 0;
    size_t unasked_bytes = 0;
    uint64_t next = 0;
    uint64_t asks = 0;
    int fruitless_asks = 0;  // Of those that follow a loss at once, since the last progress.

    uint64_t received_below = 0;
    absl::btree_set<uint64_t> received_beyond;
    uint64_t answers = 0;
  };

  struct Totals {
    size_t streams = 0;
    size_t kept_bytes = 0;
  };

  Stream& open(StreamId id);
  size_t own_window(Lane lane) const;
  size_t room(StreamId id) const;
  void send_receipt(StreamId id, Stream& stream, bool asks);
  void release(StreamId id, Stream& stream, uint64_t below, std::span<const uint64_t> beyond);
  void hear(StreamId id, const Receipt& receipt);
  void note_drop(NodeId to, Lane lane);

  Rpc& rpc_;
  const size_t shared_bytes_;
  const std::function<void()> on_room_;
  absl::flat_hash_map<StreamId, Stream> streams_;
  std::array<Totals, kLanes> lanes_{};
  uint64_t first_attempt_ = 0;
  uint64_t resent_chunks_ = 0;
};

}  // namespace tidecp::net
