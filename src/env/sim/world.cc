#include "env/sim/world.h"

#include "base/error.h"

namespace tidecp::sim {

World::~World() {
  clients_.stopping = true;  // A client that is inside a node must not carry on when that crashes.
  for (Machine& machine : machines_) machine.crash();
  scheduler_.stop(clients_);
}

Machine& World::machine(NodeId node) {
  while (machines_.size() <= node) machines_.emplace_back(scheduler_, fabric_, machines_.size());
  return machines_[node];
}

std::optional<NodeId> World::current_node() const {
  for (NodeId node = 0; node < machines_.size(); ++node) {
    if (machines_[node].is_current()) return node;
  }
  return std::nullopt;
}

std::vector<Time> World::stops() const {
  std::vector<Time> all;
  for (const Machine& machine : machines_) {
    all.insert(all.end(), machine.stops().begin(), machine.stops().end());
  }
  return all;
}

bool World::call(NodeId node, absl::FunctionRef<void()> body) {
  if (const Task* task = scheduler_.current()) {
    check(task->process == &clients_, "only the test and its clients call into a node");
    if (machine(node).visit(body)) return true;
    run_for(0s);  // Lets the crash finish before the client goes on.
    return false;
  }
  std::optional<bool> returned;
  spawn([&] { returned = call(node, body); });
  scheduler_.run(kNever, [&] { return returned.has_value(); });
  return *returned;
}

void World::run_for(Duration duration) {
  if (Task* task = scheduler_.current()) {
    scheduler_.wake(*task, now() + duration);
    scheduler_.wait();
  } else {
    scheduler_.run(now() + duration, [] { return false; });
  }
}

bool World::run_until(absl::FunctionRef<bool()> done, Duration limit, Duration poll) {
  const Time deadline = now() + limit;
  while (!done()) {
    if (now() >= deadline) return false;
    run_for(std::min(poll, deadline - now()));
  }
  return true;
}

}  // namespace tidecp::sim
