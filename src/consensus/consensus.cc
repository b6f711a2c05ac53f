#include "consensus/consensus.h"

#include <algorithm>

#include "consensus/forwarder.h"
#include "consensus/mandates.h"

namespace tidecp::consensus {
namespace {

constexpr size_t kMaxRecordBytes = 32 << 20;

Members in_order(Members members) {
  std::ranges::sort(members, {}, &Member::id);
  if (!is_well_formed(members)) {
    throw Error(Code::kInvalid, "members need distinct ids below {}", kMaxNodes);
  }
  return members;
}

Bytes pack_record(BytesView record) {
  if (record.size() > kMaxRecordBytes) {
    throw Error(Code::kInvalid, "a control record of {} bytes is too large", record.size());
  }
  return pack(record);
}

Index await_commit(Driver& driver, EntryId id, Time deadline) {
  const Raft& raft = driver.raft();
  const bool led = raft.term() == id.term && driver.serving() != nullptr;
  driver.wake();
  // A follower learns the outcome from whoever leads next. A deposed leader may be cut off.
  driver.changed().wait_until(deadline, [&] {
    const bool superseded =
        raft.commit() < id.index && raft.log().id_at(raft.commit()).term > id.term;
    return driver.applied() >= id.index || superseded || (led && driver.serving() == nullptr);
  });
  if (driver.applied() >= id.index && (raft.term() == id.term || raft.log().holds(id))) {
    return id.index;
  }
  throw Error(Code::kUnavailable, "no majority is known to have the record; it may yet commit");
}

}  // namespace

Consensus::Consensus(net::Rpc& rpc, StateMachine& machine, Options options) {
  options.founders = in_order(std::move(options.founders));
  driver_ = std::make_unique<Driver>(rpc, machine, std::move(options));
  forwarder_ = std::make_unique<Forwarder>(rpc, *driver_);
  mandates_ = std::make_unique<Mandates>(rpc, *driver_, machine);
}

Consensus::~Consensus() = default;

void Consensus::start() { driver_->start(); }

void Consensus::found() { mandates_->found(); }

std::optional<Shortfall> Consensus::resume(bool only_copies) {
  return mandates_->resume(only_copies);
}

std::optional<Founders> Consensus::founders() const { return mandates_->founders(); }

std::optional<int64_t> Consensus::middle_wall_seconds() { return mandates_->middle_wall_seconds(); }

uint32_t Consensus::oldest_protocol() { return mandates_->oldest_protocol(); }

std::string Consensus::obstacle() const {
  const Raft& raft = driver_->raft();
  if (raft.leader() || !driver_->started()) return {};
  const std::optional<Stranger> stranger = raft.stranger();
  if (stranger && raft.log().last().index > 0 && !is_voter(members(), stranger->node)) {
    return explain(*stranger);
  }
  if (raft.shortfall()) {
    return explain(driver_->locate(raft.electorate().widest()), *raft.shortfall());
  }
  if (raft.log().last().index > 0) return {};
  return "this node is empty, and waits to hear from its cluster: if that is a new one, found it "
         "with `tidecp init`";
}

const Members& Consensus::members() const { return driver_->raft().log().members(); }

Lineage Consensus::lineage() const {
  return driver_->raft().log().lineage_at(driver_->raft().commit());
}

bool Consensus::has_started() const { return driver_->started(); }
bool Consensus::is_stray_copy() const {
  return driver_->is_copy() && !caught_up() && driver_->raft().badge().cluster != 0;
}

Error Consensus::unavailable(std::string_view otherwise) const {
  const std::string cause = obstacle();
  return {Code::kUnavailable, "{}", cause.empty() ? otherwise : cause};
}

std::optional<NodeId> Consensus::leader() const { return driver_->raft().leader(); }
bool Consensus::is_leader() const { return driver_->serving() != nullptr; }
uint64_t Consensus::term() const { return driver_->raft().term(); }
bool Consensus::caught_up() const { return driver_->caught_up(); }
bool Consensus::awaits_room() const { return driver_->awaits_room(); }
uint64_t Consensus::applied_index() const { return driver_->applied(); }
Signal& Consensus::changed() { return driver_->changed(); }

uint64_t Consensus::propose(Bytes record, Time deadline) {
  Bytes packed = pack_record(record);
  const auto ready = [this] { return is_leader() || (leader() && !driver_->raft().leading()); };
  if (!changed().wait_until(deadline, ready)) {
    throw unavailable("the cluster has no leader that this node can reach");
  }
  const EntryId id = is_leader() ? EntryId{term(), driver_->serving()->propose(std::move(packed))}
                                 : forwarder_->forward(*leader(), std::move(packed), deadline);
  return await_commit(*driver_, id, deadline);
}

uint64_t Consensus::propose_as_leader(uint64_t term, Bytes record, Time deadline) {
  if (!is_leader() || this->term() != term) {
    throw Error(Code::kUnavailable, "this node does not lead in term {}", term);
  }
  return await_commit(*driver_, {term, driver_->serving()->propose(pack_record(record))}, deadline);
}

void Consensus::barrier(Time deadline, bool is_patient) {
  // Tickets belong to one Raft, and the first is replaced when the disk has been read.
  if (changed().wait_until(deadline, [this] { return leader().has_value(); })) {
    Barriers& barriers = driver_->raft().barriers();
    const uint64_t ticket = is_patient ? barriers.take_patient_ticket() : barriers.take_ticket();
    driver_->hurry();
    const auto passed = [&] { return driver_->passed_ticket() >= ticket; };
    if (driver_->barrier_passed().wait_until(deadline, passed)) return;
  }
  throw unavailable("no majority confirmed that this node is current");
}

void Consensus::change_members(std::vector<Member> members, Time deadline) {
  if (!is_leader()) throw Error(Code::kUnavailable, "only the leader changes the members");
  const Index index = driver_->serving()->change_members(in_order(std::move(members)));
  await_commit(*driver_, {term(), index}, deadline);
}

void Consensus::resign() {
  driver_->raft().resign();
  driver_->wake();
}

void Consensus::abdicate(std::span<const NodeId> heirs) {
  if (std::ranges::any_of(heirs, [this](NodeId heir) { return driver_->raft().abdicate(heir); })) {
    driver_->wake();
  }
}

void Consensus::usurp() {
  driver_->raft().usurp();
  driver_->wake();
}

void Consensus::note_silent_leader(size_t turn) {
  driver_->raft().note_silent_leader(turn);
  driver_->wake();
}

void Consensus::set_reluctant(bool reluctant) { driver_->raft().set_reluctant(reluctant); }

Duration Consensus::silence(NodeId node) const {
  const Leader* leader = driver_->raft().leading();
  return leader != nullptr ? leader->silence(node) : Duration{};
}

}  // namespace tidecp::consensus
