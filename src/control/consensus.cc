#include "control/consensus.h"

#include <algorithm>

#include "control/driver.h"

namespace tidecp::control {
namespace {

constexpr size_t kMaxRecordBytes = 32 << 20;
constexpr Duration kLongestForward = 60s;
constexpr Duration kRecheck = 50ms;

struct Forward {
  static constexpr net::MessageKind kKind = 25;
  static constexpr Lane kLane = Lane::kControl;
  using Reply = std::optional<Index>;  // Nothing if the node does not lead, and did nothing.

  Bytes packed;
};

Members in_order(Members members) {
  std::ranges::sort(members, {}, &Member::id);
  if (std::ranges::adjacent_find(members, {}, &Member::id) != members.end()) {
    throw Error(Code::kInvalid, "two members have the same id");
  }
  if (!members.empty() && members.back().id >= kMaxNodes) {
    throw Error(Code::kInvalid, "node ids must be below {}", kMaxNodes);
  }
  return members;
}

Bytes pack_record(BytesView record) {
  if (record.size() > kMaxRecordBytes) {
    throw Error(Code::kInvalid, "a control record of {} bytes is too large", record.size());
  }
  return pack(record);
}

}  // namespace

Consensus::Consensus(net::Rpc& rpc, StateMachine& machine, std::vector<Member> founders)
    : rpc_(rpc), driver_(std::make_unique<Driver>(rpc, machine, in_order(std::move(founders)))) {}

Consensus::~Consensus() = default;

void Consensus::start() {
  driver_->start();
  rpc_.serve<Forward>([this](NodeId, Forward request) -> Forward::Reply {
    if (!is_leader()) return std::nullopt;
    const Index index = driver_->serving()->propose(std::move(request.packed));
    return await_commit(index, rpc_.env().now() + kLongestForward);
  });
}

std::optional<NodeId> Consensus::leader() const { return driver_->raft().leader(); }
bool Consensus::is_leader() const { return driver_->serving() != nullptr; }
uint64_t Consensus::term() const { return driver_->raft().term(); }
bool Consensus::caught_up() const { return driver_->caught_up(); }
uint64_t Consensus::applied_index() const { return driver_->applied(); }
Signal& Consensus::changed() { return driver_->changed(); }

uint64_t Consensus::propose(Bytes record, Time deadline) {
  Bytes packed = pack_record(record);
  Env& env = rpc_.env();
  while (changed().wait_until(deadline, [this] { return leader().has_value(); })) {
    if (is_leader()) return await_commit(driver_->serving()->propose(std::move(packed)), deadline);
    if (const std::optional<Index> index = forward(*leader(), packed, deadline)) {
      if (changed().wait_until(deadline, [&] { return applied_index() >= *index; })) return *index;
      throw Error(Code::kUnavailable, "the record is committed, but this node lags");
    }
    changed().wait(std::min(deadline, env.now() + kRecheck));
    if (env.now() >= deadline) break;
  }
  throw Error(Code::kUnavailable, "the cluster has no leader that this node can reach");
}

uint64_t Consensus::propose_as_leader(uint64_t term, Bytes record, Time deadline) {
  if (!is_leader() || this->term() != term) {
    throw Error(Code::kUnavailable, "this node does not lead in term {:#x}", term);
  }
  return await_commit(driver_->serving()->propose(pack_record(record)), deadline);
}

void Consensus::barrier(Time deadline) {
  // Tickets belong to one Raft, and the first is replaced when the disk has been read.
  if (changed().wait_until(deadline, [this] { return leader().has_value(); })) {
    const uint64_t ticket = driver_->raft().barriers().take_ticket();
    driver_->wake();
    const auto passed = [&] { return driver_->passed_ticket() >= ticket; };
    if (driver_->barrier_passed().wait_until(deadline, passed)) return;
  }
  throw Error(Code::kUnavailable, "no majority confirmed that this node is current");
}

void Consensus::change_members(std::vector<Member> members, Time deadline) {
  if (!is_leader()) throw Error(Code::kUnavailable, "only the leader changes the members");
  await_commit(driver_->serving()->change_members(in_order(std::move(members))), deadline);
}

Duration Consensus::silence(NodeId node) const {
  const Leader* leader = driver_->raft().leading();
  return leader != nullptr ? leader->silence(node) : Duration{};
}

bool Consensus::is_caught_up(NodeId node) const {
  const Leader* leader = driver_->raft().leading();
  return leader != nullptr && leader->is_caught_up(node);
}

std::optional<uint64_t> Consensus::forward(NodeId leader, const Bytes& packed, Time deadline) {
  Env& env = rpc_.env();
  const Term sent_in = term();
  net::Calls<Forward> calls(rpc_);
  calls.add(leader, {packed});
  // A deposed leader may never answer, so the caller is not kept waiting for it.
  while (env.now() < deadline && term() == sent_in) {
    const auto answer = calls.next(std::min(deadline, env.now() + kRecheck));
    if (!answer) continue;
    if (answer->error) throw Error(*answer->error);
    return *answer->reply;
  }
  throw Error(Code::kUnavailable, "leader {} did not answer; the record may yet commit", leader);
}

// For an entry that this node has just appended as leader.
uint64_t Consensus::await_commit(uint64_t index, Time deadline) {
  const EntryId id{term(), index};
  driver_->wake();
  changed().wait_until(
      deadline, [&] { return applied_index() >= index || term() != id.term || !is_leader(); });
  if (applied_index() >= index && (term() == id.term || driver_->raft().log().holds(id))) {
    return index;
  }
  throw Error(Code::kUnavailable, "no majority stored the record in time; it may yet commit");
}

}  // namespace tidecp::control
