// Which logs share their connections, where there are several devices, or files that come late.

#include <absl/strings/escaping.h>
#include <gtest/gtest-spi.h>

#include "flows/timestamp.h"
#include "tools/ingest/send/cursor.h"
#include "tools/ingest/testing.h"

namespace tidecp::ingest {
namespace {

constexpr int64_t kStart = 1'767'225'600;
const std::string kHeader = "ts,td,sa,da,sp,dp,pr,flg,ipkt,ra\n";

struct Rows {
  int start = 0;
  int lasts = 299;
  std::string kind = "TCP,AP";  // The protocol and the flags.
  int host = 1;
  std::string router = "0.0.0.0";
  int count = 10;
  int pause = 0;  // If it is not 0, the rows are calls from one port, so many seconds apart.

  std::string text() const {
    std::string text;
    for (int i = 0; i < count; ++i) {
      text += fmt::format("{},{},10.0.0.{},::1,{},443,{},9,{}\n", kStart + start + i * pause, lasts,
                          host, 40000 + (pause == 0 ? i : 0), kind, router);
    }
    return text;
  }
};

// Keeps each cursor as release 0.6.0 wrote it.
class OldCluster : public FakeCluster {
 public:
  void make_old() {
    forget_rosters();
    for (auto& [producer, kept] : kept_) {
      if (producer.ends_with(':')) continue;
      Cursor cursor = Cursor::decode(kept.slot.cursor);
      cursor.extent.reset();
      std::string bytes;
      ASSERT_TRUE(absl::WebSafeBase64Unescape(cursor.encode(), &bytes));
      bytes.pop_back();
      kept.slot.cursor = absl::WebSafeBase64Escape(bytes);
    }
  }
};

class SeriesTest : public IngestTest {
 protected:
  void add(const std::string& name, const Rows& rows) { write(name, kHeader + rows.text()); }

  // Returns how many flows the cluster has then, the unsure ones among them.
  size_t send(const std::string& name = "") {
    plan_.paths = {folder_ / name};
    EXPECT_EQ(run(cluster_).failed_files, 0) << messages_;
    return cluster_.all().size();
  }

  void await(size_t flows) {
    while (cluster_.all().size() < flows) std::this_thread::sleep_for(1ms);
  }

  std::jthread follow(Duration settle = 24h) {
    plan_.follow = true;
    plan_.poll = 1ms;
    plan_.settle = settle;
    return std::jthread([this](const std::stop_token& stop) {
      const std::stop_callback on_stop(stop, [this] { stop_ = true; });
      send();
    });
  }

