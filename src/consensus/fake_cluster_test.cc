#include "consensus/fake_cluster.h"

#include "base/bytes.h"

namespace tidecp::consensus {

FakeCluster::FakeCluster(uint64_t seed, size_t founders, size_t nodes)
    : random_(seed), nodes_(nodes) {
  for (NodeId id = 0; id < founders; ++id) founders_.push_back({id, "", true});
  members_ = founders_;
  for (NodeId id = 0; id < nodes; ++id) start(id);
  mandate(0, {});
}

void FakeCluster::run(Duration duration) {
  const Time end = now_ + duration;
  while (violation_.empty() && !events_.empty() && events_.begin()->first <= end) {
    const auto event = events_.extract(events_.begin());
    now_ = event.key();
    event.mapped()();
  }
  now_ = end;
}

bool FakeCluster::run_until(Duration limit, const std::function<bool()>& done) {
  for (const Time end = now_ + limit; !done(); run(5ms)) {
    if (now_ >= end || !violation_.empty()) return false;
  }
  return true;
}

bool FakeCluster::settle(Duration limit) {
  return run_until(limit, [this] {
    const std::optional<NodeId> id = leader();
    if (!id) return false;
    const Log& log = raft(*id).log();
    return std::ranges::all_of(log.members(), [&](const Member& member) {
      return !is_up(member.id) || (raft(member.id).leader() == id && raft(member.id).caught_up() &&
                                   raft(*id).leading()->is_caught_up(member.id) &&
                                   nodes_[member.id].applied == log.last().index);
    });
  });
}

void FakeCluster::start(NodeId id) {
  Node& node = nodes_[id];
  if (node.raft) return;
  node.raft = std::make_unique<Raft>(id, random_(), node.disk,
                                     id < founders_.size() ? founders_ : Members{}, now_);
  wake(id, now_);
}

void FakeCluster::crash(NodeId id) {
  Node& node = nodes_[id];
  if (node.writing && chance(0.5)) store(node);
  node = {.disk = std::move(node.disk), .boot = node.boot + 1, .damaged = node.damaged};
}

void FakeCluster::restart(NodeId id) {
  crash(id);
  start(id);
}

void FakeCluster::lose_power(NodeId id) {
  crash(id);
  Soundness& soundness = nodes_[id].disk.update.soundness;
  soundness = std::min(soundness, Soundness::kUnproven);
}

void FakeCluster::replace_disk(NodeId id, Write disk) {
  revive(id, std::move(disk));
  lose_power(id);
}

void FakeCluster::revive(NodeId id, Write disk) {
  crash(id);
  nodes_[id].disk = std::move(disk);
  nodes_[id].damaged = true;
}

void FakeCluster::mandate(NodeId id, Mandate mandate) {
  raft(id).set_time(now_);
  raft(id).set_mandate(std::move(mandate));
  wake(id, now_);
}

std::optional<Index> FakeCluster::lead(NodeId id, absl::FunctionRef<Index(Leader&)> action) {
  if (!is_up(id) || !raft(id).leading() || !raft(id).leading()->established()) return {};
  wake(id, now_);
  try {
    return action(*raft(id).leading());
  } catch (const Error&) {
    return std::nullopt;
  }
}

std::optional<Index> FakeCluster::propose(NodeId id, Bytes record) {
  return lead(id, [&](Leader& leader) { return leader.propose(std::move(record)); });
}

std::optional<Index> FakeCluster::change_members(NodeId id, Members members) {
  return lead(id, [&](Leader& leader) { return leader.change_members(std::move(members)); });
}

void FakeCluster::barrier(NodeId id) {
  if (!is_up(id)) return;
  nodes_[id].barriers[raft(id).barriers().take_ticket()] = committed_.size();
  wake(id, now_);
}

void FakeCluster::work_for(Duration duration) {
  for (const Time end = now() + duration; now() < end;) {
    for (NodeId id = 0; id < size(); ++id) {
      if (chance(0.5)) propose(id, std::to_string(++records_));
      if (chance(0.2)) barrier(id);
    }
    run(draw(Duration(200ms)));
  }
}

void FakeCluster::inject(NodeId from, Envelope envelope) { deliver(from, envelope); }

std::optional<NodeId> FakeCluster::leader() {
  std::optional<NodeId> best;
  for (NodeId id = 0; id < size(); ++id) {
    if (!is_up(id) || !raft(id).leading() || !raft(id).leading()->established()) continue;
    if (!best || raft(id).term() > raft(*best).term()) best = id;
  }
  return best;
}

size_t FakeCluster::damaged() const { return std::ranges::count(nodes_, true, &Node::damaged); }

bool FakeCluster::is_committed(const Bytes& record) const {
  return std::ranges::any_of(committed_, [&](const Committed& committed) {
    return committed.entry.payload == Entry::Payload(record);
  });
}

void FakeCluster::at(Time time, std::function<void()> event) {
  events_.emplace(std::max(time, now_), std::move(event));
}

void FakeCluster::wake(NodeId id, Time time) {
  time = std::max(time, now_) + 100us;
  if (time >= nodes_[id].step_at) return;
  nodes_[id].step_at = time;
  at(time, [this, id] {
    if (nodes_[id].step_at == now_) step(id);
  });
}

void FakeCluster::step(NodeId id) {
  Node& node = nodes_[id];
  node.step_at = kNever;
  node.raft->set_time(now_);
  std::vector<Envelope> outbox = node.raft->step();
  if (node.raft->caught_up()) node.damaged = false;
  check_leader(id);
  check_commits(id);
  check_barriers(id);
  if (node.applied >= node.raft->log().snapshot()->last.index + conditions.snapshot_every) {
    node.raft->compact(node.applied, wire::encode(node.digest));
  }
  for (Envelope& envelope : outbox) transmit(id, std::move(envelope));
  if (!node.writing && node.raft->has_write()) write(id);
  wake(id, node.raft->wake_at());
}

void FakeCluster::transmit(NodeId from, Envelope envelope) {
  ++counts.messages;
  if ((filter && !filter(from, envelope)) || chance(conditions.loss)) return;
  do {
    const Duration delay = draw(chance(conditions.straggling) ? Duration(4s) : conditions.delay);
    at(now_ + delay, [this, from, envelope] { deliver(from, envelope); });
  } while (chance(conditions.duplication));
}

void FakeCluster::deliver(NodeId from, const Envelope& envelope) {
  if (!is_up(envelope.to)) return;
  counts.installs += std::holds_alternative<Install>(envelope.message);
  raft(envelope.to).set_time(now_);
  try {
    raft(envelope.to).receive(from, envelope.message);
  } catch (const Error&) {
    expect(false, "a committed entry never changes");
  }
  wake(envelope.to, now_);
}

void FakeCluster::write(NodeId id) {
  Node& node = nodes_[id];
  node.writing = node.raft->take_write();
  if (conditions.skips_sync) node.raft->finish_write();
  const auto slow = conditions.slow_disks.find(id);
  const Duration sync = slow != conditions.slow_disks.end() ? slow->second : draw(conditions.sync);
  at(now_ + sync, [this, id, boot = node.boot, told = conditions.skips_sync] {
    if (nodes_[id].boot != boot) return;
    store(nodes_[id]);
    if (!told) raft(id).finish_write();
    wake(id, now_);
  });
  if (conditions.skips_sync) wake(id, now_);
}

void FakeCluster::store(Node& node) {
  Write write = *std::exchange(node.writing, std::nullopt);
  if (write.snapshot) {
    node.disk = std::move(write);
  } else {
    node.disk.merge(std::move(write.update));
  }
}

void FakeCluster::check_leader(NodeId id) {
  if (!raft(id).leading()) return;
  const auto [known, is_new] = leaders_.emplace(raft(id).term(), id);
  expect(known->second == id, "a term has one leader");
  counts.elections += is_new;
  counts.unsound_leaders += is_new && raft(id).voice().soundness != Soundness::kSound;
}

void FakeCluster::check_commits(NodeId id) {
  Node& node = nodes_[id];
  const Log& log = node.raft->log();
  if (const Snapshot& snapshot = *log.snapshot(); node.applied < snapshot.last.index) {
    node.applied = snapshot.last.index;
    const bool known = node.applied <= committed_.size();
    node.digest = known ? committed_[node.applied - 1].digest : 0;
    expect(known && snapshot.state == wire::encode(node.digest), "a snapshot is true");
  }
  while (violation_.empty() && node.applied < node.raft->commit()) {
    const Entry& entry = log.at(++node.applied);
    node.digest = checksum(wire::encode(entry), node.digest);
    if (node.applied > committed_.size()) {
      committed_.push_back({entry, node.digest});
      if (const auto* members = std::get_if<Members>(&entry.payload)) members_ = *members;
    }
    expect(committed_[node.applied - 1].entry == entry, "a committed entry never changes");
  }
}

void FakeCluster::check_barriers(NodeId id) {
  auto& barriers = nodes_[id].barriers;
  while (!barriers.empty() && barriers.begin()->first <= raft(id).barriers().passed()) {
    expect(nodes_[id].applied >= barriers.begin()->second, "a barrier sees all earlier commits");
    barriers.erase(barriers.begin());
    ++counts.barriers;
  }
}

void FakeCluster::expect(bool holds, std::string_view property) {
  if (!holds && violation_.empty()) violation_ = property;
}

}  // namespace tidecp::consensus
