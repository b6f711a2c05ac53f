#pragma once

#include <gtest/gtest.h>

#include "testing/simulation/liveness.h"
#include "testing/simulation/trial.h"

namespace tidecp::simulation {

// A number from the environment.
inline uint64_t setting(const char* name, uint64_t otherwise) {
  const char* wanted = std::getenv(name);
  return wanted != nullptr ? std::stoull(wanted) : otherwise;
}

// A scripted story on a quiet cluster. It ends with all the checks of a random trial.
class Scenario : public testing::Test {
 protected:
  static Plan calm_plan(NodeId nodes) {
    Plan plan(1);
    plan.nodes = nodes;
    plan.options = {.settings = {.rank = 2},
                    .engine = {.first_tiles_per_node = 2, .refresh_effort = 0.002}};
    plan.zones = 0;
    plan.network = {};
    plan.drive = {};
    plan.compute = 200us;
    plan.producers = 2;
    plan.collectors = 0;
    plan.pause = 1s;
    plan.scan_chance = plan.copy_rot_chance = 0;
    return plan;
  }

  // Afterwards every node is up, and a version is published.
  void found(const Plan& plan) {
    trial_.emplace(plan, std::getenv("TIDECP_VERBOSE") != nullptr);
    demand_convergence(cluster(), clients());
  }
  void found(NodeId nodes) { found(calm_plan(nodes)); }

  void TearDown() override {
    if (trial_ && !HasFailure()) trial_->conclude();
  }

  Cluster& cluster() { return trial_->cluster; }
  Clients& clients() { return trial_->clients; }
  sim::World& world() { return cluster().world(); }
  sim::Drive& drive(NodeId node) { return cluster().machine(node).drive(); }
  const ledger::State& state() { return cluster().newest_state(); }

  // The operator's word that no bin need wait at a gap.
  void let_expire() {
    const auto expire = [](node::Node& node) { node.cluster().expire(UINT64_MAX); };
    while (cluster().ask(0, expire)) world().run_for(100ms);
  }

  std::set<NodeId> all_but(const std::vector<NodeId>& some) {
    std::set<NodeId> rest = cluster().members();
    for (const NodeId node : some) rest.erase(node);
    return rest;
  }

  std::optional<Trial> trial_;
};

}  // namespace tidecp::simulation
