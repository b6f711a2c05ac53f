#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <sys/stat.h>

#include <random>

#include "tools/ingest/send/atlas.h"
#include "tools/ingest/testing.h"

namespace tidecp::ingest {
namespace {

using testing::HasSubstr;

const std::string kHeader = "src,dst,ts,port,count\n";
constexpr int kFeedRows = 20'000;

// Row i has port i. Each run of kFeedRows is a feed of its own, and all feeds have the same times.
std::string rows(int first, int end, int per_second = 1) {
  std::string text;
  for (int i = first; i < end; ++i) {
    text += fmt::format("::1,::2,{},{},1\n", 1'700'000'000 + i % kFeedRows / per_second * 100, i);
  }
  return text;
}

class PieceTest : public OnceTest {
 protected:
  void TearDown() override {}

  // Each returns whether the run passed, and then it must have added no unsure row.
  bool passes(absl::FunctionRef<Totals()> run) {
    const size_t before = unsure().size();
    if (run().failed_files > 0) return false;
    EXPECT_EQ(unsure().size(), before);
    return true;
  }
  bool pipe_in(const std::string& text) {
    return passes([&] { return run_piped(kHeader + text); });
  }
  bool send(const std::string& text) {
    write("log.csv", kHeader + text);
    plan_.paths = {folder_};
    return passes([&] { return run(cluster_); });
  }

  // Whether each of these rows is stored, and none counts twice.
  testing::AssertionResult has_once(const std::vector<uint64_t>& wanted) {
    const std::vector<uint64_t> counted = held();
    if (const auto twice = std::ranges::adjacent_find(counted); twice != counted.end()) {
      return testing::AssertionFailure() << "row " << *twice << " counts twice\n" << messages_;
    }
    std::set<uint64_t> lost(wanted.begin(), wanted.end());
    for (const uint64_t port : counted) lost.erase(port);
    for (const uint64_t port : unsure()) lost.erase(port);
    if (lost.empty()) return testing::AssertionSuccess();
    return testing::AssertionFailure() << "row " << *lost.begin() << " is lost\n" << messages_;
  }

  // While another run is under way.
  void run_beside(const std::string& name, Destination& destination) {
    Plan plan = plan_;
    plan.paths = {folder_ / name};
    plan.follow = false;
    Report report(stderr, false);
    Watcher watcher(plan, report);
    ingest(plan, watcher, destination, report, stop_);
  }
};

TEST_F(PieceTest, APieceIsNamedAndNotSentAgain) {
  for (const int per_second : {1, kFeedRows}) {
    cluster_.clear();
    ASSERT_TRUE(send(rows(0, 5000, per_second)));
    for (const auto [first, end] : {std::pair(4990, 5000), {2000, 3100}, {30, 5000}, {3, 400}}) {
      EXPECT_FALSE(send(rows(first, end, per_second))) << first;
      EXPECT_THAT(messages_, HasSubstr("from line 2 "));
      ASSERT_EQ(held(), ports({{0, 5000}})) << first;
    }
  }
}

TEST_F(PieceTest, ALogThatLosesItsTopGoesOnAtItsEnd) {
  for (int end = 50; end <= 3000; end += 50) {
    pipe_in(rows(std::max(end - 400, 0), end));
    ASSERT_EQ(held(), ports({{0, end}})) << messages_;
  }
}

TEST_F(PieceTest, APartThatComesTwiceInOneFileCountsOnce) {
  for (int run = 0; run < 2; ++run) {
    plan_.batch_entries = 1000;
    send(rows(0, 100) + rows(100, 200) + rows(100, 200) + rows(200, 230));
    ASSERT_EQ(held(), ports({{0, 230}})) << messages_;
  }
}

TEST_F(PieceTest, AJoinInAnotherOrderIsNotSentAgain) {
  std::array parts{rows(100, 170), rows(170, 230), rows(230, 300)};
  ASSERT_TRUE(send(parts[0] + parts[1] + parts[2]));
  while (std::ranges::next_permutation(parts).found) {
    EXPECT_FALSE(send(parts[0] + parts[1] + parts[2]));
    ASSERT_EQ(held(), ports({{100, 300}})) << messages_;
  }
}

TEST_F(PieceTest, FeedsThatLieOneBelowTheOtherEachGrow) {
  for (int size = 20; size <= 200; size += 15) {
    const int slow = size / 2;
    EXPECT_TRUE(pipe_in(rows(0, size) + rows(kFeedRows, kFeedRows + slow) +
                        rows(2 * kFeedRows, 2 * kFeedRows + size)));
    EXPECT_EQ(messages_, "");
    ASSERT_EQ(
        held(),
        ports({{0, size}, {kFeedRows, kFeedRows + slow}, {2 * kFeedRows, 2 * kFeedRows + size}}));
  }
}

TEST_F(PieceTest, AnEditWhereTheTimeGoesBackIsNoGrowth) {
  ASSERT_TRUE(send(rows(0, 100) + rows(kFeedRows, kFeedRows + 100)));
  for (const int end : {5, 100}) {
    EXPECT_FALSE(send(rows(0, 101) + rows(kFeedRows + 1, kFeedRows + end)));
    // Only a landmark below it shows that row 100 lies between the feeds, and not inside one.
    ASSERT_EQ(held(), ports({{0, end == 5 ? 100 : 101}, {kFeedRows, kFeedRows + 100}}))
        << messages_;
  }
}

TEST_F(PieceTest, ExportsOfOneTimeMayAllEndWithAPollersFlows) {
  for (int first = 100; first < 1000; first += 100) {
    EXPECT_TRUE(send(rows(first, first + 100, kFeedRows) + rows(0, 50, kFeedRows))) << messages_;
  }
  EXPECT_EQ(held().size(), 9 * 150);
}

TEST_F(PieceTest, OverlappingExportsMayBeRunAgain) {
  for (const int overlap : {8, 40}) {
    cluster_.clear();
    for (const bool is_rerun : {false, true}) {
      for (int first = 0; first < 3000; first += 100) {
        EXPECT_TRUE(send(rows(std::max(first - overlap, 0), first + 100)) || !is_rerun)
            << messages_;
      }
      ASSERT_EQ(held(), ports({{0, 3000}})) << overlap;
    }
  }
}

TEST_F(PieceTest, ALogGoesOnBelowRowsThatItsShipperReplayed) {
  plan_.batch_entries = 5000;
  for (const auto [first, end] : {std::pair(800, 1000), {700, 900}, {333, 600}}) {
    cluster_.clear();
    for (const int size : {1500, 2000}) {
      EXPECT_TRUE(send(rows(0, 1000) + rows(first, end) + rows(1000, size))) << messages_;
      ASSERT_EQ(held(), ports({{0, size}})) << first;
    }
  }
}

TEST_F(PieceTest, TwoLogsGoOnBelowABurstThatBothHave) {
  const std::string other = rows(kFeedRows, kFeedRows + 100) + rows(92, 100);
  send(rows(0, 100));
  send(other + rows(kFeedRows + 100, kFeedRows + 200));
  EXPECT_TRUE(send(rows(0, 300))) << messages_;
  EXPECT_TRUE(send(other + rows(kFeedRows + 100, kFeedRows + 300))) << messages_;
  EXPECT_EQ(held(), ports({{0, 300}, {kFeedRows, kFeedRows + 300}}));
}

TEST_F(PieceTest, ALogKeepsItsOwnRowsAroundASharedBurstNearItsTop) {
  for (const int end : {431, 480, 1030, 1200}) {
    cluster_.clear();
    send(rows(0, 1100));
    const std::string log =
        rows(kFeedRows, kFeedRows + 5) + rows(30, 430) + rows(kFeedRows + 430, kFeedRows + end);
    EXPECT_FALSE(send(log));
    EXPECT_THAT(messages_, HasSubstr("from line 2 "));
    const std::vector<uint64_t> doubted = unsure();
    EXPECT_EQ(held(), ports({{0, 1100}, {kFeedRows + 1100, kFeedRows + end}}));
    EXPECT_TRUE(std::ranges::includes(
        doubted,
        ports({{kFeedRows, kFeedRows + 5}, {kFeedRows + 430, kFeedRows + std::min(end, 1100)}})));
    EXPECT_LE(doubted.size(), 5 + std::min(end, 1100) - 430 + 100);
    EXPECT_TRUE(send(log)) << messages_;
    EXPECT_EQ(unsure(), doubted);
  }
}

TEST_F(PieceTest, ALogWithRowsOfItsOwnDoubtsOnlyThoseNextToASharedBurst) {
  plan_.batch_entries = 5000;
  send(rows(0, 3000));
  EXPECT_FALSE(send(rows(kFeedRows, kFeedRows + 1000) + rows(1000, 1700) +
                    rows(kFeedRows + 1700, kFeedRows + 3000)));
  EXPECT_TRUE(std::ranges::includes(
      held(), ports({{kFeedRows, kFeedRows + 700}, {kFeedRows + 2100, kFeedRows + 3000}})));
  const std::vector<uint64_t> counted = held();
  EXPECT_TRUE(std::ranges::adjacent_find(counted) == counted.end());
}

TEST_F(PieceTest, APieceThatGrowsInsideItsLogStaysUnsure) {
  send(rows(0, 5000));
  for (int end = 3100; end <= 5200; end += 30) {
    send(rows(2000, end));
    ASSERT_EQ(held(), ports({{0, std::max(end, 5000)}})) << end << messages_;
  }
}

// Any stretch of a log, with rows of its own anywhere in it.
TEST_F(PieceTest, NoRowOfAnEditedPieceIsLostOrCountsTwice) {
  for (unsigned seed = 0; seed < 100; ++seed) {
    std::mt19937 random(seed);
    cluster_.clear();
    send(rows(0, 2000));
    int at = 10 + random() % 1000;
    std::string text = rows(at, at + 400);  // It has a landmark.
    std::set<uint64_t> own;
    for (at += 400; at < 2300 && random() % 8 != 0;) {
      const int feed = random() % 2 * kFeedRows;
      const int end = at + 1 + random() % 300;
      text += rows(feed + at, feed + end);
      for (; at < end; ++at) own.insert(feed + at);
    }
    EXPECT_FALSE(send(text));
    const std::vector<uint64_t> counted = held();
    ASSERT_TRUE(std::ranges::adjacent_find(counted) == counted.end()) << seed;
    for (const uint64_t port : counted) own.erase(port);
    for (const uint64_t port : unsure()) own.erase(port);
    ASSERT_THAT(own, testing::IsEmpty()) << seed;
  }
}

TEST_F(PieceTest, LongPiecesOfOneLogMayComeInAnyOrder) {
  plan_.batch_entries = 5000;
  for (unsigned seed = 0; seed < 60; ++seed) {
    std::mt19937 random(seed);
    cluster_.clear();
    int known = 2000;
    send(rows(0, known));
    std::string history;
    for (int i = 0; i < 6; ++i) {
      const int first = random() % 4 == 0 ? 0 : random() % (known - 500);
      const int end = first + 500 + random() % 1200;
      known = std::max(known, end);
      send(rows(first, end));
      history += fmt::format("{} to {}: {}\n", first, end, messages_);
      const std::vector<uint64_t> counted = held();
      EXPECT_TRUE(std::ranges::adjacent_find(counted) == counted.end()) << seed << '\n' << history;
      if (std::ranges::adjacent_find(counted) != counted.end()) break;
      std::set<uint64_t> stored(counted.begin(), counted.end());
      for (const uint64_t port : unsure()) stored.insert(port);
      EXPECT_EQ(stored.size(), known) << seed << '\n' << history;
      if (stored.size() != known) break;
    }
  }
}

TEST_F(PieceTest, LongPiecesOfOneLogMayLieInOneFolder) {
  plan_.batch_entries = 5000;
  for (unsigned seed = 0; seed < 60; ++seed) {
    std::mt19937 random(seed);
    const int per_second = std::array{1, 5, 100}[seed % 3];
    cluster_.clear();
    std::filesystem::remove_all(folder_);
    std::filesystem::create_directory(folder_);
    write(".whole", kHeader + rows(0, 2000, per_second));
    run_beside(".whole", cluster_);
    int known = 2000;
    std::string pieces;
    for (const char* const name : {"a.csv", "b.csv", "c.csv"}) {
      const int first = 10 + random() % 1500;
      const int end = first + 500 + random() % 1000;
      known = std::max(known, end);
      write(name, kHeader + rows(first, end, per_second));
      pieces += fmt::format(", {} to {}", first, end);
    }
    for (int runs = 0; runs < 2; ++runs) {
      run(cluster_);
      ASSERT_TRUE(has_once(ports({{0, known}}))) << seed << pieces;
    }
  }
}

// Its files are read side by side, so each round may take them in another order.
TEST_F(PieceTest, APieceInAFolderMayEndAFewRowsBelowItsLog) {
  plan_.batch_entries = 5000;
  write(".whole", kHeader + rows(0, 2000));
  write("a.csv", kHeader + rows(1137, 2230));
  write("b.csv", kHeader + rows(1012, 2007));
  write("c.csv", kHeader + rows(916, 2217));
  for (int round = 0; round < 30; ++round) {
    cluster_.clear();
    run_beside(".whole", cluster_);
    run(cluster_);
    ASSERT_TRUE(has_once(ports({{0, 2230}})));
  }
}

TEST_F(PieceTest, AGenericPieceFailsEachTimeForTheRowsThatItLeftOut) {
  const auto send_cells = [&](std::vector<uint64_t> indexes) {
    std::string text;
    for (const uint64_t index : indexes) text += fmt::format("1 {} 1 1\n", index);
    write("log.tns", text);
    return run(cluster_).failed_files == 0;
  };
  plan_.options.schema = flows::Schema::tensor(3);
  ASSERT_TRUE(send_cells(ports({{100, 1100}})));
  for (const int end : {1500, 1500, 1600}) {
    EXPECT_FALSE(send_cells(ports({{1, 6}, {1000, end}}))) << end;
    EXPECT_THAT(messages_, HasSubstr("from line 1 to line 17 "));
    EXPECT_EQ(cluster_.all().size(), end - 100);
  }
}

TEST_F(PieceTest, APieceThatLacksAFewRowsIsNotSentAgain) {
  send(rows(0, 5000));
  for (const int step : {97, 333, 1500}) {
    std::string text;
    for (int first = 30; first < 5000; first += step)
      text += rows(first + 1, std::min(first + step, 5000));
    EXPECT_FALSE(send(text));
    ASSERT_EQ(held().size(), 5000) << messages_;
  }
}

TEST_F(PieceTest, ALogGoesOnBelowWhatItsTailHasSent) {
  send(rows(0, 1000));
  send(rows(990, 4000));
  EXPECT_TRUE(send(rows(0, 4500))) << messages_;
  EXPECT_EQ(held(), ports({{0, 4500}}));
}

TEST_F(PieceTest, ABusyLogGoesOnBelowWhatItsTailHasSent) {
  for (const int end : {1003, 2000}) {
    cluster_.clear();
    send(rows(0, 1000, 100));
    send(rows(900, end, 100));
    EXPECT_TRUE(send(rows(0, 2500, 100))) << messages_;
    EXPECT_EQ(held(), ports({{0, 2500}}));
  }
}

TEST_F(PieceTest, ALogAndItsTailMayBeSentInTurn) {
  for (int end = 300; end < 360; end += 6) {
    send(rows(0, end, 100));
    send(rows(end - 97, end + 3, 100));
    ASSERT_EQ(held().size(), end + 3) << messages_;
  }
}

TEST_F(PieceTest, AFollowerLeavesOutWhatItsTailHasSent) {
  write("log.csv", kHeader + rows(0, 1000, 100));
  plan_.follow = true;
  plan_.poll = 1ms;
  std::jthread follower([&] { EXPECT_EQ(run(cluster_).failed_files, 0) << messages_; });
  await(1000);
  write(".tail", kHeader + rows(900, 1500, 100));
  run_beside(".tail", cluster_);
  append("log.csv", rows(1000, 1501, 100));
  await(1501);
  stop_ = true;
  follower.join();
  EXPECT_EQ(held(), ports({{0, 1501}}));
}

// Lets another run in just before the first batch.
struct Racing : FakeCluster {
  Outside put(const Slot& slot, const std::string& cursor, std::optional<uint64_t> time,
              const tensor::Entries& entries, bool can_split) override {
    if (!entries.empty() && rival) std::exchange(rival, {})();
    return FakeCluster::put(slot, cursor, time, entries, can_split);
  }
  std::function<void()> rival;
};

TEST_F(PieceTest, TheLoserOfARaceIsNoPieceOfItself) {
  Racing cluster;
  plan_.batch_entries = 5000;
  write("log.csv", kHeader + rows(0, 500));
  write(".rival", kHeader + rows(0, 1) + rows(kFeedRows + 1, kFeedRows + 600));
  cluster.rival = [&] { run_beside(".rival", cluster); };
  EXPECT_EQ(run(cluster).failed_files, 0) << messages_;
  EXPECT_EQ(cluster.all().size(), 1100);
}

TEST_F(PieceTest, ALogAndItsTailMayBeSentAtOnce) {
  Racing cluster;
  write("log.csv", kHeader + rows(0, 500));
  run(cluster);
  append("log.csv", rows(500, 600));
  write(".tail", kHeader + rows(400, 600));
  cluster.rival = [&] { run_beside(".tail", cluster); };
  run(cluster);
  EXPECT_EQ(cluster.counted(), 600);
}

TEST_F(PieceTest, ALogMayOvertakeItsTail) {
  Racing cluster;
  write(".whole", kHeader + rows(0, 500));
  run_beside(".whole", cluster);
  append(".whole", rows(500, 550));
  write("tail.csv", kHeader + rows(400, 600));
  cluster.rival = [&] { run_beside(".whole", cluster); };
  run(cluster);
  EXPECT_EQ(cluster.counted(), 600) << messages_;
}

// Lets something happen just before any one batch, even an empty one.
struct Late : FakeCluster {
  Outside put(const Slot& slot, const std::string& cursor, std::optional<uint64_t> time,
              const tensor::Entries& entries, bool can_split) override {
    if (--puts_before == 0) rival();
    return FakeCluster::put(slot, cursor, time, entries, can_split);
  }
  std::atomic<int> puts_before = 0;
  std::function<void()> rival;
};

TEST_F(PieceTest, APieceKeepsItsShortTopWhereverItsRunDies) {
  plan_.batch_entries = 5000;
  write(".whole", kHeader + rows(0, 500));
  write("tail.csv", kHeader + rows(kFeedRows, kFeedRows + 3) + rows(492, 600));
  for (int puts = 1; puts <= 4; ++puts) {
    Late cluster;
    run_beside(".whole", cluster);
    cluster.rival = [] { throw Error(Code::kUnavailable, "it is gone"); };
    cluster.puts_before = puts;
    run(cluster);
    run(cluster);
    EXPECT_EQ(cluster.counted(), 600) << puts;
    EXPECT_EQ(cluster.all().size(), 603) << puts;
  }
}

TEST_F(PieceTest, TwoTailsMayBeSentAtOnce) {
  plan_.batch_entries = 5000;
  write(".whole", kHeader + rows(0, 500));
  write("tail.csv", kHeader + rows(400, 600));
  for (const int first : {300, 450}) {
    for (const int end : {505, 550, 700}) {
      for (int puts = 1; puts <= 4; ++puts) {
        Late cluster;
        run_beside(".whole", cluster);
        write(".rival", kHeader + rows(first, end));
        cluster.rival = [&] { run_beside(".rival", cluster); };
        cluster.puts_before = puts;
        run(cluster);
        EXPECT_EQ(cluster.counted(), std::max(end, 600)) << first << ' ' << end << ' ' << puts;
      }
    }
  }
}

TEST_F(PieceTest, APipeAndItsTailMayBeSentAtOnce) {
  EXPECT_EQ(mkfifo((folder_ / "pipe").c_str(), 0600), 0);
  plan_.pipes.disk_bytes = plan_.pipes.memory_bytes = 100;
  for (const int end : {501, 507, 510, 555, 600}) {
    Racing cluster;
    write(".whole", kHeader + rows(0, 500));
    run_beside(".whole", cluster);
    write(".tail", kHeader + rows(400, end));
    cluster.rival = [&] { run_beside(".tail", cluster); };
    plan_.paths = {folder_ / "pipe"};
    const std::jthread writer([&] { write("pipe", kHeader + rows(0, 600)); });
    EXPECT_EQ(run(cluster).failed_files, 0) << end << messages_;
    EXPECT_EQ(cluster.counted(), 600) << end;
  }
}

TEST_F(PieceTest, APipeMayHaveASetbackOrAReplayWhereItsTailIsSent) {
  EXPECT_EQ(mkfifo((folder_ / "pipe").c_str(), 0600), 0);
  plan_.pipes.disk_bytes = plan_.pipes.memory_bytes = 100;
  plan_.batch_entries = 5000;
  for (const std::string& middle : {rows(kFeedRows, kFeedRows + 50), rows(420, 500)}) {
    Racing cluster;
    write(".whole", kHeader + rows(0, 500));
    run_beside(".whole", cluster);
    const std::string rest = rows(500, 520) + middle + rows(520, 600);
    write(".tail", kHeader + rows(400, 500).append(rest));
    size_t by_tail = 0;
    cluster.rival = [&] {
      run_beside(".tail", cluster);
      by_tail = cluster.counted();
    };
    plan_.paths = {folder_ / "pipe"};
    const std::jthread writer([&] { write("pipe", kHeader + rows(0, 500).append(rest)); });
    EXPECT_EQ(run(cluster).failed_files, 0) << messages_;
    EXPECT_GE(by_tail, 600);
    EXPECT_EQ(cluster.counted(), by_tail);
  }
}

TEST_F(PieceTest, APipeMayMeetItsTailInAPartOfItsBatch) {
  struct Small : Racing {
    Outside put(const Slot& slot, const std::string& cursor, std::optional<uint64_t> time,
                const tensor::Entries& entries, bool can_split) override {
      if (rival && entries.size() > 100) throw Error(Code::kTooLarge, "it is too large");
      return Racing::put(slot, cursor, time, entries, can_split);
    }
  } cluster;
  EXPECT_EQ(mkfifo((folder_ / "pipe").c_str(), 0600), 0);
  plan_.pipes.disk_bytes = plan_.pipes.memory_bytes = 100;
  plan_.batch_entries = 5000;
  write(".whole", kHeader + rows(0, 500));
  run_beside(".whole", cluster);
  write(".tail", kHeader + rows(400, 700));
  cluster.rival = [&] { run_beside(".tail", cluster); };
  plan_.paths = {folder_ / "pipe"};
  const std::jthread writer([&] { write("pipe", kHeader + rows(0, 800)); });
  EXPECT_EQ(run(cluster).failed_files, 0) << messages_;
  EXPECT_EQ(cluster.counted(), 800);
}

TEST_F(PieceTest, AGenericPipeFailsWhereItCannotProveItsTailsRows) {
  const auto cells = [](int first, int end) {
    std::string text;
    for (int index = first; index < end; ++index) text += fmt::format("1 {} 1 1\n", index);
    return text;
  };
  EXPECT_EQ(mkfifo((folder_ / "pipe").c_str(), 0600), 0);
  plan_.pipes.disk_bytes = plan_.pipes.memory_bytes = 100;
  plan_.options.schema = flows::Schema::tensor(3);
  Racing cluster;
  write(".whole", cells(1, 500));
  run_beside(".whole", cluster);
  write(".tail", cells(400, 2000));
  cluster.rival = [&] { run_beside(".tail", cluster); };
  plan_.paths = {folder_ / "pipe"};
  const std::jthread writer([&] { write("pipe", cells(1, 505)); });
  EXPECT_EQ(run(cluster).failed_files, 1);
  EXPECT_EQ(cluster.all().size(), 1999);
}

TEST_F(PieceTest, ARunMayEndInsideAReplay) {
  plan_.batch_entries = 5000;
  send(rows(0, 1000) + rows(800, 950));
  EXPECT_TRUE(send(rows(0, 1000) + rows(800, 1500))) << messages_;
  EXPECT_EQ(held(), ports({{0, 1500}}));
}

TEST_F(PieceTest, AFolderThatExpiresAFileForEachRunPassesOnceItHasTurnedOver) {
  for (int end = 50; end <= 1500; end += 50) {
    EXPECT_TRUE(pipe_in(rows(std::max(end - 400, 0), end)) || end < 800) << end << messages_;
  }
}

TEST_F(PieceTest, FeedsThatLieOneBelowTheOtherEachLoseTheirTops) {
  for (int end = 50; end <= 900; end += 50) {
    std::string text;
    for (const int feed : {0, kFeedRows, 2 * kFeedRows}) {
      text += rows(feed + std::max(end - 300, 0), feed + end);
    }
    pipe_in(text);
    ASSERT_EQ(held(),
              ports({{0, end}, {kFeedRows, kFeedRows + end}, {2 * kFeedRows, 2 * kFeedRows + end}}))
        << end << messages_;
  }
}

TEST_F(PieceTest, BusyFeedsThatLieOneBelowTheOtherEachLoseTheirTops) {
  plan_.batch_entries = 5000;
  for (unsigned seed = 0; seed < 28; ++seed) {
    std::mt19937 random(seed);
    const int per_second = std::array{1, 5, 30, 100}[seed % 4];
    const int feeds = 1 + random() % 3;
    const size_t kept = 4 + random() % 4;
    cluster_.clear();
    for (std::vector<int> ends{0}; ends.size() < 12;) {
      ends.push_back(ends.back() + 110 + random() % 90);
      const int first = ends[ends.size() - 1 - std::min(kept, ends.size() - 1)];
      std::string text;
      std::vector<uint64_t> wanted;
      for (int feed = 0; feed < feeds * kFeedRows; feed += kFeedRows) {
        text += rows(feed + first, feed + ends.back(), per_second);
        for (int i = 0; i < ends.back(); ++i) wanted.push_back(feed + i);
      }
      send(text);
      ASSERT_TRUE(has_once(wanted)) << seed << ": " << first << " to " << ends.back();
    }
  }
}

TEST_F(PieceTest, AStrayTimeHoldsUpNoLaterRows) {
  ASSERT_TRUE(send(rows(0, 500) + "::1,::2,1900000000,9999,1\n" + rows(500, 1000)));
  Catalog catalog(cluster_, plan_.sensor);
  Atlas atlas(catalog);
  Record record;
  record.seconds = 1'700'100'000;
  atlas.flag({&record, 1});
  EXPECT_GT(atlas.lead_at(1'700'050'000).records, 0);
  EXPECT_EQ(atlas.lead_at(record.seconds).records, 0);
}

TEST_F(PieceTest, APieceMayHaveRowsOfAWrongClock) {
  for (const auto [every, lag] : {std::pair(4, 600), {4, -7200}, {4000, -7200}}) {
    cluster_.clear();
    for (const int first : {0, 3990}) {
      std::string text;
      for (int i = first + 1; i <= 5000; ++i) {
        text += fmt::format("::1,::2,{},{},1\n", 1'700'000'000 + i / 9 - (i % every ? 0 : lag), i);
      }
      EXPECT_EQ(send(text), first == 0);
      EXPECT_EQ(held().size(), 5000) << every << ' ' << lag;
    }
  }
}

TEST_F(PieceTest, AStrayTimeDoesNotHideWhereTheNextFeedBegins) {
  for (const int size : {100, 150}) {
    EXPECT_TRUE(pipe_in(rows(0, 50) + "::1,::2,1900000000,9999,1\n" + rows(50, size) +
                        rows(kFeedRows, kFeedRows + size)))
        << messages_;
  }
  EXPECT_EQ(held().size(), 301);
}

TEST_F(PieceTest, AFollowedLogOfOneSecondIsReplacedByItsTail) {
  write("log.csv", kHeader + rows(0, 1000, kFeedRows));
  plan_.follow = true;
  plan_.poll = 1ms;
  const std::jthread follower([&] { run(cluster_); });
  await(1000);
  write(".tail", kHeader + rows(500, 1001, kFeedRows));
  rename(folder_ / ".tail", folder_ / "log.csv");
  await(1001);
  stop_ = true;
  EXPECT_EQ(held(), ports({{0, 1001}}));
}

class FewRowsTest : public PieceTest {
 protected:
  // One of three feeds has these sizes in turn.
  void grow(int slow, std::initializer_list<int> sizes) {
    cluster_.clear();
    int others = 100;
    for (const int size : sizes) {
      others += 10;
      std::array ends{others, kFeedRows + others, 2 * kFeedRows + others};
      ends[slow] = slow * kFeedRows + size;
      ASSERT_TRUE(
          pipe_in(rows(0, ends[0]) + rows(kFeedRows, ends[1]) + rows(2 * kFeedRows, ends[2])))
          << messages_;
      ASSERT_EQ(held(), ports({{0, ends[0]}, {kFeedRows, ends[1]}, {2 * kFeedRows, ends[2]}}));
    }
  }
};

TEST_F(FewRowsTest, AFeedMayHaveFewRowsAtFirst) {
  grow(2, {3, 50, 60});
  grow(2, {1, 2, 2, 5, 7, 8, 9, 30});
}

// Known issue: the next feed then begins inside the log's opening, or inside a landmark.
TEST_F(FewRowsTest, AFeedAboveAnotherMayHaveFewRowsAtFirst) {
  for (const int slow : {0, 1}) {
    testing::TestPartResultArray failures;
    {
      const testing::ScopedFakeTestPartResultReporter expected(&failures);
      grow(slow, {3, 50});
      TearDown();
    }
    EXPECT_GT(failures.size(), 0) << "it is expected to fail, and has passed for feed " << slow;
    cluster_.clear();
  }
}

TEST(Cursor, KeepsItsLastLandmarksWhereRoomIsShort) {
  Cursor cursor{.extent = Extent()};
  cursor.owed.assign(48, UINT64_MAX);
  TrailMaker maker;
  for (int i = 0; i < 1000; ++i) {
    const Record record{parsers::Fingerprint(fmt::format("row,{}", i))};
    maker.add(record, cursor.place.records, cursor.place.hash, &cursor.trail);
    cursor.add(record);
  }
  maker.mark_end(cursor.trail);
  EXPECT_LE(cursor.encode().size(), 1024);
  EXPECT_EQ(Cursor::decode(cursor.encode()).trail.landmarks.back().end(), 1000);
}

}  // namespace
}  // namespace tidecp::ingest
