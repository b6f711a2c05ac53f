// The same rows give the same cells by any route: one file, many files under any names, a followed
// folder, pipes or a topic, with or without restarts.

#include <sys/stat.h>

#include <random>
#include <set>

#include "tools/ingest/testing.h"
#include "tools/kafka/stream.h"

namespace tidecp::kafka {
namespace {

using Cells = std::multiset<std::array<Key, 4>>;

constexpr int64_t kStart = 1'767'225'600;
constexpr int kSeconds = 3 * 3600;
constexpr int kClients = 150;

enum class Exporter : uint8_t { kFlows, kNamedFlows, kEvents, kEnds };

// An exporter's rows in the order of their export, and the cells of their connections.
class Traffic {
 public:
  Traffic(Exporter exporter, std::mt19937& random) : exporter_(exporter), random_(random) {
    const bool is_firewall = exporter == Exporter::kEvents || exporter == Exporter::kEnds;
    for (client_ = 0; client_ < kClients; ++client_) {
      // Every other connection is short, and those leave no long pause. A few began before the
      // feed.
      const bool is_short = client_ % 2 == 0;
      const int start = is_short      ? client_ * kSeconds / kClients
                        : client_ < 8 ? -500
                                      : pick(kSeconds);
      const int end = std::max(start, 0) + (is_short ? 1 : 400 + pick(6000));
      is_firewall ? add_events(start, end) : add_flows(start, end);
    }
  }

  std::vector<std::string> rows() const {
    std::vector<std::string> rows;
    for (const auto& [time, row] : rows_) rows.push_back(row);
    return rows;
  }
  const Cells& cells() const { return cells_; }

  // Whether the client's connection may have been open at the feed's start.
  bool is_early(Key client) const { return early_.contains(client); }

 private:
  int pick(int count) { return static_cast<int>(random_() % count); }
  std::string host() const { return fmt::format("10.0.0.{}", client_); }

  void expect(int start) {
    if (start <= 125) early_.insert(flows::read_address(host()).value);
    cells_.insert({flows::read_address(host()).value, flows::read_address("::1").value, Key{0, 443},
                   flows::Schema().bin_of(kStart + start)});
  }

  void add_events(int start, int end) {
    expect(start);
    for (const int time : {start, end}) {
      if (time < 0 || (time == start && exporter_ == Exporter::kEnds)) continue;
      rows_.emplace(
          time,
          fmt::format(
              R"({{"IPV6_SRC_ADDR":"{}","IPV6_DST_ADDR":"::1","L4_SRC_PORT":40000,"L4_DST_PORT":443,)"
              R"("PROTOCOL":6,"FIREWALL_EVENT":{},"FLOW_ID":{},"FIRST_SWITCHED":{},"LAST_SWITCHED":{}}})"
              "\n",
              host(), time == start ? 1 : 2, 1 + client_, kStart + start, kStart + time));
    }
  }

  // A lone ACK of a scanner, an idle connection with keep-alives, or busy TCP or UDP.
  void add_flows(int start, int end) {
    using parsers::kAck, parsers::kFin, parsers::kPush, parsers::kRst, parsers::kSyn;
    const int kind = start < 0 ? 2 + pick(2) : pick(4);
    const int first = std::max(start, -300);
    expect(first);
    if (kind == 0) return add_flow(start, 0, 1, kAck, kRst);
    for (int time = first; time < end; time += kind == 1 ? 2500 : 300) {
      const int lasts = kind == 1 ? 0 : std::min(300, end - time);
      const bool is_idle = kind == 1 && time > start;
      const int flags = kind == 3 ? 0
                                  : kAck | (is_idle ? 0 : kPush) | (time == start ? kSyn : 0) |
                                        (time + lasts == end ? kFin : 0);
      add_flow(time, lasts, is_idle ? 1 : 9, flags, flags);
    }
  }

