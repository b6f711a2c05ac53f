#include <gtest/gtest.h>

#include "cluster/ledger/lone_ledger.h"

namespace tidecp::ledger {
namespace {

constexpr uint64_t kHour = 3600;

// It stores the hours from 92 on, and models 100 and 101.
class HistoryBookTest : public testing::Test, public LoneLedger {
 protected:
  HistoryBookTest() {
    apply(Retain{2, 10});
    send();
    publish(100 * kHour);
  }

  void send() { offer({{{"p", seq_++}}}); }  // The stripe may have rows of any time.
  BeginFiling begin_filing(uint64_t hour, bool by_traffic = true) {
    const BeginFiling begin{state.work.attempt, state.published_through(), hour * kHour,
                            by_traffic};
    apply(begin);
    return begin;
  }
  void plan_expiry(uint64_t hour) {
    apply(PlanExpiry{state.work.attempt, state.retention.setting(), state.published_through(),
                     hour * kHour});
  }
  uint64_t first_stored() const { return state.latest()->stored_start()->low / kHour; }

  const HistoryBook& book_ = state.history;
  uint64_t seq_ = 0;
};

TEST_F(HistoryBookTest, AVersionHasOnlyItsOwnLateStripes) {
  send();
  EXPECT_TRUE(book_.view_of(*state.latest())->empty());
  const Published before = *state.latest();
  publish(100 * kHour);
  ASSERT_EQ(book_.view_of(*state.latest())->late.size(), 1);
  apply(Repack{{book_.parts.late[0].serial}});
  EXPECT_FALSE(book_.view_of(before));
}

TEST_F(HistoryBookTest, RowsThatAFilingMissesCountOnlyIfItEnds) {
  send();
  const BeginFiling abandoned = begin_filing(101);
  apply(Attempt{{0}});
  apply(EndFiling{abandoned});
  EXPECT_EQ(book_.span->end, 100 * kHour);
  const BeginFiling begun = begin_filing(101);
  send();
  for (int copy = 0; copy < 2; ++copy) apply(EndFiling{begun});
  EXPECT_EQ(book_.parts.within({.first = {0, 100 * kHour}}).late.size(), 2);
}

TEST_F(HistoryBookTest, OnlyTrafficMovesItsStart) {
  apply(EndFiling{begin_filing(101, /*by_traffic=*/false)});
  publish(101 * kHour);
  EXPECT_EQ(first_stored(), 92);
  plan_expiry(94);
  apply(EndFiling{begin_filing(102)});
  publish(102 * kHour);
  EXPECT_EQ(first_stored(), 94);
}

TEST_F(HistoryBookTest, AnExpiryWaitsForAStripeThatMayHaveANewBin) {
  const auto start_after_plan = [&] {
    plan_expiry(95);
    apply(EndHistory{105 * kHour});
    return book_.wanted_start(state) / kHour;
  };
  apply(NoteBins{0, {{92 * kHour, true}, {94 * kHour, true}}});
  send();
  EXPECT_EQ(start_after_plan(), 92);
  publish(100 * kHour);
  send();  // Its acknowledgement waits instead, so no stream of such stripes holds expiry up.
  EXPECT_EQ(start_after_plan(), 95);
  apply(NoteBins{0, {{93 * kHour, true}}});
  EXPECT_TRUE(state.expiry.is_in_doubt(state, 93 * kHour));
  EXPECT_FALSE(state.expiry.is_in_doubt(state, 94 * kHour));
  publish(100 * kHour);
  EXPECT_FALSE(state.expiry.is_in_doubt(state, 93 * kHour));
}

TEST_F(HistoryBookTest, AChangeOfRetentionVoidsWhatWasDecidedBefore) {
  const PlanExpiry plan{state.work.attempt, {2, 10}, state.published_through(), 93 * kHour};
  apply(plan);
  apply(Retain{2, 3});
  apply(plan);
  apply(EndHistory{103 * kHour});
  EXPECT_EQ(book_.wanted_start(state), 92 * kHour);
}

TEST_F(HistoryBookTest, OldLogsWaitAgainWhenRetentionIsSetAgain) {
  apply(NoteBins{1000 * kHour, {{95 * kHour, true}, {1000 * kHour, true}}});
  apply(Retain{});
  apply(Retain{2, 10});
  apply(NoteBins{2000 * kHour});
  EXPECT_EQ(state.arrivals.bins.at(95 * kHour).arrived_at, 2000 * kHour);
  EXPECT_EQ(state.arrivals.bins.at(1000 * kHour).arrived_at, 1000 * kHour);
}

TEST(ArrivalBook, TheUpgradeHasAllBinsCountedAgain) {
  State state;
  state.set_members({{0, "a"}});
  state.roster.members.at(0).protocol = kLevel8;
  state.apply(1, NoteBins{7, {{kHour, true}}});
  state.apply(2, Boot{0, 1});
  ASSERT_EQ(state.roster.protocol(), kLevel9);
  EXPECT_FALSE(state.arrivals.knows(kHour, /*has_traffic=*/true));
  EXPECT_EQ(state.arrivals.bins.at(kHour).arrived_at, 7);
}

TEST_F(HistoryBookTest, ABatchGoesByTheStartThatItWasAdmittedUnder) {
  apply(Retain{2, 20});
  const Version first = publish(100 * kHour);
  EXPECT_EQ(state.dropped_before(first), 92 * kHour);
  EXPECT_EQ(state.dropped_before(first + 1), 82 * kHour);
}

TEST_F(HistoryBookTest, AWindowThatIsShortenedAgainIsNotWidened) {
  apply(Retain{6, 10});
  EXPECT_EQ(book_.widened_start, 96 * kHour);
  apply(Retain{2});
  publish(100 * kHour);
  EXPECT_EQ(book_.widened_start, std::nullopt);
}

TEST_F(HistoryBookTest, AShorterHistoryKeepsItsStartAndWidensTheWindowNoFurther) {
  apply(Retain{4, 5});
  EXPECT_EQ(book_.wanted_start(state), 92 * kHour);
  EXPECT_EQ(book_.widened_start, 98 * kHour);
}

// Release 0.6.0 applies the same log.
TEST_F(HistoryBookTest, BelowLevel7TheSpanOutlastsTheWindow) {
  state.roster.members.at(0).protocol = kLevel6;
  state.history.note_version({state}, std::nullopt);
  EXPECT_TRUE(book_.span);
}

TEST_F(HistoryBookTest, RoomIsKeptForFilingTheLargestSealedPeriod) {
  for (const uint64_t bytes : {3000, 5000, 1000}) {
    state.catalog.checkpoints.emplace_back().checkpoint.files.emplace_back().identity.bytes = bytes;
  }
  EXPECT_EQ(book_.filing_bytes_per_node(state), 5000);
}

TEST_F(HistoryBookTest, AWindowTakesBackOnlyTheHoursThatFitInMemory) {
  for (uint64_t hour = 92; hour < 100; ++hour) {
    const Key bin{0, hour * kHour};
    state.history.parts.packs.push_back({.times = {bin, bin}, .cells = 10'000'000});
  }
  apply(Sizing{.least_room_bytes = 2'000'000'000, .its_share_bytes = 250'000'000});
  apply(Retain{10, 10});
  EXPECT_EQ(book_.widened_start, 97 * kHour);
}

}  // namespace
}  // namespace tidecp::ledger
