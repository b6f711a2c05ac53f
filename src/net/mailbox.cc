#include "net/mailbox.h"

#include <algorithm>

namespace tidecp::net {
namespace {

constexpr size_t kChunkBytes = (size_t{1} << 20) - 64;  // With its header, within a size class.
constexpr size_t kThrottledChunkBytes = (size_t{64} << 10) - 64;
constexpr size_t kLeastThrottledBytes = size_t{4} << 10;
constexpr size_t kWindowBytes = size_t{4} << 20;
constexpr Duration kRoomPoll = 1ms;
constexpr Duration kLongestWork = 2s;
constexpr Step kLongestCall = 64;  // No call of a team takes so many steps.
constexpr Step kNoStep = ~Step{0};

Bytes join_chunks(std::vector<Payload> chunks) {
  if (chunks.size() == 1) return std::move(chunks.front()).release();
  Bytes whole;
  whole.reserve(chunks.size() * chunks.front().view().size());
  for (Payload& chunk : chunks) whole += Payload(std::move(chunk)).view();
  return whole;
}

}  // namespace

Mailbox::Mailbox(PostOffice& office, TeamId team, std::vector<NodeId> members, Lane lane,
                 std::function<Duration()> silence)
    : office_(office),
      env_(office.rpc().env()),
      team_(team),
      members_(std::move(members)),
      seat_(std::ranges::find(members_, office.rpc().self()) - members_.begin()),
      lane_(lane),
      silence_(std::move(silence)),
      box_(office.join(team)) {
  check(seat_ < members_.size() && std::ranges::is_sorted(members_),
        "a team's members ascend, and include this node");
}

Mailbox::~Mailbox() {
  env_.locked([this] { office_.leave(team_); });
}

Step Mailbox::send(const std::vector<Outgoing>& parcels) { return send(parcels, false); }

Step Mailbox::send_in_bulk(const std::vector<Outgoing>& parcels) {
  return send(parcels, may_throttle_);
}

// The parcels take turns, a chunk each, so that a slow receiver holds up only its own.
Step Mailbox::send(const std::vector<Outgoing>& parcels, bool may_throttle) {
  const Step step = next_step_++;
  std::vector<Transfer> transfers;
  transfers.reserve(parcels.size());
  for (const auto& [seat, bytes] : parcels) transfers.push_back({members_[seat], bytes});
  // A large part may take a link that the team has not used yet.
  std::vector<Detours::Way> ways;
  ways.reserve(transfers.size());
  for (const Transfer& transfer : transfers) ways.emplace_back(transfer.to, lane_);
  env_.locked([&] {
    throw_if_ended();
    office_.rpc().router().detours().find(ways);
    while (!transfers.empty()) {
      wait_for_room(transfers);
      if (may_throttle && office_.rpc().throttle().is_limited()) {
        send_throttled_chunks(step, transfers);
      } else {
        send_chunks(step, transfers, kChunkBytes);
      }
      std::erase_if(transfers, std::mem_fn(&Transfer::done));
    }
    box_->sent_before = next_step_;
  });
  return step;
}

bool Mailbox::has_room(const Transfer& transfer) const {
  return office_.rpc().router().queued_bytes(transfer.to, lane_) < kWindowBytes;
}

void Mailbox::wait_for_room(const std::vector<Transfer>& transfers) {
  const auto any_room = [&] {
    return std::ranges::any_of(transfers, [this](const Transfer& one) { return has_room(one); });
  };
  if (any_room()) return;
  for (const Transfer& transfer : transfers) box_->awaited[transfer.to] = {};
  watch(kNoStep, kRoomPoll, any_room);
}

// The waits are no work of this member's.
void Mailbox::send_throttled_chunks(Step step, std::span<Transfer> transfers) {
  for (Transfer& transfer : transfers) {
    if (!has_room(transfer)) continue;
    if (transfer.rest.size() >= kLeastThrottledBytes) {
      const Time began = env_.now();
      office_.rpc().throttle().take(std::min(transfer.rest.size(), kThrottledChunkBytes));
      resumed_at_ += env_.now() - began;
    }
    send_chunks(step, {&transfer, 1}, kThrottledChunkBytes);
  }
}

void Mailbox::send_chunks(Step step, std::span<Transfer> transfers, size_t chunk_bytes) {
  std::vector<std::pair<Transfer*, Bytes>> chunks;
  for (Transfer& transfer : transfers) {
    if (has_room(transfer)) chunks.emplace_back(&transfer, Bytes());
  }
  env_.unlocked([&] {
    for (auto& [transfer, message] : chunks) {
      const BytesView piece = transfer->rest.substr(0, chunk_bytes);
      transfer->rest.remove_prefix(piece.size());
      message = pack(Chunk{team_, step, transfer->chunks++, transfer->rest.empty()}, piece);
    }
  });
  throw_if_ended();
  Router& router = office_.rpc().router();
  for (auto& [transfer, message] : chunks) {
    if (transfer->chunks == 1 && transfer->done()) box_->keep_copy(step, transfer->to, message);
    if (router.detours().helper_for(transfer->to)) box_->detoured.insert(transfer->to);
    router.send(transfer->to, {lane_}, std::move(message));
  }
}

std::vector<Bytes> Mailbox::receive(Step step, const std::vector<size_t>& seats) {
  std::vector<Parcel> parcels;
  env_.locked([&] {
    throw_if_ended();
    for (const size_t seat : seats) {
      if (!box_->parcels[{step, members_[seat]}].is_whole()) box_->awaited[members_[seat]] = {};
    }
    watch(step, ping_gap(), [this] { return box_->awaited.empty(); });
    if (step >= swept_at_ + 2 * kLongestCall) {
      // A parcel that came twice was stored again after it was taken.
      absl::erase_if(box_->parcels,
                     [&](const auto& it) { return it.first.first + kLongestCall < step; });
      swept_at_ = step;
    }
    for (const size_t seat : seats) {
      parcels.push_back(std::move(box_->parcels.extract({step, members_[seat]}).mapped()));
    }
  });
  std::vector<Bytes> received;
  if (parcels.empty()) return received;
  env_.unlocked([&] {
    for (Parcel& parcel : parcels) received.push_back(join_chunks(std::move(parcel.chunks)));
  });
  return received;
}

// Waits until `ready()`, and meanwhile checks on the members in `awaited`.
void Mailbox::watch(Step step, Duration poll, absl::FunctionRef<bool()> ready) {
  box_->awaited_step = step;
  Time now = env_.now();
  office_.note_work(std::min(now - resumed_at_, kLongestWork), is_apart_);
  for (Time next_ping = now + ping_gap(); !ended() && !ready();) {
    if (now >= next_ping) {
      ping_awaited();
      next_ping = now + ping_gap();
      continue;
    }
    box_->changed->wait(std::min(next_ping, now + poll));
    const Time before = std::exchange(now, env_.now());
    waited_ += now - before;
  }
  resumed_at_ = now;
  box_->awaited.clear();
  throw_if_ended();
}

void Mailbox::ping_awaited() {
  for (auto& [peer, wait] : box_->awaited) {
    if (++wait.unanswered > kPingsBeforeSuspicion) {
      suspect_ = peer;
      return box_->end(fmt::format("node {} is silent", peer));
    }
    office_.rpc().send(peer, Ping{team_, box_->awaited_step, lane_, box_->seen.contains(peer)});
  }
}

void Mailbox::throw_if_ended() const {
  if (!ended()) return;
  office_.note_failure({team_.attempt, suspect_});
  throw Error(Code::kUnavailable, "the team has ended: {}", *box_->ended);
}

Duration Mailbox::ping_gap() const { return silence_() / kPingsBeforeSuspicion; }

}  // namespace tidecp::net
