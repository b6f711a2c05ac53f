#include "intake/headroom.h"

#include <gtest/gtest.h>

#include <cmath>

namespace tidecp::intake {
namespace {

using Phase = MemorySample::Phase;
constexpr uint64_t kMb = 1'000'000;

// A rise counts a quarter more than it was. The node started with 50 MB, and may use 1,000. A cell
// takes 10 bytes of its share.
class HeadroomTest : public testing::Test {
 protected:
  HeadroomTest() { see(Phase::kRecovering, 50, 0); }

  // Returns the megabytes that are then needed.
  double see(Phase phase, uint64_t resident_mb, uint64_t share_mb, Duration later = 1s) {
    sample_.at += later;
    sample_.phase = phase;
    sample_.resident_bytes = resident_mb * kMb;
    sample_.peak_bytes = std::max(sample_.peak_bytes, sample_.resident_bytes);
    sample_.share_bytes = share_mb * kMb;
    if (!loading_) sample_.published_share_bytes = sample_.share_bytes;
    sample_.cells = sample_.share_bytes / 10;
    headroom_.note(sample_);
    return std::round(static_cast<double>(headroom_.needed_bytes()) / kMb);
  }

  void restart() {
    const Headroom::Lessons lessons = headroom_.lessons();
    std::destroy_at(&headroom_);
    std::construct_at(&headroom_, 1000 * kMb)->recall(lessons);
    see(Phase::kRecovering, 50, 0);
  }

