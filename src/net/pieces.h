#pragma once

#include <deque>
#include <map>

#include "base/wire.h"
#include "net/path.h"

namespace tidecp::net {

// Carries a message that is too large for the network, such as a snapshot of a large ledger, in
// pieces. Later messages on its link wait behind it, so they keep their order. If a piece is lost,
// so is the message. Use it under the node's lock. It outlives the node's tasks.
class Pieces {
 public:
  static constexpr MessageKind kPiece = 4;

  using Link = std::pair<NodeId, Lane>;
  using Transmit = std::function<void(Link, Bytes message)>;
  using QueuedBytes = std::function<size_t(Link)>;
  using NoteDrop = std::function<void(NodeId peer, std::string_view cause)>;

  // No message that it gives to `transmit` is much longer than `most_bytes`.
  Pieces(Env& env, size_t most_bytes, Transmit transmit, QueuedBytes queued_bytes,
         NoteDrop note_drop);

  void send(Link link, Bytes message);

  // Of the messages that have not been given to `transmit` in full.
  size_t waiting_bytes(Link link) const;

  // Takes the rest of a message of kind kPiece, and returns the whole message if that was its last.
  std::optional<Bytes> receive(Link link, BytesView piece);

 private:
  struct Line {
    std::deque<Bytes> messages;
    size_t bytes = 0;
  };

  struct Partial {
    uint64_t id = 0;
    Bytes bytes;
    Time heard_at;
  };

  void drain(Link link);
  void send_in_pieces(Link link, BytesView message);
  void forget_when_silent(Link link);

  Env& env_;
  const size_t most_bytes_;
  const Transmit transmit_;
  const QueuedBytes queued_bytes_;
  const NoteDrop note_drop_;
  std::map<Link, Line> lines_;        // Each has a task that drains it,
  std::map<Link, Partial> partials_;  // and each of these has one that removes it.
};

}  // namespace tidecp::net
