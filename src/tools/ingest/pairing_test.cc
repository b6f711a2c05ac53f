// One-way flows give the same connections however their log grows or is joined.

#include <random>
#include <set>

#include "tools/ingest/testing.h"

namespace tidecp::ingest {
namespace {

using Rows = std::vector<std::string>;
using Cells = std::multiset<std::array<Key, 4>>;

const std::string kHeader = "ts,sa,da,sp,dp,pr\n";

std::string text_of(std::span<const std::string> lines) {
  std::string text;
  for (const std::string& line : lines) text += line;
  return text;
}

// Without the unsure replies, which depend on where a log ends. A lone call between like ports is
// unsure at the top of a log, and is among them.
Cells cells_of(FakeCluster& cluster) {
  const tensor::Entries all = cluster.all();
  Cells cells;
  for (size_t i = 0; i < all.size(); ++i) {
    const Key port = flows::plain_port(all.keys[flows::kPort][i]);
    if (port != all.keys[flows::kPort][i] && port.low != 123) continue;
    cells.insert({all.keys[0][i], all.keys[1][i], port, all.keys[3][i]});
  }
  return cells;
}

// Between like ports, either host may be the caller.
Cells either_way(const Cells& cells) {
  Cells turned;
  for (std::array<Key, 4> cell : cells) {
    if (cell[2].low == 123 && cell[1] < cell[0]) std::swap(cell[0], cell[1]);
    turned.insert(cell);
  }
  return turned;
}

class PairingTest : public IngestTest, public testing::WithParamInterface<int> {
 protected:
  // Half the calls are between like ports, and most are answered. Rows come a little out of order,
  // and some twice.
  Rows random_rows(int calls) {
    const auto pick = [&](uint32_t count) { return random_() % count; };
    std::multimap<uint64_t, std::string> rows;
    const auto add = [&](uint64_t place, uint64_t from, uint64_t to, uint64_t sp, uint64_t dp) {
      ++now_;
      const std::string row = fmt::format("{}.{:03},10.0.0.{},10.0.0.{},{},{},udp\n", now_ / 1000,
                                          now_ % 1000, from, to, sp, dp);
      for (int copies = pick(10) < 3 ? 2 : 1; copies > 0; --copies) {
        rows.emplace(place + pick(40), row);
      }
    };
    for (int call = 0; call < calls; ++call) {
      now_ += pick(2000);
      const uint64_t client = pick(10);
      const uint64_t server = (client + 1 + pick(9)) % 10;
      const uint64_t sp = pick(2) == 0 ? 123 : 40000 + call;
      const uint64_t dp = sp == 123 ? 123 : 1 + pick(900);
      add(call * 10, client, server, sp, dp);
      if (pick(5) > 0) add(call * 10, server, client, dp, sp);
    }
    Rows lines;
    for (const auto& [place, row] : rows) lines.push_back(row);
    return lines;
  }

  // The summary must account for every row. Each log is read by itself.
  void send(FakeCluster& cluster, const std::string& name, const std::string& text) {
    write(name, text);
    cluster.forget_rosters();
    plan_.paths = {folder_ / name};
    const Totals totals = run(cluster);
    ASSERT_EQ(totals.failed_files, 0) << messages_;
    EXPECT_EQ(totals.tally.entries, totals.safe);
    EXPECT_EQ(totals.tally.rows(), std::ranges::count(text, '.') / 7);
  }

  Cells cells_alone(const std::string& text) {
    FakeCluster cluster;
    send(cluster, "alone.csv", text);
    return cells_of(cluster);
  }

  std::mt19937 random_{static_cast<uint32_t>(GetParam())};
  uint64_t now_ = 1'767'225'600'000;
  FakeCluster cluster_;
};

TEST_P(PairingTest, ALogWithRepeatedHeadersGrows) {
  Rows lines = random_rows(60);
  for (size_t i = 0; i < lines.size(); i += 20) lines[i].insert(0, kHeader);
  {
    const std::ofstream writer(folder_ / "a.csv");
    for (size_t tenths = 1; tenths < 10; ++tenths) {
      send(cluster_, "a.csv", text_of(std::span(lines).first(lines.size() * tenths / 10)));
    }
  }
  for (int i = 0; i < 2; ++i) send(cluster_, "a.csv", text_of(lines));
  EXPECT_EQ(cells_of(cluster_), cells_alone(text_of(lines)));
}

TEST_P(PairingTest, ALaterLogBeginsWithOneOfItsLines) {
  const Rows lines = random_rows(40);
  const std::string first = kHeader + text_of(lines);
  const std::string second =
      kHeader + lines[lines.size() - 1 - random_() % 12] + text_of(random_rows(20));
  Cells wanted = cells_alone(first);
  wanted.merge(cells_alone(second));
  for (int i = 0; i < 2; ++i) {
    send(cluster_, "a.csv", first);
    send(cluster_, "b.csv", second);
  }
  EXPECT_EQ(cells_of(cluster_), wanted);
}

// The first part is new, and the second and fourth have lost their headers. A reply at the end of
// the first is turned round if the second has its request.
TEST_P(PairingTest, ThePartsOfAJoinGiveTheEntriesThatTheyGaveAlone) {
  const Rows lines = random_rows(80);
  const size_t size = lines.size() / 4;
  Cells wanted;
  std::string join;
  for (size_t i = 0; i < 4; ++i) {
    const std::string part = text_of(std::span(lines).subspan(i * size, size));
    wanted.merge(cells_alone(kHeader + part));
    if (i > 0) send(cluster_, "part.csv", kHeader + part);
    join += i == 0 || i == 2 ? kHeader + part : part;
  }
  for (int i = 0; i < 2; ++i) send(cluster_, "join.csv", join);
  EXPECT_EQ(either_way(cells_of(cluster_)), either_way(wanted));
}

INSTANTIATE_TEST_SUITE_P(Seeds, PairingTest, testing::Range(0, 30));

}  // namespace
}  // namespace tidecp::ingest
