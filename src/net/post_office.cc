#include "net/post_office.h"

namespace tidecp::net {
namespace {

constexpr size_t kMostLeftTeams = 1024;
constexpr size_t kChunkOverheadBytes = 512;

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

void Box::Wait::note(Delivery delivery) {
  if (delivery == Delivery::kUnderWay) ++fruitless;
  if (delivery == Delivery::kKeepsGettingLost) fruitless += kSilencesForSlowChunks;
}

void Box::end(std::string cause) {
  if (ended) return;
  ended = std::move(cause);
  parcels = {};
  seen = {};
  if (changed) changed->notify();
}

PostOffice::PostOffice(Rpc& rpc, const TeamOptions& options)
    : rpc_(rpc),
      streams_(rpc, options.unacknowledged_bytes / 2,  // Teams use two lanes.
               [this] {
                 for (const auto& box : std::exchange(blocked_, {})) box->changed->notify();
               }),
      most_early_bytes_(options.early_bytes) {
  rpc.on_packed<Chunk>(std::bind_front(&PostOffice::store, this));
  rpc.on<Ping>(std::bind_front(&PostOffice::answer, this));
  rpc.on<Alive>(std::bind_front(&PostOffice::hear, this));
}

void PostOffice::wake_on_room(const std::shared_ptr<Box>& box) {
  if (std::ranges::count(blocked_, box) == 0) blocked_.push_back(box);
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
  streams_.drop_before(attempt);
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
}

Box* PostOffice::find(TeamId team) {
  const auto box = boxes_.find(team);
  return box == boxes_.end() ? nullptr : box->second.get();
}

// A chunk that is dropped here gets no receipt, and so comes again.
void PostOffice::store(NodeId from, Lane lane, const Chunk& chunk, Payload payload) {
  if (chunk.team.attempt < first_attempt_) return;
  Box* box = find(chunk.team);
  const bool is_early = box == nullptr || !box->joined;
  const size_t early_bytes = is_early ? payload.view().size() + kChunkOverheadBytes : 0;
  if (early_bytes_ + early_bytes > most_early_bytes_)
    return rpc_.router().note_drop(from, "too much has come from it ahead of its job");
  if (!streams_.accept({chunk.team.attempt, from, lane}, chunk.stamp)) return;
  if (box == nullptr) box = (boxes_[chunk.team] = std::make_shared<Box>()).get();
  early_bytes_ += early_bytes;
  box->early_bytes += early_bytes;
  if (box->ended) return;
  box->seen.insert(from);

  Parcel& parcel = box->parcels[{chunk.step, from}];
  parcel.add(chunk, std::move(payload));
  if (!parcel.is_whole() || chunk.step != box->awaited_step) return;
  if (box->awaited.erase(from) > 0 && box->awaited.empty()) box->changed->notify();
}

Delivery PostOffice::follow_up(StreamId stream) {
  if (!streams_.ask(stream)) return Delivery::kOver;
  return streams_.keeps_losing(stream) ? Delivery::kKeepsGettingLost : Delivery::kUnderWay;
}

void PostOffice::answer(NodeId from, const Ping& ping) {
  if (size_t(ping.lane) >= kLanes) throw Error(Code::kCorrupt, "a ping names no lane");
  const StreamId stream{ping.team.attempt, from, ping.lane};
  streams_.take_receipt(stream, ping.receipt.value);
  const Box* box = find(ping.team);
  const bool joined = box != nullptr && box->joined;
  const bool has_sent = joined && ping.step < box->sent_before;
  const bool has_left =
      joined ? box->ended.has_value() : ping.seen_in_team || ping.team.attempt < first_attempt_;
  Delivery delivery = joined && (has_sent || !has_left) ? follow_up(stream) : Delivery::kOver;
  if (delivery == Delivery::kOver && !has_sent && !has_left) delivery = Delivery::kNotSent;
  rpc_.send(from, Alive{ping.team, joined, {ping.step}, {delivery}});
}

void PostOffice::hear(NodeId from, const Alive& alive) {
  Box* box = find(alive.team);
  if (box == nullptr || box->ended) return;
  if (alive.joined) box->seen.insert(from);
  const auto wait = box->awaited.find(from);
  if (wait == box->awaited.end()) return;
  wait->second.unanswered = 0;
  if (alive.step.value != box->awaited_step) return;
  if (alive.delivery.value == Delivery::kOver) box->end(fmt::format("node {} gave up", from));
  wait->second.note(alive.delivery.value);
}

}  // namespace tidecp::net
