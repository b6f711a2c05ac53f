// The promise about unsure rows, by every route. For any order, cutting, missing log or parallel
// run, each connection in the input is stored, and between two hosts count <= connections <= count
// + unsure. And an ordered, complete feed is exact, but for what was open at its start.
// Untidy feeds may have a few unsure rows besides, and any number where the reader's memory is
// tiny. TIDECP_SEEDS sets the number of feeds of each sort.

#include <sys/stat.h>

#include <random>
#include <set>

#include "flows/unsure.h"
#include "tools/ingest/send/claims.h"
#include "tools/ingest/send/cursor.h"
#include "tools/ingest/testing.h"
#include "tools/kafka/stream.h"
#include "tools/kafka/untidy_feed.h"

namespace tidecp::kafka {
namespace {

using parsers::kAck, parsers::kFin, parsers::kPush, parsers::kRst, parsers::kSyn;

constexpr int64_t kStart = Feed::kStart;
constexpr int kSeconds = Feed::kSeconds;
constexpr unsigned kFirstUntidySeed = 100'000;
constexpr int kClients = 600;
constexpr int kOpeningSeconds = 125;  // A lasting flow that begins so early may have been open.

enum class Exporter : uint8_t { kFlows, kNamedFlows, kSessions, kReports };

// Each client calls one server, once or twice.
class TidyFeed {
 public:
  TidyFeed(Exporter exporter, std::mt19937& random)
      : exporter_(exporter), random_(random), active_timeout_(pick(2) == 0 ? 60 : 300) {
    for (client_ = 0; client_ < kClients; ++client_) {
      add(client_ * kSeconds / kClients, 0);
      if (pick(3) == 0) add(pick(kSeconds + 600) - 600, 10 + pick(1500));
    }
    feed_.keep_to_its_time();
  }

  Feed take() && { return std::move(feed_); }

 private:
  int pick(int count) { return static_cast<int>(random_() % count); }
  std::string host() const { return Feed::host(client_); }
  int number() const { return static_cast<int>(feed_.connections.size()) - 1; }

  void add(int start, int lasts) {
    feed_.connections.push_back({flows::read_address(host()).value, start >= 0});
    if (exporter_ >= Exporter::kSessions) return add_session(start, start + 1 + lasts);
    const int kind = pick(10);
    if (lasts == 0) {
      feed_.connections.back().is_plain &=
          kind != 0 && (kind != 1 || start > parsers::kMaxSkew / parsers::kSecond);
      const int flags = kind < 4 && kind != 0 ? 0 : kSyn | kAck | kPush | kFin;
      return add_pair(start, 0, flags, kind == 1 ? 50051 : 443, /*has_request=*/kind != 0);
    }
    if (kind < 2) return add_idle(start, start + lasts);
    const bool is_udp = kind < 7;
    feed_.connections.back().is_plain &= !is_udp || start > kOpeningSeconds;
    // A last record of under five seconds would look like a call of its own.
    for (int time = start, end = start + lasts; time + 5 <= end; time += active_timeout_) {
      const int length = std::min(active_timeout_, end - time);
      const int flags =
          kAck | kPush | (time == start ? kSyn : 0) | (time + length == end ? kFin : 0);
      add_pair(time, length, is_udp ? 0 : flags, 443);
    }
  }

  // A keep-alive with no answer is an ACK scan, so the two stay together.
  void add_idle(int start, int end) {
    add_pair(start, 0, kSyn | kAck | kPush, 443);
    for (int time = start + 400; time < end; time += 400) {
      feed_.lines.push_back(
          {flow(time, 0, kAck, 443, false) + flow(time, 0, kAck, 443, true), number(), time});
    }
    add_pair(end, 0, kRst | kAck, 443);
  }

  void add_pair(int start, int lasts, int flags, int port, bool has_request = true) {
    const bool is_reply_first = pick(2) == 0;
    for (const bool is_reply : {is_reply_first, !is_reply_first}) {
      if (!is_reply && !has_request) continue;
      feed_.lines.push_back({flow(start, lasts, flags, port, is_reply), number(), start + lasts});
    }
  }

