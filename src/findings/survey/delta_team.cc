#include "findings/survey/delta_team.h"

#include "base/delta.h"

namespace tidecp::findings {
namespace {

template <class T>
T& next_of(std::vector<T>& steps, size_t& taken) {
  if (steps.size() == taken) steps.emplace_back();
  return steps[taken++];
}

struct Message {
  size_t sender = 0;
  bool is_delta = false;  // Only then do both ends remember it.
  Bytes bytes;

  // Returns the whole, and replaces the sender's last.
  Bytes take(Bytes& last) {
    if (is_delta) return last = patched(last, bytes);
    last = Bytes();
    return std::move(bytes);
  }
};

Bytes message_of(size_t sender, const Bytes& whole, const Bytes& last, size_t room) {
  const bool fits = whole.size() <= room;
  return wire::encode(Message{sender, fits, fits ? delta_of(whole, last) : whole});
}

void note_sent(const Bytes& whole, Bytes& last, size_t& room) {
  last = whole.size() <= room ? whole : Bytes();
  room -= last.size();
}

}  // namespace

DeltaTeam::~DeltaTeam() {
  memory_.reductions.resize(reductions_);
  memory_.broadcasts.resize(broadcasts_);
}

Bytes DeltaTeam::reduce(Bytes mine, Merge merge) {
  std::map<size_t, Bytes>& last = next_of(memory_.reductions, reductions_);
  const auto message = [&] {
    return is_root() ? Bytes() : message_of(seat(), mine, last[seat()], room_);
  };
  team_.reduce(message(), [&](BytesView /*earlier*/, BytesView later) {
    auto it = wire::decode<Message>(later);
    mine = merge(std::move(mine), it.take(last[it.sender]));
    return message();
  });
  if (!is_root()) note_sent(mine, last[seat()], room_);
  return mine;
}

Bytes DeltaTeam::broadcast(Bytes value) {
  if (size() == 1) return value;
  Bytes& last = next_of(memory_.broadcasts, broadcasts_);
  const Bytes message = team_.broadcast(is_root() ? message_of(0, value, last, room_) : Bytes());
  if (!is_root()) return wire::decode<Message>(message).take(last);
  note_sent(value, last, room_);
  return value;
}

}  // namespace tidecp::findings
