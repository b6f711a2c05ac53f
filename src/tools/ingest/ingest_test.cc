#include <gmock/gmock.h>
#include <unistd.h>

#include <random>

#include "tools/ingest/testing.h"
#include "tools/parsers/text.h"

namespace tidecp::ingest {
namespace {

namespace fs = std::filesystem;
using namespace std::string_literals;
using testing::HasSubstr;

const std::string kHeader = "src,dst,ts,port,count\n";

// Row i has port i, so the ports that a cluster holds say which rows it got and how often.
std::string rows(int first, int end) {
  std::string text;
  for (int i = first; i < end; ++i) text += fmt::format("::1,::2,1700000000,{},123\n", i);
  return text;
}

TEST_F(OnceTest, ALogMayGrowBeRenamedAndBeGzipped) {
  write("a.csv", kHeader + rows(0, 25));
  EXPECT_EQ(run(cluster_).sent, 25);
  EXPECT_EQ(run(cluster_).sent, 0);
  append("a.csv", rows(25, 27));
  fs::rename(folder_ / "a.csv", folder_ / "b.csv");
  EXPECT_EQ(run(cluster_).summary(), "27 rows in 1 file: 2 sent, 25 sent before");
  append_gzip("c.gz", kHeader + rows(0, 13));
  append_gzip("c.gz", rows(13, 40));
  EXPECT_EQ(run(cluster_).sent, 13);
  EXPECT_EQ(run(cluster_).sent, 0);
  EXPECT_EQ(held(), ports({{0, 40}}));
}

TEST_F(OnceTest, CrashesAndCutsAtAnyByteAddNothingTwice) {
  std::mt19937 random(7);
  const std::string text = kHeader + rows(0, 400);
  for (size_t size = 0; size < text.size();) {
    const size_t more = random() % (random() % 4 == 0 ? 900 : 30);
    append("a.csv", text.substr(size, more));
    size += more;
    cluster_.answers_left = random() % 4;
    run(cluster_);
  }
  cluster_.answers_left = 1000;
  EXPECT_EQ(run(cluster_).failed_files, 0);
  EXPECT_EQ(held(), ports({{0, 400}}));
}

TEST_F(OnceTest, LogsThatPartBelowTheirOpeningsAreRefusedUntilTheyHaveAnotherSensor) {
  write("a.csv", kHeader + rows(0, 8) + rows(100, 130));
  run(cluster_);
  write("a.csv", kHeader + rows(0, 8) + rows(200, 230));
  EXPECT_EQ(run(cluster_).failed_files, 1);
  EXPECT_THAT(messages_, HasSubstr("differs from it above line 40"));
  EXPECT_EQ(held(), ports({{0, 8}, {100, 130}}));
  plan_.sensor = "other";
  EXPECT_EQ(run(cluster_).sent, 38);
}

TEST_F(OnceTest, AnEditAtAnyRowButTheFirstAddsNoOtherRow) {
  for (const int size : {12, 25}) {
    write("a.csv", kHeader + rows(0, size));
    run(cluster_);
  }
  for (int at = 1; at < 24; ++at) {
    for (const std::string& edit : {""s, rows(99, 100), rows(99, 100) + rows(at, at + 1)}) {
      write("a.csv", fmt::format("{}{}{}{}", kHeader, rows(0, at), edit, rows(at + 1, 25)));
      EXPECT_EQ(run(cluster_).failed_files, 1) << at << edit;
    }
  }
  EXPECT_EQ(held(), ports({{0, 25}}));
}

TEST_F(OnceTest, AnEarlierCopyAndACutGzipAddNothing) {
  plan_.batch_entries = 2000;
  append_gzip("a.gz", kHeader + rows(0, 3000));
  run(cluster_);
  write("copy.csv", kHeader + rows(0, 2500));
  fs::resize_file(folder_ / "a.gz", fs::file_size(folder_ / "a.gz") / 3);
  EXPECT_EQ(run(cluster_).failed_files, 2);
  EXPECT_THAT(messages_, HasSubstr("ends early"));
  EXPECT_THAT(messages_, HasSubstr("older copy"));
  EXPECT_EQ(held(), ports({{0, 3000}}));
}

TEST_F(OnceTest, AFlowThatEqualsTheFirstOfAnotherLogStillCounts) {
  write("a.csv", kHeader + rows(0, 21));
  write("b.csv", kHeader + rows(20, 30) + rows(0, 1) + rows(30, 35) + rows(20, 21));
  EXPECT_EQ(run(cluster_).sent, 38);
  EXPECT_EQ(run(cluster_).summary(), "38 rows in 2 files: 0 sent, 38 sent before");
}

TEST_F(OnceTest, LogsWhoseFirstFlowsAreEqualByChanceAreEachSentWhole) {
  for (const int first : {10, 20, 30}) {
    write(fmt::format("{}.csv", first), kHeader + rows(0, 1) + rows(first, first + 10));
  }
  EXPECT_EQ(run(cluster_).sent, 33);
  write("joined.csv", kHeader + rows(40, 45) + rows(0, 1) + rows(30, 40));
  EXPECT_EQ(run(cluster_).summary(), "49 rows in 4 files: 5 sent, 44 sent before");
  EXPECT_EQ(held(), ports({{0, 1}, {0, 1}, {0, 1}, {10, 45}}));
}

TEST_F(OnceTest, ALogThatWaitsAfterItsFirstFlowIsNotTakenForOneOfThatFlowAlone) {
  plan_.jobs = 1;
  write("a.csv", kHeader + rows(0, 5) + rows(10, 11));
  write("b.csv", kHeader + rows(10, 11) + rows(0, 1) + rows(20, 25));
  EXPECT_EQ(run(cluster_).sent, 13);
}

TEST_F(OnceTest, APieceOfASentLogIsRefusedBesideIt) {
  write("a.csv", kHeader + rows(0, 40));
  run(cluster_);
  write("middle.csv", kHeader + rows(8, 11));
  write("tail.csv", kHeader + rows(25, 40));
  write("new.csv", kHeader + rows(20, 22) + rows(50, 60));
  EXPECT_EQ(run(cluster_).failed_files, 2);
  EXPECT_THAT(messages_, HasSubstr("tail.csv: error: from line 2 on it repeats rows"));
  EXPECT_EQ(held(), ports({{0, 40}, {20, 22}, {50, 60}}));
}

TEST_F(OnceTest, ManyJoinedLogsCountOnceThroughCrashes) {
  plan_.batch_entries = 100;
  std::string text;
  for (int first = 0; first < 400; first += 5) text += kHeader + rows(first, first + 5);
  write("a.csv", text + kHeader + rows(390, 395));
  for (int answers = 0; answers < 10; ++answers) {
    cluster_.answers_left = answers;
    run(cluster_);
  }
  cluster_.answers_left = 1 << 30;
  EXPECT_EQ(run(cluster_).failed_files, 0) << messages_;
  EXPECT_EQ(held(), ports({{0, 400}}));
}

// Each pair of rows is one connection, with ports that are alike.
std::string reply(int i) { return fmt::format("{}.5,::2,::1,50000,{},udp\n", i, 40'000 + i); }
std::string request(int i) { return fmt::format("{}.1,::1,::2,{},50000,udp\n", i, 40'000 + i); }
const std::string kOneWayHeader = "ts,sa,da,sp,dp,pr\n";

TEST_F(OnceTest, ARunMayEndBetweenAReplyAndItsRequest) {
  for (uint32_t seed = 0; seed < 20; ++seed) {
    std::mt19937 random(seed);
    std::multimap<size_t, std::string> lines;
    for (int i = 0; i < 60; ++i) {
      lines.emplace(i + random() % 12, reply(i));
      lines.emplace(i + random() % 12, request(i));
    }
    cluster_.clear();
    write("a.csv", kOneWayHeader);
    for (const auto& [place, line] : lines) {
      append("a.csv", line);
      if (random() % (1 + seed) == 0) ASSERT_EQ(run(cluster_).failed_files, 0) << messages_;
    }
    ASSERT_EQ(run(cluster_).failed_files, 0) << messages_;
    // In the log's first seconds, a flow whose opposite is yet to come is unsure.
    ASSERT_EQ(cluster_.all().size(), 60) << seed;
    ASSERT_GE(held().size(), 60 - 12) << seed;
  }
}

TEST_F(OnceTest, APairThatStraddlesARotationDoesNotHideThePartsOfAJoin) {
  const std::string first = kOneWayHeader + request(0) + request(1) + request(2);
  const std::string second = kOneWayHeader + reply(2) + request(3) + request(4);
  write("a.csv", first);
  write("b.csv", second);
  run(cluster_);
  write("joined.csv", first + second);
  EXPECT_EQ(run(cluster_).sent, 0);
}

TEST_F(OnceTest, APipeIsCheckedLikeAFile) {
  EXPECT_EQ(run_piped(kHeader + rows(0, 15)).sent, 15);
  EXPECT_EQ(run_piped(kHeader + rows(0, 18)).sent, 3);
  EXPECT_EQ(run_piped(kHeader + rows(0, 1) + rows(50, 80)).sent, 31);
  EXPECT_EQ(run_piped(kHeader + rows(80, 90) + rows(0, 18)).sent, 10);
  EXPECT_EQ(held(), ports({{0, 18}, {0, 1}, {50, 90}}));
}

TEST_F(OnceTest, LinesThatAreParsedAheadAreReadUnderTheirOwnHeader) {
  plan_.batch_entries = 5000;
  std::string text = kHeader + rows(0, 25000) + "broken\nport,count,src,dst,ts\n";
  for (int i = 25000; i < 65000; ++i) text += fmt::format("{},123,::1,::2,1700000000\n\n", i);
  write("a.csv", text);
  EXPECT_EQ(run(cluster_).summary(), "65001 rows in 1 file: 65000 sent, 1 broken");
  EXPECT_THAT(messages_, HasSubstr("line 25002: "));
  EXPECT_EQ(held(), ports({{0, 65000}}));
  // Here both headers fit every row.
  const std::string swapped = "src,dst,ts,count,port\n";
  write("a.csv", kHeader + rows(1, 20000) + swapped + rows(20000, 60000));
  cluster_.clear();
  run(cluster_);
  EXPECT_EQ(std::ranges::count(held(), 123), 40001);
}

// Just before a batch for a family's second log, it is restored, and another run sends that log.
class OvertakenCluster final : public FakeCluster {
 public:
  Outside put(const Slot& slot, const std::string& cursor, std::optional<uint64_t> time,
              const tensor::Entries& entries, bool can_split) override {
    if (slot.producer.ends_with(":1") && other_run) {
      restore();
      std::exchange(other_run, nullptr)();
    }
    return FakeCluster::put(slot, cursor, time, entries, can_split);
  }

  std::function<void()> other_run;
};

TEST_F(OnceTest, ALogDoesNotGetTwoNumbersAcrossARestore) {
  OvertakenCluster cluster;
  write("a.csv", kHeader + rows(0, 1) + rows(10, 15));
  run(cluster);
  write("a.csv", kHeader + rows(0, 1) + rows(20, 25));
  cluster.other_run = [&] { run(cluster); };
  EXPECT_EQ(run(cluster).failed_files, 0);
  EXPECT_EQ(cluster.all().size(), 6);
}

TEST_F(OnceTest, SensorsKeepEqualLogsApart) {
  write("a.csv", kHeader + rows(0, 5));
  run(cluster_);
  plan_.sensor = "other";
  EXPECT_EQ(run(cluster_).sent, 5);
}

TEST_F(OnceTest, FollowsALogThroughBothKindsOfRotation) {
  for (const bool whole_folder : {false, true}) {
    const int base = whole_folder ? 100 : 0;
    plan_.paths = {whole_folder ? folder_ : folder_ / "live"};
    plan_.follow = true;
    plan_.poll = 2ms;
    stop_ = false;
    write("live", kHeader + rows(base, base + 15) + "::1,::2,1700000000,");
    std::thread follower([this] { run(cluster_); });
    await(base + 15);
    append("live", fmt::format("{},123\n", base + 15));
    await(base + 16);

    fs::rename(folder_ / "live", folder_ / "old");
    write("live", kHeader + rows(base + 20, base + 50));
    append("old", rows(base + 16, base + 20));
    await(base + 50);
    append_gzip(fmt::format("{}.gz", base), kHeader + rows(base + 20, base + 50));

    write("live", kHeader + rows(base + 50, base + 100));
    await(base + 100);
    stop_ = true;
    follower.join();
    EXPECT_EQ(held(), ports({{0, base + 100}}));
    fs::rename(folder_ / "live", folder_ / "last");
  }
}

}  // namespace
}  // namespace tidecp::ingest
