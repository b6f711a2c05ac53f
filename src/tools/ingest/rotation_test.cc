#include <fcntl.h>
#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <numeric>
#include <random>

#include "tools/ingest/testing.h"

namespace tidecp::ingest {
namespace {

namespace fs = std::filesystem;

TEST(LogOf, KnowsTheUsualNamesOfRotatedFiles) {
  for (const char* name : {"a/flows.csv", "a/flows.csv.1", "a/flows.csv.12.gz", "a/flows.csv.old",
                           "a/flows.csv-20260101", "a/flows.csv-2026-01-01.gz", "a/flows.1.csv",
                           "a/flows-20260101.csv", "a/flows.00:00:00-01:00:00.csv.gz"}) {
    EXPECT_EQ(log_of(name), "a/flows.csv") << name;
  }
  for (const char* name : {"flows-2.csv", "flows2.csv", "conn_long.log", "20260101", "7.csv"}) {
    EXPECT_EQ(log_of(name), name);
  }
}

TEST(LogOf, TakesNoPartOfAnAddressForADateOrANumber) {
  for (const std::string log :
       {"10.0.0.1", "192.168.10.1.log", "fw-172.16.0.254.log", "fw.10.1.1.1", "ip-172-31-10-1.log",
        "192_168_10_1.log", "PA-001801012341.log"}) {
    for (const char* rotation : {"", ".1", ".2.gz", "-20260101"})
      EXPECT_EQ(log_of(log + rotation), log);
  }
  EXPECT_EQ(log_of("10.0.0.1-2026-01-01.log"), "10.0.0.1.log");
  for (const char* name :
       {"fw.2026.10.11.12.30.log", "fw-26-10-11-12.log", "fw-202601011200.log", "fw_2601011200.log",
        "fw-1767225600.log", "fw-1767225600123.log", "fw-000123.log", "fw-2026-10-11-12-30.log"}) {
    EXPECT_EQ(log_of(name), "fw.log") << name;
  }
}

// A cluster that can be away, so that calls wait.
class Gate final : public Destination {
 public:
  explicit Gate(Destination& behind) : behind_(behind) {}

  Slots cursors(const std::string& prefix, std::optional<Period> period) override {
    ++look_ups;
    return pass().cursors(prefix, period);
  }
  std::optional<std::string> quick_epoch() override {
    return is_away_ ? std::nullopt : behind_.quick_epoch();
  }
  Outside put(const Slot& slot, const std::string& cursor, std::optional<uint64_t> time,
              const tensor::Entries& entries, bool can_split) override {
    return pass().put(slot, cursor, time, entries, can_split);
  }

  std::atomic<size_t> look_ups = 0;

  void set_away(bool is_away) {
    is_away_ = is_away;
    is_away_.notify_all();
  }

 private:
  Destination& pass() {
    is_away_.wait(true);
    return behind_;
  }

  Destination& behind_;
  std::atomic<bool> is_away_ = false;
};

// A writer that flushes at any byte, and a log that is rotated as logrotate does it. Row i has port
// i, which comes first in a table, so both halves of a split line may read as rows.
class RotationTest : public IngestTest {
 protected:
  void begin(uint32_t seed) {
    for (const auto& file : fs::directory_iterator(folder_)) fs::remove(file);
    cluster_.clear();
    random_.seed(seed);
    is_json_ = below(3) == 0;
    ending_ = below(4) == 0 ? "\r\n" : "\n";
    flags_ = below(4) == 0 ? 0 : O_APPEND;
    rows_ = rotations_ = 0;
    plan_.batch_entries = 3 + below(20);
    plan_.growth_entries = 0;
    plan_.poll = 2ms;
    open_log();
  }

  size_t below(size_t end) { return random_() % end; }
  fs::path live() const { return folder_ / "flows.log"; }

  void open_log() {
    fd_ = open(live().c_str(), O_WRONLY | O_CREAT | flags_, 0644);
    buffer_ = is_json_ ? "" : "port,src,dst,ts" + ending_;
  }

  void flush(size_t size) {
    ASSERT_EQ(::write(fd_, buffer_.data(), size), size);
    buffer_.erase(0, size);
  }

  void close_log() {
    flush(buffer_.size());
    close(fd_);
  }