  // With no flags it is UDP.
  std::string flow(int start, int lasts, int flags, int port, bool is_reply) const {
    std::pair hosts{host(), std::string("::1")};
    std::pair ports{40000 + number(), port};
    if (is_reply) {
      std::swap(hosts.first, hosts.second);
      std::swap(ports.first, ports.second);
    }
    return fmt::format(
        R"({{"src_addr":"{}","dst_addr":"{}","src_port":{},"dst_port":{},"proto":{},"tcp_flags":{},)"
        R"("packets":{},"time_flow_start_ns":{}0{:d}0000000,"time_flow_end_ns":{}010000000{}}})"
        "\n",
        hosts.first, hosts.second, ports.first, ports.second, flags == 0 ? 17 : 6, flags,
        flags == kAck ? 1 : 9, kStart + start, is_reply, kStart + start + lasts,
        exporter_ == Exporter::kNamedFlows ? R"(,"sampler_address":"192.0.2.1")" : "");
  }

  // Some policies log no beginnings. One exporter also reports on its open sessions.
  void add_session(int start, int end) {
    const bool has_beginning = pick(4) != 0;
    feed_.connections.back().is_plain &=
        has_beginning || (start > kOpeningSeconds && end < kSeconds);
    const auto add_event = [&](int time, int id, std::string_view action) {
      feed_.lines.push_back(
          {fmt::format(R"({{"devname":"fg","logid":"00000000{}","type":"traffic","eventtime":{},)"
                       R"("srcip":"{}","srcport":{},"dstip":"::1","dstport":443,"sessionid":{},)"
                       R"("proto":6,"action":"{}","duration":{}}})"
                       "\n",
                       id, kStart + time, host(), 40000 + number(), 1 + number(), action,
                       time - start),
           number(), time});
    };
    feed_.connections.back().is_reported_first =
        exporter_ == Exporter::kReports && (!has_beginning || start < 0) && start + 120 < end;
    if (has_beginning) add_event(start, 15, "start");
    for (int time = start + 120; exporter_ == Exporter::kReports && time < end; time += 120) {
      add_event(time, 20, "accept");
    }
    add_event(end, 13, "close");
  }

  const Exporter exporter_;
  std::mt19937& random_;
  const int active_timeout_;
  int client_ = 0;
  Feed feed_;
};

Feed feed_of(unsigned seed, std::mt19937& random) {
  if (seed < kFirstUntidySeed) return TidyFeed(static_cast<Exporter>(seed % 4), random).take();
  return UntidyFeed(static_cast<UntidyFeed::Kind>(seed % 4), random).take();
}

class PromiseTest : public ingest::IngestTest, public testing::WithParamInterface<unsigned> {
 protected:
  PromiseTest() {
    plan_.batch_entries = 50;
    if (has_tiny_limits_) {
      plan_.options.limits = {40 + random_() % 400, 1 + random_() % 100, 1 + random_() % 100};
    }
    int next = 0;
    for (const Line& line : feed_.lines) {
      if (line.time >= next && (logs_.empty() || random_() % 2 == 0)) {
        logs_.emplace_back();
        next = line.time + 120 + static_cast<int>(random_() % 240);
      }
      logs_.back().push_back(line);
    }
  }

  // From here on, the log's connections are in the input.
  std::string take(const Log& log) {
    std::string text;
    for (const Line& line : log) {
      text += line.text;
      given_.insert(line.connection);
    }
    return text;
  }

  // The file appears whole, under a name that says nothing.
  std::filesystem::path add_file(const Log& log) {
    write(".new", take(log));
    const std::filesystem::path path = folder_ / fmt::format("x{:x}x.json", random_());
    rename(folder_ / ".new", path);
    return path;
  }

  void send() { EXPECT_EQ(run(cluster_).failed_files, 0) << messages_; }

  void send_alone(const Log& log) {
    const std::filesystem::path path = add_file(log);
    send();
    remove(path);
  }

