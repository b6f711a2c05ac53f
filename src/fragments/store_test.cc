// Writing and reading while nodes fail. All times here are simulated.

#include <set>

#include "base/team.h"
#include "fragments/test_cluster.h"
#include "net/topology.h"

namespace tidecp::fragments {
namespace {

class AnySize : public testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(Store, AnySize, testing::Values(1, 2, 3, 4, 5, 9, 64, 255, 256, 1000));

TEST_P(AnySize, ObjectsOutliveAPowerLossAndThenAnyMinority) {
  const size_t size = GetParam();
  for (uint64_t seed = 0; seed < (size < 100 ? 10 : 1); ++seed) {
    TestCluster cluster(seed, size);
    const std::vector<NodeId> ids = cluster.shuffled_nodes();
    const std::vector<TestObject> objects = {
        cluster.write(ids[0], {}, Patience::kThorough),
        cluster.write(ids[0], {70'000, 0, 1, 300'001}, Patience::kThorough),
        cluster.write(ids[0], {100}), cluster.write(ids.back(), {200'000})};
    for (const NodeId id : ids) cluster.machine(id).lose_power();
    for (size_t i = largest_minority(size); i < size; ++i) cluster.restart(ids[i]);
    EXPECT_TRUE(cluster.reads_back(ids.back(), objects)) << seed;
  }
}

TEST_P(AnySize, WritesGoOnWhenAMinorityDiesUnannounced) {
  const size_t size = GetParam();
  TestCluster cluster(1, size);
  const std::vector<NodeId> ids = cluster.shuffled_nodes();
  const size_t lost = largest_minority(size);
  for (size_t i = 0; i < lost; ++i) cluster.machine(ids[i]).crash();
  std::vector<TestObject> objects;
  EXPECT_LT(cluster.time([&] { objects.push_back(cluster.write(ids.back(), {20'000})); }), 1s);
  EXPECT_LT(cluster.time([&] { objects.push_back(cluster.write(ids.back(), {20'000})); }), 100ms);

  // What was written while degraded outlives a different minority.
  for (size_t i = 0; i < lost; ++i) {
    cluster.restart(ids[i]);
    cluster.machine(ids[size - 1 - i]).crash();
  }
  EXPECT_TRUE(cluster.reads_back(ids[0], objects));
}

TEST(Store, HealthyClustersStoreAboutTwiceTheBytes) {
  for (const auto [size, stripe_k, checkpoint_k] :
       {std::array{3, 1, 2}, {5, 2, 3}, {9, 4, 5}, {64, 29, 30}, {1000, 450, 451}}) {
    TestCluster cluster(1, size);
    EXPECT_EQ(cluster.write(0, {100'000}).receipt.k, stripe_k);
    const Receipt checkpoint = cluster.write(0, {100'000}, Patience::kThorough).receipt;
    EXPECT_EQ(checkpoint.k, checkpoint_k);
    EXPECT_EQ(checkpoint.holders.size(), size);
    EXPECT_EQ(wire::decode<Receipt>(wire::encode(checkpoint)), checkpoint);
  }
}

TEST(Store, RefusesWithoutAMajority) {
  TestCluster cluster(1, 9);
  cluster.world().fabric().partition({0, 1, 2, 3});
  EXPECT_EQ(failure_of([&] { cluster.write(0, {5000}); }), Code::kUnavailable);
  EXPECT_EQ(cluster.write(8, {5000}).receipt.holders, NodeSet({4, 5, 6, 7, 8}));
  cluster.targets().nodes[4].up = false;
  EXPECT_EQ(failure_of([&] { cluster.write(8, {5000}); }), Code::kUnavailable);
}

TEST(Store, PausedNodesDoNotSetThePaceAndAreTrustedAgain) {
  TestCluster cluster(1, 9);
  cluster.machine(1).pause();
  EXPECT_LT(cluster.time([&] { cluster.write(0, {5000}); }), 50ms);
  cluster.machine(2).pause();
  const TestObject object = cluster.write(0, {5000});
  EXPECT_EQ(object.receipt.k, 2);
  EXPECT_LT(cluster.time([&] { cluster.write(0, {5000}); }), 50ms);
  cluster.machine(1).resume();
  cluster.machine(2).resume();
  cluster.world().run_for(11s);
  EXPECT_EQ(cluster.write(0, {5000}).receipt.k, 4);
}

TEST(Store, BulkWaitsForSlowNodesButNotForDeadOnes) {
  TestCluster cluster(1, 9);
  cluster.targets().is_bulk = true;
  for (const NodeId node : {1, 2}) cluster.machine(node).pause();
  cluster.world().spawn([&] {
    cluster.world().run_for(1s);
    for (const NodeId node : {1, 2}) cluster.machine(node).resume();
  });
  EXPECT_EQ(cluster.write(0, {5000}).receipt.k, 4);
  for (const NodeId node : {1, 2}) cluster.machine(node).pause();
  EXPECT_LT(cluster.time([&] { cluster.write(0, {5000}); }), 3s);
  EXPECT_LT(cluster.time([&] { cluster.write(0, {5000}); }), 50ms);
}

TEST(Store, ReadsHedgeOnceAroundASilentHolder) {
  TestCluster cluster(1, 9);
  const TestObject object = cluster.write(0, {5000}, Patience::kThorough);
  cluster.machine(1).pause();
  EXPECT_LT(cluster.time([&] { EXPECT_TRUE(cluster.reads_back(8, {object})); }), 300ms);
  EXPECT_LT(cluster.time([&] { EXPECT_TRUE(cluster.reads_back(8, {object})); }), 50ms);
}

TEST(Store, HubsPoolTheFragmentsOfSeveralWriters) {
  TestCluster cluster(1, 300);
  size_t written = 0;
  const uint64_t before = cluster.world().fabric().sent_messages();
  for (NodeId writer = 290; writer < 300; ++writer) {
    cluster.rpc(writer).router().relay_through(first_nodes(300));
    cluster.machine(writer).spawn([&, writer] {
      const auto produce = [](size_t) { return Bytes(50'000, 'x'); };
      const Receipt receipt =
          cluster.store(writer).write(cluster.targets(), 1, produce, Patience::kQuick);
      written += receipt.k > 100;
    });
  }
  cluster.world().run_for(1s);
  EXPECT_EQ(written, 10);
  EXPECT_LT(cluster.world().fabric().sent_messages() - before, 10 * 2 * 300 / 3);
}

TEST(Store, AWriterThatCannotReachTheHubsGoesDirectly) {
  TestCluster cluster(1, 300);
  cluster.rpc(299).router().relay_through(first_nodes(300));
  const net::Lattice grid(300);
  for (size_t seat = 0; seat < 300; ++seat) cluster.machine(grid.hub(seat)).crash();
  EXPECT_EQ(failure_of([&] { cluster.write(299, {50'000}); }), Code::kUnavailable);
  const TestObject object = cluster.write(299, {50'000});
  EXPECT_GT(object.receipt.k, 100);
  EXPECT_TRUE(cluster.reads_back(298, {object}));
}

TEST(Store, APacedWriteTakesItsWavesHoweverLongTheyAreApart) {
  TestCluster cluster(1, 40);
  int waves = 0;
  cluster.targets().await_wave = [&] {
    cluster.machine(7).sleep(1min);
    return ++waves < 4 ? 20'000.0 : std::numeric_limits<double>::infinity();
  };
  const TestObject object = cluster.write(7, {100'000}, Patience::kThorough);
  EXPECT_EQ(waves, 4);
  EXPECT_EQ(object.receipt.holders.size(), 40);
  EXPECT_TRUE(cluster.reads_back(8, {object}));
}

TEST(Store, RelaysKeepCheckpointsAndReadsToAFewConnections) {
  TestCluster cluster(1, 101);
  std::set<NodeId> called;
  cluster.world().fabric().set_filter([&](NodeId from, NodeId to, Lane, BytesView) {
    if (from == 0 || to == 0) called.insert(from + to);
    return true;
  });
  std::vector<NodeId> workers = first_nodes(101);
  cluster.rpc(0).router().relay_through(workers);
  const TestObject object = cluster.write(0, {100'000, 50'000}, Patience::kThorough);
  EXPECT_EQ(object.receipt.holders.size(), 101);
  EXPECT_LE(called.size(), 21);

  for (NodeId id = 1; id < 101; id += 2) cluster.machine(id).lose_power();
  std::erase_if(workers, [](NodeId id) { return id % 2 == 1; });
  cluster.rpc(0).router().relay_through(workers);
  called.clear();
  EXPECT_TRUE(cluster.reads_back(0, {object}));
  EXPECT_LE(called.size(), 15);

  // Too few are on the grid, so others must help.
  cluster.rpc(0).router().relay_through({0, 2, 4, 6});
  EXPECT_TRUE(cluster.reads_back(0, {object}));
}

TEST(Store, ReadsTellUnreachableFromGone) {
  TestCluster cluster(1, 9);
  const TestObject object = cluster.write(0, {5000}, Patience::kThorough);
  for (NodeId id = 0; id < 5; ++id) cluster.machine(id).crash();
  EXPECT_EQ(failure_of([&] { cluster.reads_back(8, {object}); }), Code::kUnavailable);
  for (NodeId id = 0; id < 5; ++id) {
    cluster.machine(id).drive().wipe();
    cluster.restart(id);
  }
  EXPECT_EQ(failure_of([&] { cluster.reads_back(8, {object}); }), Code::kGone);
  EXPECT_EQ(cluster.store(0).audit({&object.receipt, 1}).size(), 1);
  EXPECT_EQ(cluster.store(8).audit({&object.receipt, 1}).size(), 0);
}

TEST(Store, ANodeOfAnotherBootIsNoHolder) {
  TestCluster cluster(1, 5);
  const Targets before = cluster.targets();
  cluster.restart(3);
  cluster.targets() = before;
  EXPECT_EQ(cluster.write(0, {5000}, Patience::kThorough).receipt.holders, NodeSet({0, 1, 2, 4}));
}

TEST(Store, AWriteIsSafeUnderBothConfigurations) {
  TestCluster cluster(1, 9);
  const NodeSet all = cluster.targets().configurations[0];
  const NodeSet old{0, 1, 2};
  cluster.targets().configurations = {old, all};
  for (int i = 0; i < 20; ++i) {
    const Receipt receipt = cluster.write(8, {5000}).receipt;
    EXPECT_TRUE(is_safe(receipt, old) && is_safe(receipt, all));
  }
  EXPECT_FALSE(is_safe({.k = 2, .holders = {0, 1, 2, 3, 4}}, all));
}

TEST(Store, ACheckpointStartsOverIfAHolderDiesMidway) {
  TestCluster cluster(1, 5);
  TestObject object{.segments = {Bytes(5 << 20, 'a'), Bytes(5 << 20, 'b'), Bytes(9, 'c')}};
  std::vector<size_t> produced;
  const auto produce = [&](size_t segment) {
    produced.push_back(segment);
    if (segment == 1) cluster.world().fabric().partition({1});
    return object.segments[segment];
  };
  cluster.world().call(0, [&] {
    object.receipt = cluster.store(0).write(cluster.targets(), 3, produce, Patience::kThorough);
  });
  EXPECT_EQ(produced, std::vector<size_t>({0, 1, 0, 1, 2}));
  cluster.machine(0).crash();
  cluster.world().fabric().heal();
  cluster.machine(2).crash();
  EXPECT_TRUE(cluster.reads_back(1, {object}));
}

// Writers race against power losses and broken connections. Then a minority loses its disks.
TEST(Store, EveryReceiptIsHonouredUnderRandomFaults) {
  size_t honoured = 0;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    const size_t size = 3 + seed % 7;
    std::vector<TestObject> objects;
    size_t writers = 4;
    TestCluster cluster(seed, size, {.file_bytes = 20'000});
    sim::World& world = cluster.world();
    world.fabric().conditions().break_chance = 0.01;
    for (size_t writer = 0; writer < writers; ++writer) {
      world.spawn([&, patience = static_cast<Patience>(writer % 2)] {
        for (int i = 0; i < 15; ++i) {
          failure_of([&] {
            TestObject object =
                cluster.write(world.random().below(size), {world.random().below(9000)}, patience);
            if (object.receipt.holders.size() > 0) objects.push_back(std::move(object));
          });
        }
        --writers;
      });
    }
    while (writers > 0) {
      const NodeId victim = world.random().below(size);
      cluster.machine(victim).lose_power();
      cluster.restart(victim);
      world.run_for(world.random().between(1ms, 60ms));
    }

    world.fabric().conditions().break_chance = 0;
    const std::vector<NodeId> ids = cluster.shuffled_nodes();
    for (size_t i = 0; i < size; ++i) {
      cluster.machine(ids[i]).lose_power();
      if (i < largest_minority(size)) cluster.machine(ids[i]).drive().wipe();
      cluster.restart(ids[i]);
    }
    world.run_for(1s);
    ASSERT_TRUE(cluster.reads_back(0, objects)) << seed;
    honoured += objects.size();
  }
  EXPECT_GT(honoured, 2000);
}

TEST(Store, TheseTestsWouldCatchASkippedSync) {
  TestCluster cluster(1, 3);
  for (NodeId id = 0; id < 3; ++id) cluster.machine(id).drive().conditions().ignore_sync = true;
  std::vector<TestObject> objects(20);
  for (TestObject& object : objects) object = cluster.write(0, {5000});
  for (NodeId id = 0; id < 3; ++id) cluster.machine(id).lose_power();
  for (NodeId id = 0; id < 3; ++id) cluster.restart(id);
  EXPECT_EQ(failure_of([&] { cluster.reads_back(0, objects); }), Code::kGone);
}

}  // namespace
}  // namespace tidecp::fragments
