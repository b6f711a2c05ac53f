// Retention under wrong clocks, and a pair that must not compute on one node.

#include "consensus/messages.h"
#include "testing/simulation/scenario_test.h"

namespace tidecp::simulation {
namespace {

constexpr int64_t kHour = 3600;

class SlowClock : public Scenario, public testing::WithParamInterface<NodeId> {
 protected:
  // Twenty cells in the hour that began so many hours before node 1's present one.
  serve::Acknowledgement send(NodeId to, uint64_t age) {
    const uint64_t hour = cluster().machine(1).wall_seconds() / kHour - age;
    tensor::Entries entries(flows::kFlowModes);
    for (uint64_t source = 0; source < 20; ++source) {
      entries.append({{0, source}, {0, 1}, {0, 1}, {0, hour * kHour}}, 1);
    }
    serve::Acknowledgement ack;
    const auto put = [&](node::Node& node) { ack = node.batches().put("p", sent_++, entries); };
    EXPECT_EQ(cluster().ask(to, put), std::nullopt);
    return ack;
  }

  uint64_t sent_ = 0;
};

TEST_P(SlowClock, AtTheRootDropsNoRowAndStopsNoExpiry) {
  Plan plan = calm_plan(GetParam());
  plan.options.retain_seconds = 3 * kHour;
  trial_.emplace(plan, false);
  for (const NodeId node : cluster().members()) {
    cluster().machine(node).conditions().wall_skew_seconds = node == 0 ? -240 * kHour : 0;
  }
  ASSERT_TRUE(
      world().run_until([&] { return state().work.workers->size() == GetParam(); }, 60s, 10ms));
  let_expire();
  for (const uint64_t age : {9, 8, 1, 0}) EXPECT_EQ(send(0, age).outside_window, 0);
  const auto has_expired = [&] {
    return state().backlog.pending_entries == 0 && state().latest()->figures.nonzeros == 40;
  };
  EXPECT_TRUE(world().run_until(has_expired, 60s, 10ms));
  trial_.reset();  // The clients' record lacks those batches.
}

INSTANTIATE_TEST_SUITE_P(Nodes, SlowClock, testing::Values(2, 3, 5));

class WrongClocks : public SlowClock {
 protected:
  void found_with(NodeId nodes, const std::map<NodeId, int64_t>& skews) {
    Plan plan = calm_plan(nodes);
    plan.options.retain_seconds = 24 * kHour;
    trial_.emplace(plan, false);
    for (const NodeId node : cluster().members()) {
      cluster().machine(node).conditions().wall_skew_seconds =
          skews.contains(node) ? skews.at(node) : 0;
    }
    await_workers(nodes);
  }

  void await_workers(size_t count) {
    ASSERT_TRUE(
        world().run_until([&] { return state().work.workers->size() == count; }, 90s, 10ms));
  }

