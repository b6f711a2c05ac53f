#include "testing/simulation/cluster.h"

namespace tidecp::simulation {

Cluster::Cluster(Plan plan) : plan_(std::move(plan)), world_(plan_.seed) {
  world_.fabric().conditions() = plan_.network;
  for (NodeId id = 0; id < plan_.nodes; ++id) {
    founders_.push_back({id, fmt::format("founder{}:1", id)});
    members_.insert(id);
  }
  for (const NodeId id : members_) start(id);
  world_.spawn([this] {
    for (NodeId id = 0;; id = (id + 1) % plan_.nodes) {
      world_.run_for(50ms);
      if (newest_state().founding.settings) return;
      ask(id, [](node::Node& node) { node.cluster().found(); });
    }
  });
  world_.spawn([this] { answer_lone_voters(); });
}

void Cluster::answer_lone_voters() {
  for (;; world_.run_for(500ms)) {
    const auto asks = std::ranges::find_if(members_, [this](NodeId id) {
      if (ledger(id) == nullptr) return false;
      const consensus::Consensus& consensus = ledger(id)->consensus();
      // While the voters change, the log has the new ones and the roster the old.
      const bool is_lone = consensus::count_voters(consensus.members()) == 1 ||
                           ledger(id)->state().roster.voters().size() == 1;
      return is_lone && consensus.obstacle().starts_with("the only voter");
    });
    if (asks == members_.end() || !no_disk_went_back()) continue;
    if (!ask(*asks, [](node::Node& node) { node.cluster().resume(false); }))
      mark("a lone voter was resumed");
  }
}

void Cluster::start(NodeId id) {
  if (machine(id).up()) return;
  if (!nodes_.contains(id)) {
    machine(id).drive().conditions() = plan_.drive;
    machine(id).conditions().compute = plan_.compute;
    machine(id).conditions().wall_skew_seconds =
        static_cast<int64_t>(random().below(200'000)) - 100'000;
  }
  nodes_[id] = nullptr;
  ++starts_[id];
  machine(id).start([this, id](Env& env) {
    node::Options options = plan_.options;
    options.self = id;
    if (plan_.zones > 0)
      options.zone = std::to_string(mix(id + starts_[id] / 4 * kMaxNodes) % plan_.zones);
    options.control.founders = id < plan_.nodes ? founders_ : decltype(founders_)();
    auto node = std::make_shared<node::Node>(env, std::move(options));
    nodes_[id] = node.get();
    return node;
  });
}

void Cluster::stop(NodeId id, bool power_lost) {
  highest_version();
  next_version();
  absentees();
  if (power_lost) arrived_.erase(id);
  power_lost ? machine(id).lose_power() : machine(id).crash();
}

void Cluster::terminate(NodeId id) {
  world_.spawn([this, id, start = starts_[id]] {
    const auto is_same_process = [&] { return starts_[id] == start; };
    if (is_same_process()) ask(id, [](node::Node& node) { node.hand_over(); });
    if (is_same_process()) stop(id);
  });
}

void Cluster::install(NodeId id) {
  members_.insert(id);
  machine(id).drive().wipe();
  start(id);
}

void Cluster::retire(NodeId id) {
  stop(id);
  members_.erase(id);
}

std::optional<Error> Cluster::ask(NodeId id, absl::FunctionRef<void(node::Node&)> request) {
  try {
    if (world_.call(id, [&] { request(*nodes_.at(id)); })) return std::nullopt;
  } catch (const Error& error) {
    return error;
  }
  return Error(Code::kUnavailable, "node {} is down", id);
}

node::Node* Cluster::node(NodeId id) { return machine(id).booted() ? nodes_.at(id) : nullptr; }

ledger::Ledger* Cluster::ledger(NodeId id) {
  return node(id) != nullptr ? &node(id)->ledger() : nullptr;
}

const ledger::State& Cluster::newest_state() {
  static const ledger::State kNothing;
  const ledger::State* newest = &kNothing;
  uint64_t applied = 0;
  for (const NodeId id : members_) {
    ledger::Ledger* copy = ledger(id);
    if (copy == nullptr || copy->consensus().applied_index() <= applied) continue;
    applied = copy->consensus().applied_index();
    newest = &copy->state();
  }
  return *newest;
}

std::optional<NodeId> Cluster::leader() {
  std::optional<NodeId> leader;
  uint64_t term = 0;
  for (const NodeId id : members_) {
    ledger::Ledger* copy = ledger(id);
    if (copy == nullptr || !copy->consensus().is_leader()) continue;
    if (copy->consensus().term() > term) leader = id;
    term = std::max(term, copy->consensus().term());
  }
  return leader;
}

Version Cluster::highest_version() {
  return highest_version_ = std::max(highest_version_, newest_state().latest_version());
}

Version Cluster::next_version() {
  return next_version_ = std::max(next_version_, newest_state().next_version());
}

std::set<NodeId> Cluster::absentees() {
  std::set<NodeId> absent;
  for (const NodeId id : members_) {
    if (ledger(id) != nullptr && ledger(id)->consensus().caught_up()) arrived_.insert(id);
    if (!arrived_.contains(id)) absent.insert(id);
  }
  return absent;
}

}  // namespace tidecp::simulation