  OldCluster cluster_;
};

TEST_F(SeriesTest, DevicesDoNotHideEachOthersCalls) {
  add("gw1.csv", {.lasts = 59, .kind = "UDP,", .count = 60, .pause = 60});
  add("gw2.csv", {.start = 900, .lasts = 9, .kind = "UDP,", .count = 5, .pause = 300});
  EXPECT_EQ(send(), 6);
}

TEST_F(SeriesTest, DevicesThatRotateEachMinuteDoNotHideEachOthersCalls) {
  for (int minute = 0; minute < 9; ++minute) {
    add(fmt::format("north{}.csv", minute), {60 * minute, 0, "TCP,S", 2, "0.0.0.0", 1});
    append(fmt::format("north{}.csv", minute),
           Rows{60 * minute, 59, "UDP,", 1, "0.0.0.0", 1}.text() +
               Rows{60 * minute + 59, 0, "TCP,S", 3, "0.0.0.0", 1}.text());
    add(fmt::format("south{}.csv", minute), {60 * minute + 20, 0, "UDP,", 1, "0.0.0.0", 1});
  }
  EXPECT_EQ(send(), 2 * 9 + 1 + 9);
}

TEST_F(SeriesTest, NumberedDevicesThatRotateEachMinuteDoNotHideEachOthersCalls) {
  for (const char* const form :
       {"gw{0}-{1}.csv", "10.0.0.{0}-2026010100{1:02}.csv", "00-{1:02}_gw{0}.csv"}) {
    const auto name = [&](int device, int minute) {
      return fmt::format(fmt::runtime(form), device, minute);
    };
    for (int minute = 0; minute < 9; ++minute) {
      add(name(1, minute), {60 * minute, 0, "TCP,S", 2, "0.0.0.0", 1});
      append(name(1, minute), Rows{60 * minute, 59, "UDP,", 1, "0.0.0.0", 1}.text() +
                                  Rows{60 * minute + 59, 0, "TCP,S", 3, "0.0.0.0", 1}.text());
      add(name(2, minute), {60 * minute + 20, 0, "UDP,", 1, "0.0.0.0", 1});
    }
    EXPECT_EQ(send(), 2 * 9 + 1 + 9) << form;
    cluster_.clear();
    for (const auto& file : std::filesystem::directory_iterator(folder_)) remove(file);
  }
}

TEST_F(SeriesTest, TwoFilesOfTheSameMinuteAreOfTwoDevices) {
  for (const int device : {1, 2}) {
    write(fmt::format("gw{}.csv", device),
          kHeader + Rows{0, 0, "TCP,S", 10 + device, "0.0.0.0", 1}.text() +
              Rows{10 * device, 40 * (2 - device), "UDP,", 1, "0.0.0.0", 1}.text() +
              Rows{55, 0, "TCP,S", 20 + device, "0.0.0.0", 1}.text());
  }
  EXPECT_EQ(send(), 6);
}

TEST_F(SeriesTest, OneDevicesShortFilesMayOverlap) {
  for (int start = 0; start < 600; start += 10) {
    write(fmt::format("gw1-00-{:02}-{:02}x.csv", start / 60, start % 60),
          kHeader + Rows{start, 0, "TCP,S", 2, "0.0.0.0", 1}.text() +
              Rows{start, 9, "UDP,", 1, "0.0.0.0", 1}.text() +
              Rows{start + 25, 0, "TCP,S", 3, "0.0.0.0", 1}.text());
  }
  EXPECT_EQ(send(), 2 * 60 + 1);
}

TEST_F(SeriesTest, RowsFromAFastClockDoNotPartARotatedLog) {
  add("a.log.1", {.kind = "TCP,APS", .count = 200});
  append("a.log.1", Rows{.start = 3900, .kind = "TCP,S", .host = 2, .count = 9}.text());
  add("a.log", {.start = 300, .count = 200});
  EXPECT_EQ(send(), 209);
}

TEST_F(SeriesTest, UnpairedFlowsOfReservedPortsDoNotHoldUpAFollower) {
  write("a", kHeader + fmt::format("{0},0,::2,::1,40000,888,TCP,APSF,9,0.0.0.0\n"
                                   "{0},0,::1,::2,888,40001,TCP,APSF,9,0.0.0.0\n",
                                   kStart));
  append("a", Rows{.lasts = 0, .kind = "TCP,S", .count = 20, .pause = 60}.text());
  append("a", fmt::format("{},0,::2,::1,40000,888,UDP,,9,0.0.0.0\n", kStart + 1200));
  const std::jthread follower = follow();
  await(23);
  EXPECT_EQ(cluster_.all().size(), 23);
  EXPECT_EQ(cluster_.counted(), 22);
}

TEST_F(SeriesTest, ARunMayEndBetweenACallFromAReservedPortAndItsReply) {
  write("a", kHeader + fmt::format("{},0,::1,::2,800,32803,TCP,APSF,9,0.0.0.0\n", kStart) +
                 Rows{.lasts = 0, .kind = "TCP,S"}.text());
  send();
  append("a", fmt::format("{},0,::2,::1,32803,800,TCP,APSF,9,0.0.0.0\n", kStart + 1));
  ASSERT_EQ(send(), 12);
  EXPECT_EQ(cluster_.counted(), 11);
  EXPECT_EQ(cluster_.all().keys[flows::kPort].back().low, 32803);
}

TEST_F(SeriesTest, EachDeviceGoesOnFromItsOwnFiles) {
  for (int device = 1; device <= 12; ++device) {
    for (int hour = device % 3; hour < 12; ++hour) {
      create_directories(folder_ / fmt::format("hour={:02}", hour));
      add(fmt::format("hour={:02}/gw{}.csv", hour, device),
          {3600 * hour + (device * hour) % 7, 299, "UDP,", device, "0.0.0.0", 12, 300});
    }
  }
  EXPECT_EQ(send(), 12);
}

TEST_F(SeriesTest, ASecondRoutersCallsFromOnePortCountOnce) {
  for (const auto& [name, start] : {std::pair("b", 2), {"a", 0}, {"c", 3}}) {
    add(name, {.start = start, .lasts = 0, .kind = "UDP,", .router = name, .pause = 30});
    EXPECT_EQ(send(), 10);
  }
  cluster_.clear();
  EXPECT_EQ(send(), 10);
}

TEST_F(SeriesTest, AFileThatComesLateCountsWhatWasUnsure) {
  add("a", {.kind = "TCP,APSF", .host = 2});
  add("c", {.start = 600});
  EXPECT_EQ(send(), 20);
  EXPECT_EQ(cluster_.counted(), 10);
  add("b", {.start = 300, .kind = "TCP,APS"});
  EXPECT_EQ(send(), 30);
  EXPECT_EQ(send(), 30);
  EXPECT_EQ(cluster_.counted(), 20);
}

TEST_F(SeriesTest, ALateFileCountsTheConnectionsThatWereLeftToIt) {
  add("a", {.kind = "TCP,APSF", .host = 2});
  add("c", {.start = 600});
  send("a");
  EXPECT_EQ(send("c"), 20);
  EXPECT_EQ(cluster_.counted(), 10);
  add("b", {.start = 300, .kind = "TCP,APS"});
  EXPECT_EQ(send(), 30);
  EXPECT_EQ(cluster_.counted(), 20);
}

TEST_F(SeriesTest, AFileThatFailedCountsTheConnectionsThatItBegins) {
  struct Refusing : FakeCluster {
    Outside put(const Slot& slot, const std::string& cursor, std::optional<uint64_t> time,
                const tensor::Entries& entries, bool can_split) override {
      if (refuses && !entries.empty()) throw Error(Code::kInvalid, "refused");
      return FakeCluster::put(slot, cursor, time, entries, can_split);
    }
    bool refuses = true;
  } cluster;
  add("a", {.kind = "TCP,APS"});
  add("b", {.start = 300});
  EXPECT_EQ(run(cluster).failed_files, 1);
  cluster.refuses = false;
  EXPECT_EQ(run(cluster).sent, 10);
}

TEST_F(SeriesTest, AnotherDevicesFirstLogStoresWhatIsOpen) {
  add("a", {.kind = "TCP,APS"});
  write("b", kHeader + Rows{.start = 300}.text() + Rows{.start = 900}.text());
  add("other", {.start = 300, .host = 2});
  add("named", {.start = 1200, .host = 3, .router = "::9"});
  add("after_a_pause", {.start = 9000, .host = 4});
  send("a");
  EXPECT_EQ(send("b"), 10);
  EXPECT_EQ(send("other"), 20);
  EXPECT_EQ(send("named"), 30);
  EXPECT_EQ(send("after_a_pause"), 40);
}

TEST_F(SeriesTest, WhatWasOpenAtTheFeedsStartIsStoredInAnyLog) {
  add("a", {});
  add("b", {.host = 2});
  EXPECT_EQ(send("a"), 10);
  EXPECT_EQ(send("b"), 20);
}

TEST_F(SeriesTest, DevicesThatSendFileByFileEachGoOn) {
  for (int period = 0; period < 12; ++period) {
    for (int turn = 0; turn < 3; ++turn) {
      const int device = 1 + (turn + period) % 3;
      add("a", {300 * period + 20 * device, 299, period == 0 ? "TCP,APS" : "TCP,AP", device});
      append("a", Rows{300 * period + 20 * device, 299, "UDP,", device}.text());
      send();
    }
  }
  EXPECT_EQ(cluster_.all().size(), 60);
}

TEST_F(SeriesTest, LogsGoOnFromTheCursorsOfRelease060) {
  add("a", {.kind = "TCP,APS"});
  add("b", {.start = 300, .kind = "TCP,APSF", .host = 2});
  EXPECT_EQ(send(), 20);
  cluster_.make_old();
  remove(folder_ / "a");
  append("b", Rows{.start = 300}.text() + Rows{.start = 400, .kind = "TCP,S", .host = 3}.text());
  EXPECT_EQ(send(), 40);
  EXPECT_EQ(cluster_.counted(), 30);
}

TEST_F(SeriesTest, AFollowerKeepsWhatEachOfTwoGrowingFilesLeftOpen) {
  add("edge", {.kind = "TCP,APSF", .router = "::1"});
  add("core", {.start = 9, .kind = "TCP,APSF", .host = 2, .router = "::2"});
  {
    const std::jthread follower = follow();
    await(20);
    append("edge", Rows{.start = 300, .kind = "TCP,APS", .host = 3, .router = "::1"}.text());
    await(30);
    add("next", {.start = 600, .host = 3, .router = "::1"});
    append("next",
           Rows{.start = 600, .kind = "TCP,S", .host = 4, .router = "::1", .count = 1}.text());
    await(31);
  }
  EXPECT_EQ(cluster_.all().size(), 31);
}

TEST_F(SeriesTest, AFollowedFileThatWasEmptyGoesOnFromTheOneBefore) {
  add("a", {.kind = "TCP,APS"});
  write("b", kHeader);
  const std::jthread follower = follow();
  await(10);
  append("b", Rows{.start = 300}.text() + Rows{600, 0, "TCP,S", 2, "0.0.0.0", 1}.text());
  await(11);
  EXPECT_EQ(cluster_.all().size(), 11);
}

// Each file is closed when it is quiet, and is read from its start when it grows.
TEST_F(SeriesTest, AFollowerSeesThatTwoNewLogsHaveBecomeConcurrent) {
  add("gw1.csv", {.lasts = 59, .kind = "UDP,", .count = 1});
  add("gw2.csv", {.start = 60, .lasts = 0, .kind = "TCP,S", .host = 2});
  const std::jthread follower = follow(0s);
  await(11);
  append("gw1.csv",
         Rows{.start = 60, .lasts = 59, .kind = "UDP,", .count = 60, .pause = 60}.text() +
             Rows{.start = 3700, .kind = "TCP,S", .host = 3}.text());
  await(21);
  append("gw2.csv",
         Rows{.start = 900, .lasts = 9, .kind = "UDP,", .count = 5, .pause = 300}.text() +
             Rows{.start = 2200, .kind = "TCP,S", .host = 4}.text());
  await(31);
  EXPECT_EQ(cluster_.all().size(), 36);
}

TEST_F(SeriesTest, AFollowerCountsOnceWhatTwoRoutersAppendInEitherOrder) {
  const auto calls = [](int host, const std::string& router, int count) {
    return Rows{10 * host, 0, "TCP,S", host, router, count}.text();
  };
  write("edge", kHeader + calls(1, "edge", 10));
  write("core", kHeader + calls(2, "core", 10));
  const std::jthread follower = follow();
  size_t flows = 20;
  int host = 3;
  await(flows);
  for (const auto& [first, second] : {std::pair("edge", "core"), {"core", "edge"}}) {
    append(first, calls(host, first, 10));
    await(flows += 10);
    append(second, calls(host, second, 10) + calls(host + 1, second, 1));
    await(++flows);
    EXPECT_EQ(cluster_.all().size(), flows);
    host += 2;
  }
}

TEST_F(SeriesTest, EqualRowsEachCountAcrossTwoRuns) {
  const auto row = [](int port) {
    return fmt::format("{},::1,::2,50000,{},tcp,70\n", kStart, port);
  };
  const std::string header = "time,src,dst,sport,dport,proto,bytes\n";
  write("a", header + row(80) + row(443));
  EXPECT_EQ(send(), 2);
  write("a", header + row(22) + row(443));
  EXPECT_EQ(send(), 4);
}

TEST_F(SeriesTest, ManyLastingUdpFlowsCountOnceFileByFile) {
  for (const int start : {0, 300}) {
    add("a", {.start = start, .kind = "UDP,", .count = 100});
    EXPECT_EQ(send(), 100);
  }
}

TEST_F(SeriesTest, ManyLastingFlowsOutlastAFollowerAndItsFiles) {
  for (const Duration settle : {Duration(0s), Duration(24h)}) {
    cluster_.clear();
    size_t flows = 0;
    for (const int start : {0, 300, 600}) {
      write("a", kHeader);
      stop_ = false;
      const std::jthread follower = follow(settle);
      for (const int host : {1, 2}) {
        append("a", Rows{start, 299, "UDP,", host, "0.0.0.0", 100}.text() +
                        Rows{start + 299, 0, "TCP,S", host, "0.0.0.0", 1}.text());
        await(flows += start == 0 ? 101 : 1);
        ASSERT_EQ(cluster_.all().size(), flows) << start;
      }
    }
  }
}

TEST_F(SeriesTest, LastingFlowsKeepTheirPagesAcrossFilesAndMidnight) {
  int count = 1000;
  for (int start = -1500; start < 1500; start += 300) {
    add("a", {.start = start, .kind = "UDP,", .count = ++count});
    EXPECT_EQ(send(), count);
    EXPECT_EQ(send(), count);
  }
  EXPECT_LE(cluster_.cursors("log~", {}).slots.size(), 2 * 35);  // Two rosters.
  EXPECT_EQ(cluster_.counted(), 8);  // Those that began after the first two minutes.
  add("a", {.start = 1900, .kind = "UDP,", .count = count});
  EXPECT_EQ(send(), 2 * count);
}

TEST_F(SeriesTest, FlowsThatTheRosterHasNoRoomForAreUnsure) {
  for (const int start : {0, 300}) {
    write("a", kHeader);
    for (const int host : {1, 2})
      append("a", Rows{start, 299, "UDP,", host, "0.0.0.0", 17'000}.text());
    EXPECT_EQ(send(), 34'000 + (start > 0 ? 34'000 - parsers::Limits().handed_over : 0));
  }
  EXPECT_EQ(cluster_.counted(), 0);
}

TEST_F(SeriesTest, AnAsaThatLogsOnlySomeBeginningsIsSentFileByFile) {
  const auto teardown = [](int port, int minute, int minutes) {
    return fmt::format(
        "Jan 01 2026 00:{:02}:00: %ASA-6-302014: Teardown TCP connection {} for out:10.0.0.2/443 "
        "to in:10.0.0.1/{} duration 0:{:02}:00 bytes 9\n",
        minute, port, port, minutes);
  };
  write("a", teardown(40000, 1, 0) + teardown(40001, 2, 0) + teardown(40002, 3, 0) +
                 "Jan 01 2026 00:04:00: %ASA-6-106100: access-list a permitted tcp "
                 "in/10.0.0.1(40003) -> out/10.0.0.2(443) hit-cnt 1 first hit [0x0, 0x0]\n");
  EXPECT_EQ(send(), 4);
  write("a", teardown(40004, 6, 2) + teardown(40003, 7, 3));
  EXPECT_EQ(send(), 5);
}

TEST_F(SeriesTest, AConnectionThatIsIdleAtTheFeedsStartIsStored) {
  add("a", {.kind = "TCP,APSF"});
  send();
  add("a", {.start = 300, .host = 2});
  EXPECT_EQ(send(), 20);
}

TEST_F(SeriesTest, UdpFlowsCountOnceIfTheNewestLogComesFirst) {
  add("a", {.start = 300, .kind = "UDP,"});
  EXPECT_EQ(send(), 10);
  add("a", {.start = -200, .lasts = 0, .kind = "TCP,S", .host = 2, .count = 1});
  append("a", Rows{.kind = "UDP,"}.text());
  EXPECT_EQ(send(), 21);
  EXPECT_EQ(cluster_.counted(), 11);
}

TEST_F(SeriesTest, FlowsCountOnceIfTheNewestLogComesFirst) {
  add("a", {.start = 300});
  send();
  add("a", {.kind = "TCP,APS"});
  EXPECT_EQ(send(), 20);
  EXPECT_EQ(cluster_.counted(), 10);
}

TEST_F(SeriesTest, AFortiGatesUdpSessionSpansTwoLogs) {
  for (const int age : {0, 180}) {
    write("a", fmt::format("date=2026-01-01 devname=fg logid=00000000{} type=traffic eventtime={} "
                           "srcip=10.0.0.1 srcport=40000 dstip=10.0.0.2 dstport=53 sessionid=7 "
                           "proto=17 action={} duration={}\n",
                           age == 0 ? 15 : 13, kStart + age, age == 0 ? "start" : "accept", age));
    EXPECT_EQ(send(), 1);
  }
}

TEST_F(SeriesTest, AConnectionThatIsIdleWhileAFollowerRunsIsStored) {
  add("a", {.kind = "TCP,APSF"});
  {
    const std::jthread follower = follow();
    await(10);
  }
  plan_.follow = stop_ = false;
  add("a", {.start = 300, .host = 2});
  EXPECT_EQ(send(), 20);
}

// Returns how many count when two routers have seen `flows`, and how many are unsure.
std::pair<size_t, size_t> read_with_room_for_400(int flows) {
  const parsers::Options options;
  const auto past = std::make_shared<parsers::Past>(parsers::Limits{400});
  past->keep_ended();
  parsers::Output output;
  for (const char* const router : {"::1", "::2"}) {
    parsers::Reader reader(options, {.past = past});
    reader.read(kHeader + Rows{0, 0, "TCP,APSF", 1, router, flows}.text(), output);
    reader.finish(output);
    EXPECT_TRUE(reader.take_faults().empty());
  }
  const size_t count =
      std::ranges::count(output.flows, parsers::Standing::kCounts, &parsers::Flow::standing);
  return {count, output.flows.size() - count};
}

TEST(RoutersTest, ACopyOfAForgottenFlowCountsOnce) {
  EXPECT_EQ(read_with_room_for_400(1000), std::pair(size_t{1000}, size_t{0}));
}

TEST(RoutersTest, CopiesCountOnceInFilesOfAnySize) {
  EXPECT_EQ(read_with_room_for_400(5000).first, 5000);
}

TEST_F(SeriesTest, TwoRoutersHourlyFilesKeepEachOthersLastingFlows) {
  for (int hour = 0; hour < 3; ++hour) {
    for (const int host : {1, 2}) {
      write("a", kHeader);
      for (int start = 3600 * hour; start < 3600 * (hour + 1); start += 300) {
        append("a", Rows{start, 299, "UDP,", host, fmt::format("::{}", host), 100}.text());
      }
      send();
    }
  }
  EXPECT_EQ(cluster_.all().size(), 200);
}

TEST_F(SeriesTest, RoutersCopiesCountOnceIfTheirRunsGoSideBySide) {
  struct Slow : FakeCluster {
    Outside put(const Slot& slot, const std::string& cursor, std::optional<uint64_t> time,
                const tensor::Entries& entries, bool can_split) override {
      if (!entries.empty()) std::this_thread::sleep_for(200ms);
      return FakeCluster::put(slot, cursor, time, entries, can_split);
    }
  } cluster;
  {
    std::vector<std::jthread> runs;
    for (const int router : {1, 2, 3}) {
      const std::string name = fmt::format("::{}", router);
      add(name, {0, 0, "TCP,S", 1, name, 1000});
      append(name, Rows{9, 0, "TCP,S", 1 + router, name}.text());
      runs.emplace_back([&, name] {
        Plan plan = plan_;
        plan.paths = {folder_ / name};
        Report report(stderr, false);
        Watcher watcher(plan, report);
        EXPECT_EQ(ingest(plan, watcher, cluster, report, stop_).failed_files, 0);
      });
    }
  }
  EXPECT_EQ(cluster.all().size(), 1030);
  EXPECT_EQ(cluster.counted(), 1030);
}

// Records that have waited 300 s go on from the last log but one with no pause.
TEST_F(SeriesTest, AGapAsLongAsAnIdleTimeoutShowsAtOnce) {
  const auto calls = [](int start) { return Rows{start, 0, "TCP,S", 2, "::9", 300, 1}.text(); };
  write("a", kHeader + calls(0));
  send();
  write("b", kHeader + Rows{305, 10, "UDP,", 1, "::9", 1}.text() + calls(600));
  send("b");
  EXPECT_EQ(cluster_.counted(), 600);
}

TEST_F(SeriesTest, ManyRoutersEachGoOnFromTheirOwnLogs) {
  constexpr int kRouters = 80;
  for (const int start : {0, 300, 600, 900}) {
    for (int router = 1; router <= kRouters; ++router) {
      add("a",
          {start, 299, start == 0 ? "TCP,APS" : "TCP,AP", router, fmt::format("::{}", router)});
      send();
    }
  }
  EXPECT_EQ(cluster_.all().size(), 10 * kRouters);
}

TEST_F(SeriesTest, ALoneDatagramBetweenLikePortsDoesNotHoldUpAQuietLog) {
  write("a", kHeader + fmt::format("{},0,::1,::2,5353,5353,UDP,,1,0.0.0.0\n", kStart) +
                 Rows{.lasts = 0, .kind = "TCP,S"}.text());
  const std::jthread follower = follow();
  for (int i = 0; i < 3000 && cluster_.all().size() < 11; ++i) std::this_thread::sleep_for(10ms);
  EXPECT_EQ(cluster_.all().size(), 11);
}

TEST_F(SeriesTest, LastingFlowsOutlastARunOnAHalfWrittenFile) {
  for (const auto [start, count] : {std::pair(0, 200), {300, 100}, {300, 200}}) {
    add("a", {.start = start, .kind = "UDP,", .count = count});
    EXPECT_EQ(send(), 200);
  }
}

const std::string kSizedHeader = "ts,sa,da,sp,dp,pr,ipkt,ibyt\n";

std::string datagrams(int start, int src_port, int first_port, int count) {
  std::string text;
  for (int port = first_port; port < first_port + count; ++port) {
    text += fmt::format("{},::1,::2,{},{},UDP,1,70\n", kStart + start, src_port, port);
  }
  return text;
}

TEST_F(SeriesTest, AScanCountsIfTheNextRowBeginsAnother) {
  write("a", kSizedHeader + datagrams(0, 53, 2000, 50) + datagrams(400, 53, 3000, 50));
  EXPECT_EQ(send(), 100);
  EXPECT_EQ(cluster_.counted(), 100);
}

TEST_F(SeriesTest, ARunMayEndAmongAScansFirstProbes) {
  write("a", kSizedHeader + datagrams(0, 40000, 443, 1) + datagrams(0, 53, 2000, 14));
  send();
  append("a", datagrams(0, 53, 2014, 36));
  EXPECT_EQ(send(), 51);
}

TEST_F(SeriesTest, RunsMayEndAtEveryProbeOfAScan) {
  write("a", kSizedHeader);
  for (int i = 0; i < 40; ++i) {
    append("a", datagrams(0, 53, 2000 + i, 1) + datagrams(0, 40000, 100 + i, 1));
    cluster_.answers_left = i % 2;
    run(cluster_);
    cluster_.answers_left = INT32_MAX;
    send();
    EXPECT_EQ(messages_, "");
  }
  EXPECT_EQ(send(), 80);
}

TEST_F(SeriesTest, ALogMayBeRotatedAmongAScansFirstProbes) {
  write("a.1", kSizedHeader + datagrams(0, 40000, 443, 1) + datagrams(0, 53, 2000, 14));
  write("a", kSizedHeader + datagrams(1, 53, 2014, 36));
  EXPECT_EQ(send(), 51);
  EXPECT_EQ(cluster_.counted(), 51 - 14);
}

TEST_F(SeriesTest, AnUnpairedAnswerDoesNotHoldUpAQuietLog) {
  write("a", kSizedHeader + datagrams(0, 53, 50000, 1) + datagrams(0, 40000, 100, 20));
  const std::jthread follower = follow();
  for (int i = 0; i < 3000 && cluster_.all().size() < 21; ++i) std::this_thread::sleep_for(10ms);
  EXPECT_EQ(cluster_.all().size(), 21);
  EXPECT_EQ(cluster_.counted(), 20);
}

// Session i begins in hour i, and ends in the next.
class SessionTest : public SeriesTest, public testing::WithParamInterface<std::string> {
 protected:
  static std::string event(int session, bool is_end, int pace = 3600) {
    const int64_t time = kStart + pace * session + (is_end ? 3600 : 600);
    if (GetParam() == "nsel") {
      return fmt::format(R"({{"first":{},"proto":6,"src4_addr":"10.0.0.1","dst4_addr":"10.0.0.2",)"
                         R"("src_port":50000,"dst_port":{},"connect_id":"{}","event":"{}"}})"
                         "\n",
                         time, 100 + session, 100 + session, is_end ? "DELETE" : "CREATE");
    }
    return fmt::format(
        "<14>1 {} fw RT_FLOW - RT_FLOW_SESSION_{} [junos@2636 source-address=\"10.0.0.1\" "
        "source-port=\"50000\" destination-address=\"10.0.0.2\" destination-port=\"{}\" "
        "protocol-id=\"6\" session-id-32=\"{}\"{}]\n",
        flows::format_timestamp(time), is_end ? "CLOSE" : "CREATE", 100 + session, 100 + session,
        is_end ? " elapsed-time=\"3000\"" : "");
  }

  // A session begins at each step, and the steps are `pace` seconds apart.
  size_t send_steps(int first, int end, int pace = 30) {
    const int open = 3000 / pace;
    std::string text;
    for (int i = first; i < end; ++i) {
      text += event(i, false, pace) + (i >= open ? event(i - open, true, pace) : "");
    }
    write("a", text);
    return send();
  }
};

TEST_P(SessionTest, CountsOnceInAnyOrderOfItsFiles) {
  std::array hours{1, 2, 3};
  do {
    cluster_.clear();
    for (const int hour : hours) {
      write("a", event(hour - 1, true) + event(hour, false) + (hour == 3 ? event(3, true) : ""));
      send();
    }
    // Session 0 began before the first file.
    EXPECT_EQ(cluster_.counted(), 3) << testing::PrintToString(hours);
    EXPECT_EQ(std::ranges::count(cluster_.all().keys[flows::kPort], flows::unsure_port({0, 100})),
              1);
  } while (std::ranges::next_permutation(hours).found);
}

TEST_P(SessionTest, CountsOnceIfTheNewestFileHasOnlyEnds) {
  for (const bool is_end : {true, false}) {
    write("a", event(1, is_end));
    EXPECT_EQ(send(), 1);
  }
}

TEST_F(SeriesTest, ASessionOutlastsALogOfAFirewallWithFewBeginnings) {
  const auto event = [](int minute, int port, int minutes) {
    return fmt::format(
        "<14>1 {} fw RT_FLOW - RT_FLOW_SESSION_{} [junos@2636 source-address=\"10.0.0.1\" "
        "source-port=\"50000\" destination-address=\"10.0.0.2\" destination-port=\"{}\" "
        "protocol-id=\"6\" source-zone-name=\"trust\" elapsed-time=\"{}\"]\n",
        flows::format_timestamp(kStart + 60 * minute), minutes > 0 ? "CLOSE" : "CREATE", port,
        60 * minutes);
  };
  for (const int hour : {0, 1, 2}) {
    write("a", hour == 2 ? event(120, 1000, 61) : "");
    for (int minute = 60 * hour + 2; minute < 60 * hour + 59; ++minute)
      append("a", event(minute, minute, 1));
    append("a", event(60 * hour + 59, 1000 + hour, 0));
    EXPECT_EQ(send(), 58 * (hour + 1));
  }
}

// Only the durations tie these rows together.
TEST_F(SeriesTest, ASessionOfAnUnknownExporterOutlastsALog) {
  for (const int lasted : {0, 300}) {
    write("a", fmt::format("time,src,dst,sport,dport,proto,duration\n{},::1,::2,50000,443,tcp,{}\n",
                           kStart + lasted, lasted));
    send();
    EXPECT_EQ(cluster_.counted(), 1);
  }
}

TEST_P(SessionTest, IsUnsureIfItBeganInAGapUntilThatIsFilled) {
  EXPECT_EQ(send_steps(0, 200), 200);
  EXPECT_EQ(send_steps(500, 700), 500);
  EXPECT_EQ(send_steps(700, 900), 700);
  EXPECT_EQ(cluster_.counted(), 600);
  EXPECT_EQ(send_steps(200, 500), 1100);
  EXPECT_EQ(cluster_.counted(), 900);
}

TEST_P(SessionTest, IsUnsureIfItBeganInAnyShortGap) {
  send_steps(0, 1000, 5);
  EXPECT_EQ(send_steps(1200, 2200, 5), 2200);
  EXPECT_EQ(cluster_.counted(), 2000);
  EXPECT_EQ(send_steps(1000, 1200, 5), 2400);
  EXPECT_EQ(cluster_.counted(), 2200);
}

TEST_P(SessionTest, ALogThatBeginsAmidVeryManyMayBeRunAgain) {
  std::string text;
  for (int i = 0; i < 34'000; ++i) text += event(i, true, 0);
  write("a", event(34'000, false, 0) + text);
  EXPECT_EQ(send(), 34'001);
  EXPECT_EQ(send(), 34'001);
}

INSTANTIATE_TEST_SUITE_P(Firewalls, SessionTest, testing::Values("srx", "nsel"));

TEST(CursorTest, TheLargestFitsTheCluster) {
  const auto marks = [](size_t size) { return Opening{std::vector(size, UINT32_MAX)}; };
  constexpr uint64_t kRecords = uint64_t{1} << 41;
  constexpr int64_t kTime = 253'402'300'800 * parsers::kSecond;
  const Cursor cursor{
      {kRecords, UINT64_MAX, UINT64_MAX, UINT32_MAX},
      marks(Opening::kMaxSize),
      marks(Opening::kVaried),
      {UINT64_MAX, UINT64_MAX, UINT64_MAX},
      UINT32_MAX,
      kRecords,
      UINT32_MAX,
      Extent{UINT32_MAX, UINT32_MAX, kTime, kTime, kTime, true, {UINT64_MAX, true}}};
  EXPECT_LE(cursor.encode().size(), 1024);
}

}  // namespace
}  // namespace tidecp::ingest