  void TearDown() override {}  // The clients' record lacks these batches.
};

TEST_F(WrongClocks, AMinorityLeavesOutNoRow) {
  constexpr int64_t kSkew = -9000 * kHour;
  found_with(7, {{0, kSkew}, {2, kSkew}, {3, kSkew}});
  for (uint64_t age = 2000; age > 1000; age -= 50) {
    EXPECT_EQ(send(0, age).ahead_of_clock, 0) << age;
    world().run_for(20s);
  }
}

TEST_F(WrongClocks, OneOfTwoWorkersDoesNotEndTheWaitAtAGap) {
  found_with(3, {{0, -48 * kHour}});
  cluster().stop(2);
  await_workers(2);
  send(1, 700);
  world().run_for(10s);
  cluster().start(2);
  await_workers(3);
  send(1, 500);
  world().run_for(30s);
  EXPECT_EQ(state().latest()->figures.nonzeros, 40);
}

TEST_F(WrongClocks, ThatAreAllBehindForAWhileDoNotEndTheWaitAtAGap) {
  found_with(3, {});
  const auto set_skews = [&](int64_t seconds) {
    for (const NodeId node : {0, 1, 2})
      cluster().machine(node).conditions().wall_skew_seconds = seconds;
    world().run_for(20s);
  };
  send(1, 700);
  world().run_for(10s);
  send(1, 500);
  set_skews(-48 * kHour);
  set_skews(0);
  EXPECT_EQ(state().latest()->figures.nonzeros, 40);
}

TEST_F(WrongClocks, TheLeaderAndTheRootGoByTheMiddleOne) {
  found_with(3, {});
  const NodeId leader = *cluster().leader();
  const auto lag_of = [&](NodeId node) {
    const NodeId other = (node + 1) % 3;
    return cluster().machine(other).wall_seconds() - cluster().ledger(node)->wall_seconds();
  };
  cluster().machine(leader).conditions().wall_skew_seconds = -24 * kHour;
  send(1, 0);
  world().run_for(2s);
  const int64_t now = cluster().machine((leader + 1) % 3).wall_seconds();
  EXPECT_NEAR(state().sensors.sensors.at("p").last_batch, now, 5);

  cluster().machine(leader).conditions().wall_skew_seconds = 0;
  cluster().machine(0).conditions().wall_skew_seconds = -24 * kHour;
  const findings::KnownGoodEntry entry{.host = "10.0.0.1", .until = static_cast<uint64_t>(now + 9)};
  const ledger::Excuse excuse{{.add = {entry}}};
  const auto add = [&](node::Node& node) {
    cluster().machine(1).locked([&]() LOCKED { node.ledger().propose(excuse); });
  };
  ASSERT_EQ(cluster().ask(1, add), std::nullopt);
  world().run_for(70s);
  EXPECT_NEAR(lag_of(0), 0, 1);
}

class Forwarding : public SlowClock {};

TEST_F(Forwarding, ANodeThatLagsCountsOldRowsByTheWindowThatItsWriterKnows) {
  Plan plan = calm_plan(5);
  plan.options.retain_seconds = 3 * kHour;
  plan.options.topology.least_writers = 1;
  trial_.emplace(plan, false);
  for (const NodeId node : cluster().members()) {
    cluster().machine(node).conditions().wall_skew_seconds = 0;
  }
  ASSERT_TRUE(world().run_until([&] { return state().work.workers->size() == 5; }, 60s, 10ms));
  world().run_for(5s);
  const NodeId laggard = 1;  // Neither the root nor a writer.
  ASSERT_NE(cluster().leader(), laggard);
  send(4, 0);
  Time deaf_until = kNever;
  world().fabric().set_filter([&](NodeId, NodeId to, Lane, BytesView message) {
    return to != laggard || world().now() > deaf_until ||
           wire::Reader(message).get<net::MessageKind>() != consensus::Append::kKind;
  });
  EXPECT_TRUE(world().run_until([&] { return state().has_window(); }, 60s, 1ms));
  deaf_until = world().now() + 200ms;
  EXPECT_FALSE(cluster().ledger(laggard)->state().has_window());
  EXPECT_EQ(send(laggard, 9).outside_window, 20);
  world().fabric().set_filter(nullptr);
  trial_.reset();  // The clients' record lacks those batches.
}

class Lengthening : public Scenario, public testing::WithParamInterface<uint64_t> {};

TEST_P(Lengthening, StoresJustTheOldRowsThatNoAcknowledgementLeftOut) {
  Plan plan = calm_plan(3);
  plan.seed = GetParam();
  plan.options.retain_seconds = 2 * kHour;
  plan.drive.sync_latency = 30ms;  // So that batches are admitted while the window opens.
  trial_.emplace(plan, false);
  for (const NodeId node : cluster().members()) {
    cluster().machine(node).conditions().wall_skew_seconds = 0;
  }
  ASSERT_TRUE(world().run_until([&] { return state().work.workers->size() == 3; }, 60s, 10ms));
  const uint64_t now = cluster().machine(0).wall_seconds() / kHour * kHour;
  uint64_t sent = 0;
  uint64_t stored = 0;
  const auto send = [&](uint64_t time) {
    const uint64_t seq = sent++;
    tensor::Entries entries(flows::kFlowModes);
    for (uint64_t port = 0; port < 20; ++port) {
      entries.append({{0, seq}, {0, 1}, {0, port}, {0, time}}, 1);
    }
    serve::Acknowledgement ack;
    const auto put = [&](node::Node& node) { ack = node.batches().put("p", seq, entries); };
    while (cluster().ask(seq % 2, put)) world().run_for(10ms);
    stored += ack.entries - ack.outside_window;
  };
  send(now);
  ASSERT_TRUE(world().run_until([&] { return state().has_window(); }, 60s, 10ms));

  int feeding = 0;
  const Time end = world().now() + 10s;
  for (; feeding < 16; ++feeding) {
    world().spawn([&] {
      for (; world().now() < end; world().run_for(cluster().random().between(0s, 100ms))) {
        send(now - 10 * kHour);
      }
      --feeding;
    });
  }
  world().run_for(1s);
  cluster().options().retain_seconds = 48 * kHour;
  cluster().stop(2);
  cluster().start(2);
  const auto is_over = [&] { return feeding == 0 && state().backlog.pending_entries == 0; };
  ASSERT_TRUE(world().run_until(is_over, 120s, 10ms));
  EXPECT_GT(stored, 20);
  EXPECT_EQ(state().latest()->figures.nonzeros, stored);
  trial_.reset();  // The clients' record lacks those batches.
}

INSTANTIATE_TEST_SUITE_P(Seed, Lengthening, testing::Range<uint64_t>(0, 12));

class LengtheningWithANodeDown : public Scenario {};

TEST_F(LengtheningWithANodeDown, TakesOldRows) {
  Plan plan = calm_plan(3);
  plan.options.retain_seconds = 2 * kHour;
  trial_.emplace(plan, false);
  for (const NodeId node : cluster().members()) {
    cluster().machine(node).conditions().wall_skew_seconds = 0;
  }
  ASSERT_TRUE(world().run_until([&] { return state().work.workers->size() == 3; }, 60s, 10ms));
  const uint64_t now = cluster().machine(0).wall_seconds() / kHour * kHour;
  const auto send = [&](uint64_t seq, uint64_t time) {
    tensor::Entries entries(flows::kFlowModes);
    for (uint64_t port = 0; port < 20; ++port) {
      entries.append({{0, 1}, {0, 1}, {0, port}, {0, time}}, 1);
    }
    return cluster().ask(0, [&](node::Node& node) { node.batches().put("p", seq, entries); });
  };
  EXPECT_EQ(send(0, now), std::nullopt);
  ASSERT_TRUE(world().run_until([&] { return state().has_window(); }, 60s, 10ms));

  cluster().stop(2);
  ASSERT_TRUE(world().run_until([&] { return state().is_degraded(); }, 60s, 10ms));
  cluster().options().retain_seconds = 48 * kHour;
  cluster().stop(1);
  cluster().start(1);
  ASSERT_TRUE(world().run_until([&] { return state().retention.bins == 48; }, 60s, 10ms));
  EXPECT_EQ(send(1, now - 10 * kHour), std::nullopt);
  EXPECT_TRUE(
      world().run_until([&] { return state().latest()->figures.nonzeros == 40; }, 60s, 10ms));
  trial_.reset();  // The clients' record lacks those batches.
}

// Three old bins, and stray cells in a new one that are between 0.01% and 1% of the mean bin's.
class StrayBin : public Scenario {
 protected:
  void SetUp() override {
    Plan plan = calm_plan(3);
    plan.options.retain_seconds = 3 * kHour;
    plan.options.memory_limit_bytes = 1 << 30;
    trial_.emplace(plan, false);
    ASSERT_TRUE(world().run_until([&] { return state().work.workers->size() == 3; }, 60s, 10ms));
    for (const uint64_t age : {102, 101, 100}) store(age, 2000);
    store(10, 10);
    world().run_for(30s);
    ASSERT_EQ(nonzeros(), 6010);
  }

