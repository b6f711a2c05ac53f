#include <gtest/gtest.h>

#include <random>

#include "cluster/ledger/formats/formats.h"
#include "cluster/ledger/lone_ledger.h"
#include "cluster/ledger/whole_coverage.h"

namespace tidecp::ledger {
namespace {

using Items = std::vector<CursorPage::Item>;

class Cursors : public testing::Test, protected LoneLedger {
 protected:
  bool send(const BatchId& id, std::optional<CursorMove> move = std::nullopt) {
    return offer({{id, std::move(move)}}) == 1;
  }
  Items listed(const CursorQuery& query = {}) const { return state.cursors.list(query).items; }
  Coverage latest_coverage() const { return whole_coverage(state, state.latest_version()); }
  void publish_a_while(uint64_t window_start) {
    for (int turn = 0; turn < 8; ++turn) publish(window_start);
  }
};

TEST_F(Cursors, ABatchCountsOnlyIfItContinuesTheCursor) {
  EXPECT_FALSE(send({"p", 0}, {{"b", "a"}}));
  EXPECT_EQ(offer({{{"p", 7}, {{"a"}}}, {{"p", 7}, {{"x"}}}, {{"p", 8}, {{"x"}}}}), 1);
  EXPECT_FALSE(send({"p", 8}, {{"b", "x"}}));
  EXPECT_FALSE(send({"p", 9}, {{"b", "a"}}));
  EXPECT_FALSE(send({"p", 8}));
  EXPECT_TRUE(send({"p", 8}, {{"b", "a"}}));
  EXPECT_FALSE(send({"p", 8}, {{"b", "a"}}));
  EXPECT_EQ(listed(), (Items{{"p", "b", 9}}));
  EXPECT_EQ(state.catalog.stripe(1).repeats, (std::vector<uint32_t>{1, 2}));
  publish();
  EXPECT_EQ(latest_coverage(), (Coverage{{"p", {{7, 8}}}}));
  EXPECT_EQ(state.latest()->batches, 2);
}

TEST_F(Cursors, AProducerWithPlainBatchesGetsNone) {
  EXPECT_TRUE(send({"p", 0}));
  EXPECT_FALSE(send({"p", 1}, {{"a"}}));
}

TEST_F(Cursors, AMarkerClosesTheOldNamesOfItsSensorEvenWithinOneStripe) {
  const std::string log = "s-1-0123456789abcdef";
  EXPECT_EQ(offer({{{log, 0}}, {{"s-1:", 0}, {{"m"}}}, {{log, 1}}, {{log + "-12", 0}}}), 2);
  EXPECT_FALSE(Producers(state).has({log, 1}));
  for (const char* open :
       {"s-0123456789abcdef", "s-1-0123", "s-1", "s-1-0123456789abcdef-x", "7"}) {
    EXPECT_TRUE(send({open, 0})) << open;
  }
}

TEST_F(Cursors, AProducerGoesWithItsLastRowAndNotBefore) {
  send({"log", 0}, {{.cursor = "a", .time = 100, .last_row = 300}});
  send({"log", 1}, {{.cursor = "b", .previous = "a", .last_row = 200}});
  send({"adopted", 0}, {{.cursor = "a", .time = 300}});
  send({"misdated", 0}, {{.cursor = "a", .time = 9999, .last_row = 300}});
  send({"kept", 0}, {{.cursor = "a", .keep = true, .last_row = 100}});
  send({"marker", 0}, {{"a"}});
  send({"plain", 0});
  publish_a_while(300);
  EXPECT_EQ(latest_coverage().size(), 6);
  publish_a_while(301);
  EXPECT_EQ(Producers(state).names("", "", 9),
            (std::vector<std::string>{"kept", "marker", "plain"}));
  EXPECT_EQ(latest_coverage().size(), 3);
  EXPECT_FALSE(send({"log", 2}, {{"c", "b"}}));
  EXPECT_GE(state.cursors.list({}).first_seq, 2);
}

TEST_F(Cursors, AnExpiredBatchIsCoveredUntilItsFirstVersionHasGone) {
  publish(500);
  send({"late", 0}, {{.cursor = "a", .last_row = 100}});
  for (int turn = 0; turn < 5; ++turn) publish(500, 100);
  EXPECT_TRUE(latest_coverage().contains("late"));
}

TEST_F(Cursors, APinnedVersionNamesItsProducersToTheEnd) {
  send({"log", 0}, {{.cursor = "a", .last_row = 100}});
  publish();
  publish(200);
  const Version pinned = publish(200);
  apply(Pin{1h, "desk"});
  publish_a_while(200);
  EXPECT_TRUE(latest_coverage().empty());
  EXPECT_EQ(whole_coverage(state, pinned), (Coverage{{"log", {{0, 0}}}}));
  EXPECT_FALSE(send({"log", 0}, {{"a"}}));
  apply(Unpin{"desk"});
  publish_a_while(200);
  EXPECT_TRUE(listed().empty());
}

TEST_F(Cursors, AFirstBatchThatIsOfferedAgainAfterItsCursorHasGoneDoesNotCount) {
  const CursorMove move{.cursor = "a", .last_row = 100, .taken_after = publish()};
  ASSERT_TRUE(send({"log", 0}, move));
  publish_a_while(200);
  ASSERT_TRUE(listed().empty());
  EXPECT_FALSE(send({"log", 0}, move));
}

TEST_F(Cursors, AVersionThatAResumeSkippedIsNotNamedToAResend) {
  publish();
  send({"p", 0}, {{"a"}});
  apply(Renumber{100});
  const Version after = publish();
  publish();
  EXPECT_EQ(Producers(state).find({"p", 0})->version, after);
}

TEST_F(Cursors, AListingGoesByPrefixTimeAndSerialInPages) {
  for (uint64_t i = 0; i < 30; ++i) {
    send({fmt::format("{}:{:02}", i % 2, 29 - i), 0}, {{.cursor = "a", .time = 10 * i}});
  }
  const auto names = [&](CursorQuery query) {
    std::string all;
    do {
      const CursorPage page =
          state.cursors.list(query, {.cursors_in_page = 2, .cursors_searched = 3});
      for (const CursorPage::Item& item : page.items) all += item.producer + " ";
      query.after = page.next;
    } while (!query.after.empty());
    return all;
  };
  EXPECT_EQ(names({.prefix = "0:1"}), "0:11 0:13 0:15 0:17 0:19 ");
  EXPECT_EQ(names({.prefix = "1:", .from = 30, .to = 110}), "1:26 1:24 1:22 1:20 ");
  const uint64_t serial = state.cursors.list({}).serial;
  send({"1:26", 1}, {{"b", "a"}});
  send({"1:new", 0}, {{.cursor = "a", .time = 50}});
  EXPECT_EQ(names({.prefix = "1:", .from = 30, .to = 110, .since = serial}), "1:new ");
}

TEST_F(Cursors, TheLedgerFollowsWhatIsStored) {
  size_t bytes_after_a_window = 0;
  for (uint64_t hour = 10; hour < 500; ++hour) {
    std::vector<Sent> files;
    files.reserve(100);
    for (int sensor = 0; sensor < 100; ++sensor) {
      files.push_back({{fmt::format("{}:{:x}", sensor, mix(hour)), 0},
                       {{.cursor = "a", .time = hour, .last_row = hour}}});
    }
    ASSERT_EQ(offer(files), files.size());
    publish(hour - 9);
    ASSERT_LE(state.cursors.cursors.size(), 100 * (10 + 6));
    if (hour == 200) bytes_after_a_window = encode_snapshot(state).size();
  }
  EXPECT_LT(encode_snapshot(state).size(), 1.1 * bytes_after_a_window);
}

TEST_F(Cursors, ASnapshotHasThemAsTheyWereWhenItBegan) {
  send({"p", 0}, {{"a"}});
  const std::function<Bytes()> finish = begin_snapshot(state, 0);
  send({"p", 1}, {{"b", "a"}});
  EXPECT_EQ(decode_snapshot(finish()).cursors.list({}).items, (Items{{"p", "a", 1}}));
}

// Logs fall silent, expire and grow again, beside pins, resumes and snapshots.
TEST_F(Cursors, NoVersionsCoverageEverChangesAndNoStoredRowLosesItsCursor) {
  std::mt19937_64 random(1);
  std::map<Version, Coverage> published;
  std::map<std::string, uint64_t> last_rows;
  for (uint64_t now = 10; now < 3000; ++now) {
    const std::string log = std::to_string(random() % 15);
    const std::optional<Cursor> cursor = state.cursors.find(log);
    const BatchId id{log, cursor ? cursor->account.last + 1 : state.cursors.first_seq};
    for (const auto& [version, coverage] : published) ASSERT_FALSE(covers(coverage, id));
    const uint64_t row = now - random() % 8;
    ASSERT_TRUE(send(id, {{std::to_string(now), cursor ? cursor->value : "", 0, false, row}}));
    last_rows[log] = std::max(last_rows[log], row);
    if (random() % 50 == 0) apply(Renumber{100});
    const Version before = state.latest_version();
    const Version version = publish(now - 5, 1 + random() % 4);
    ASSERT_TRUE(covers(published[version] = latest_coverage(), id));
    for (const auto& [name, last] : last_rows) {
      ASSERT_TRUE(last < now - 5 || published[version].contains(name));
    }

    Coverage updated = Producers(state).changes(before, version).value();
    updated.insert(published[before].begin(), published[before].end());
    std::erase_if(updated, [](const auto& producer) { return producer.second.empty(); });
    ASSERT_EQ(updated, published[version]);
    for (const Version retained : std::views::keys(state.versions.retained)) {
      ASSERT_EQ(whole_coverage(state, retained), published[retained]);
    }
    if (random() % 20 == 0) apply(Pin{1h, std::to_string(random() % 2)});
    if (random() % 8 == 0) apply(Unpin{std::to_string(random() % 2)});
    if (random() % 30 == 0) state = decode_snapshot(encode_snapshot(state));
  }
  EXPECT_GT(state.cursors.first_seq, 2000);
}

}  // namespace
}  // namespace tidecp::ledger