  void grow() {
    for (size_t more = 1 + below(below(3) == 0 ? 60 : 5); more-- > 0; ++rows_) {
      buffer_ +=
          is_json_ ? fmt::format(R"({{"port":{},"src":"::1","dst":"::2","ts":1700000000}})", rows_)
                   : fmt::format("{},::1,::2,1700000000", rows_);
      buffer_ += ending_;
    }
    flush(buffer_.size() - below(20));
  }

  // logrotate keeps the log open through both steps. Without that, a follower that gets no
  // processor for a while cannot tell whether a write fell between them, and reports that one may
  // have.
  void copy_and_truncate(const fs::path& rotated) const {
    std::fstream log(live(), std::ios::in | std::ios::out | std::ios::binary);
    std::ofstream(rotated, std::ios::binary) << log.rdbuf();
    fs::resize_file(live(), 0);
  }

  // A file's time has steps of some milliseconds, and real rotations are further apart.
  void rotate() {
    grow();
    const fs::path rotated = fmt::format("{}.{}", live().native(), ++rotations_);
    if (below(3) == 0) {
      fs::rename(live(), rotated);
      close_log();
      open_log();
    } else {
      copy_and_truncate(rotated);
    }
    if (below(3) == 0) {
      std::ifstream file(rotated, std::ios::binary);
      append_gzip(rotated.filename().native() + ".gz", (std::stringstream() << file.rdbuf()).str());
      fs::last_write_time(rotated.native() + ".gz", fs::last_write_time(rotated));
      fs::remove(rotated);
    }
    std::this_thread::sleep_for(11ms);
  }

