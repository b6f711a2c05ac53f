// What the store does with a node's disk. All times here are simulated.

#include "fragments/test_cluster.h"

namespace tidecp::fragments {
namespace {

TEST(Shelf, ConcurrentStripesShareSyncsAndAFile) {
  size_t written = 0;
  TestCluster cluster(1, 1);
  cluster.machine(0).drive().conditions().sync_latency = 10ms;
  for (int i = 0; i < 200; ++i) {
    cluster.world().spawn([&] { written += cluster.write(0, {500}).receipt.holders.size(); });
  }
  EXPECT_TRUE(cluster.world().run_until([&] { return written == 200; }, 300ms));
  EXPECT_EQ(cluster.machine(0).drive().save().size(), 1);
}

TEST(Shelf, AnyFlippedByteIsFoundAndReadAround) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    size_t alarms = 0;
    TestCluster cluster(seed, 3);
    const std::vector<TestObject> objects = {cluster.write(0, {300, 10}, Patience::kThorough),
                                             cluster.write(0, {300}, Patience::kThorough)};
    const std::vector<Receipt> receipts = {objects[0].receipt, objects[1].receipt};
    ASSERT_TRUE(cluster.machine(1).drive().flip_byte("log-"));
    cluster.restart(1);
    const bool found_at_start = !cluster.store(1).audit(receipts).empty();
    cluster.store(1).on_damage([&](ObjectId) { ++alarms; });
    if (seed % 2 == 0) cluster.world().run_for(70s);  // The scrub comes first.
    ASSERT_TRUE(cluster.reads_back(1, objects)) << seed;
    EXPECT_EQ(alarms, found_at_start ? 0 : 1) << seed;
    EXPECT_FALSE(cluster.store(1).audit(receipts).empty()) << seed;
  }
}

TEST(Shelf, FilesThatWereCopiedInOutlastAPowerLossAfterTheStart) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    TestCluster cluster(seed, 1);
    const TestObject object = cluster.write(0, {100'000});
    cluster.world().call(0, [&] {
      Disk& disk = cluster.machine(0).disk();
      const std::string name = disk.list().at(0);
      const Bytes bytes = disk.open(name)->read(0, 1 << 20);
      disk.remove(name);
      disk.sync_names();
      disk.open(name)->write(0, bytes);
    });
    cluster.restart(0);
    cluster.machine(0).lose_power();
    cluster.restart(0);
    EXPECT_TRUE(cluster.reads_back(0, {object})) << seed;
  }
}

TEST(Shelf, TheScrubFindsDamageThatNobodyReads) {
  std::vector<ObjectId> damaged;
  TestCluster cluster(1, 1);
  const Receipt receipt = cluster.write(0, {1 << 20}).receipt;
  cluster.store(0).on_damage([&](ObjectId id) { damaged.push_back(id); });
  cluster.machine(0).drive().flip_byte("log-");
  cluster.world().run_for(200s);
  EXPECT_EQ(damaged, std::vector{receipt.id});
}

TEST(Shelf, TheScrubFindsAnyFlippedByteThatAStartWould) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    TestCluster cluster(seed, 1);
    const std::vector<TestObject> objects = {cluster.write(0, {20}), cluster.write(0, {20})};
    const std::vector<Receipt> receipts = {objects[0].receipt, objects[1].receipt};
    cluster.machine(0).drive().flip_byte("log-");
    cluster.world().run_for(70s);
    const std::vector<ObjectId> scrubbed = cluster.store(0).audit(receipts);
    EXPECT_FALSE(scrubbed.empty()) << seed;
    cluster.restart(0);
    cluster.world().run_for(70s);
    EXPECT_EQ(cluster.store(0).audit(receipts), scrubbed) << seed;
  }
}

TEST(Shelf, ReadErrorsAtTheStartLoseNothing) {
  for (const int errors : {1, 2, 7}) {
    TestCluster cluster(1, 1);
    const TestObject object = cluster.write(0, {5000});
    cluster.machine(0).drive().conditions().failing_reads = errors;
    cluster.restart(0);
    cluster.world().call(0, [&] { cluster.store(0).keep_only({&object.receipt.id, 1}, 9); });
    cluster.world().run_for(30s);
    EXPECT_TRUE(cluster.reads_back(0, {object})) << errors;
  }
}

TEST(Shelf, AFragmentThatFailedAReadIsReportedAndStillServed) {
  TestCluster cluster(1, 1);
  const TestObject object = cluster.write(0, {5000});
  cluster.machine(0).drive().conditions().failing_reads = 2;
  EXPECT_EQ(failure_of([&] { cluster.reads_back(0, {object}); }), Code::kGone);
  EXPECT_EQ(cluster.store(0).audit({&object.receipt, 1}).size(), 1);
  cluster.world().run_for(30s);
  EXPECT_TRUE(cluster.reads_back(0, {object}));
}

