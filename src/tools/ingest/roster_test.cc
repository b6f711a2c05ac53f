// A feed that is sent file by file gives each connection once, also where it lacks some rows.

#include <random>

#include "flows/timestamp.h"
#include "tools/ingest/testing.h"

namespace tidecp::ingest {
namespace {

constexpr int64_t kStart = 1'767'225'600 - 3000;  // The feed goes on past midnight.
constexpr int kFileSeconds = 600;
constexpr int kFiles = 12;
constexpr int kSeconds = kFiles * kFileSeconds;

// Each connection has a port of its own.
class RosterTest : public OnceTest, public testing::WithParamInterface<std::string> {
 protected:
  void TearDown() override {}

  RosterTest() { plan_.batch_entries = 1000; }

  static std::string fortigate_row(int port, int start, int time, int id) {
    return fmt::format(
        "date=2026-01-01 devname=fg logid=00000000{} type=traffic eventtime={} srcip=10.0.0.1 "
        "srcport=50000 dstip=10.0.0.2 dstport={} sessionid={} proto=6 action={} duration={}",
        id, kStart + time, port, port,
        std::map<int, std::string>{{13, "close"}, {15, "start"}, {20, "accept"}}.at(id),
        time - start);
  }

  static std::string flow_row(int port, int time, int flags, bool is_reply = false) {
    return fmt::format(
        R"({{"src_addr":"10.0.0.{0}","dst_addr":"10.0.0.{1}","src_port":{2},"dst_port":{3},)"
        R"("proto":6,"tcp_flags":{4},"packets":{5},"time_flow_start_ns":{6}000000000,)"
        R"("time_flow_end_ns":{6}000000000}})",
        1 + is_reply, 2 - is_reply, is_reply ? port : 50000, is_reply ? 50000 : port, flags,
        flags == parsers::kAck ? 1 : 9, kStart + time);
  }

  static std::string row(int port, int start, int time, bool is_end) {
    const std::string stamp = flows::format_timestamp(kStart + time);
    if (GetParam() == "nsel") {
      return fmt::format(R"({{"first":{},"proto":6,"src4_addr":"10.0.0.1","dst4_addr":"10.0.0.2",)"
                         R"("src_port":50000,"dst_port":{},"connect_id":"{}","event":"{}"}})",
                         kStart + time, port, port, is_end ? "DELETE" : "CREATE");
    }
    if (GetParam() == "srx") {
      return fmt::format(
          R"(<14>1 {} fw RT_FLOW - RT_FLOW_SESSION_{} [junos@2636 source-address="10.0.0.1" )"
          R"(source-port="50000" destination-address="10.0.0.2" destination-port="{}" )"
          R"(protocol-id="6" session-id-32="{}" elapsed-time="{}"])",
          stamp, is_end ? "CLOSE" : "CREATE", port, port, time - start);
    }
    if (GetParam() == "fortigate") return fortigate_row(port, start, time, is_end ? 13 : 15);
    if (GetParam() == "asa") {
      const int lasted = time - start;
      return fmt::format(
          "{} fw %ASA-6-{} TCP connection {} for out:10.0.0.1/50000 to in:10.0.0.2/{}{}", stamp,
          is_end ? "302014: Teardown" : "302013: Built inbound", port, port,
          is_end ? fmt::format(" duration 0:{:02}:{:02} bytes 9", lasted / 60, lasted % 60) : "");
    }
    return flow_row(port, time,
                    parsers::kAck | parsers::kPush | (is_end ? parsers::kFin : parsers::kSyn));
  }

  void add_keepalives(int port, int start, int end) {
    for (int time = start + 120; time < end; time += 120) {
      for (const bool is_reply : {false, true}) {
        rows_.emplace(time, std::pair(port, flow_row(port, time, parsers::kAck, is_reply)));
      }
    }
  }

  // After the first minute, one beginning in `one_in` is not logged.
  void make_files(unsigned one_in) {
    std::mt19937 random(one_in);
    for (int start = 0; start < kSeconds; start += 2) {
      const int port = 2100 + start;
      const int end = start + 1 + static_cast<int>(random() % (random() % 2 == 0 ? 10 : 3000));
      if (start < 60 || random() % one_in != 0) {
        rows_.emplace(start, std::pair(port, row(port, start, start, false)));
      }
      if (GetParam() == "keepalives") add_keepalives(port, start, end);
      rows_.emplace(end, std::pair(port, row(port, start, end, true)));
    }
  }

