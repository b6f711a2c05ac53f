#include "net/mailbox.h"

#include <algorithm>

namespace tidecp::net {
namespace {

constexpr size_t kChunkBytes = (size_t{1} << 20) - 64;  // With its header, within a size class.
constexpr size_t kThrottledChunkBytes = (size_t{64} << 10) - 64;
constexpr size_t kLeastThrottledBytes = size_t{4} << 10;
constexpr Duration kLongestWork = 2s;
constexpr int kClocksPartOneIn = 2000;  // At most.
constexpr Step kNoStep = ~Step{0};

Bytes join_chunks(std::vector<Payload> chunks) {
  if (chunks.size() == 1) return std::move(chunks.front()).release();
  size_t bytes = 0;
  for (const Payload& chunk : chunks) bytes += chunk.view().size();
  Bytes whole;
  whole.reserve(bytes);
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

Step Mailbox::send_to_each(std::span<const size_t> seats, BytesView bytes) {
  std::vector<Outgoing> parcels;
  parcels.reserve(seats.size());
  for (const size_t seat : seats) parcels.push_back({seat, bytes});
  return send(parcels);
}

void Mailbox::dial(std::span<const size_t> seats) {
  for (const size_t seat : seats) env_.network().dial(members_[seat], lane_);
}

void Mailbox::pass_on(std::span<const size_t> seats, Bytes& value) {
  const int64_t now = env_.now().time_since_epoch().count();
  value.append(reinterpret_cast<const char*>(&now), sizeof(now));
  send_to_each(seats, value);
  value.resize(value.size() - sizeof(now));
}

// A machine that was held up as a whole cannot tell that from its own clock. A large value is late
// for its size.
Bytes Mailbox::take_from(size_t seat) {
  Bytes value = std::move(receive(next_step_, {seat}).front());
  int64_t sent_at = 0;
  if (value.size() < sizeof(sent_at)) throw Error(Code::kCorrupt, "a broadcast lacks its time");
  value.copy(reinterpret_cast<char*>(&sent_at), sizeof(sent_at), value.size() - sizeof(sent_at));
  value.resize(value.size() - sizeof(sent_at));
  if (value.size() >= office_.rpc().topology().worth_a_message_bytes) return value;
  const Time now = env_.now();
  const Duration lag = now - Time(Duration(sent_at));
  auto& [least, as_of] = quickest_.try_emplace(seat, lag, now).first->second;
  least = std::min(lag, least + (now - std::exchange(as_of, now)) / kClocksPartOneIn);
  waking_ = std::max(waking_, lag - least);
  return value;
}

Duration Mailbox::take_waking() { return std::exchange(waking_, {}); }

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
    throw_if_ended();
    for (const Transfer& transfer : transfers) office_.streams().announce(stream_to(transfer.to));
    while (!transfers.empty()) {
      const bool is_throttled = may_throttle && office_.rpc().throttle().is_limited();
      const bool sent_any = is_throttled ? send_throttled_chunks(step, transfers)
                                         : send_chunks(step, transfers, kChunkBytes);
      if (!sent_any) wait_for_room(transfers, is_throttled ? kThrottledChunkBytes : kChunkBytes);
      std::erase_if(transfers, std::mem_fn(&Transfer::done));
    }
    box_->sent_before = next_step_;
  });
  return step;
}

void Mailbox::wait_for_room(const std::vector<Transfer>& transfers, size_t chunk_bytes) {
  for (const Transfer& transfer : transfers) box_->awaited[transfer.to] = {};
  watch(kNoStep, [&] {
    office_.wake_on_room(box_);
    return std::ranges::any_of(transfers, [&](const Transfer& one) {
      return office_.streams().has_room(stream_to(one.to), one.next_bytes(chunk_bytes));
    });
  });
}

// The waits are no work of this member's.
bool Mailbox::send_throttled_chunks(Step step, std::span<Transfer> transfers) {
  bool sent_any = false;
  for (Transfer& transfer : transfers) {
    const size_t before = transfer.rest.size();
    sent_any |= send_chunks(step, {&transfer, 1}, kThrottledChunkBytes);
    if (const size_t bytes = before - transfer.rest.size(); bytes >= kLeastThrottledBytes) {
      const Time began = env_.now();
      office_.rpc().throttle().take(bytes);
      resumed_at_ += env_.now() - began;
    }
  }
  return sent_any;
}

