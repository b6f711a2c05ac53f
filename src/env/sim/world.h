#pragma once

// Many simulated machines on one thread. The same seed and the same calls give the same run.
//
//   sim::World world(seed);
//   std::vector<Node*> nodes(3);
//   for (NodeId id = 0; id < 3; ++id) {
//     world.machine(id).start([&, id](Env& env) {
//       auto node = std::make_shared<Node>(env, id);
//       nodes[id] = node.get();
//       return node;
//     });
//   }
//   world.run_for(1s);
//   world.call(0, [&] { nodes[0]->write("a"); });
//   world.fabric().partition({0});
//   world.machine(1).lose_power();
//   world.machine(1).restart();
//
// Faults are on Machine, Drive and Fabric. The test itself and its client tasks may use everything
// here. Declare the World after whatever its tasks borrow, since it unwinds them when destroyed.

#include "env/sim/machine.h"

namespace tidecp::sim {

class World {
 public:
  explicit World(uint64_t seed) : scheduler_(seed), fabric_(scheduler_) {}
  World(const World&) = delete;
  ~World();

  // Made at first use, down and with an empty disk.
  Machine& machine(NodeId node);
  Fabric& fabric() { return fabric_; }
  Random& random() { return scheduler_.random(); }

  // True time, from zero. Each node's clock has an offset and a drift.
  Time now() const { return scheduler_.now(); }

  // A digest of every event and message so far.
  uint64_t trace() const { return scheduler_.trace(); }

  // The node whose task is running, if any.
  std::optional<NodeId> current_node() const;

  // When any node stopped, for whatever reason.
  std::vector<Time> stops() const;

  // Starts a client: a task on no node, which no fault stops. What it throws reaches the test.
  void spawn(std::function<void()> client) { scheduler_.spawn(clients_, std::move(client)); }

  // Runs `body` as a task of `node`, with its lock, and waits for it. Passes on what it throws.
  // Returns false if the node had not booted, or stopped before `body` returned.
  bool call(NodeId node, absl::FunctionRef<void()> body);

  // Lets time pass. In a client, this is its sleep.
  void run_for(Duration duration);

  // Lets time pass until `done()`, which is asked every `poll`, or for `limit`. Returns `done()`.
  bool run_until(absl::FunctionRef<bool()> done, Duration limit, Duration poll = 1ms);

 private:
  Scheduler scheduler_;
  Fabric fabric_;
  Process clients_;
  std::deque<Machine> machines_;
};

}  // namespace tidecp::sim