  void write_file(int number, int seconds = kFileSeconds) {
    std::string text;
    const int first = number * kFileSeconds;
    for (auto it = rows_.lower_bound(first); it != rows_.lower_bound(first + seconds); ++it) {
      ports_.insert(it->second.first);
      text += it->second.second + '\n';
    }
    write("log", text);
  }

  void send(int number, int seconds = kFileSeconds) {
    write_file(number, seconds);
    EXPECT_EQ(run(cluster_).failed_files, 0) << messages_;
  }

  // Each is stored, and none counts twice.
  void expect_bounds() {
    const std::vector<uint64_t> counted = held();
    std::set<int> stored(counted.begin(), counted.end());
    EXPECT_EQ(stored.size(), counted.size());
    for (const uint64_t port : unsure()) stored.insert(static_cast<int>(port));
    EXPECT_TRUE(stored == ports_);
  }

  // None is stored twice either.
  void expect_each_once() {
    expect_bounds();
    EXPECT_EQ(cluster_.all().size(), ports_.size());
  }

  void expect_each_counts() {
    expect_bounds();
    EXPECT_EQ(cluster_.counted(), ports_.size());
  }

  std::multimap<int, std::pair<int, std::string>> rows_;
  std::set<int> ports_;
};

TEST_P(RosterTest, SomeBeginningsMayBeMissing) {
  for (const unsigned one_in : {100, 30, 15, 10, 8, 6, 4, 2}) {
    SCOPED_TRACE(one_in);
    cluster_.clear();
    rows_.clear();
    ports_.clear();
    make_files(one_in);
    for (int file = 0; file < kFiles; ++file) send(file);
    expect_each_once();
  }
}

TEST_P(RosterTest, AFileMayBeSentHalfWrittenAndTwice) {
  make_files(50);
  for (int file = 0; file < kFiles; ++file) {
    for (const int seconds : {kFileSeconds / 3, kFileSeconds, kFileSeconds}) send(file, seconds);
  }
  expect_each_once();
}

TEST_P(RosterTest, AFileMayComeLate) {
  make_files(UINT32_MAX);
  for (const int file : {0, 1, 2, 3, 4, 6, 7, 5, 8, 9, 10, 11}) send(file);
  expect_each_counts();
}

TEST_P(RosterTest, AFileMayBeMissing) {
  make_files(UINT32_MAX);
  for (const int file : {0, 1, 2, 4, 5, 8, 9, 10, 11}) send(file);
  expect_bounds();
  for (const int file : {7, 3, 6}) send(file);
  expect_each_counts();
}

TEST_P(RosterTest, ARunMayDieBeforeItHasNamedWhatIsOpen) {
  make_files(UINT32_MAX);
  for (int file = 0; file < kFiles; ++file) {
    write_file(file);
    cluster_.answers_left = file == 5 ? 0 : INT32_MAX;
    EXPECT_EQ(run(cluster_).failed_files, file == 5);
  }
  expect_each_counts();
}

using FortiGateTest = RosterTest;

TEST_F(FortiGateTest, APolicyWithNoStartsMayHaveSessionsOfNoSeconds) {
  for (int time = 0; time < 2 * kFileSeconds; ++time) {
    const int port = 2100 + time;
    if (time % 20 != 19) rows_.emplace(time, std::pair(port, fortigate_row(port, time, time, 15)));
    rows_.emplace(time, std::pair(port, fortigate_row(port, time, time, 13)));
  }
  for (const int file : {0, 1}) send(file);
  expect_each_once();
}

TEST_F(FortiGateTest, ALogMayComeLateIfFewPoliciesLogStarts) {
  for (int time = 0; time < 3 * kFileSeconds; ++time) {
    const int port = 2100 + time;
    if (time % 2 == 0) rows_.emplace(time, std::pair(port, fortigate_row(port, time, time, 15)));
    rows_.emplace(time + 90, std::pair(port, fortigate_row(port, time, time + 90, 13)));
  }
  for (const int file : {0, 2, 1, 3}) send(file);
  expect_bounds();
}

TEST_F(FortiGateTest, ASessionIsStoredIfItsEndIsInAMissingLog) {
  rows_.emplace(1, std::pair(2100, fortigate_row(2100, 0, 1, 13)));
  rows_.emplace(120, std::pair(2101, fortigate_row(2101, 0, 120, 20)));
  send(0);
  expect_each_once();
}

INSTANTIATE_TEST_SUITE_P(Exporters, RosterTest,
                         testing::Values("srx", "nsel", "asa", "fortigate", "flows", "keepalives"));

}  // namespace
}  // namespace tidecp::ingest
