#include <gtest/gtest.h>

#include "simulation/liveness.h"
#include "simulation/run.h"

namespace tidecp::simulation {
namespace {

// TIDECP_NODES=1001 runs it at full size, which takes minutes.
TEST(Scale, PublishingResumesWithoutTheLeaderAndALargestMinority) {
  const char* wanted = std::getenv("TIDECP_NODES");
  Plan plan(1);
  plan.nodes = wanted != nullptr ? std::stoul(wanted) : 65;
  plan.options = {.settings = {.rank = 2}, .engine = {.refresh_effort = 0.002}};
  plan.network = {};
  plan.drive = {};
  plan.compute = 200us;
  plan.producers = 2;
  plan.pause = 1s;
  simulation::Run run(plan, std::getenv("TIDECP_VERBOSE") != nullptr);
  Cluster& cluster = run.cluster;
  const auto report = [&](std::string_view what, Duration took) {
    fmt::print("{} after {:.1f} s; {} messages so far\n", what, to_seconds(took),
               cluster.world().fabric().sent_messages());
    std::fflush(stdout);
  };
  report("the first version", demand_progress(cluster, run.clients, cluster.members()));
  run.clients.start();
  cluster.world().run_for(5s);
  report("a later version", demand_progress(cluster, run.clients, cluster.members()));

  std::set<NodeId> rest = cluster.members();
  std::vector<NodeId> lost = {rest.extract(cluster.leader().value()).value()};
  while (lost.size() < largest_minority(plan.nodes)) {
    lost.push_back(rest.extract(cluster.any_of(rest)).value());
  }
  cluster.world().fabric().partition(lost);
  report("a version without them", demand_progress(cluster, run.clients, rest, 300s));

  cluster.world().fabric().heal();
  const Time healed_at = cluster.now();
  ASSERT_TRUE(run.clients.finish(300s));
  demand_convergence(cluster, run.clients);
  report("convergence", cluster.now() - healed_at);
  run.check_promises();
}

}  // namespace
}  // namespace tidecp::simulation