// One for each transfer whose stream has room. Returns whether any had.
bool Mailbox::send_chunks(Step step, std::span<Transfer> transfers, size_t chunk_bytes) {
  struct Draft {
    Transfer* transfer;
    Streams::Slot slot;
    Bytes message;
    Bytes copy;
  };
  throw_if_ended();
  Streams& streams = office_.streams();
  std::vector<Draft> drafts;
  drafts.reserve(transfers.size());
  for (Transfer& transfer : transfers) {
    if (const auto slot = streams.reserve(stream_to(transfer.to), transfer.next_bytes(chunk_bytes)))
      drafts.push_back({&transfer, *slot});
  }
  if (drafts.empty()) return false;
  env_.unlocked([&] {
    for (auto& [transfer, slot, message, copy] : drafts) {
      const BytesView piece = transfer->rest.substr(0, slot.bytes);
      transfer->rest.remove_prefix(piece.size());
      copy = message =
          pack(Chunk{slot.stamp, team_, step, transfer->chunks++, transfer->rest.empty()}, piece);
    }
  });
  for (auto& [transfer, slot, message, copy] : drafts)
    streams.send(stream_to(transfer->to), slot.stamp, std::move(message), std::move(copy));
  return true;
}

std::vector<Bytes> Mailbox::receive(Step step, const std::vector<size_t>& seats) {
  std::vector<Parcel> parcels;
  env_.locked([&] {
    throw_if_ended();
    for (const size_t seat : seats) {
      if (!box_->parcels[{step, members_[seat]}].is_whole()) box_->awaited[members_[seat]] = {};
    }
    watch(step, [this] { return box_->awaited.empty(); });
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
void Mailbox::watch(Step step, absl::FunctionRef<bool()> ready) {
  box_->awaited_step = step;
  Time now = env_.now();
  if (std::exchange(is_relaying_, false)) {
    waited_ += now - resumed_at_;
  } else {
    office_.note_work(std::min(now - resumed_at_, kLongestWork), is_apart_);
  }
  for (Time next_ping = now + ping_gap(); !ended() && !ready();) {
    if (now >= next_ping) {
      ping_awaited();
      next_ping = now + ping_gap();
      continue;
    }
    box_->changed->wait(next_ping);
    const Time before = std::exchange(now, env_.now());
    waited_ += now - before;
  }
  resumed_at_ = now;
  box_->awaited.clear();
  throw_if_ended();
}

void Mailbox::ping_awaited() {
  Streams& streams = office_.streams();
  for (auto& [peer, wait] : box_->awaited) {
    const StreamId stream = stream_to(peer);
    const uint64_t progress = streams.progress(stream);
    if (progress != wait.progress) wait = {progress};
    if (box_->awaited_step == kNoStep) wait.note(office_.follow_up(stream));
    const bool is_silent = ++wait.unanswered > kPingsBeforeSuspicion;
    if (is_silent || wait.fruitless > kSilencesForSlowChunks * kPingsBeforeSuspicion) {
      suspect_ = peer;
      return box_->end(is_silent ? fmt::format("node {} is silent", peer)
                                 : fmt::format("no data gets through to or from node {}", peer));
    }
    if (wait.unanswered > 1 || wait.fruitless > kPingsBeforeSuspicion)
      office_.rpc().router().detours().search_again(peer);
    office_.rpc().send(peer, Ping{team_,
                                  box_->awaited_step,
                                  lane_,
                                  box_->seen.contains(peer),
                                  {streams.receipt(stream)}});
  }
}

void Mailbox::throw_if_ended() const {
  if (!ended()) return;
  office_.note_failure({team_.attempt, suspect_});
  throw Error(Code::kUnavailable, "the team has ended: {}", *box_->ended);
}

Duration Mailbox::ping_gap() const { return silence_() / kPingsBeforeSuspicion; }

}  // namespace tidecp::net
