#include "net/pieces.h"

namespace tidecp::net {
namespace {

constexpr size_t kPieceBytes = 4 << 20;
constexpr size_t kPiecesAhead = 4;  // In the network's queue.
constexpr Duration kPoll = 5ms;
constexpr Duration kPatience = 60s;  // For the next piece to leave, or to arrive.

struct Header {
  uint64_t id = 0;
  uint64_t offset = 0;
  bool is_last = false;
};

}  // namespace

Pieces::Pieces(Env& env, size_t most_bytes, Transmit transmit, QueuedBytes queued_bytes,
               NoteDrop note_drop)
    : env_(env),
      most_bytes_(most_bytes),
      transmit_(std::move(transmit)),
      queued_bytes_(std::move(queued_bytes)),
      note_drop_(std::move(note_drop)) {}

void Pieces::send(Link link, Bytes message) {
  const bool is_idle = !lines_.contains(link);
  if (is_idle && message.size() <= most_bytes_) return transmit_(link, std::move(message));
  Line& line = lines_[link];
  // Like the network, it drops what a link is too far behind for.
  if (!is_idle && line.bytes - line.messages.front().size() > kMaxMessageBytes)
    return note_drop_(link.first, "too much is queued for it");
  line.bytes += message.size();
  line.messages.push_back(std::move(message));
  if (is_idle) env_.spawn([this, link] { drain(link); });
}

size_t Pieces::waiting_bytes(Link link) const {
  const auto line = lines_.find(link);
  return line == lines_.end() ? 0 : line->second.bytes;
}

void Pieces::drain(Link link) {
  for (Line& line = lines_.at(link); !line.messages.empty(); line.messages.pop_front()) {
    Bytes& message = line.messages.front();
    const size_t size = message.size();
    size > most_bytes_ ? send_in_pieces(link, message) : transmit_(link, std::move(message));
    line.bytes -= size;
  }
  lines_.erase(link);
}

void Pieces::send_in_pieces(Link link, BytesView message) {
  const size_t piece_bytes = std::min(kPieceBytes, most_bytes_);
  for (Header header{env_.random()}; !header.is_last; header.offset += piece_bytes) {
    const Time deadline = env_.now() + kPatience;
    for (; queued_bytes_(link) > kPiecesAhead * kPieceBytes; env_.sleep(kPoll)) {
      if (env_.now() > deadline) return note_drop_(link.first, "it takes no more of a large one");
    }
    header.is_last = header.offset + piece_bytes >= message.size();
    transmit_(link,
              wire::encode(std::pair(kPiece, header)).append(message, header.offset, piece_bytes));
    env_.sleep(100us);  // Other tasks get the lock meanwhile.
  }
}

std::optional<Bytes> Pieces::receive(Link link, BytesView piece) {
  wire::Reader reader(piece);
  const auto header = reader.get<Header>();
  const auto [place, is_new] = partials_.try_emplace(link);
  if (is_new) env_.spawn([this, link] { forget_when_silent(link); });
  Partial& partial = place->second;
  if (header.offset == 0) partial = {header.id};
  if (header.id != partial.id || header.offset != partial.bytes.size()) return std::nullopt;
  partial.bytes += reader.rest();
  partial.heard_at = env_.now();
  if (!header.is_last) return std::nullopt;
  if (wire::Reader(partial.bytes).get<MessageKind>() == kPiece) {
    throw Error(Code::kCorrupt, "pieces hold other pieces");
  }
  return std::exchange(partial.bytes, {});
}

void Pieces::forget_when_silent(Link link) {
  while (env_.now() < partials_.at(link).heard_at + kPatience) env_.sleep(kPatience);
  partials_.erase(link);
}

}  // namespace tidecp::net