TEST(Shelf, NodesThatWereTakenOffTheHoldersAreStillAsked) {
  TestCluster cluster(1, 3);
  TestObject object = cluster.write(0, {5000, 5000}, Patience::kThorough);
  ASSERT_EQ(object.receipt.k, 2);
  cluster.machine(2).crash();
  for (const NodeId node : {1, 2, 0}) {
    object.receipt.holders.erase(node);
    EXPECT_TRUE(cluster.reads_back(0, {object})) << node;
  }
}

TEST(Shelf, AnUnreadFileGoesOnlyWhenItIsGivenUpAndAForeignOneNever) {
  TestCluster cluster(1, 1);
  cluster.write(0, {5000});
  sim::Drive& drive = cluster.machine(0).drive();
  sim::Drive::Image image = drive.save();
  image.begin()->second[20] ^= 1;
  const sim::Drive::Image foreign = {{"log-of-monday.txt", "notes"}};
  image.insert(*foreign.begin());
  cluster.machine(0).crash();
  drive.restore(image);
  cluster.restart(0);
  cluster.world().call(0, [&] { cluster.store(0).keep_only({}, 9); });
  cluster.world().run_for(100s);
  EXPECT_EQ(drive.save(), image);
  cluster.world().call(0, [&] { cluster.store(0).give_up_unread(); });
  cluster.world().run_for(1s);
  EXPECT_EQ(drive.save(), foreign);
}

TEST(Shelf, KeepOnlySparesLiveObjectsAndYoungEras) {
  TestCluster cluster(1, 1);
  const TestObject dead = cluster.write(0, {100'000});
  const TestObject live = cluster.write(0, {2000}, Patience::kThorough);
  cluster.targets().era = 1;
  const TestObject young = cluster.write(0, {3000});
  cluster.restart(0);
  cluster.world().call(0, [&] { cluster.store(0).keep_only({&live.receipt.id, 1}, 1); });
  cluster.world().run_for(100ms);

  EXPECT_LT(cluster.machine(0).drive().used_bytes(), 6000);
  EXPECT_EQ(cluster.store(0).used_bytes(), cluster.machine(0).drive().used_bytes());
  EXPECT_TRUE(cluster.reads_back(0, {live, young}));
  EXPECT_EQ(failure_of([&] { cluster.reads_back(0, {dead}); }), Code::kGone);
}

TEST(Shelf, ALongLogOfSmallStripesTakesFewFiles) {
  TestCluster cluster(1, 1);
  std::vector<TestObject> stripes;
  for (Era era = 1; era <= 3000; ++era) {
    cluster.targets().era = era;
    stripes.push_back(cluster.write(0, {100}));
  }
  EXPECT_LT(cluster.machine(0).drive().save().size(), 1000);
  cluster.restart(0);
  EXPECT_TRUE(cluster.reads_back(0, stripes));
}

TEST(Shelf, AFullDiskRefusesStripesAndACheckpointFreesIt) {
  TestCluster cluster(1, 3, {.reserve_bytes = 10'000});
  for (NodeId id = 0; id < 3; ++id) {
    cluster.machine(id).drive().conditions().capacity_bytes = 1'000'000;
  }
  std::vector<ObjectId> stripes;
  EXPECT_EQ(failure_of([&] {
              for (;;) stripes.push_back(cluster.write(0, {10'000}).receipt.id);
            }),
            Code::kFull);
  EXPECT_GT(stripes.size(), 40);
  EXPECT_EQ(failure_of([&] { cluster.write(0, {2'000'000}, Patience::kThorough); }), Code::kFull);

  const TestObject checkpoint = cluster.write(0, {stripes.size() * 9000}, Patience::kThorough);
  cluster.world().call(0, [&] { EXPECT_FALSE(cluster.store(0).has_room()); });
  for (NodeId id = 0; id < 3; ++id) {
    cluster.world().call(id, [&] { cluster.store(id).drop(stripes); });
  }
  cluster.world().run_for(100ms);
  cluster.world().call(0, [&] { EXPECT_TRUE(cluster.store(0).has_room()); });
  EXPECT_TRUE(cluster.reads_back(1, {checkpoint, cluster.write(0, {10'000})}));
}

TEST(Shelf, ATruncatedFileKeepsItsWholeBlocks) {
  TestCluster cluster(1, 1);
  const TestObject first = cluster.write(0, {50});
  const size_t first_end = cluster.store(0).used_bytes();
  const TestObject second = cluster.write(0, {50});
  sim::Drive::Image image = cluster.machine(0).drive().save();
  for (Bytes& file = image.begin()->second; file.size() > first_end;) {
    file.pop_back();
    cluster.machine(0).crash();
    cluster.machine(0).drive().restore(image);
    cluster.restart(0);
    EXPECT_EQ(cluster.store(0).audit({&second.receipt, 1}).size(), 1);
    EXPECT_TRUE(cluster.reads_back(0, {first, cluster.write(0, {50})}));
  }
}

}  // namespace
}  // namespace tidecp::fragments