  void store(uint64_t age, uint64_t cells) {
    put(age, cells);
    world().run_for(5s);
  }

  void put(uint64_t age, uint64_t cells) {
    const uint64_t hour = cluster().machine(0).wall_seconds() / kHour - age;
    tensor::Entries entries(flows::kFlowModes);
    for (uint64_t i = 0; i < cells; ++i) {
      entries.append({{0, i % 30}, {0, i / 30}, {0, sent_}, {0, hour * kHour}}, 1);
    }
    const auto send = [&](node::Node& node) { node.batches().put("p", sent_++, entries); };
    EXPECT_EQ(cluster().ask(0, send), std::nullopt);
  }

  // The cluster goes on saying for some seconds that it takes only smaller ones.
  void have_large_batch_refused() {
    uint64_t& resident = cluster().machine(0).conditions().memory_bytes;
    const auto announce = [&](node::Node& node) {
      node.batches().check_memory("p", sent_, 0, 700 << 20);
    };
    resident = 400 << 20;
    EXPECT_NE(cluster().ask(0, announce), std::nullopt);
    resident = 0;
    ASSERT_TRUE(world().run_until([&] { return !state().backlog.refusing.empty(); }, 30s, 10ms));
  }

  void refuse_for(Duration length) {
    for (const NodeId node : cluster().members()) {
      drive(node).conditions().capacity_bytes =
          drive(node).used_bytes() + cluster().options().log.reserve_bytes * 7 / 4;
    }
    ASSERT_TRUE(world().run_until([&] { return !state().backlog.refusing.empty(); }, 30s, 10ms));
    world().run_for(length);
    for (const NodeId node : cluster().members()) {
      drive(node).conditions().capacity_bytes = uint64_t{1} << 40;
    }
    ASSERT_TRUE(world().run_until([&] { return state().backlog.refusing.empty(); }, 30s, 10ms));
    world().run_for(20s);
  }

