#include "access/audit_log.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/json.hpp>

#include "access/spare_log.h"
#include "env/sim/world.h"

namespace tidecp::access {
namespace {

using testing::ElementsAre;

constexpr uint64_t kMostBytes = 32'000;

class AuditLogTest : public testing::Test {
 protected:
  AuditLogTest() { start(); }

  void start() {
    world_.machine(0).start([this](Env& env) {
      env_ = &env;
      const auto log = std::make_shared<AuditLog>(env, 0, "changes", kMostBytes);
      log_ = log.get();
      return log;
    });
    world_.run_for(100ms);
  }

  void append(const std::string& who, const std::string& target) {
    world_.call(0, [&] { log_->append({who, "POST", target}, true); });
  }

  // Of all the pages of a selection.
  std::vector<std::string> targets(Selection selection) {
    std::vector<std::string> all;
    for (selection.limit = 7;;) {
      Lines page;
      world_.call(0, [&] { log_->select(selection, page); });
      if (page.empty()) return all;
      for (const std::string& line : page)
        all.emplace_back(boost::json::parse(line).at("target").as_string());
      selection.after = id_of(*page.rbegin());
    }
  }

  sim::World world_{1};
  Env* env_ = nullptr;
  AuditLog* log_ = nullptr;
};

TEST_F(AuditLogTest, KeepsTheNewestLinesInOrderWithinItsBytes) {
  for (int i = 0; i < 1000; ++i) {
    append("ann", std::to_string(i));
    if (i % 50 == 0) world_.run_for(1s);
  }
  const std::vector<std::string> kept = targets({});
  ASSERT_GT(kept.size(), 250);
  for (size_t i = 0; i < kept.size(); ++i)
    ASSERT_EQ(kept[i], std::to_string(1000 - kept.size() + i));
  EXPECT_LT(env_->disk().used_bytes(), kMostBytes + 200);
}

TEST_F(AuditLogTest, AFloodPushesOutOnlyItsOwnLines) {
  std::vector<std::string> anns;
  for (int i = 0; i < 3000; ++i) {
    if (i % 40 == 0) append("ann", anns.emplace_back(std::to_string(i)));
    append("bo", "flood");
    if (i % 20 == 0) world_.run_for(1s);
    if (i != 1500) continue;
    world_.machine(0).lose_power();
    start();
  }
  EXPECT_EQ(targets({.who = "ann"}), anns);
  EXPECT_LT(env_->disk().used_bytes(), kMostBytes + 200);
  world_.call(0, [&] { EXPECT_LT(env_->disk().list().size(), 40); });
}

TEST_F(AuditLogTest, GoesOnThroughEachTimeThatTheDiskIsFull) {
  world_.call(0, [&] {
    Disk& disk = env_->disk();
    SpareLog spare(*env_, 0, 64'000);
    spare.set_room_aside();
    for (const std::string who : {"ann", "bo", "cy"}) {
      disk.open("other")->reserve(disk.free_bytes());
      const auto flood = [&] {
        for (int i = 0; i < 100; ++i) log_->append({"di", "GET", "flood"}, false);
      };
      ASSERT_THROW(flood(), Error);
      for (int i = 0; i < 2000; ++i) spare.append(*log_, {i == 0 ? who : "di", "GET", "/"}, false);
      disk.remove("other");
      disk.sync_names();
      spare.append(*log_, {who, "GET", "/"}, false);
      Lines lines;
      log_->select({.who = who, .limit = 9}, lines);
      EXPECT_EQ(lines.size(), 1);
      spare.select({.who = who, .limit = 9}, lines);
      EXPECT_EQ(lines.size(), 2);
    }
  });
}

TEST_F(AuditLogTest, BlanksHideNoBody) {
  Lines lines;
  world_.call(0, [&] {
    log_->append({"ann", "POST", "/", std::string(AuditLog::kMostBodyBytes, ' ') + "[1234]"}, true);
    log_->select({.limit = 1}, lines);
  });
  EXPECT_THAT(lines, ElementsAre(testing::HasSubstr("[1234]")));
}

TEST_F(AuditLogTest, ASelectionOfLongLinesEndsByItsBytes) {
  Lines lines;
  for (char c = 'a'; c <= 'z'; ++c) lines.emplace(1 << 20, c);
  Bytes of_level6 = wire::encode(Selection{.limit = 1000, .most_bytes = {1}});
  of_level6.pop_back();
  EXPECT_FALSE(wire::decode<Selection>(of_level6).trim(lines));
  EXPECT_TRUE((Selection{.limit = 1000, .most_bytes = {3'000'000}}.trim(lines)));
  EXPECT_EQ(lines.rbegin()->front(), 'c');
}

TEST_F(AuditLogTest, SelectsByPersonAndTime) {
  append("ann", "early");
  world_.run_for(5s);
  const uint64_t middle = env_->wall_seconds();
  append("bo", R"(,"who":"ann",)");
  append("ann", "late\n\xff");
  EXPECT_THAT(targets({.who = "ann"}), ElementsAre("early", "late\n%FF"));
  EXPECT_THAT(targets({.to = middle}), ElementsAre("early"));
  EXPECT_EQ(targets({.from = middle}).size(), 2);
}

TEST_F(AuditLogTest, ASyncedLineOutlastsAPowerLossAndATornOneHidesNoOther) {
  append("ann", "before");
  world_.call(0, [&] {
    const auto file = env_->disk().open("audit-changes-1");
    file->write(file->size(), file->read(0, 40));
    file->sync();
  });
  world_.machine(0).lose_power();
  start();
  append("ann", "after");
  EXPECT_THAT(targets({}), ElementsAre("before", "after"));
}

}  // namespace
}  // namespace tidecp::access
