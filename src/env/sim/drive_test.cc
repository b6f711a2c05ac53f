#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "base/error.h"
#include "env/sim/world.h"

namespace tidecp::sim {
namespace {

// What is on the disk after `work` and then a power loss, over many seeds.
std::set<Drive::Image> survivors(const std::function<void(Disk&)>& work, bool ignore_sync = false) {
  std::set<Drive::Image> images;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    World world(seed);
    Machine& machine = world.machine(0);
    machine.drive().restore({{"old", "kept"}});
    machine.drive().conditions().ignore_sync = ignore_sync;
    machine.start([&](Env& env) {
      work(env.disk());
      return nullptr;
    });
    world.run_for(1s);
    machine.lose_power();
    images.insert(machine.drive().save());
  }
  return images;
}

void replace_safely(Disk& disk) {
  const auto file = disk.open("new");
  file->write(0, "fresh");
  file->sync();
  disk.rename("new", "old");
  disk.sync_names();
}

TEST(Drive, WhatWasSyncedSurvivesAPowerLoss) {
  EXPECT_EQ(survivors(replace_safely), (std::set<Drive::Image>{{{"old", "fresh"}}}));
  EXPECT_TRUE(survivors(replace_safely, true).contains({{"old", "kept"}}));
}

TEST(Drive, AnUnsyncedWriteIsKeptDroppedOrTorn) {
  const auto images = survivors([](Disk& disk) { disk.open("old")->write(4, "ab"); });
  for (const Bytes& content : std::vector<Bytes>{"kept", "kepta", "keptab", {"kept\0\0", 6}}) {
    EXPECT_TRUE(images.contains({{"old", content}})) << content;
  }
  EXPECT_EQ(images.size(), 4);
}

TEST(Drive, AnUnsyncedNameMayVanishWithItsSyncedFile) {
  const auto images = survivors([](Disk& disk) {
    disk.remove("old");
    const auto file = disk.open("new");
    file->write(0, "x");
    file->sync();
  });
  EXPECT_EQ(images, (std::set<Drive::Image>{
                        {}, {{"old", "kept"}}, {{"new", "x"}}, {{"new", "x"}, {"old", "kept"}}}));
}

class OneDrive : public testing::Test {
 protected:
  OneDrive() {
    machine_.start([](Env&) { return nullptr; });
    world_.run_for(1ms);
  }

  World world_{1};
  Machine& machine_ = world_.machine(0);
  Drive& drive_ = machine_.drive();
};

TEST_F(OneDrive, AFullDiskStillTakesWritesIntoReservedRoom) {
  drive_.conditions().capacity_bytes = 100;
  EXPECT_TRUE(world_.call(0, [&] {
    drive_.open("reserved")->reserve(60);
    EXPECT_THROW(drive_.open("other")->write(0, Bytes(50, 'x')), Error);
    EXPECT_EQ(drive_.free_bytes(), 0);
    drive_.open("reserved")->write(0, Bytes(60, 'x'));
    drive_.remove("other");
    EXPECT_EQ(drive_.free_bytes(), 40);
  }));
}

TEST_F(OneDrive, AFailedSyncStopsTheNode) {
  drive_.conditions().fail_sync = true;
  EXPECT_FALSE(world_.call(0, [&] { drive_.open("file")->sync(); }));
  EXPECT_FALSE(machine_.up());
  EXPECT_EQ(machine_.deaths().size(), 1);
}

TEST_F(OneDrive, AFlippedByteStaysFlipped) {
  drive_.restore({{"control", "aaaa"}, {"stripe", "bbbb"}});
  EXPECT_FALSE(drive_.flip_byte("checkpoint"));
  EXPECT_TRUE(drive_.flip_byte("stripe"));
  machine_.lose_power();
  EXPECT_EQ(drive_.save()["control"], "aaaa");
  EXPECT_EQ(std::ranges::count(drive_.save()["stripe"], 'b'), 3);
}

}  // namespace
}  // namespace tidecp::sim
