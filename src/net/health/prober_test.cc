#include "net/health/prober.h"

#include <gtest/gtest.h>

#include "base/team.h"
#include "env/sim/world.h"

namespace tidecp::health {
namespace {

constexpr NodeId kNodes = 90;

struct Node {
  Node(Env& env, NodeId self, const Company& company)
      : rpc(env, self, {.most_watched = 16, .most_connected = 16}),
        prober(rpc, [company] { return company; }) {
    prober.start();
  }

  net::Rpc rpc;
  Prober prober;
};

// Node 0 doubts so many peers, outside its sample, and its links to them lose packets. Returns how
// many of them it goes round at once, at most.
size_t most_bypassed(size_t lossy_links, Duration lossy_for = 1h) {
  std::vector<NodeId> peers = first_nodes(kNodes);
  std::erase_if(peers, [](NodeId node) { return node % 10 == 0; });
  peers.resize(lossy_links);
  std::vector<Node*> nodes(kNodes);
  sim::World world(1);
  for (NodeId id = 0; id < kNodes; ++id) {
    const Company company{.members = first_nodes(kNodes),
                          .voters = first_nodes(kNodes),
                          .doubted = id == 0 ? peers : std::vector<NodeId>(),
                          .silence = 2s};
    world.machine(id).start([&nodes, id, company](Env& env) {
      auto node = std::make_shared<Node>(env, id, company);
      nodes[id] = node.get();
      return node;
    });
  }
  world.run_for(3s);
  for (const NodeId peer : peers) world.fabric().lose_packets(0, peer, 0.3);
  const auto is_bypassed = [&](NodeId peer) {
    return nodes[0]->rpc.router().detours().helper_for(peer).has_value();
  };
  size_t most = 0;
  for (int i = 0; i < 20; ++i) {
    if (i * 500ms == lossy_for) world.fabric().heal();
    world.run_for(500ms);
    most = std::max<size_t>(most, std::ranges::count_if(peers, is_bypassed));
  }
  return most;
}

TEST(Prober, GoesRoundAFewLossyLinksButSendsNoHelperToDialMostOfASparseCluster) {
  EXPECT_EQ(most_bypassed(5), 5);
  EXPECT_LE(most_bypassed(80), 24);
}

TEST(Prober, ABurstOfLossOnManyLinksOfASparseClusterChangesNoWay) {
  EXPECT_EQ(most_bypassed(22, 1500ms), 0);
}

}  // namespace
}  // namespace tidecp::health