  uint64_t nonzeros() { return state().latest()->figures.nonzeros; }

  uint64_t sent_ = 0;
};

TEST_F(StrayBin, ExpiresNothingAfterBriefRefusals) {
  for (uint64_t turn = 1; turn <= 5; ++turn) {
    refuse_for(3s);
    store(100, 1);
    EXPECT_EQ(nonzeros(), 6010 + turn);
  }
  trial_.reset();  // The clients' record lacks those batches.
}

TEST_F(StrayBin, ExpiresNothingIfSmallerBatchesGetInDuringBriefRefusals) {
  for (uint64_t turn = 1; turn <= 10; ++turn) {
    have_large_batch_refused();
    put(100, 1);
    world().run_for(20s);
    ASSERT_EQ(nonzeros(), 6010 + turn);
  }
  trial_.reset();
}

TEST_F(StrayBin, ExpiresNothingInAClusterThatStaysFull) {
  refuse_for(12s);
  EXPECT_EQ(nonzeros(), 6010);
  trial_.reset();
}

TEST_F(StrayBin, ExpiresNothingIfNoBatchGetsInBetweenRefusals) {
  for (int turn = 0; turn < 5; ++turn) refuse_for(3s);
  EXPECT_EQ(nonzeros(), 6010);
  trial_.reset();
}

class Pair : public Scenario {};

TEST_F(Pair, NeverComputesOnOneNode) {
  Plan plan = calm_plan(2);
  plan.network.refusals = true;  // So the leader knows of the death before it would step down.
  found(plan);
  clients().start();
  for (Duration away = 300ms; away < 1200ms; away += 200ms) {
    const NodeId follower = 1 - *cluster().leader();
    cluster().stop(follower);
    world().run_for(away);
    cluster().start(follower);
    EXPECT_FALSE(world().run_until([&] { return state().work.workers->size() < 2; }, 3s, 1ms));
    demand_progress(cluster(), clients(), all_but({}));
  }
}

}  // namespace
}  // namespace tidecp::simulation
