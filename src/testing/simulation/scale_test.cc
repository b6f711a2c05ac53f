#include "testing/simulation/scenario_test.h"

namespace tidecp::simulation {
namespace {

using Scale = Scenario;

// TIDECP_NODES=1001 runs it at full size, which takes many minutes.
TEST_F(Scale, PublishingResumesWithoutTheLeaderAndALargestMinority) {
  const char* wanted = std::getenv("TIDECP_NODES");
  const NodeId nodes = wanted != nullptr ? std::stoul(wanted) : 41;
  found(nodes);

  std::set<NodeId> rest = cluster().members();
  std::vector<NodeId> lost = {rest.extract(cluster().leader().value()).value()};
  while (lost.size() < largest_minority(nodes)) {
    lost.push_back(rest.extract(cluster().any_of(rest)).value());
  }
  clients().flood(10);
  world().run_for(50ms);
  world().fabric().partition(lost);
  const Duration took = demand_progress(cluster(), clients(), rest, 300s);
  fmt::print("{} of {} nodes published again after {:.1f} s\n", rest.size(), nodes,
             to_seconds(took));
  std::fflush(stdout);
  world().fabric().heal();
}

}  // namespace
}  // namespace tidecp::simulation
