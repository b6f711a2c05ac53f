// Episodes of bad links, whose faults depend only on their numbers, so that two commits compare.

#include "testing/simulation/scenario_test.h"

namespace tidecp::simulation {
namespace {

constexpr auto kBarredForLoss = "node loses packets, so it gets no tiles for s";
constexpr auto kDetoured = "reaching node by way of node";
constexpr auto kSteppedDown = "stepping down, in case another leader reaches more nodes";

// TIDECP_EPISODES runs more episodes, and TIDECP_NODES resizes the large cluster.
class Links : public Scenario, public testing::WithParamInterface<uint64_t> {
 protected:
  void found_under_load(NodeId nodes, const net::Topology& topology = {}) {
    Plan plan = calm_plan(nodes);
    plan.options.topology = topology;
    plan.seed = GetParam();
    found(plan);
    clients().start();
  }

  // The leader is among them in even episodes.
  std::vector<NodeId> pick(size_t count) {
    const NodeId leader = cluster().leader().value();
    const std::set<NodeId> followers = all_but({leader});
    std::vector<NodeId> nodes(followers.begin(), followers.end());
    random_.shuffle(nodes);
    nodes.resize(count);
    if (GetParam() % 2 == 0) nodes[0] = leader;
    return nodes;
  }

  // The longest wait for a batch to be published, among those sent during `length`.
  Duration worst_wait(const std::set<NodeId>& healthy, Duration length) {
    const auto attempts = [this] { return cluster().marks()["computing on of nodes"]; };
    const uint64_t before = attempts();
    Duration worst{};
    for (const Time end = world().now() + length; world().now() < end; world().run_for(500ms)) {
      worst = std::max(worst, demand_progress(cluster(), clients(), healthy, 300s));
    }
    attempts_ = attempts() - before;
    fmt::print("the worst wait was {:.1f} s, with {} attempts\n", to_seconds(worst), attempts_);
    std::fflush(stdout);
    world().fabric().heal();
    return worst;
  }

  void lose_packets_at_a_minority(double chance) {
    found_under_load(9);
    const std::vector<NodeId> few = pick(4);
    for (const NodeId one : few) {
      for (const NodeId other : all_but(few)) world().fabric().lose_packets(one, other, chance);
    }
    EXPECT_LT(worst_wait(all_but(few), 60s), 15s);
  }

  // The leader is sound, and so is only a bare majority.
  void surround_the_leader(NodeId nodes, size_t dead, double chance) {
    found_under_load(nodes);
    const std::set<NodeId> followers = all_but({cluster().leader().value()});
    std::vector<NodeId> few(followers.begin(), followers.end());
    random_.shuffle(few);
    few.resize(largest_minority(nodes));
    const auto stopped = few | std::views::take(dead);
    for (const NodeId one : stopped) cluster().stop(one, true);
    for (const NodeId one : few) {
      for (const NodeId other : all_but({one})) world().fabric().lose_packets(one, other, chance);
    }
    EXPECT_LT(worst_wait(all_but(few), 70s), 15s);
    EXPECT_EQ(cluster().marks()[kSteppedDown], 0);
    for (const NodeId one : stopped) cluster().start(one);
  }

