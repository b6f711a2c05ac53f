#include <gmock/gmock.h>
#include <unistd.h>

#include <random>

#include "tools/ingest/testing.h"

namespace tidecp::ingest {
namespace {

namespace fs = std::filesystem;

const std::string kHeader = "src,dst,ts,port,count\n";

// Row i has port i, so the ports that a cluster holds say which rows it got and how often.
std::string rows(int first, int end) {
  std::string text;
  for (int i = first; i < end; ++i) text += fmt::format("::1,::2,1700000000,{},123\n", i);
  return text;
}

std::vector<uint64_t> ports(std::initializer_list<std::pair<int, int>> spans) {
  std::vector<uint64_t> all;
  for (const auto [first, end] : spans) {
    for (int i = first; i < end; ++i) all.push_back(i);
  }
  std::ranges::sort(all);
  return all;
}

class OnceTest : public IngestTest {
 protected:
  OnceTest() { plan_.upload.batch_entries = 10; }

  std::vector<uint64_t> held() {
    const tensor::Entries all = cluster_.all();
    std::vector<uint64_t> held(all.size());
    for (size_t i = 0; i < all.size(); ++i) held[i] = all.keys[flows::kPort][i].low;
    std::ranges::sort(held);
    return held;
  }

  Totals run_piped(const std::string& text) {
    int ends[2];
    EXPECT_EQ(pipe(ends), 0);
    EXPECT_EQ(::write(ends[1], text.data(), text.size()), text.size());
    close(ends[1]);
    plan_.paths = {fmt::format("/dev/fd/{}", ends[0])};
    const Totals totals = run(cluster_);
    close(ends[0]);
    return totals;
  }

  void await(size_t entries) {
    for (int i = 0; i < 20000 && cluster_.all().size() < entries; ++i)
      std::this_thread::sleep_for(1ms);
  }

  FakeCluster cluster_;
};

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

TEST_F(OnceTest, CrashesStaleReceiptsAndCutsAtAnyByteAddNothingTwice) {
  std::mt19937 random(7);
  const std::string text = kHeader + rows(0, 400);
  for (size_t size = 0; size < text.size();) {
    const size_t more = random() % (random() % 4 == 0 ? 900 : 30);
    append("a.csv", text.substr(size, more));
    size += more;
    cluster_.answers_left = random() % 4;
    cluster_.stale_answers = random() % 3;
    run(cluster_);
  }
  cluster_.answers_left = 1000;
  EXPECT_EQ(run(cluster_).failed_files, 0);
  EXPECT_EQ(held(), ports({{0, 400}}));
}

TEST_F(OnceTest, LogsThatBeginAlikeAreEachSentOnce) {
  write("a.csv", kHeader + rows(0, 3) + rows(100, 130));
  write("b.csv", kHeader + rows(0, 3) + rows(200, 202));
  write("c.csv", kHeader + rows(0, 3) + rows(300, 340));
  write("copy.csv", kHeader + rows(0, 3) + rows(300, 340));
  EXPECT_EQ(run(cluster_).failed_files, 0);
  EXPECT_EQ(run(cluster_).sent, 0);
  EXPECT_EQ(held(), ports({{0, 3}, {0, 3}, {0, 3}, {100, 130}, {200, 202}, {300, 340}}));
}

TEST_F(OnceTest, AnEarlierCopyAndACutGzipAddNothing) {
  plan_.upload.batch_entries = 2000;
  append_gzip("a.gz", kHeader + rows(0, 3000));
  run(cluster_);
  write("copy.csv", kHeader + rows(0, 2500));
  fs::resize_file(folder_ / "a.gz", fs::file_size(folder_ / "a.gz") / 3);
  EXPECT_EQ(run(cluster_).failed_files, 1);
  EXPECT_THAT(messages_, testing::HasSubstr("ends early"));
  EXPECT_THAT(messages_, testing::HasSubstr("earlier copy"));
  EXPECT_EQ(held(), ports({{0, 3000}}));
}

TEST_F(OnceTest, APipeIsCheckedLikeAFile) {
  EXPECT_EQ(run_piped(kHeader + rows(0, 15)).sent, 15);
  EXPECT_EQ(run_piped(kHeader + rows(0, 18)).sent, 3);
  EXPECT_EQ(run_piped(kHeader + rows(0, 1) + rows(50, 80)).sent, 31);
  EXPECT_EQ(held(), ports({{0, 18}, {0, 1}, {50, 80}}));
}

TEST_F(OnceTest, SensorsKeepEqualLogsApart) {
  write("a.csv", kHeader + rows(0, 5));
  run(cluster_);
  plan_.upload.sensor = "other";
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