  // A flow and its reply stay together, in either order. With no flags it is UDP.
  void add_flow(int start, int lasts, int packets, int flags, int reply_flags) {
    const auto row = [&](std::string_view src, std::string_view dst, int from, int to, int bits) {
      return fmt::format(
          R"({{"src_addr":"{}","dst_addr":"{}","src_port":{},"dst_port":{},"proto":{},"tcp_flags":{},)"
          R"("packets":{},"time_flow_start_ns":{}000000000,"time_flow_end_ns":{}000000000{}}})"
          "\n",
          src, dst, from, to, flags == 0 ? 17 : 6, bits, packets, kStart + start,
          kStart + start + lasts,
          exporter_ == Exporter::kNamedFlows ? R"(,"sampler_address":"192.0.2.1")" : "");
    };
    const std::string request = row(host(), "::1", 40000, 443, flags);
    const std::string reply = row("::1", host(), 443, 40000, reply_flags);
    rows_.emplace(start + lasts, pick(2) == 0 ? request + reply : reply + request);
  }

  const Exporter exporter_;
  std::mt19937& random_;
  int client_ = 0;
  std::multimap<int, std::string> rows_;
  Cells cells_;
  std::set<Key> early_;
};

void add_cells(const tensor::Entries& entries, Cells& cells) {
  for (size_t i = 0; i < entries.size(); ++i) {
    cells.insert({entries.keys[0][i], entries.keys[1][i], entries.keys[2][i], entries.keys[3][i]});
  }
}

class RoutesTest : public ingest::IngestTest, public testing::WithParamInterface<unsigned> {
 protected:
  std::vector<std::string> parts(size_t most_rows) {
    std::vector<std::string> parts(1);
    for (const std::string& row : traffic_.rows()) {
      if (!parts.back().empty() && random_() % most_rows == 0) parts.emplace_back();
      parts.back() += row;
    }
    return parts;
  }

  // The file appears whole, under a name that says nothing.
  std::filesystem::path add_file(const std::string& text) {
    const bool is_packed = random_() % 3 == 0;
    is_packed ? append_gzip(".new", text) : write(".new", text);
    const std::filesystem::path folder = folder_ / fmt::format("day={:c}", 'a' + random_() % 3);
    const std::filesystem::path path =
        folder / fmt::format("x{:x}x.json{}", random_(), is_packed ? ".gz" : "");
    create_directories(folder);
    rename(folder_ / ".new", path);
    return path;
  }

  void send() { EXPECT_EQ(run(cluster_).failed_files, 0) << messages_; }

  void send_through_pipe(const std::string& text) {
    plan_.paths = {folder_ / "pipe"};
    ASSERT_EQ(mkfifo(plan_.paths[0].c_str(), 0600), 0);
    const std::jthread writer([&] { write("pipe", text); });
    send();
    remove(folder_ / "pipe");
  }

  Cells stored() {
    Cells cells;
    add_cells(cluster_.all(), cells);
    return cells;
  }

  // A consumer dies after up to `most_pieces`. The broker keeps `kept` messages behind its cursor.
  Cells consume(const Policy& policy, size_t most_pieces, int64_t kept = INT32_MAX) {
    const std::vector<std::string> messages = parts(3);
    const int64_t size = std::ssize(messages);
    Cells cells;
    for (std::optional<Cursor> cursor; !cursor || cursor->next() < size;) {
      Stream stream(plan_.options, policy, cursor,
                    [](int64_t, std::string_view fault) { FAIL() << fault; });
      size_t left = 1 + random_() % most_pieces;
      for (int64_t at = cursor ? std::max(cursor->context, cursor->next() - kept) : 0;
           at < size && left > 0; ++at) {
        const Message message{at, at * kSeconds * 1000 / size, messages[at]};
        stream.read(message, Mark::of(message));
        if (at + 1 == size) stream.stop_waiting();
        for (const Piece& piece : stream.take_pieces()) {
          add_cells(piece.entries, cells);
          cursor = Cursor::decode(piece.cursor.encode());
          if (!piece.entries.empty() && --left == 0) break;
        }
      }
    }
    return cells;
  }

  // Each connection is stored once. Only those that were open at the feed's start may be unsure.
  void expect_exact(const Cells& stored) const {
    expect_right(stored);
    for (const std::array<Key, 4>& cell : stored) {
      EXPECT_TRUE(!flows::is_unsure(cell[flows::kPort]) || traffic_.is_early(cell[flows::kSrc]));
    }
  }