  void send_each_alone() {
    for (const Log& log : logs_) send_alone(log);
  }

  void send_through_pipe(const std::string& text) {
    plan_.paths = {folder_ / "pipe"};
    ASSERT_EQ(mkfifo(plan_.paths[0].c_str(), 0600), 0);
    const std::jthread writer([&] { write("pipe", text); });
    send();
    remove(folder_ / "pipe");
  }

  // Whether the cluster's cursors have passed all the rows of the first logs.
  bool has_all_of(size_t logs) {
    int64_t rows = 0;
    for (const Log& log : std::span(logs_).first(logs)) rows += std::ranges::count(take(log), '\n');
    for (const ingest::Slot& slot : cluster_.cursors("log:", {}).slots) {
      if (slot.producer.ends_with(':') || ingest::is_claim(slot)) continue;
      rows -= static_cast<int64_t>(ingest::Cursor::decode(slot.cursor).place.records);
    }
    return rows <= 0;
  }

  void drop_some_logs() {
    for (int i = 0; i < 3; ++i) logs_.erase(logs_.begin() + 1 + random_() % (logs_.size() - 2));
  }

  // Its consumer dies now and then. The brokers keep `kept` messages behind its cursor.
  void consume(const Log& messages, bool is_scattered, int64_t kept = INT32_MAX) {
    take(messages);
    const int64_t size = std::ssize(messages);
    for (std::optional<Cursor> cursor; !cursor || cursor->next() < size;) {
      Stream stream(plan_.options, policy_, cursor,
                    [](int64_t, std::string_view fault) { FAIL() << fault; });
      if (is_scattered) stream.scatter();
      const int64_t next = cursor ? cursor->next() : 0;
      const int64_t end = std::min<int64_t>(size, next + 100 + random_() % 400);
      for (int64_t at = cursor ? std::max(cursor->context, next - kept) : 0; at < end; ++at) {
        const Message message{at, int64_t{messages[at].time} * 1000, messages[at].text};
        stream.read(message, Mark::of(message));
      }
      stream.stop_waiting();
      ++pauses_;
      for (const Piece& piece : stream.take_pieces()) {
        if (!piece.entries.empty()) consumed_.append(piece.entries);
        cursor = Cursor::decode(piece.cursor.encode());
      }
    }
  }

  // What lies between one client and the server.
  struct Figures {
    int connections = 0;
    int plain = 0;
    int copies = 0;
    int count = 0;
    int unsure = 0;
  };

  std::map<Key, Figures> figures() {
    std::map<Key, Figures> all;
    for (const int number : given_) {
      ++all[feed_.connections[number].client].connections;
      all[feed_.connections[number].client].plain += feed_.connections[number].is_plain;
      all[feed_.connections[number].client].copies += feed_.connections[number].has_copy;
    }
    const tensor::Entries stored = consumed_.empty() ? cluster_.all() : consumed_;
    for (size_t i = 0; i < stored.size(); ++i) {
      const Key src = stored.keys[flows::kSrc][i];
      Figures& figures = all.at(all.contains(src) ? src : stored.keys[flows::kDst][i]);
      ++(flows::is_unsure(stored.keys[flows::kPort][i]) ? figures.unsure : figures.count);
    }
    return all;
  }

  std::string rows_of(Key client) const {
    std::string text;
    for (const Log& log : logs_) {
      for (const Line& line : log) {
        if (feed_.connections[line.connection].client != client) continue;
        text += fmt::format("At {}, in the log from {} to {}:\n{}", line.time, log.front().time,
                            log.back().time, line.text);
      }
    }
    return text;
  }

  // Two routers' copies both count if the readers of their logs cannot know of each other.
  void expect_bounds(bool is_in_order = false) {
    for (const auto& [client, it] : figures()) {
      EXPECT_LE(it.count, it.connections + (is_in_order ? 0 : it.copies)) << rows_of(client);
      EXPECT_GE(it.count + it.unsure, it.connections) << rows_of(client);
    }
  }