  // After 20 s the sound nodes alone work, and versions come as promptly as with no fault.
  void expect_the_old_pace(NodeId nodes, size_t faulty, const net::Topology& topology,
                           absl::FunctionRef<void(NodeId, NodeId)> harm) {
    found_under_load(nodes, topology);
    const std::vector<NodeId> few = pick(faulty);
    for (const NodeId one : few) {
      for (const NodeId other : all_but({one})) harm(one, other);
    }
    tensor::Entries large(flows::kFlowModes);  // Its parts fill packets on most links.
    for (uint64_t i = 0; i < 200 * nodes; ++i)
      large.append({{0, mix(i) % 1000}, {0, mix(~i) % 1000}, {0, 443}, {0, 499'000ULL * 3600}}, 1);
    clients().send_in_background(clients().new_batch("large", std::move(large)));
    world().run_for(20s);
    const std::set<NodeId> sound = all_but(few);
    EXPECT_TRUE(std::ranges::equal(*state().work.workers, sound));
    EXPECT_LT(worst_wait(sound, 20s), 4s);
  }

  static NodeId large() { return setting("TIDECP_NODES", 70); }
  static Duration large_limit() { return net::Topology().is_sparse(large()) ? 90s : 30s; }

  void cut_three_links_each(size_t count) {
    found_under_load(large());
    const std::vector<NodeId> few = pick(count);
    for (const NodeId node : few) {
      for (int i = 0; i < 3; ++i) world().fabric().cut(node, random_.below(large()));
    }
    EXPECT_LT(worst_wait(all_but(few), large_limit()), large_limit());
  }

  sim::Random random_{GetParam()};
  uint64_t attempts_ = 0;
};

TEST_P(Links, AMinorityLosesATenthOfItsPackets) {
  lose_packets_at_a_minority(0.1);
  EXPECT_GT(cluster().marks()[kBarredForLoss], 0);
}

TEST_P(Links, AMinorityLosesAQuarterOfItsPackets) { lose_packets_at_a_minority(0.25); }
TEST_P(Links, AMinorityLosesHalfItsPackets) { lose_packets_at_a_minority(0.5); }

TEST_P(Links, ASoundLeaderStaysAmongLossyAndDeadNodes) { surround_the_leader(9, 1, 0.25); }
TEST_P(Links, ASoundLeaderStaysAmongManyThatLoseNearlyHalf) { surround_the_leader(29, 7, 0.45); }

TEST_P(Links, AMinorityWhoseConnectionsBreakIsLeftOutAtOnce) {
  expect_the_old_pace(17, 8, {}, [&](NodeId one, NodeId other) {
    world().fabric().break_connections(one, other, 0.02);
  });
}

TEST_P(Links, SoIsOneSuchNode) {
  expect_the_old_pace(9, 1, {}, [&](NodeId one, NodeId other) {
    world().fabric().break_connections(one, other, 0.02);
  });
}

TEST_P(Links, SoIsSuchAMinorityOfASparseCluster) {
  expect_the_old_pace(
      37, 12, {.most_watched = 16, .most_connected = 16},
      [&](NodeId one, NodeId other) { world().fabric().break_connections(one, other, 0.02); });
}

TEST_P(Links, SoIsAMinorityOfAWideClusterThatPassesNoFullPacket) {
  expect_the_old_pace(37, 18, {.most_watched = 16}, [&](NodeId one, NodeId other) {
    world().fabric().limit_packets(one, other, 1400);
  });
}

TEST_P(Links, OneResetOfEveryConnectionOfANodeBlamesNobody) {
  found_under_load(9);
  const NodeId node = pick(1).front();
  const ledger::AttemptNumber attempt = state().work.attempt;
  for (const NodeId other : all_but({node})) world().fabric().break_connections(node, other, 1);
  world().run_for(500ms);
  world().fabric().heal();
  EXPECT_LT(worst_wait(cluster().members(), 30s), 5s);
  EXPECT_EQ(state().work.attempt, attempt);
}

TEST_P(Links, AWideClusterGoesRoundALinkThatIsCutWithinAnAttempt) {
  found_under_load(36, {.most_watched = 16});
  const NodeId leader = cluster().leader().value();
  const NodeId one = (leader / 6 + 1) % 6 * 6 + 2;  // The next is its hub.
  world().fabric().cut(one, one + 1);
  if (GetParam() % 2 == 0) world().fabric().cut(one + 1, one);
  EXPECT_LT(worst_wait(cluster().members(), 20s), 15s);
  EXPECT_EQ(attempts_, 0);
  // Whichever notices first: the team, or the prober.
  EXPECT_GT(cluster().marks()[kDetoured] +
                cluster().marks()["going round the lossy link to node by way of node"],
            0);
}

TEST_P(Links, ABarOutlastsAChangeOfLeader) {
  found_under_load(7);
  const NodeId leader = cluster().leader().value();
  const NodeId barred = (leader + 1) % 7;
  for (const NodeId other : all_but({barred})) world().fabric().lose_packets(barred, other, 0.1);
  ASSERT_TRUE(world().run_until([&] { return cluster().marks()[kBarredForLoss] > 0; }, 2min));
  world().fabric().heal();
  world().run_for(3s);
  cluster().stop(leader);
  EXPECT_FALSE(world().run_until([&] { return state().is_worker(barred); }, 11s));
  EXPECT_NE(cluster().leader().value(), barred);
  cluster().start(leader);
}

TEST_P(Links, TheEndOfACutLinkThatIsLeftOutIsNotReadyAndStillTakesBatches) {
  found_under_load(3);
  const std::vector<NodeId> ends = pick(2);
  world().fabric().cut(ends[0], ends[1]);
  world().fabric().cut(ends[1], ends[0]);
  world().run_for(20s);
  for (const NodeId node : cluster().members()) {
    cluster().ask(node, [&](node::Node& one) {
      EXPECT_EQ(one.cluster().is_ready(), state().is_worker(node));
    });
    const bool reaches_leader = std::ranges::count(ends, node) == 0 || node == cluster().leader() ||
                                std::ranges::count(ends, cluster().leader()) == 0;
    const Time began = world().now();
    if (reaches_leader) EXPECT_FALSE(clients().put(node, clients().new_batch("probe")).error);
    EXPECT_LT(world().now() - began, 2s);
  }
  world().fabric().heal();
}

TEST_P(Links, ANodeThatLacksTwoLinksMakesWayForBothPeers) {
  found_under_load(5);
  const std::vector<NodeId> three = pick(3);
  for (const NodeId other : {three[1], three[2]}) {
    world().fabric().cut(three[0], other);
    world().fabric().cut(other, three[0]);
  }
  world().run_for(40s);
  EXPECT_TRUE(std::ranges::equal(*state().work.workers, all_but({three[0]})));
  EXPECT_LT(worst_wait(all_but({three[0]}), 60s), 4s);
  EXPECT_EQ(attempts_, 0);
}

TEST_P(Links, SlightLossEverywhereBlamesNobody) {
  found_under_load(9);
  for (const NodeId one : cluster().members()) {
    for (const NodeId other : all_but({one})) world().fabric().lose_packets(one, other, 0.02);
  }
  EXPECT_LT(worst_wait(cluster().members(), 60s), 15s);
  EXPECT_EQ(attempts_, 0);
  EXPECT_EQ(cluster().marks()[kBarredForLoss], 0);
}

TEST_P(Links, AFewNodesOfALargeClusterLoseLinks) { cut_three_links_each(8); }
TEST_P(Links, AMinorityOfALargeClusterLosesLinks) {
  cut_three_links_each(largest_minority(large()));
  EXPECT_GT(cluster().marks()[kDetoured], 0);
}

TEST_P(Links, TwoRacksOfALargeClusterLoseEachOther) {
  found_under_load(large());
  const std::vector<NodeId> racks = pick(large() / 8 * 2);
  const std::vector<NodeId> one(racks.begin(), racks.begin() + large() / 8);
  for (const NodeId from : one) {
    for (const NodeId to : racks | std::views::drop(one.size())) world().fabric().cut(from, to);
  }
  EXPECT_LT(worst_wait(all_but(racks), large_limit()), large_limit());
}

TEST_P(Links, AnEighthOfALargeClusterReachesOnlyTheLeader) {
  found_under_load(large());
  const NodeId leader = cluster().leader().value();
  std::vector<NodeId> few = pick(large() / 8);
  std::erase(few, leader);
  for (const NodeId from : few) {
    for (const NodeId to : all_but({leader})) world().fabric().cut(from, to);
  }
  EXPECT_LT(worst_wait(all_but(few), large_limit()), large_limit());
  EXPECT_LE(attempts_, 2);  // None of them returns while its links are cut.
}

// The nodes lie on nine machines, of which three are down. Only without the leader's machine is
// there a sound majority, and only with the one that the leader has lost.
TEST_P(Links, ALossyLeaderOfAWideClusterThatLacksLinksGivesWay) {
  found_under_load(setting("TIDECP_NODES", 36), {.most_watched = 16});
  const NodeId leader = cluster().leader().value();
  std::vector<std::vector<NodeId>> machines(9);
  for (const NodeId node : cluster().members())
    machines[(node + 9 - leader % 9) % 9].push_back(node);
  const std::vector<NodeId> leaders_machine = machines[0];
  random_.shuffle(machines);
  std::iter_swap(machines.begin(), std::ranges::find(machines, leaders_machine));
  for (const NodeId node : machines | std::views::drop(6) | std::views::join) cluster().stop(node);
  auto sound = machines | std::views::take(6) | std::views::drop(1) | std::views::join;
  const std::set<NodeId> healthy(sound.begin(), sound.end());
  demand_progress(cluster(), clients(), healthy, 300s);
  for (const NodeId node : machines[0]) {
    for (const NodeId other : healthy) world().fabric().lose_packets(node, other, 0.1);
    for (const NodeId other : machines[1]) world().fabric().cut(node, other);
    for (const NodeId other : machines[1]) world().fabric().cut(other, node);
  }
  world().run_for(large_limit());
  const std::vector<NodeId> workers = *state().work.workers;
  const NodeId successor = cluster().leader().value();
  EXPECT_LT(worst_wait(healthy, 20s), 5s);
  EXPECT_TRUE(healthy.contains(successor));
  EXPECT_TRUE(std::ranges::includes(healthy, workers));
  for (const NodeId node : cluster().members()) cluster().start(node);
}

TEST_P(Links, AWideClusterFindsLossyLinksThatItDoesNotSample) {
  found_under_load(36, {.most_watched = 16});
  const std::vector<NodeId> few = pick(12);
  for (const NodeId one : few | std::views::take(6)) {
    for (const NodeId other : few | std::views::drop(6))
      world().fabric().lose_packets(one, other, 0.3);
  }
  EXPECT_LT(worst_wait(all_but(few), 60s), 15s);
}

TEST_P(Links, InAWideClusterANodeThatCannotReachSomeWritersKeepsNoBatchWaiting) {
  found_under_load(36, {.most_watched = 16});
  const std::vector<NodeId> few = pick(13);
  for (const NodeId other : few | std::views::take(12)) world().fabric().cut(few.back(), other);
  world().run_for(20s);
  for (int batch = 0; batch < 20; ++batch) {
    EXPECT_FALSE(clients().put(few.back(), clients().new_batch("probe")).error);
  }
  world().fabric().heal();
}

// Until they count as silent, links to the other side only resend, and may be most of a sample.
TEST_P(Links, APartitionOfASparseClusterMakesNobodySeemLossy) {
  found_under_load(setting("TIDECP_NODES", 25), {.most_watched = 16, .most_connected = 16});
  const std::vector<NodeId> few = pick(largest_minority(cluster().members().size()));
  const std::set<NodeId> rest = all_but(few);
  int most_loss = 0;
  world().fabric().set_filter([&](NodeId from, NodeId, Lane, BytesView message) {
    wire::Reader reader(message);
    if (rest.contains(from) && reader.get<net::MessageKind>() == leader::Report::kKind) {
      most_loss = std::max(most_loss, reader.get<leader::Report>().loss);
    }
    return true;
  });
  world().fabric().partition(few);
  EXPECT_LT(worst_wait(rest, 10s), 15s);
  world().fabric().set_filter(nullptr);
  EXPECT_LT(most_loss, health::kSomeLoss);
  EXPECT_EQ(cluster().marks()[kSteppedDown], 0);
}

TEST_P(Links, ALargeClusterOfStallingMachinesKeepsItsAttempt) {
  found_under_load(large());
  const Time end = world().now() + 30s;
  for (const NodeId node : cluster().members()) {
    world().spawn([this, node, end] {
      for (world().run_for(random_.between(0s, 8s)); world().now() < end;
           world().run_for(random_.between(0s, 8s))) {
        cluster().machine(node).pause();
        world().run_for(random_.between(0s, 1s));
        cluster().machine(node).resume();
      }
    });
  }
  worst_wait(cluster().members(), 30s);
  EXPECT_EQ(attempts_, 0);
  EXPECT_EQ(cluster().marks()[kDetoured], 0);
}

INSTANTIATE_TEST_SUITE_P(Episode, Links,
                         testing::Range<uint64_t>(0, setting("TIDECP_EPISODES", 1)));

}  // namespace
}  // namespace tidecp::simulation