  // A few more may be unsure, since the pause after a log of a few rows can hide another.
  void expect_right(const Cells& stored) const {
    expect_right_count(stored);
    Cells cells;
    for (std::array<Key, 4> cell : stored) {
      cell[flows::kPort] = flows::plain_port(cell[flows::kPort]);
      cells.insert(cell);
    }
    EXPECT_EQ(cells.size(), traffic_.cells().size());
    EXPECT_TRUE(cells == traffic_.cells());
  }

  // Where earlier rows are gone, a connection may be stored again as unsure.
  void expect_right_count(const Cells& stored) const {
    Cells counted;
    std::set<Key> hosts;
    for (const std::array<Key, 4>& cell : stored) {
      hosts.insert(cell[flows::kSrc]);
      if (!flows::is_unsure(cell[flows::kPort])) counted.insert(cell);
    }
    for (const std::array<Key, 4>& cell : traffic_.cells()) {
      EXPECT_TRUE(hosts.contains(cell[flows::kSrc]));
    }
    EXPECT_TRUE(std::ranges::includes(traffic_.cells(), counted));
    EXPECT_GE(counted.size(), kClients * 9 / 10);
  }

  std::mt19937 random_{GetParam()};
  const Traffic traffic_{static_cast<Exporter>(GetParam() % 4), random_};
  ingest::FakeCluster cluster_;
};

TEST_P(RoutesTest, OneFile) {
  add_file(parts(SIZE_MAX).front());
  send();
  expect_exact(stored());
}

TEST_P(RoutesTest, ManyFilesUnderAnyNames) {
  for (const std::string& part : parts(20)) add_file(part);
  send();
  expect_right(stored());
}

TEST_P(RoutesTest, AFolderThatFillsBetweenRunsThatFail) {
  for (const std::string& part : parts(20)) {
    add_file(part);
    cluster_.answers_left = random_() % 4;
    if (random_() % 4 == 0) run(cluster_);
  }
  cluster_.answers_left = INT32_MAX;
  send();
  expect_right(stored());
}

TEST_P(RoutesTest, AFolderWhoseOldFilesAreDeleted) {
  std::deque<std::filesystem::path> kept;
  for (const std::string& part : parts(30)) {
    kept.push_back(add_file(part));
    send();
    for (; kept.size() > random_() % 3; kept.pop_front()) remove(kept.front());
  }
  expect_right_count(stored());
}

TEST_P(RoutesTest, AFollowedFolder) {
  plan_.follow = true;
  plan_.poll = 1ms;
  plan_.settle = 0s;
  {
    const std::jthread follower([&] { send(); });
    for (const std::string& part : parts(30)) {
      const size_t logs = std::max<size_t>(cluster_.cursors("log:", {}).slots.size(), 1);
      add_file(part);
      while (cluster_.cursors("log:", {}).slots.size() <= logs) std::this_thread::sleep_for(1ms);
    }
    stop_ = true;
  }
  plan_.follow = stop_ = false;
  send();
  expect_right(stored());
}

TEST_P(RoutesTest, OnePipe) {
  send_through_pipe(parts(SIZE_MAX).front());
  expect_exact(stored());
}

TEST_P(RoutesTest, APipeForEachPart) {
  for (const std::string& part : parts(50)) send_through_pipe(part);
  expect_exact(stored());
}

TEST_P(RoutesTest, ATopic) { expect_exact(consume({.stretch_rows = 10}, SIZE_MAX)); }

TEST_P(RoutesTest, ATopicWithRestarts) { expect_exact(consume({.piece_entries = 2}, 20)); }

TEST_P(RoutesTest, ABusyTopicWithRestarts) {
  expect_right_count(consume({.stretch_rows = 1 + random_() % 100, .piece_entries = 2}, 20));
}

TEST_P(RoutesTest, ATopicThatDeletesWhatWasRead) {
  expect_right_count(consume({}, 20, random_() % 10));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RoutesTest, testing::Range(0U, 12U));

}  // namespace
}  // namespace tidecp::kafka
