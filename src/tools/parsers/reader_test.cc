// A model of an exporter writes connections as records, and the reader must find them again.

#include "tools/parsers/reader.h"

#include <gmock/gmock.h>

#include <map>
#include <random>

#include "flows/unsure.h"

namespace tidecp::parsers {
namespace {

constexpr std::string_view kHeader = "ts,td,sa,da,sp,dp,pr,flg,ipkt\n";
constexpr int64_t kStart = 1'767'225'600;
constexpr int kActiveTimeout = 60;

// Its source, destination, port and start.
using Found = std::tuple<Key, Key, uint64_t, uint64_t>;

struct Traffic {
  std::vector<std::string> lines;  // In the order of their export.
  std::vector<Found> connections;
};

// Short and lasting connections, beacons that keep their source port, and calls between like ports.
Traffic random_traffic(uint32_t seed, int clients) {
  std::mt19937 random(seed);
  Traffic traffic;
  std::multimap<int64_t, std::string> lines;
  for (int client = 0; client < clients; ++client) {
    const std::string src = fmt::format("10.1.{}.{}", client / 256, client % 256);
    const std::string dst = fmt::format("10.2.0.{}", random() % 9);
    const bool is_tcp = random() % 2 == 0;
    const bool is_beacon = random() % 8 == 0;
    const bool has_like_ports = random() % 4 == 0;
    const uint64_t port = has_like_ports ? 50051 : 1 + random() % 900;
    const int seconds = !is_beacon && random() % 4 == 0 ? 1 + random() % 900 : 1 + random() % 4;
    const int64_t first = kStart + random() % (clients / 2);
    for (int call = 0; call < (is_beacon ? 8 : 1); ++call) {
      const int64_t start = first + 60 * call;
      traffic.connections.emplace_back(flows::read_address(src).value,
                                       flows::read_address(dst).value, port, start);
      for (int at = 0; at < seconds; at += kActiveTimeout) {
        const int lasts = std::min(kActiveTimeout, seconds - at);
        const std::string rest = is_tcp ? fmt::format("TCP,AP{}{},9\n", at == 0 ? "S" : "",
                                                      at + lasts == seconds ? "F" : "")
                                        : "UDP,,9\n";
        const int64_t end = 10 * (start + at + lasts);
        lines.emplace(end + random() % 10, fmt::format("{}.1,{},{},{},40000,{},{}", start + at,
                                                       lasts - 0.2, src, dst, port, rest));
        lines.emplace(end + random() % 10, fmt::format("{}.2,{},{},{},{},40000,{}", start + at,
                                                       lasts - 0.2, dst, src, port, rest));
      }
    }
  }
  for (auto& [time, line] : lines) traffic.lines.push_back(std::move(line));
  std::ranges::sort(traffic.connections);
  return traffic;
}

std::string text_of(std::span<const std::string> lines) {
  std::string text;
  for (const std::string& line : lines) text += line;
  return text;
}

std::vector<Found> found_in(const Output& out) {
  std::vector<Found> found;
  found.reserve(out.flows.size());
  for (const Flow& flow : out.flows) {
    found.emplace_back(flow.cell[flows::kSrc], flow.cell[flows::kDst],
                       flows::plain_port(flow.cell[flows::kPort]).low, flow.seconds);
  }
  return found;
}

size_t count_in(const Output& out) {
  return std::ranges::count(out.flows, Standing::kCounts, &Flow::standing);
}

Output read_whole(std::string_view text, Reader::Setup setup = {}) {
  const Options options;
  Reader reader(options, std::move(setup));
  Output out;
  reader.read(text, out);
  reader.finish(out);
  return out;
}

class TrafficTest : public testing::TestWithParam<uint32_t> {
 protected:
  const Options options_;
  std::mt19937 random_{GetParam()};
  const Traffic traffic_ = random_traffic(GetParam(), 3000);
  const std::string text_ = std::string(kHeader) + text_of(traffic_.lines);
};

TEST_P(TrafficTest, EachConnectionIsFoundOnce) {
  const Output out = read_whole(text_);
  for (const Flow& flow : out.flows) {
    EXPECT_TRUE(flow.standing == Standing::kCounts || flow.seconds <= kStart + 125) << flow.seconds;
  }
  std::vector<Found> found = found_in(out);
  std::ranges::sort(found);
  EXPECT_TRUE(found == traffic_.connections);
}

TEST_P(TrafficTest, AFollowedLogGivesTheSameFlowsInTheSameOrder) {
  const Output whole = read_whole(text_);
  Reader reader(options_, {});
  Output out;
  reader.read(kHeader, out);
  for (std::span<const std::string> rest = traffic_.lines; !rest.empty();) {
    const size_t count = std::min<size_t>(rest.size(), random_() % 50);
    reader.read(text_of(rest.first(count)), out);
    rest = rest.subspan(count);
    const auto unsettled =
        std::ranges::lower_bound(whole.flows, reader.settled(), {}, &Flow::record);
    ASSERT_EQ(out.flows.size(), unsettled - whole.flows.begin());
    ASSERT_EQ(reader.tally().rows(), out.records.size());
  }
  reader.finish(out);
  EXPECT_TRUE(found_in(out) == found_in(whole));
}

TEST_P(TrafficTest, BlocksThatOtherThreadsParseGiveTheSameRecordsAndFlows) {
  std::vector<std::string> blocks;
  for (std::span<const std::string> rest = traffic_.lines; !rest.empty();) {
    const size_t count = std::min<size_t>(rest.size(), 1 + random_() % 300);
    blocks.push_back(text_of(rest.first(count)));
    rest = rest.subspan(count);
  }
  const std::vector<std::string_view> texts(blocks.begin(), blocks.end());
  const Output whole = read_whole(text_);
  Reader reader(options_, {});
  Output out;
  reader.read(kHeader, out);
  for (size_t at = 0; at < texts.size(); ++at) {
    const size_t above = out.records.size();
    reader.read(texts[at], out);
    reader.expect(std::span(texts).subspan(at + 1, std::min<size_t>(texts.size() - at - 1, 4)));
    for (size_t i = above; i < out.records.size(); ++i) {
      ASSERT_EQ(out.records[i].text, whole.records.at(i).text);
      if (const Fingerprint* const made = out.records[i].fingerprint)
        ASSERT_EQ(made->hash, Fingerprint(whole.records[i].text).hash);
    }
  }
  reader.finish(out);
  EXPECT_TRUE(found_in(out) == found_in(whole));
}

// A reply that ends a file stands for its pair, so only the hosts are compared.
TEST_P(TrafficTest, RotationChangesNoCount) {
  const auto past = std::make_shared<Past>();
  std::map<std::pair<Key, Key>, int> surplus;
  for (std::span<const std::string> rest = traffic_.lines; !rest.empty();) {
    const size_t count = std::min<size_t>(rest.size(), random_() % 400);
    const std::string text = std::string(kHeader) + text_of(rest.first(count));
    rest = rest.subspan(count);
    Output out = read_whole(text, {.past = past});
    std::erase_if(out.flows, [](const Flow& it) { return it.standing == Standing::kStandIn; });
    for (const auto& [src, dst, port, start] : found_in(out)) {
      ++surplus[std::minmax(src, dst)];
    }
  }
  for (const auto& [src, dst, port, start] : traffic_.connections) --surplus[std::minmax(src, dst)];
  EXPECT_THAT(surplus, testing::Each(testing::Pair(testing::_, 0)));
}

INSTANTIATE_TEST_SUITE_P(Seeds, TrafficTest, testing::Range(0U, 8U));

TEST(ReaderTest, AFloodOfProbesFillsNoMemoryAndLeavesOpenConnectionsKnown) {
  constexpr size_t kLimit = 500;
  std::string text(kHeader);
  for (int minute = 0; minute < 5; ++minute) {
    text += fmt::format("{},59,::1,::2,40000,22,UDP,,9\n", kStart + 60 * minute);
    for (int port = 0; port < 2000; ++port) {
      text += fmt::format("{},0,::3,::1:{},40000,{},TCP,S,1\n", kStart + 60 * minute, minute, port);
    }
  }
  const auto past = std::make_shared<Past>(Limits{kLimit});
  EXPECT_EQ(read_whole(text, {.past = past}).flows.size(), 1 + 5 * 2000);
  EXPECT_LE(past->size(), kLimit);
}

// Two records for each of 2,000 connections, which are all open at once, and then an ACK scan.
std::string crowd(std::string_view first, std::string_view second) {
  std::string text(kHeader);
  for (const int seconds : {0, 60}) {
    for (int port = 40000; port < 42000; ++port) {
      text += fmt::format("{},59,::1,::2,{},22,{},9\n", kStart + seconds, port,
                          seconds == 0 ? first : second);
    }
  }
  for (int port = 1; port <= 100; ++port) {
    text += fmt::format("{},0,::3,::2,40000,{},TCP,A,1\n", kStart + 120, port);
  }
  return text;
}

TEST(ReaderTest, ForgottenConnectionsDoNotCountAgain) {
  const auto past = std::make_shared<Past>(Limits{500});
  EXPECT_EQ(count_in(read_whole(crowd("TCP,APS", "TCP,AP"), {.past = past})), 2100);
  EXPECT_LE(past->size(), 500);
}

TEST(ReaderTest, ForgottenFlowsWithNoFlagsDoNotCountAgain) {
  std::string text = crowd("UDP,", "UDP,");
  text.insert(kHeader.size(), fmt::format("{},0,::3,::2,40000,80,TCP,S,1\n", kStart - 200));
  const Output out = read_whole(text, {.past = std::make_shared<Past>(Limits{500})});
  const auto is_of_first_round = [](const Flow& it) { return it.seconds == kStart; };
  EXPECT_EQ(std::ranges::count_if(out.flows, is_of_first_round), 2000);
  for (const Flow& flow : out.flows) {
    EXPECT_FALSE(flow.seconds == kStart + 60 && flow.standing == Standing::kCounts);
  }
}

TEST(ReaderTest, BareRowsOfZeekWaitForThoseThatTell) {
  const std::string bare =
      R"({"ts":1,"uid":"C1","id.orig_h":"::1","id.orig_p":9,"id.resp_h":"::2","id.resp_p":445)";
  const Options options;
  Reader reader(options, {});
  Output out;
  reader.read(bare + "}\n", out);
  EXPECT_EQ(reader.settled(), 0);
  reader.read(bare + R"(,"proto":"tcp"})", out);
  ASSERT_EQ(out.flows.size(), 1);
  EXPECT_EQ(out.flows[0].record, 1);
  EXPECT_EQ(reader.tally().others, 1);
  EXPECT_EQ(reader.past(), nullptr);
}

TEST(ReaderTest, RecordsAreTheRowsWhateverBecomesOfThem) {
  const Options options;
  Reader reader(options, {});
  Output out;
  reader.read(
      "# a remark\r\nsrc,dst,port,ts,note\r\n::1,::2,1,7,\"a\r\nb\"\r\n::1,::2\r\nx,::2,1,7,c\r\n",
      out);
  ASSERT_EQ(out.records.size(), 2);
  EXPECT_EQ(out.records[0].text, "::1,::2,1,7,\"a\nb\"");
  EXPECT_EQ(out.records[0].header, "src,dst,port,ts,note");
  EXPECT_EQ(out.records[1].line, 6);
  EXPECT_EQ(out.records[1].header, "");
}

}  // namespace
}  // namespace tidecp::parsers