  bool loading_ = false;
  MemorySample sample_;
  Headroom headroom_{1000 * kMb};
};

TEST_F(HeadroomTest, ARefreshIsReservedForInProportionToTheShare) {
  EXPECT_EQ(see(Phase::kRounds, 300, 200), 300);
  EXPECT_EQ(see(Phase::kRefreshing, 400, 200, 60s), 425);
  EXPECT_EQ(see(Phase::kRounds, 300, 200), 425);
  EXPECT_EQ(see(Phase::kRounds, 300, 200, 24h), 425);
  EXPECT_EQ(see(Phase::kRounds, 420, 320), 620);
  EXPECT_EQ(see(Phase::kRounds, 900, 800), 1150);
  EXPECT_TRUE(headroom_.is_full());
  EXPECT_EQ(headroom_.entries(32), 0);
}

TEST_F(HeadroomTest, ALargeNodeAcceptsOnlyWhatTheSmallestOwnerCanTake) {
  see(Phase::kRounds, 50, 0);
  const uint64_t own = headroom_.entries(32);
  const uint64_t own_if_empty = headroom_.entries_if_empty(32);
  const auto beside = [&](uint64_t room_mb, uint64_t share_mb) {
    sample_.least_room_bytes = room_mb * kMb;
    sample_.its_share_bytes = share_mb * kMb;
    see(Phase::kRounds, 50, 0);
    return headroom_.entries(32);
  };
  EXPECT_EQ(beside(950, 500), own);
  EXPECT_NEAR(beside(95, 0), own / 10.0, 1);
  EXPECT_LT(headroom_.entries_if_empty(32), own_if_empty / 10);
  EXPECT_NEAR(beside(95, 38), own / 20.0, 1);
  EXPECT_GT(beside(95, 90), 0);
  EXPECT_FALSE(headroom_.is_full());
}

TEST_F(HeadroomTest, TheRiseOfANodeThatIsBeingFilledIsNotScaledWithoutBound) {
  see(Phase::kRounds, 100, 2);
  see(Phase::kRefreshing, 120, 2);
  EXPECT_EQ(see(Phase::kRounds, 698, 600), 748);
}

TEST_F(HeadroomTest, ANodeThatIsRefilledLeavesTheRiseOfAFullShareToItsPeers) {
  sample_.filled = 0.25;
  see(Phase::kRounds, 200, 150);
  see(Phase::kRefreshing, 400, 150);
  sample_.filled = 1;
  see(Phase::kRounds, 200, 150);
  EXPECT_EQ(see(Phase::kRounds, 650, 600), 900);
}

TEST_F(HeadroomTest, TheBuffersOfALoadAreNotReservedAfterIt) {
  see(Phase::kRounds, 250, 200);
  loading_ = true;
  see(Phase::kRounds, 900, 500, 60s);
  see(Phase::kRefreshing, 980, 500);
  EXPECT_TRUE(headroom_.is_full());
  loading_ = false;
  see(Phase::kRounds, 900, 500);
  EXPECT_EQ(see(Phase::kRounds, 550, 500), 650);
  EXPECT_FALSE(headroom_.is_full());
}

TEST_F(HeadroomTest, WhatReadingCheckpointsTookIsNotReserved) {
  see(Phase::kRecovering, 900, 0);
  EXPECT_EQ(see(Phase::kRounds, 300, 200), 300);
}

TEST_F(HeadroomTest, WhatARecoverysRefreshTookIsReservedAfterwards) {
  sample_.refreshes_to_recover = true;
  see(Phase::kRecovering, 900, 0);
  EXPECT_EQ(see(Phase::kRounds, 600, 200), 975);
  EXPECT_EQ(see(Phase::kRounds, 300, 200), 1050);
  EXPECT_EQ(see(Phase::kRounds, 300, 200, 1h), 1050);
}

TEST_F(HeadroomTest, APeakBetweenTwoSamplesCounts) {
  see(Phase::kRefreshing, 300, 200);
  sample_.peak_bytes = 500 * kMb;
  see(Phase::kRounds, 300, 200);
  EXPECT_EQ(see(Phase::kRounds, 300, 200), 550);
}

TEST_F(HeadroomTest, OnlyNewEntriesMakeItForgetARefresh) {
  see(Phase::kRounds, 300, 200);
  see(Phase::kRefreshing, 400, 200);
  see(Phase::kRounds, 300, 200);
  sample_.entries_applied += sample_.cells;
  EXPECT_EQ(see(Phase::kRounds, 300, 200), 425);
  sample_.entries_applied += sample_.cells;
  EXPECT_EQ(see(Phase::kRounds, 300, 200), 425) << "no other refresh has run";
  see(Phase::kRefreshing, 308, 200);
  EXPECT_EQ(see(Phase::kRounds, 300, 200), 310);
}

TEST_F(HeadroomTest, AYoungTensorsRiseIsNotScaledToAShareThatAFullRefreshHasSeen) {
  see(Phase::kRounds, 100, 50);
  see(Phase::kRefreshing, 450, 50);
  see(Phase::kRounds, 100, 50);
  ++sample_.entries_applied;
  EXPECT_EQ(see(Phase::kRounds, 150, 100), 1025);
  sample_.is_swept = true;
  see(Phase::kRounds, 150, 100);
  EXPECT_TRUE(headroom_.is_full()) << "the refresh ran elsewhere";
  see(Phase::kRefreshing, 550, 100);
  see(Phase::kRounds, 150, 100);
  EXPECT_EQ(see(Phase::kRounds, 150, 100), 650);
  EXPECT_FALSE(headroom_.is_full());
}

TEST_F(HeadroomTest, ANodeThatHasComeNearItsLimitGoesOnScalingIt) {
  see(Phase::kRounds, 950, 50);
  see(Phase::kRounds, 100, 50);
  see(Phase::kRefreshing, 450, 50);
  see(Phase::kRounds, 100, 50);
  ++sample_.entries_applied;
  see(Phase::kRounds, 150, 100);
  see(Phase::kRefreshing, 550, 100);
  sample_.is_swept = true;
  see(Phase::kRounds, 150, 100);
  EXPECT_EQ(see(Phase::kRounds, 150, 100), 1025);
}

TEST_F(HeadroomTest, ABurstOnASmallTensorDoesNotRefuseForEver) {
  see(Phase::kRounds, 100, 1);
  see(Phase::kRefreshing, 999, 1);
  EXPECT_TRUE(headroom_.is_full());
  see(Phase::kRounds, 100, 1);
  EXPECT_FALSE(headroom_.is_full());
}

TEST_F(HeadroomTest, AFailedPeersShareIsReservedUntilItIsTakenOver) {
  sample_.failover = 1.5;
  EXPECT_EQ(see(Phase::kRounds, 650, 600), 950);
  sample_.failover = 1;
  EXPECT_EQ(see(Phase::kRecovering, 650, 600), 950);
  EXPECT_EQ(see(Phase::kRounds, 950, 900), 950);
}

TEST_F(HeadroomTest, ANodeThatHasJustStartedAcceptsLittle) {
  const uint64_t blind = headroom_.entries(32);
  EXPECT_FALSE(headroom_.is_known());
  EXPECT_GT(blind, 0);
  see(Phase::kRounds, 300, 200);
  EXPECT_TRUE(headroom_.is_known());
  EXPECT_GT(headroom_.entries(32), 10 * blind);
}

TEST_F(HeadroomTest, ANodeThatRecoversAcceptsWhatTheRecordedShareLeavesRoomFor) {
  const uint64_t blind = headroom_.entries(32);
  sample_.even_failover = sample_.failover = 1.5;
  sample_.expected_cells = 1'000'000;
  sample_.expected_bytes = 100 * kMb;
  see(Phase::kRecovering, 200, 0, 1h);
  EXPECT_GT(headroom_.entries(32), 10 * blind);
  sample_.expected_bytes = 600 * kMb;
  see(Phase::kRecovering, 200, 0);
  EXPECT_LE(headroom_.entries(32), blind);
}

TEST_F(HeadroomTest, WhatAnEmptyNodeWouldTakeNeverChanges) {
  const uint64_t at_first = headroom_.entries_if_empty(32);
  see(Phase::kRounds, 30, 1);
  EXPECT_EQ(headroom_.entries_if_empty(32), at_first);
  see(Phase::kRounds, 300, 1);
  EXPECT_TRUE(headroom_.has_room_as_if_empty());
  see(Phase::kRounds, 700, 1);
  EXPECT_FALSE(headroom_.has_room_as_if_empty());
}

TEST_F(HeadroomTest, EntriesCostMoreAtAHighRankAndWhereCellsHaveCostMore) {
  see(Phase::kRounds, 300, 200);
  const uint64_t usual = headroom_.entries(32);
  EXPECT_LT(2 * headroom_.entries(128), usual);
  see(Phase::kRounds, 300, 1);
  EXPECT_LT(headroom_.entries(32), 0.6 * usual);
}

TEST_F(HeadroomTest, ASmallShareGrowsInStepsAndALargeOneMayUseAllItsRoom) {
  constexpr double kWithNewLabel = 384;  // At rank 32.
  sample_.failover = 1.5;
  see(Phase::kRounds, 50, 0);
  EXPECT_NEAR(headroom_.entries(32), 0.4 * 950 * kMb / (1.5 * kWithNewLabel), 1);
  see(Phase::kRounds, 450, 400);
  EXPECT_NEAR(headroom_.entries(32), 350 * kMb / (1.5 * kWithNewLabel), 1);
}

TEST_F(HeadroomTest, ALoadReservesForItsRowsAndForARefreshOfAllThatItHasStored) {
  see(Phase::kRounds, 100, 50);
  see(Phase::kRefreshing, 120, 50);
  EXPECT_EQ(see(Phase::kRounds, 100, 50), 125);
  loading_ = true;
  EXPECT_EQ(see(Phase::kRounds, 450, 400), 650);
  sample_.owed_row_bytes = 100 * kMb;
  EXPECT_EQ(see(Phase::kRounds, 450, 400), 900);
}

TEST_F(HeadroomTest, ItKnowsHowFarItsShareCouldGrowAlsoWhileItRecovers) {
  see(Phase::kRounds, 300, 200);
  see(Phase::kRefreshing, 525, 200);
  EXPECT_DOUBLE_EQ(headroom_.most_growth(), 2);
  see(Phase::kRecovering, 900, 200);
  EXPECT_DOUBLE_EQ(headroom_.most_growth(), 2);
  see(Phase::kRecovering, 210, 200);
  EXPECT_GT(headroom_.most_growth(), 2);
}

TEST_F(HeadroomTest, ItDoesNotFlutterAtTheLimit) {
  for (const auto& [resident_mb, full] :
       {std::pair(975, false), {995, true}, {975, true}, {950, false}}) {
    see(Phase::kRounds, resident_mb, 200);
    EXPECT_EQ(headroom_.is_full(), full) << resident_mb;
  }
}

TEST_F(HeadroomTest, ANodeNeedsAsMuchAfterARestart) {
  see(Phase::kRounds, 700, 500);
  see(Phase::kRefreshing, 940, 500);
  EXPECT_EQ(see(Phase::kRounds, 700, 500, 20s), 1000);
  restart();
  EXPECT_EQ(see(Phase::kRounds, 560, 500), 1000);
  EXPECT_TRUE(headroom_.is_full());
}

TEST_F(HeadroomTest, ARestartThatSavesALittleEndsNoRefusal) {
  sample_.cluster_is_full = true;
  restart();
  for (const auto& [resident_mb, full] : {std::pair(960, true), {900, false}, {960, false}}) {
    see(Phase::kRounds, resident_mb, 200);
    EXPECT_EQ(headroom_.is_full(), full) << resident_mb;
  }
}

TEST_F(HeadroomTest, ANodeThatWasFullBeforeItsUpgradeGuessesARiseThatAHigherLimitHolds) {
  sample_.cluster_is_full = sample_.is_upgraded = sample_.is_alone = true;
  restart();
  sample_.is_upgraded = false;
  sample_.unpacked_row_bytes = 300 * kMb;
  EXPECT_EQ(see(Phase::kRounds, 200, 100), 1200);
  EXPECT_TRUE(headroom_.is_full());
}

TEST_F(HeadroomTest, AGuessThatFillsTheLimitIsKeptOverARestartAndNotPutToTheTest) {
  sample_.cluster_is_full = sample_.is_upgraded = sample_.is_alone = true;
  restart();
  sample_.is_upgraded = false;
  sample_.unpacked_row_bytes = 300 * kMb;
  see(Phase::kRounds, 200, 100);
  restart();
  EXPECT_EQ(see(Phase::kRounds, 200, 100), 1200);
  EXPECT_FALSE(headroom_.awaits_refresh());
}

TEST_F(HeadroomTest, AFullRefreshReplacesAGuess) {
  sample_.cluster_is_full = sample_.is_upgraded = true;
  restart();
  sample_.is_upgraded = false;
  sample_.is_swept = true;
  sample_.failover = 2;
  sample_.unpacked_row_bytes = 100 * kMb;
  EXPECT_EQ(see(Phase::kRounds, 200, 100), 1350);
  EXPECT_TRUE(headroom_.awaits_refresh());
  see(Phase::kRefreshing, 400, 100);
  sample_.has_refreshed_in_full = true;
  see(Phase::kRounds, 200, 100);
  EXPECT_EQ(see(Phase::kRounds, 200, 100), 850);
  EXPECT_FALSE(headroom_.is_full() || headroom_.awaits_refresh());
}

TEST_F(HeadroomTest, ALoneNodeThatHadRoomBeforeItsUpgradeKeepsRoomForItsFirstRefresh) {
  sample_.is_upgraded = sample_.is_alone = true;
  restart();
  sample_.unpacked_row_bytes = 100 * kMb;
  EXPECT_EQ(see(Phase::kRounds, 200, 100), 700);
  EXPECT_FALSE(headroom_.is_full());
}

TEST_F(HeadroomTest, TheFirstRefreshAfterAnUpgradeIsPricedByLabelsAtALowRank) {
  sample_.is_upgraded = true;
  restart();
  sample_.labels = 1'000'000;
  sample_.unpacked_row_bytes = 32 * kMb;
  EXPECT_EQ(see(Phase::kRounds, 200, 100), 1600);
  sample_.is_upgraded = false;
  restart();
  EXPECT_EQ(see(Phase::kRounds, 200, 100), 1600);
  EXPECT_TRUE(headroom_.is_full() && headroom_.lacks_room_to_refresh());
  EXPECT_FALSE(headroom_.awaits_refresh());
  sample_.has_refreshed_in_full = true;
  see(Phase::kRounds, 200, 100);
  EXPECT_FALSE(headroom_.is_full() || headroom_.lacks_room_to_refresh());
}

TEST_F(HeadroomTest, DeadLabelsAddNothingToTheFirstRefreshAfterAnUpgrade) {
  sample_.is_upgraded = true;
  restart();
  sample_.labels = 1'000'000;
  sample_.dead_labels = 500'000;
  sample_.unpacked_row_bytes = 32 * kMb;
  EXPECT_EQ(see(Phase::kRounds, 200, 100), 900);
  EXPECT_FALSE(headroom_.lacks_room_to_refresh());
}

TEST_F(HeadroomTest, OneWhosePeersMayHaveEndedARefusalGuessesAndAsksForARefresh) {
  sample_.is_upgraded = true;
  sample_.failover = sample_.even_failover = 1.5;
  restart();
  sample_.unpacked_row_bytes = 120 * kMb;
  see(Phase::kRounds, 200, 100);
  EXPECT_TRUE(headroom_.is_full() && headroom_.awaits_refresh());
}

TEST_F(HeadroomTest, ARiseIsRememberedThoughTheRowsThatCausedItPackSmall) {
  sample_.owed_row_bytes = 200 * kMb;
  see(Phase::kRounds, 100, 10);
  see(Phase::kRefreshing, 700, 10);
  sample_.unpacked_row_bytes = std::exchange(sample_.owed_row_bytes, 0);
  EXPECT_EQ(see(Phase::kRounds, 100, 10), 850);
}

TEST_F(HeadroomTest, ARestartCuresANodeThatHadWastedItsMemory) {
  see(Phase::kRounds, 1000, 10);
  EXPECT_EQ(see(Phase::kRounds, 1000, 10, 20s), 1000);
  restart();
  EXPECT_EQ(see(Phase::kRounds, 60, 10), 80);
}

}  // namespace
}  // namespace tidecp::intake