  void expect_few_unsure() {
    int plain = 0;
    int hidden = 0;
    int unsure = 0;
    std::string rows;
    for (const auto& [client, it] : figures()) {
      if (it.plain == 0) continue;
      ++plain;
      unsure += it.unsure;
      hidden += it.count == 0;
      if (it.unsure > 0 && rows.size() < 5000) rows += rows_of(client);
    }
    EXPECT_LE(hidden, plain / 200) << rows;
    EXPECT_LE(unsure, plain / 50) << rows;
  }

  // Where the reader had to stop, a reply may have come before its request. A report may have come
  // before the end at which its session counts.
  void expect_exact(size_t stops) {
    expect_bounds(/*is_in_order=*/true);
    if (has_tiny_limits_) return;
    if (is_untidy_) return expect_few_unsure();
    int surplus = 0;
    for (const auto& [client, it] : figures()) {
      EXPECT_GE(it.count, it.plain) << rows_of(client);
      surplus += it.count + it.unsure - it.connections;
    }
    const auto is_reported_first = [&](int number) {
      return feed_.connections[number].is_reported_first;
    };
    EXPECT_LE(surplus, stops == 0 ? 0 : stops + std::ranges::count_if(given_, is_reported_first));
  }

  std::mt19937 random_{GetParam()};
  const bool is_untidy_ = GetParam() >= kFirstUntidySeed;
  const bool has_tiny_limits_ = is_untidy_ && GetParam() / 4 % 3 == 2;
  const Feed feed_ = feed_of(GetParam(), random_);
  const Policy policy_{.piece_entries = 20};
  std::vector<Log> logs_;
  std::set<int> given_;
  ingest::FakeCluster cluster_;
  tensor::Entries consumed_;
  size_t pauses_ = 0;
};

TEST_P(PromiseTest, OneFileIsExact) {
  add_file(feed_.lines);
  send();
  expect_exact(0);
}

TEST_P(PromiseTest, AFolderIsExact) {
  for (const Log& log : logs_) add_file(log);
  send();
  send();
  expect_exact(logs_.size());
}

TEST_P(PromiseTest, SeparateRunsAreExact) {
  send_each_alone();
  expect_exact(logs_.size());
}

TEST_P(PromiseTest, RunsOnHalfWrittenLogsAreExact) {
  for (const Log& log : logs_) {
    for (const size_t lines : {log.size() / 2, log.size()}) {
      write("log", take({log.begin(), log.begin() + static_cast<ptrdiff_t>(lines)}));
      send();
    }
  }
  expect_exact(2 * logs_.size());
}

TEST_P(PromiseTest, OnePipeIsExact) {
  send_through_pipe(take(feed_.lines));
  expect_exact(0);
}

TEST_P(PromiseTest, APipeForEachLogIsExact) {
  for (const Log& log : logs_) send_through_pipe(take(log));
  expect_exact(logs_.size());
}

// Each follower finds the files of the last one gone.
TEST_P(PromiseTest, FollowersAreExact) {
  plan_.follow = true;
  plan_.poll = 1ms;
  plan_.settle = 0s;
  for (size_t first = 0; first < logs_.size(); first += 3) {
    stop_ = false;
    std::vector<std::filesystem::path> paths;
    {
      const std::jthread follower([&] { send(); });
      for (size_t at = first; at < std::min(first + 3, logs_.size()); ++at) {
        paths.push_back(add_file(logs_[at]));
        while (!has_all_of(at + 1)) std::this_thread::sleep_for(1ms);
      }
      stop_ = true;
    }
    for (const std::filesystem::path& path : paths) remove(path);
  }
  expect_exact(logs_.size());
}

TEST_P(PromiseTest, APartitionIsExact) {
  consume(feed_.lines, false);
  expect_exact(pauses_);
}

TEST_P(PromiseTest, APartitionThatDeletesWhatWasReadKeepsTheBounds) {
  consume(feed_.lines, false, random_() % 10);
  expect_bounds();
}

TEST_P(PromiseTest, PartitionsThatShareAnExporterKeepTheBounds) {
  std::vector<Log> partitions(2 + random_() % 7);
  for (const Line& line : feed_.lines) partitions[random_() % partitions.size()].push_back(line);
  for (const Log& partition : partitions) consume(partition, true);
  expect_bounds();
}

TEST_P(PromiseTest, RunsInAnyOrderKeepTheBounds) {
  std::ranges::shuffle(logs_, random_);
  send_each_alone();
  expect_bounds();
}

TEST_P(PromiseTest, RunsThatFindNoRosterKeepTheBounds) {
  for (const Log& log : logs_) {
    send_alone(log);
    cluster_.forget_rosters();
  }
  expect_bounds();
}

// What parallel runs may meet, in orders that the seed fixes.
TEST_P(PromiseTest, RunsThatFindSomeRostersKeepTheBounds) {
  for (int turn = 0; turn < 4; ++turn) {
    cluster_.clear();
    std::ranges::shuffle(logs_, random_);
    for (const Log& log : logs_) {
      if (random_() % 4 == 0) cluster_.forget_rosters();
      send_alone(log);
    }
    expect_bounds();
  }
}

TEST_P(PromiseTest, ParallelRunsKeepTheBounds) {
  if (is_untidy_) GTEST_SKIP() << "one order of the threads in 800 meets OpenPromiseTest's bug";
  std::vector<ingest::Plan> plans(logs_.size(), plan_);
  for (size_t at = 0; at < logs_.size(); ++at) plans[at].paths = {add_file(logs_[at])};
  {
    std::vector<std::jthread> runs;
    runs.reserve(plans.size());
    for (const ingest::Plan& plan : plans) {
      runs.emplace_back([&] {
        ingest::Report report(stderr, false);
        ingest::Watcher watcher(plan, report);
        EXPECT_EQ(ingest::ingest(plan, watcher, cluster_, report, stop_).failed_files, 0);
      });
    }
  }
  expect_bounds();
}

TEST_P(PromiseTest, SeparateRunsWithMissingLogsKeepTheBounds) {
  drop_some_logs();
  send_each_alone();
  expect_bounds();
}

TEST_P(PromiseTest, AFolderThatFillsInAnyOrderKeepsTheBounds) {
  std::ranges::shuffle(logs_, random_);
  for (const Log& log : logs_) {
    add_file(log);
    if (random_() % 2 == 0 && &log != &logs_.back()) continue;
    send();
    expect_bounds();
  }
}

TEST_P(PromiseTest, APipeOfLogsInAnyOrderKeepsTheBounds) {
  drop_some_logs();
  if (random_() % 2 == 0) std::ranges::shuffle(logs_, random_);
  std::string text;
  for (const Log& log : logs_) text += take(log);
  send_through_pipe(text);
  expect_bounds();
}

// Known issue: among routers with unlike clocks and timeouts, a gap may seem earlier than it was,
// or stay hidden.
class OpenPromiseTest : public PromiseTest {};

TEST_P(OpenPromiseTest, AGapShowsAmongUnlikeRouters) {
  for (const Log& log : logs_) {
    send_alone(log);
    cluster_.forget_rosters();
  }
  const auto counts_again = [](const auto& it) {
    return it.second.count > it.second.connections + it.second.copies;
  };
  EXPECT_TRUE(std::ranges::any_of(figures(), counts_again))
      << "it is expected to fail, and has passed";
}

INSTANTIATE_TEST_SUITE_P(Known, OpenPromiseTest, testing::Values(kFirstUntidySeed + 228));

unsigned seeds() {
  const char* const named = std::getenv("TIDECP_SEEDS");
  return named != nullptr ? std::stoul(named) : 12;
}

INSTANTIATE_TEST_SUITE_P(Seeds, PromiseTest, testing::Range(0U, seeds()));
INSTANTIATE_TEST_SUITE_P(Untidy, PromiseTest,
                         testing::Range(kFirstUntidySeed, kFirstUntidySeed + seeds()));

}  // namespace
}  // namespace tidecp::kafka
