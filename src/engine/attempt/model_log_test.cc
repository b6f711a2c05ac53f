#include "engine/attempt/model_log.h"

#include <gtest/gtest.h>

#include "env/sim/world.h"

namespace tidecp::engine {
namespace {

// Each version changes a tenth of 20,000 rows.
class ModelLogTest : public testing::Test {
 protected:
  ModelLogTest() {
    boot();
    for (int i = 0; i < 10; ++i) change();
  }

  void boot() {
    world_.machine(0).start([this](Env& env) {
      auto log = std::make_shared<ModelLog>(env, [this] { return has_room_; });
      log->start();
      env_ = &env;
      log_ = log.get();
      return log;
    });
    world_.run_for(100ms);
  }

  void restart() {
    world_.machine(0).crash();
    boot();
  }

  void change() {
    std::vector<Key> keys(2000);
    tensor::Matrix values(keys.size(), 4);
    for (size_t i = 0; i < keys.size(); ++i) {
      keys[i].low = changes_ % 10 * keys.size() + i;
      values(i, i % 4) = static_cast<float>(changes_ + 1);
    }
    ++changes_;
    rows_ = rows_.with(0, keys, values);
  }

  void stage(ModelLog::Name name) {
    change();
    staged_[name.through] = wire::encode(rows_);
    world_.call(0, [&] { log_->add({name, std::nullopt, rows_}); });
    world_.run_for(100ms);
  }

  // Whatever it finds must be right.
  bool finds(ModelLog::Name name) {
    std::optional<ModelLog::Entry> entry;
    world_.call(0, [&] { entry = log_->find(name); });
    if (entry) EXPECT_EQ(wire::encode(entry->rows), staged_.at(name.through));
    return entry.has_value();
  }

  std::vector<std::string> files() {
    std::vector<std::string> names;
    world_.call(0, [&] { names = env_->disk().list(); });
    return names;
  }

  sim::World world_{1};
  Env* env_ = nullptr;
  ModelLog* log_ = nullptr;
  bool has_room_ = true;
  uint64_t changes_ = 0;
  factors::Rows rows_{3, 4};
  std::map<ledger::StripeNumber, Bytes> staged_;
};

TEST_F(ModelLogTest, HasTheLastTwoVersionsInAtMostTwoFiles) {
  for (Version version = 1; version <= 30; ++version) {
    stage({version, 1, version});
    if (version == 20) restart();
    EXPECT_TRUE(finds({version, 1, version}));
    EXPECT_TRUE(version == 1 || finds({version - 1, 1, version - 1}));
    EXPECT_LE(files().size(), 2);
  }
  world_.run_for(5s);
  stage({31, 1, 31});
  EXPECT_FALSE(finds({1, 1, 1}));
}

TEST_F(ModelLogTest, NeverTakesOneStagingOfAVersionForAnother) {
  stage({1, 1, 1});
  stage({1, 1, 2});
  restart();
  EXPECT_TRUE(finds({1, 1, 2}));
  EXPECT_FALSE(finds({1, 1, 3}));
  EXPECT_FALSE(finds({1, 2, 2}));
}

TEST_F(ModelLogTest, FindsNothingAfterDamage) {
  for (Version version = 1; version <= 3; ++version) stage({version, 1, version});
  const std::string name = files().at(0);
  world_.call(0, [&] { env_->disk().open(name)->write(1000, "damage"); });
  EXPECT_FALSE(finds({3, 1, 3}));
}

TEST_F(ModelLogTest, GivesWayWhileTheDiskIsFull) {
  stage({1, 1, 1});
  has_room_ = false;
  stage({2, 1, 2});
  EXPECT_TRUE(files().empty());
  has_room_ = true;
  stage({3, 1, 3});
  EXPECT_TRUE(finds({3, 1, 3}));
}

}  // namespace
}  // namespace tidecp::engine
