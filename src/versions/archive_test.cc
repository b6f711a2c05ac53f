#include "versions/archive.h"

#include <gtest/gtest.h>

#include "env/sim/world.h"

namespace tidecp::versions {
namespace {

// Forty versions of 2,000 rows, each of which changes 20. Only two fit in memory.
class ArchiveTest : public testing::Test {
 protected:
  ArchiveTest() {
    world_.machine(0).start([this](Env& env) {
      env_ = &env;
      return archive_ = std::make_shared<Archive>(env, Archive::Policy{.memory_bytes = 0});
    });
    world_.run_for(100ms);
    factors::Rows rows(3, 4);
    for (uint64_t version = 0; version < 40; ++version) {
      std::vector<Key> keys(version == 0 ? 2000 : 20);
      tensor::Matrix values(keys.size(), 4);
      for (size_t i = 0; i < keys.size(); ++i) {
        keys[i].low = 20 * version + i;
        values(i, i % 4) = static_cast<float>(version + 1);
      }
      versions_.push_back(rows = rows.with(0, keys, values));
      run([&] { entries_.push_back(archive_->add(0, rows, true)); });
    }
  }

  void run(const std::function<void()>& work) { world_.call(0, work); }

  bool reads_back(size_t version) {
    bool same = false;
    run([&] {
      try {
        same = wire::encode(archive_->load(entries_[version])) == wire::encode(versions_[version]);
        EXPECT_TRUE(same);
      } catch (const Error& error) {
        EXPECT_EQ(error.code(), Code::kGone);
      }
    });
    return same;
  }

  uint64_t bytes_after_tidying(bool disk_has_room) {
    uint64_t bytes = 0;
    run([&] {
      archive_->tidy(disk_has_room);
      for (const std::string& name : env_->disk().list()) bytes += env_->disk().open(name)->size();
    });
    return bytes;
  }

  sim::World world_{1};
  Env* env_ = nullptr;
  std::shared_ptr<Archive> archive_;
  std::vector<factors::Rows> versions_;
  std::vector<std::shared_ptr<Archive::Entry>> entries_;
};

TEST_F(ArchiveTest, EveryVersionReadsBackAndCostsAboutItsChanges) {
  for (size_t i = 0; i < 40; ++i) EXPECT_TRUE(reads_back(i * 7 % 40));
  EXPECT_LT(bytes_after_tidying(true), 4 * wire::encode(versions_.back()).size());
}

TEST_F(ArchiveTest, AFileStaysOnlyWhileAVersionNeedsIt) {
  const uint64_t before = bytes_after_tidying(true);
  for (size_t i = 0; i < 40; ++i) {
    if (i != 20) entries_[i].reset();
  }
  EXPECT_LT(bytes_after_tidying(true), before / 2);
  EXPECT_TRUE(reads_back(20));
  entries_.clear();
  EXPECT_EQ(bytes_after_tidying(true), 0);
}

TEST_F(ArchiveTest, AFullDiskIsGivenBackAndTheNewestRowsStay) {
  EXPECT_EQ(bytes_after_tidying(false), 0);
  EXPECT_TRUE(reads_back(39));
  EXPECT_FALSE(reads_back(0));
}

TEST_F(ArchiveTest, AReadThatFailsDoesNotCallTheRowsGone) {
  world_.machine(0).drive().conditions().failing_reads = 1;
  run([&] {
    try {
      archive_->load(entries_[3]);
      ADD_FAILURE();
    } catch (const Error& error) {
      EXPECT_EQ(error.code(), Code::kUnavailable);
    }
  });
  EXPECT_TRUE(reads_back(3));
}

TEST_F(ArchiveTest, ADamagedFileGivesAnErrorAndNeverOtherRows) {
  run([&] { env_->disk().open("pinned-17")->write(30, "damage"); });
  EXPECT_FALSE(reads_back(18));
  EXPECT_TRUE(reads_back(16));
}

}  // namespace
}  // namespace tidecp::versions
