// Known traps of such protocols, and those that random runs have found.

#include "cluster/ledger/messages.h"
#include "net/post_office.h"
#include "testing/simulation/scenario_test.h"

namespace tidecp::simulation {
namespace {

using Traps = Scenario;

TEST_F(Traps, AnOldDiskDoesNotElectALeaderThatLacksABatch) {
  found(3);
  const NodeId leader = cluster().leader().value();
  const NodeId forgetful = (leader + 1) % 3;
  const NodeId behind = (leader + 2) % 3;
  const sim::Drive::Image old = drive(forgetful).save();
  world().fabric().partition({behind});
  demand_progress(cluster(), clients(), {leader, forgetful});

  // Only the leader now knows of that batch. The others make a majority, and must wait for it.
  world().fabric().heal();
  world().fabric().partition({leader});
  cluster().stop(forgetful);
  drive(forgetful).restore(old);
  cluster().start(forgetful);
  EXPECT_FALSE(
      world().run_until([&] { return cluster().leader().value_or(leader) != leader; }, 4s));
  world().fabric().heal();
}

TEST_F(Traps, GrowingFromFiveToNineSurvivesLosingFourOfTheFive) {
  Plan plan = calm_plan(5);
  plan.scan_chance = 1;  // A small stripe is copied whole, and would be safe as it is.
  found(plan);
  for (const NodeId node : cluster().members()) cluster().machine(node).conditions().compute = 20ms;
  for (int i = 0; i < 4; ++i) trial_->admin.add();
  const auto grown = [&] {
    EXPECT_TRUE(state().catalog.is_safe(std::array{state().roster.voters()}));
    // Until a node knows that the change is committed, it also needs five of the eight.
    const ledger::Ledger* survivor = cluster().ledger(4);
    return survivor != nullptr && survivor->state().roster.voters().size() == 9;
  };
  ASSERT_TRUE(world().run_until(grown, 60s, 50us));
  const std::vector<NodeId> lost = {0, 1, 2, 3};
  for (const NodeId node : lost) {
    cluster().stop(node);
    drive(node).wipe();
  }
  demand_progress(cluster(), clients(), all_but(lost));
  for (const NodeId node : lost) cluster().start(node);
}

TEST_F(Traps, ARoundThatWasThoughtDeadDoesNotPublishWithoutLaterBatches) {
  found(5);
  const NodeId root = 0;
  Bytes held;
  world().fabric().set_filter([&](NodeId from, NodeId, Lane, BytesView message) {
    const auto kind = wire::Reader(message).get<net::MessageKind>();
    if (from != root || kind != ledger::PleasePublish::kKind) return true;
    held = message;
    return false;
  });
  ASSERT_FALSE(clients().put(1, clients().new_batch("p")).error);
  ASSERT_TRUE(world().run_until([&] { return !held.empty(); }, 5s));

  // The next attempt is kept from publishing while it admits a batch, and the old request arrives.
  const Version before = state().latest_version();
  const ledger::AttemptNumber attempt = state().work.attempt;
  for (const NodeId node : {1, 2, 3, 4}) cluster().machine(node).conditions().compute = 50ms;
  cluster().machine(root).pause();
  ASSERT_TRUE(world().run_until([&] { return state().work.attempt != attempt; }, 10s));
  world().fabric().set_filter(nullptr);
  ASSERT_FALSE(clients().put(2, clients().new_batch("p")).error);
  ASSERT_EQ(state().latest_version(), before);
  cluster().machine(root).network().send(cluster().leader().value(), Lane::kControl, held);
  for (const NodeId node : {1, 2, 3, 4}) cluster().machine(node).conditions().compute = 200us;

  ASSERT_TRUE(world().run_until([&] { return state().latest_version() > before; }, 30s));
  EXPECT_NE(state().latest()->attempt, attempt);
  EXPECT_TRUE(ledger::covers(clients().read(3).value().covers, {"p", 1}));
  cluster().machine(root).resume();
}

TEST_F(Traps, AReceiptFromAnEarlierBootIsVoid) {
  found(3);
  const NodeId writer = cluster().leader().value();
  const NodeId holder = (writer + 1) % 3;
  const NodeId other = (writer + 2) % 3;
  // Only two nodes store the stripe, and one of them loses it before it is admitted.
  std::optional<ledger::Offer> first;
  world().fabric().set_filter([&](NodeId, NodeId to, Lane lane, BytesView message) {
    wire::Reader reader(message);
    if (reader.get<net::MessageKind>() != ledger::PleaseAdmit::kKind) {
      return first || to != other || lane == Lane::kControl;
    }
    if (!first) first = reader.get<ledger::PleaseAdmit>().offer;
    return false;
  });
  world().spawn([this, writer] { clients().put(writer, clients().new_batch("p")); });
  ASSERT_TRUE(world().run_until([&] { return first.has_value(); }, 5s));
  ASSERT_EQ(first->receipt.holders, (fragments::NodeSet{writer, holder}));
  cluster().stop(holder);
  drive(holder).wipe();
  cluster().start(holder);
  const auto rebooted = [&] { return state().roster.find(holder)->booted_at > first->receipt.era; };
  ASSERT_TRUE(world().run_until(rebooted, 5s));
  EXPECT_FALSE(state().accepts(first->receipt));

  world().fabric().set_filter(nullptr);
  ASSERT_TRUE(world().run_until([&] { return state().batches.find({"p", 0}).has_value(); }, 10s));
  EXPECT_NE(state().catalog.stripes.back().receipt.id, first->receipt.id);
}

TEST_F(Traps, NodesThatCannotHearDoNotKeepTheRestFromElecting) {
  found(9);
  const NodeId leader = cluster().leader().value();
  const std::vector<NodeId> deaf = {leader, (leader + 1) % 9, (leader + 2) % 9, (leader + 3) % 9};
  world().fabric().partition(deaf, sim::Fabric::Direction::kIncoming);
  demand_progress(cluster(), clients(), all_but(deaf), 20s);
  world().fabric().heal();
}

TEST_F(Traps, OneSlowDiskDoesNotKeepAClusterFromRestarting) {
  found(5);
  for (const Duration sync_latency : {2s, 4s, 8s}) {
    for (const NodeId node : cluster().members()) cluster().stop(node);
    for (const NodeId node : cluster().members()) cluster().start(node);
    world().run_for(500ms);
    drive(0).conditions().sync_latency = sync_latency;
    demand_progress(cluster(), clients(), all_but({0}), 40s);
    drive(0).conditions() = {};
  }
}

TEST_F(Traps, OneSlowDiskDoesNotKeepARestartedNodeFromCounting) {
  found(3);
  for (const NodeId offset : {0, 1}) {
    const NodeId leader = cluster().leader().value();
    const NodeId slow = (leader + offset) % 3;
    drive(slow).conditions().sync_latency = 200s;
    cluster().stop((leader + 2) % 3);
    cluster().start((leader + 2) % 3);
    demand_progress(cluster(), clients(), all_but({slow}), 40s);
    drive(slow).conditions() = {};
    demand_convergence(cluster(), clients());
    world().run_for(2000s);  // A sync that has begun may take ten times as long as is typical.
  }
}

TEST_F(Traps, ACandidateThatCannotWinDoesNotSilenceOneThatCan) {
  found(7);
  for (const NodeId node : cluster().members()) cluster().stop(node);
  // Node 0 stands first. With 1, 2 and 6 silent and 5 emptied, it must wait for ever.
  drive(5).wipe();
  const auto cut = [this](std::vector<NodeId> senders, std::vector<NodeId> receivers) {
    for (const NodeId from : senders) {
      for (const NodeId to : receivers) world().fabric().cut(from, to);
    }
  };
  cut({3, 4, 5}, {3, 4, 5});
  for (const NodeId node : {0, 3, 4, 5}) cluster().start(node);
  world().run_for(10s);
  world().fabric().heal();
  cut({1, 2}, {0});
  for (const NodeId node : {1, 2}) cluster().start(node);
  demand_progress(cluster(), clients(), {1, 2, 3, 4}, 30s);
  world().fabric().heal();
  cluster().start(6);
}

TEST_F(Traps, LossyNodesDoNotKeepAClusterFromRestarting) {
  found(9);
  for (int episode = 0; episode < 30; ++episode) {
    std::vector<NodeId> lossy(cluster().members().begin(), cluster().members().end());
    cluster().random().shuffle(lossy);
    lossy.resize(4);
    for (const NodeId node : cluster().members()) cluster().stop(node);
    for (const NodeId node : cluster().members()) {
      cluster().start(node);
      for (const NodeId bad : lossy) world().fabric().lose_packets(bad, node, 0.5);
    }
    demand_progress(cluster(), clients(), all_but(lossy));
    world().fabric().heal();
    demand_convergence(cluster(), clients());
  }
}

TEST_F(Traps, ANodeThatJoinedIsAsPatientAsAFounder) {
  found(24);
  trial_->admin.add();
  ASSERT_TRUE(world().run_until([&] { return trial_->admin.is_idle(); }, 60s));
  demand_convergence(cluster(), clients());
  world().run_for(10s);
  // An idle worker pings a fixed number of times within its silence limit.
  std::map<NodeId, int> pings;
  world().fabric().set_filter([&](NodeId from, NodeId, Lane, BytesView message) {
    if (wire::Reader(message).get<net::MessageKind>() == net::Ping::kKind) ++pings[from];
    return true;
  });
  world().run_for(60s);
  world().fabric().set_filter(nullptr);
  EXPECT_GT(pings[23], 100);
  EXPECT_NEAR(pings[24], pings[23], 2);
}

TEST_F(Traps, ANewcomerThatFailsBeforeItVotesBlocksNothing) {
  found(1);
  trial_->admin.add();
  ASSERT_TRUE(world().run_until([&] { return state().roster.changing.has_value(); }, 30s, 100us));
  cluster().stop(1);
  demand_progress(cluster(), clients(), {0});
  cluster().start(1);
}

TEST_F(Traps, AClusterShrinksToOneNode) {
  found(3);
  clients().start();
  trial_->admin.remove(0);
  trial_->admin.remove(1);
  EXPECT_TRUE(world().run_until([&] { return cluster().members().size() == 1; }, 60s));
}

TEST_F(Traps, TwoNodesThatAccuseEachOtherAreParted) {
  found(5);
  const NodeId leader = cluster().leader().value();
  world().fabric().cut((leader + 1) % 5, (leader + 2) % 5);
  world().fabric().cut((leader + 2) % 5, (leader + 1) % 5);
  demand_progress(cluster(), clients(), {leader}, 20s);
  world().fabric().heal();
}

TEST_F(Traps, OneSlowNodeDoesNotSetThePace) {
  found(5);
  clients().start();
  const NodeId slow = (cluster().leader().value() + 1) % 5;
  cluster().machine(slow).set_slowness(1000);
  ASSERT_TRUE(world().run_until([&] { return !state().is_worker(slow); }, 40s));
  EXPECT_LT(demand_progress(cluster(), clients(), all_but({slow})), 2s);
  cluster().machine(slow).set_slowness(1);
}

TEST_F(Traps, AMachineThatKeepsPausingStaysOutUntilItStops) {
  found(5);
  clients().start();
  const NodeId slow = (cluster().leader().value() + 1) % 5;
  world().spawn([this, slow] {
    for (const Time end = world().now() + 100s; world().now() < end; world().run_for(1ms)) {
      cluster().machine(slow).pause();
      world().run_for(200ms);
      cluster().machine(slow).resume();
    }
  });
  ASSERT_TRUE(world().run_until([&] { return !state().is_worker(slow); }, 15s));
  EXPECT_FALSE(world().run_until([&] { return state().is_worker(slow); }, 80s));
  EXPECT_TRUE(world().run_until([&] { return state().is_worker(slow); }, 40s));
}

TEST_F(Traps, ManyCutLinksDoNotStallALinkedMajority) {
  found(9);
  clients().start();
  sim::Random random(1);
  for (int episode = 0; episode < 8; ++episode) {
    const NodeId leader = cluster().leader().value();
    const std::vector<NodeId> bad = {leader, (leader + 2) % 9, (leader + 4) % 9, (leader + 6) % 9};
    for (const NodeId node : bad) {
      for (int i = 0; i < 3; ++i) world().fabric().cut(node, (node + 1 + random.below(8)) % 9);
    }
    demand_progress(cluster(), clients(), all_but(bad), 20s);
    world().fabric().heal();
    ASSERT_TRUE(world().run_until([&] { return state().work.workers->size() == 9; }, 10min));
  }
}

TEST_F(Traps, ALeaderThatNeedsASlowNodeForWantOfLinksStepsDown) {
  found(5);
  clients().start();
  const NodeId leader = cluster().leader().value();
  const NodeId slow = (leader + 1) % 5;
  cluster().machine(slow).set_slowness(1000);
  for (const NodeId offset : {2, 3}) world().fabric().cut(leader, (leader + offset) % 5);
  EXPECT_TRUE(world().run_until([&] { return !state().is_worker(slow); }, 60s));
  EXPECT_LT(demand_progress(cluster(), clients(), all_but({leader, slow})), 10s);
  cluster().machine(slow).set_slowness(1);
  world().fabric().heal();
}

TEST_F(Traps, ASlowDiskAmongABareMajorityOfWorkersDoesNotStopIngest) {
  found(5);
  const NodeId leader = cluster().leader().value();
  const NodeId cut = (leader + 1) % 5;
  const NodeId slow = (leader + 2) % 5;
  const std::vector<NodeId> idle = {(leader + 3) % 5, (leader + 4) % 5};
  world().fabric().partition(idle);
  ASSERT_TRUE(world().run_until([&] { return state().work.workers->size() == 3; }, 10s));
  world().fabric().heal();
  for (const NodeId node : idle) world().fabric().cut(node, cut);
  drive(slow).conditions().sync_latency = 60s;
  demand_progress(cluster(), clients(), all_but({cut, slow}), 30s);
  drive(slow).conditions() = {};
  world().fabric().heal();
}

TEST_F(Traps, APinThatRanOutDuringAPauseNamesNoOlderVersion) {
  found(3);
  const NodeId leader = cluster().leader().value();
  const NodeId paused = (leader + 1) % 3;
  // Whether the request or the ledger moves first after the pause is a matter of chance.
  for (int i = 0; i < 100; ++i) {
    ASSERT_TRUE(clients().pin(leader, 40s));
    demand_progress(cluster(), clients(), {leader});
    ASSERT_TRUE(clients().pin(leader, 1s));  // So that the next needs only its record.
    for (const NodeId node : {0, 1, 2}) drive(node).conditions().sync_latency = 200ms;
    std::optional<std::optional<Document>> answer;
    world().spawn([&] { answer = clients().pin(paused, 1s); });
    world().run_for(20ms);
    cluster().machine(paused).pause();
    for (const NodeId node : {0, 1, 2}) drive(node).conditions() = {};
    demand_progress(cluster(), clients(), {leader});
    world().run_for(15s);
    cluster().machine(paused).resume();
    ASSERT_TRUE(world().run_until([&] { return answer.has_value(); }, 10s));
    EXPECT_FALSE(*answer);
    world().run_for(1s);
  }
}

TEST_F(Traps, OverloadIsRefusedAndTheBacklogStaysBounded) {
  Plan plan = calm_plan(3);
  plan.options.queue_entries = 40;
  plan.options.engine.round_entries = 10;
  found(plan);
  clients().flood(400);
  uint64_t backlog = 0;
  for (const Time end = world().now() + 10s; world().now() < end; world().run_for(1ms)) {
    backlog = std::max(backlog, state().backlog.pending_entries);
  }
  EXPECT_GT(cluster().marks()["a batch was refused"], 200);
  EXPECT_LE(backlog, 3 * plan.options.engine.round_entries + plan.options.queue_entries);
}

TEST_F(Traps, ABatchWaitsForAPlaceInAFullQueue) {
  Plan plan = calm_plan(3);
  plan.options.queue_entries = 1;  // Any batch fills it.
  found(plan);
  const ledger::StripeNumber stripes = state().catalog.last();
  std::vector<std::optional<Code>> errors;
  for (int i = 0; i < 8; ++i) {
    world().spawn([&] { errors.push_back(clients().put(0, clients().new_batch("p")).error); });
  }
  ASSERT_TRUE(world().run_until([&] { return errors.size() == 8; }, 30s));
  EXPECT_EQ(std::ranges::count(errors, std::optional<Code>()), 8);
  EXPECT_EQ(state().catalog.last(), stripes + 8) << "they were not queued one at a time";
}

TEST_F(Traps, ANodeThatLagsDoesNotRefuseAnAdmittedBatch) {
  Plan plan = calm_plan(3);
  plan.options.memory_limit_bytes = 1 << 30;
  found(plan);
  const NodeId leader = cluster().leader().value();
  const NodeId lagging = (leader + 1) % 3;
  cluster().machine(leader).conditions().memory_bytes = 1 << 30;
  demand_refusal(cluster(), clients());
  world().run_for(1s);

  world().fabric().cut(leader, lagging);
  cluster().machine(leader).conditions().memory_bytes = 0;
  ASSERT_TRUE(world().run_until([&] { return state().backlog.refusing.empty(); }, 400ms));
  const ledger::BatchId id = clients().new_batch("p");
  ASSERT_FALSE(clients().put(leader, id).error);
  ASSERT_NE(cluster().ledger(lagging)->state().backlog.refusing, "") << "it has no cause to refuse";
  EXPECT_EQ(clients().put(lagging, id).error, Code::kUnavailable);
  world().fabric().heal();
}

TEST_F(Traps, ANodeThatLagsGivesNoCellsOfAnOlderVersion) {
  found(3);
  for (int episode = 0; episode < 20; ++episode) {
    const NodeId leader = cluster().leader().value();
    const NodeId lagging = (leader + 1 + episode % 2) % 3;
    const NodeId asked = 3 - leader - lagging;
    ASSERT_FALSE(clients().put(leader, clients().new_batch("p")).error);
    const ledger::State& known = cluster().ledger(leader)->state();
    const auto is_published = [&] { return known.published_through() == known.catalog.last(); };
    ASSERT_TRUE(world().run_until(is_published, 10s, 10us));
    world().fabric().cut(leader, lagging);
    const std::optional<Error> error = compare_cells(cluster(), asked, clients().history());
    if (error) EXPECT_EQ(error->code(), Code::kUnavailable) << error->what();
    world().fabric().heal();
    demand_convergence(cluster(), clients());
    // Cuts of both its links in a row count as a loss of packets, which sidelines the leader.
    const auto takes_batches = [&] {
      const std::optional<NodeId> next = cluster().leader();
      return next && cluster().node(*next)->cluster().is_ready();
    };
    ASSERT_TRUE(world().run_until(takes_batches, 15s));
  }
}

TEST_F(Traps, FullDisksRefuseAndRecover) {
  found(3);
  for (const NodeId node : {0, 1, 2})
    drive(node).conditions().capacity_bytes = drive(node).used_bytes();
  demand_refusal(cluster(), clients());
  for (const NodeId node : {0, 1, 2}) drive(node).conditions() = {};
}

TEST_F(Traps, WithoutAMajorityNothingIsAcknowledgedOrCalledCurrent) {
  found(5);
  const NodeId leader = cluster().leader().value();
  world().fabric().partition({leader, (leader + 1) % 5});
  const ledger::BatchId id = clients().new_batch("p");
  EXPECT_EQ(clients().put(leader, id).error, Code::kUnavailable);
  EXPECT_FALSE(clients().read(leader));
  demand_progress(cluster(), clients(), all_but({leader, (leader + 1) % 5}));
  world().run_for(5s);
  EXPECT_TRUE(clients().read(leader, {.allow_stale = true}));
  world().fabric().heal();
  clients().send_in_background(id);
}

}  // namespace
}  // namespace tidecp::simulation
