#include "net/post_office.h"

namespace tidecp::net {
namespace {

constexpr size_t kMostLeftTeams = 1024;
constexpr size_t kChunkOverheadBytes = 512;
constexpr size_t kMostCopyBytes = 256 << 10;  // Of a team.
constexpr size_t kLargestCopyBytes = 16 << 10;

}  // namespace

void Parcel::add(const Chunk& chunk, Payload payload) {
  if (is_whole() || chunk.index < chunks.size()) return;
  if (chunk.last) count = size_t{chunk.index} + 1;
  if (chunk.index > chunks.size()) {
    beyond_gap.emplace(chunk.index, std::move(payload));
    return;
  }
  chunks.push_back(std::move(payload));
  while (auto next = beyond_gap.extract(chunks.size())) chunks.push_back(std::move(next.mapped()));
}

void Box::end(std::string cause) {
  if (ended) return;
  ended = std::move(cause);
  parcels = {};
  seen = {};
  copies = {};
  if (changed) changed->notify();
}

void Box::keep_copy(Step step, NodeId to, const Bytes& message) {
  if (message.size() > kLargestCopyBytes) return;
  copies.push_back({step, to, message});
  copy_bytes += message.size() + sizeof(Copy);
  for (; copy_bytes > kMostCopyBytes; copies.pop_front())
    copy_bytes -= copies.front().message.size() + sizeof(Copy);
}

PostOffice::PostOffice(Rpc& rpc, size_t most_early_bytes)
    : rpc_(rpc), most_early_bytes_(most_early_bytes) {
  rpc.on_packed<Chunk>(std::bind_front(&PostOffice::store, this));
  rpc.on<Ping>(std::bind_front(&PostOffice::answer, this));
  rpc.on<Alive>([this](NodeId from, const Alive& alive) {
    Box* box = find(alive.team);
    if (box == nullptr) return;
    if (alive.joined) box->seen.insert(from);
    if (box->awaited.contains(from)) box->awaited[from].unanswered = 0;
  });
  rpc.on<Finished>(std::bind_front(&PostOffice::note_finished, this));
}

std::shared_ptr<Box> PostOffice::join(TeamId team) {
  auto box = std::make_shared<Box>();
  if (team.attempt < first_attempt_) {
    box->end("its attempt was dropped");
  } else {
    box = boxes_.try_emplace(team, box).first->second;
  }
  check(!box->joined, "a node joins each team once");
  box->joined = true;
  box->changed = rpc_.env().make_signal();
  early_bytes_ -= std::exchange(box->early_bytes, 0);
  return box;
}

void PostOffice::leave(TeamId team) {
  if (Box* box = find(team)) box->end("this node left it");
  if (team == detours_team_) rpc_.router().detours().wind_down();
  left_.push_back(team);
  if (left_.size() <= kMostLeftTeams) return;
  boxes_.erase(left_.front());
  left_.pop_front();
}

void PostOffice::drop_before(uint64_t attempt) {
  first_attempt_ = std::max(first_attempt_, attempt);
  while (!boxes_.empty() && boxes_.begin()->first.attempt < first_attempt_) {
    Box& box = *boxes_.begin()->second;
    early_bytes_ -= box.early_bytes;
    box.end("its attempt was dropped");
    boxes_.erase(boxes_.begin());
  }
}

void PostOffice::note_failure(Failure failure) {
  if (!failure_ || failure_->attempt < failure.attempt) failure_ = failure;
  if (failure_->attempt != failure.attempt) return;
  if (!failure_->suspect) failure_->suspect = failure.suspect;
  if (!failure_->lost_from) failure_->lost_from = failure.lost_from;
}

Box* PostOffice::find(TeamId team) {
  const auto box = boxes_.find(team);
  return box == boxes_.end() ? nullptr : box->second.get();
}

// A chunk that is dropped here is found out like any lost message.
void PostOffice::store(NodeId from, const Chunk& chunk, Payload payload) {
  if (chunk.team.attempt < first_attempt_) return;
  Box* box = find(chunk.team);
  if (box == nullptr || !box->joined) {
    const size_t bytes = payload.view().size() + kChunkOverheadBytes;
    if (early_bytes_ + bytes > most_early_bytes_) return;
    if (box == nullptr) box = (boxes_[chunk.team] = std::make_shared<Box>()).get();
    early_bytes_ += bytes;
    box->early_bytes += bytes;
  }
  if (box->ended) return;
  box->seen.insert(from);

  Parcel& parcel = box->parcels[{chunk.step, from}];
  parcel.add(chunk, std::move(payload));
  const auto wait = box->awaited.find(from);
  if (wait == box->awaited.end()) return;
  wait->second = {};
  if (!parcel.is_whole() || chunk.step != box->awaited_step) return;
  box->awaited.erase(wait);
  if (box->awaited.empty()) box->changed->notify();
}

void PostOffice::answer(NodeId from, const Ping& ping) {
  if (size_t(ping.lane) >= kLanes) throw Error(Code::kCorrupt, "a ping names no lane");
  const Box* box = find(ping.team);
  const bool joined = box != nullptr && box->joined;
  rpc_.send(from, Alive{ping.team, joined});
  const bool sent = joined && ping.step < box->sent_before;
  // The parcel may be lost, or stuck on a lossy link that has since been given a way round. The
  // copy travels just ahead of the word that would otherwise end the team.
  if (sent) {
    for (const Box::Copy& copy : box->copies) {
      if (copy.step == ping.step && copy.to == from)
        rpc_.router().send(from, {ping.lane}, copy.message);
    }
  }
  const bool finished =
      joined ? box->ended || sent : ping.seen_in_team || ping.team.attempt < first_attempt_;
  if (!finished) return;
  const bool may_overtake =
      sent && (box->detoured.contains(from) || rpc_.router().detours().helper_for(from));
  rpc_.router().send(from, {ping.lane},
                     pack(Finished{ping.team, ping.step, {sent}, {may_overtake}}));
}

void PostOffice::note_finished(NodeId from, const Finished& finished) {
  Box* box = find(finished.team);
  if (box == nullptr || box->ended || box->awaited_step != finished.step) return;
  const auto wait = box->awaited.find(from);
  if (wait == box->awaited.end()) return;
  if (!finished.sent.value) return box->end(fmt::format("node {} gave up", from));
  if (finished.may_overtake.value && ++wait->second.overtaken <= kPingsBeforeSuspicion) return;
  note_failure({.attempt = finished.team.attempt, .lost_from = from});
  box->end(fmt::format("a message from node {} was lost", from));
}

}  // namespace tidecp::net
