#include "testing/simulation/operator.h"

#include <spdlog/spdlog.h>

namespace tidecp::simulation {

void Operator::add() {
  command([this] {
    const NodeId node = enrol(std::nullopt);
    require(!cluster_.members().contains(node), "a new node was given the id {}", node);
    unsettled_.insert(node);
    cluster_.install(node);
    await([&](const ledger::Roster& roster) { return roster.voters().contains(node); });
    unsettled_.erase(node);
    cluster_.mark("a node was added");
  });
}

void Operator::replace(NodeId node) {
  replacing_ = node;
  command([this, node] {
    enrol(node);
    cluster_.install(node);
    replacing_.reset();
    cluster_.mark("a node was replaced");
  });
}

void Operator::remove(NodeId node) {
  unsettled_.insert(node);
  command([this, node] {
    insist([&](node::Node& service) {
      try {
        service.cluster().remove_node(node);
      } catch (const Error& error) {
        if (error.code() != Code::kNotFound) throw;  // An earlier try had its effect.
      }
    });
    await([&](const ledger::Roster& roster) { return roster.find(node) == nullptr; });
    on_retirement(node);
    cluster_.retire(node);
    unsettled_.erase(node);
    cluster_.mark("a node was removed");
  });
}

void Operator::command(std::function<void()> body) {
  ++commands_;
  cluster_.world().spawn([this, body = std::move(body)] {
    body();
    --commands_;
  });
}

void Operator::insist(absl::FunctionRef<void(node::Node&)> request) {
  while (const auto error = cluster_.ask(cluster_.any_of(cluster_.members()), request)) {
    spdlog::trace("a command failed: {}", error->what());
    cluster_.world().run_for(500ms);
  }
}

NodeId Operator::enrol(std::optional<NodeId> replaces) {
  const std::string address = fmt::format("newcomer{}:1", addresses_++);
  NodeId node = 0;
  insist([&](node::Node& service) { node = service.cluster().add_node(address, replaces); });
  return node;
}

// Only a ledger that is confirmed to be current will do: a restarted node replays old rosters.
void Operator::await(absl::FunctionRef<bool(const ledger::Roster&)> done) {
  for (bool settled = false; !settled;) {
    cluster_.world().run_for(250ms);
    const NodeId node = cluster_.any_of(cluster_.members());
    cluster_.ask(node, [&](node::Node& service) {
      service.batches().receipts("");
      settled = done(cluster_.ledger(node)->state().roster);
    });
  }
}

}  // namespace tidecp::simulation