  // Empty if the cluster has each row once, and no other.
  std::string difference() {
    const tensor::Entries all = cluster_.all();
    std::vector<uint64_t> ports(all.size());
    for (size_t i = 0; i < all.size(); ++i) {
      ports[i] = all.keys[flows::kHour][i] == plan_.options.schema.bin_of(1'700'000'000)
                     ? all.keys[flows::kPort][i].low
                     : UINT64_MAX;
    }
    std::vector<uint64_t> written(rows_);
    std::iota(written.begin(), written.end(), 0);
    std::ranges::sort(ports);
    std::vector<uint64_t> wrong;
    std::ranges::set_symmetric_difference(ports, written, std::back_inserter(wrong));
    if (wrong.empty()) return {};
    return fmt::format("{} of {} rows; wrong: {}", ports.size(), rows_, fmt::join(wrong, " "));
  }

  void await_rows(size_t rows) {
    for (int i = 0; i < 20'000 && cluster_.all().size() < rows; ++i)
      std::this_thread::sleep_for(1ms);
  }

  FakeCluster cluster_;
  std::mt19937 random_;
  bool is_json_ = false;
  std::string ending_;
  int flags_ = 0;
  int fd_ = -1;
  std::string buffer_;
  size_t rows_ = 0;
  int rotations_ = 0;
};

uint32_t seeds() {
  const char* const named = std::getenv("TIDECP_SEEDS");
  return named != nullptr ? std::stoul(named) : 20;
}

TEST_F(RotationTest, PlainRunsOverTheFolderSendEachRowOnce) {
  for (uint32_t seed = 0; seed < seeds(); ++seed) {
    SCOPED_TRACE(seed);
    begin(seed);
    for (int step = 0; step < 12; ++step) {
      below(3) == 0 ? rotate() : grow();
      cluster_.answers_left = below(3) == 0 ? below(6) : 1 << 30;
      if (below(2) == 0) run(cluster_);
    }
    close_log();
    cluster_.answers_left = 1 << 30;
    ASSERT_EQ(run(cluster_).failed_files, 0) << messages_;
    ASSERT_EQ(difference(), "") << messages_;
  }
}

TEST_F(RotationTest, AFollowerSendsEachRowOnceThroughOutages) {
  for (uint32_t seed = 0; seed < seeds(); ++seed) {
    SCOPED_TRACE(seed);
    begin(seed);
    plan_.paths = {seed % 2 == 0 ? folder_ : live()};
    plan_.follow = true;
    stop_ = false;
    Gate gate(cluster_);
    Totals totals;
    std::thread follower([&] { totals = run(gate); });
    grow();
    flush(buffer_.size());
    await_rows(rows_);
    for (int step = 0; step < 12; ++step) {
      below(3) == 0 ? rotate() : grow();
      gate.set_away(below(3) == 0);
      std::this_thread::sleep_for(below(4) * 1ms);
    }
    close_log();
    gate.set_away(false);
    await_rows(rows_);
    stop_ = true;
    follower.join();
    ASSERT_EQ(difference(), "") << messages_;
    ASSERT_EQ(totals.failed_files, 0) << messages_;

    plan_.paths = {folder_};
    plan_.follow = stop_ = false;
    ASSERT_EQ(run(cluster_).sent, 0) << messages_;
  }
}

TEST_F(RotationTest, AFollowerJoinsALineThatAScriptHasSplit) {
  for (uint32_t seed = 0; seed < seeds(); ++seed) {
    SCOPED_TRACE(seed);
    begin(seed);
    plan_.paths = {live()};
    plan_.follow = true;
    stop_ = false;
    Totals totals;
    std::thread follower([&] { totals = run(cluster_); });
    grow();
    flush(buffer_.size());
    await_rows(rows_);
    grow();
    std::this_thread::sleep_for(11ms);
    fs::copy_file(live(), live().native() + ".1");
    fs::resize_file(live(), 0);
    std::this_thread::sleep_for(11ms);
    close_log();  // With one write, no other can have come between the two steps.
    await_rows(rows_);
    stop_ = true;
    follower.join();
    ASSERT_EQ(difference(), "") << messages_;
    ASSERT_EQ(totals.failed_files, 0) << messages_;
  }
}

TEST_F(RotationTest, AReplacedCopyDoesNotSendTheFlowsThatWaitedInIt) {
  const std::string early = "ts,sa,da,sp,dp,pr\n1,::1,::2,40000,1,udp\n3,::2,::1,123,123,udp\n";
  plan_.follow = true;
  plan_.poll = 2ms;
  write("flows.log", early);
  Totals totals;
  std::thread follower([&] { totals = run(cluster_); });
  await_rows(1);
  write(".new", early + "2,::1,::2,123,123,udp\n");
  fs::rename(folder_ / ".new", live());
  await_rows(2);
  stop_ = true;
  follower.join();
  EXPECT_EQ(totals.summary(), "4 rows in 2 files: 2 sent, 1 sent before, 1 left out as replies");
}

TEST_F(RotationTest, AFileThatIsMovedAwayIsFollowedForAsLongAsItsWriterHasIt) {
  begin(0);
  plan_.follow = true;
  plan_.settle = plan_.watch_rotated = 0s;
  std::thread follower([&] { run(cluster_); });
  const auto write_rows = [&] {
    grow();
    flush(buffer_.size());
    await_rows(rows_);
    std::this_thread::sleep_for(50 * plan_.poll);
  };
  write_rows();
  fs::rename(live(), folder_ / ".hidden");
  std::this_thread::sleep_for(50 * plan_.poll);
  write_rows();
  close_log();
  stop_ = true;
  follower.join();
  EXPECT_EQ(difference(), "") << messages_;
}

TEST_F(RotationTest, AFollowerDoesNotLookUpTheEarlierPartsOfALogAgain) {
  constexpr size_t kParts = 500;
  const auto part = [](size_t i) { return fmt::format("port,src,dst,ts\n{},::1,::2,0\n", i); };
  for (size_t i = 0; i < kParts; ++i) append("flows.log", part(i));
  plan_.follow = true;
  plan_.poll = 2ms;
  Gate gate(cluster_);
  std::thread follower([&] { run(gate); });
  await_rows(kParts);
  std::this_thread::sleep_for(50 * plan_.poll);
  gate.look_ups = 0;
  append("flows.log", part(kParts));
  await_rows(kParts + 1);
  stop_ = true;
  follower.join();
  EXPECT_EQ(cluster_.all().size(), kParts + 1);
  EXPECT_LT(gate.look_ups, kParts / 10);
}

TEST_F(RotationTest, AJoinMayHaveMoreLogsThanAProcessHasThreads) {
  std::string text;
  for (int i = 0; i < 36'000; ++i) text += fmt::format("port,src,dst,ts\n{},::1,::2,0\n", i);
  write("flows.log", text);
  EXPECT_EQ(run(cluster_).sent, 36'000);
}

}  // namespace
}  // namespace tidecp::ingest
