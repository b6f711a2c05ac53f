#include "engine/scheduler/pace.h"

#include <gtest/gtest.h>

namespace tidecp::engine {
namespace {

constexpr uint64_t kFull = 1000;

// A tensor of a million nonzeros, whose check takes a second and whose refresh takes ten.
class PaceTest : public testing::Test {
 protected:
  void pass(Duration time) {
    facts_.now += time;
    pace_.observe(facts_);
  }

  // Returns whether the leader was asked for more.
  bool round(uint64_t entries, Duration work = 100ms) {
    facts_.pending += entries;
    facts_.unstored = entries;
    facts_.is_starved = false;
    pass(0s);
    const bool invites = pace_.invitation().has_value();
    facts_.unstored = 0;
    pass(work);
    return invites;
  }

  void starve(Duration time) {
    facts_.is_starved = true;
    pass(0s);
    pass(time);
  }

  void hold(bool is_held, bool awaits_refresh) {
    facts_.is_held = is_held;
    facts_.awaits_refresh = awaits_refresh;
    facts_.is_starved = false;
    pass(0s);
  }

  // Under pressure the same record admits the next batches.
  void publish(uint64_t admitted) {
    facts_.nonzeros += std::exchange(facts_.pending, admitted);
    facts_.unstored = admitted;
    ++facts_.version;
    hold(false, false);
    facts_.pending = 0;
  }

  // Returns for how long the version took full admissions.
  Duration version_under_pressure(uint64_t next = kFull, bool turns_away = false) {
    const Time began = facts_.now;
    while (round(kFull)) {
    }
    const Duration took = facts_.now - began;
    facts_.turns_away = turns_away;
    hold(true, false);
    pass(facts_.opening);
    facts_.turns_away = false;
    publish(next);
    return took;
  }

  Pace pace_{8};
  Pace::Facts facts_{.now = Time() + 1h,
                     .version = 2,
                     .nonzeros = 1'000'000,
                     .full_admission = kFull,
                     .gate_entries = 100,
                     .opening = 1s,
                     .refresh = 10s};
};

TEST_F(PaceTest, AVersionThatLeavesNothingWaitingAsksForNoMore) {
  EXPECT_FALSE(round(kFull / 2));
  publish(0);
  EXPECT_FALSE(pace_.is_backlogged());
}

TEST_F(PaceTest, UnderPressureRoundsGetMostOfTheTimeWhateverOpeningTheGateCosts) {
  for (const Duration opening : {200ms, 1000ms, 5000ms}) {
    facts_.opening = opening;
    EXPECT_NEAR(to_seconds(version_under_pressure()), 3 * to_seconds(opening), 0.15);
  }
}

TEST_F(PaceTest, TheBatchesThatWaitedOutALongHoldShareOneVersion) {
  round(10);
  hold(true, true);
  pass(2s);
  publish(kFull);
  facts_.opening = 10ms;
  EXPECT_NEAR(to_seconds(version_under_pressure()), 6, 0.15);
  EXPECT_LT(version_under_pressure(), 200ms);
}

TEST_F(PaceTest, ABacklogOfMinutesIsALoadWhoseVersionsStillCome) {
  starve(1h);
  const Time began = facts_.now;
  while (facts_.now < began + 100s) EXPECT_LT(version_under_pressure(), 4s);
  EXPECT_FALSE(pace_.is_load());
  while (!pace_.is_load()) version_under_pressure();
  const Duration took = version_under_pressure();
  EXPECT_GT(took, 8 * facts_.refresh);
  EXPECT_LT(took, 3 * (facts_.now - took - began));
}

TEST_F(PaceTest, ABacklogThatDwarfsTheTensorIsALoadAtOnce) {
  facts_.nonzeros = kFull;
  for (int i = 0; i < 8; ++i) round(kFull);
  EXPECT_TRUE(pace_.puts_off_model());
  facts_.outgrew_window = true;
  pass(0s);
  EXPECT_FALSE(pace_.puts_off_model());
}

TEST_F(PaceTest, ALoadLastsOnlyWhileTheRoundsWorkTwiceAsLongAsTheyWait) {
  facts_.nonzeros = 0;
  for (int i = 0; i < 600; ++i) {
    round(kFull, 70ms);
    starve(30ms);
    ASSERT_TRUE(pace_.is_load());
  }
  const Time eased_at = facts_.now;
  while (pace_.is_load()) {
    round(kFull, 50ms);
    starve(50ms);
    ASSERT_LT(facts_.now, eased_at + 2 * facts_.refresh);
  }
}

TEST_F(PaceTest, RoundsThatWaitForAJobDoNotKeepALoadUp) {
  facts_.nonzeros = 0;
  for (int i = 0; i < 2000; ++i) round(kFull);
  const Time eased_at = facts_.now;
  for (int i = 0; pace_.is_load(); ++i) {
    round(kFull, i % 40 == 0 ? 5s : 100ms);
    starve(150ms);
    ASSERT_LT(facts_.now, eased_at + 4 * facts_.refresh);
  }
}

// Rounds have fixed costs, so any feed can keep them busy.
TEST_F(PaceTest, ALoadEndsOnceItsAdmissionsHaveShrunk) {
  facts_.nonzeros = 0;
  for (int i = 0; i < 600; ++i) round(kFull);
  const Time eased_at = facts_.now;
  while (pace_.is_load()) {
    round(kFull / 2);
    ASSERT_LT(facts_.now, eased_at + 2 * facts_.refresh);
  }
  EXPECT_FALSE(round(kFull));
  EXPECT_FALSE(pace_.puts_off_model()) << "this version has had its turn";
}

TEST_F(PaceTest, ALoadThatOutrunsAnyFeedLastsThoughItsRoundsAreUnevenAndWait) {
  facts_.nonzeros = 0;
  facts_.workers = 1000;
  facts_.full_admission = 250'000'000;
  round(80'000'000, 1s);
  for (int i = 0; i < 200; ++i) {
    round(20'000'000, 1s);
    starve(900ms);
    ASSERT_TRUE(pace_.is_load());
  }
  const Time eased_at = facts_.now;
  while (pace_.is_load()) {
    round(5'000'000, 1s);
    ASSERT_LT(facts_.now, eased_at + 3 * facts_.refresh);
  }
}

TEST_F(PaceTest, ALoadEndsSoonAfterItsLastBatch) {
  facts_.nonzeros = 0;
  round(kFull);
  starve(900ms);
  EXPECT_TRUE(pace_.puts_off_model());
  pass(100ms);
  EXPECT_FALSE(pace_.puts_off_model());
}

TEST_F(PaceTest, ALoadOutlastsTheAbsenceOfSendersThatWereTurnedAway) {
  facts_.nonzeros = 0;
  facts_.opening = 10s;
  version_under_pressure(1, /*turns_away=*/true);
  EXPECT_TRUE(round(1));
  starve(3s);
  EXPECT_TRUE(pace_.puts_off_model());
  pass(3s);
  EXPECT_FALSE(pace_.puts_off_model());
}

TEST_F(PaceTest, ALoadGoesOnInTheNextAttemptForAsLongAsItWouldHave) {
  while (!pace_.is_load()) version_under_pressure();
  for (int i = 0; i < 100; ++i) round(kFull);
  Pace next(8, pace_.memory());
  const auto in_next_attempt = [&] {
    Pace::Facts facts = facts_;
    facts.now += 1h;  // Another root has another clock.
    next.observe(facts);
    return next.puts_off_model();
  };
  for (int i = 0; pace_.puts_off_model(); ++i, round(kFull)) ASSERT_TRUE(in_next_attempt()) << i;
  EXPECT_FALSE(in_next_attempt());
  EXPECT_TRUE(next.is_load());
}

TEST_F(PaceTest, ALoadThatOnlyPausedGoesOnAndIsThenGivenLongerPauses) {
  facts_.nonzeros = 0;
  round(kFull);
  starve(1s);
  hold(true, true);
  pass(1s);
  ASSERT_FALSE(pace_.puts_off_model());
  EXPECT_NEAR(pace_.invitation().value_or(Pace::Invitation()).least_entries, kFull / 4.4, 1);
  round(kFull);
  hold(false, true);
  starve(3s);
  EXPECT_TRUE(pace_.puts_off_model());
  pass(1s);
  EXPECT_FALSE(pace_.puts_off_model());
}

TEST_F(PaceTest, ALoadNeedNotFillTheRoundsOfALargeCluster) {
  facts_.workers = 1000;
  facts_.full_admission = 1000 * kFull;
  facts_.nonzeros = kFull;
  for (int i = 0; i < 8; ++i) round(kFull);
  EXPECT_TRUE(pace_.puts_off_model());
}

TEST_F(PaceTest, VersionsThatKeepRefusingBatchesGiveWayToALoad) {
  for (int version = 0; version < 5; ++version) {
    round(10);
    hold(true, true);
    facts_.turns_away = true;
    pass(0s);
    pass(facts_.refresh);
    facts_.turns_away = false;
    ++facts_.refreshes;
    publish(0);
  }
  round(10);
  EXPECT_TRUE(pace_.puts_off_model());
}

TEST_F(PaceTest, ALoadIsInvitedPastTheRefreshOfATensorThatItWouldDwarf) {
  facts_.nonzeros = 10;
  round(10);
  hold(true, true);
  EXPECT_EQ(pace_.invitation().value_or(Pace::Invitation()).least_entries, 160);
  round(160);
  EXPECT_TRUE(pace_.puts_off_model());
}

TEST_F(PaceTest, ACalmStreamAfterALoadIsPublishedAsUsual) {
  facts_.nonzeros = 0;
  version_under_pressure(kFull / 10);
  ASSERT_TRUE(pace_.is_load());
  EXPECT_FALSE(round(kFull / 10));
  EXPECT_FALSE(pace_.puts_off_model());
}

TEST_F(PaceTest, AFeedThatFollowsALoadsVersionAtOnceKeepsItsModel) {
  facts_.nonzeros = 0;
  facts_.opening = 10s;
  version_under_pressure(0);
  ASSERT_TRUE(pace_.is_load());
  for (int version = 0; version < 60; ++version) {
    round(kFull / 2);
    ASSERT_FALSE(pace_.puts_off_model()) << version;
    publish(0);
    starve(700ms);
  }
  EXPECT_FALSE(pace_.is_load());
}

TEST_F(PaceTest, TheFeedGoesOnBesideTwoRefreshesAndThenAVersionMustCome) {
  round(10);
  hold(true, true);
  EXPECT_FALSE(pace_.most_pending());
  pass(1s);
  while (pace_.most_pending() >= facts_.pending + kFull) round(kFull, 0s);
  EXPECT_EQ(facts_.pending, 10 + kFull) << "large batches wait longer";
  pass(2s);
  for (int i = 0; i < 100; ++i) round(kFull, 10ms);
  ++facts_.refreshes;
  hold(true, true);
  pass(4s);
  EXPECT_EQ(pace_.most_pending(), facts_.pending + facts_.gate_entries / 2);
  pass(1s);
  while (pace_.most_pending() >= facts_.pending + kFull) round(kFull, 10ms);
  EXPECT_NEAR(facts_.pending, 0.5 * facts_.nonzeros, kFull);
  for (const uint64_t allowed : {facts_.gate_entries / 2, uint64_t{0}}) {
    ++facts_.refreshes;
    hold(true, true);
    pass(5s);
    EXPECT_EQ(pace_.most_pending(), facts_.pending + allowed);
    round(allowed);
  }
}

TEST_F(PaceTest, AFeedThatOutgrewOneRefreshIsNotAdmittedBesideTheNext) {
  round(10);
  hold(true, true);
  pass(3s);
  for (int i = 0; i < 300; ++i) round(kFull, 10ms);
  ++facts_.refreshes;
  hold(true, true);
  pass(5s);
  EXPECT_EQ(pace_.most_pending(), facts_.pending + facts_.gate_entries / 2);
}

TEST_F(PaceTest, ALoadGoesOnAfterAPauseThoughItsLastRefreshWasOfFewCells) {
  facts_.nonzeros = 10;
  facts_.refresh = 1s;
  for (int i = 0; i < 150; ++i) round(kFull);
  starve(1s);
  hold(true, true);
  pass(3s);
  for (int i = 0; i < 15; ++i) round(kFull);
  EXPECT_TRUE(pace_.puts_off_model());
}

TEST_F(PaceTest, AGapThatIsNoPauseDoesNotEaseALoad) {
  facts_.nonzeros = 10;
  facts_.refresh = 1s;
  for (int i = 0; i < 250; ++i) {
    round(kFull);
    if (i % 70 == 69) starve(900ms);
    ASSERT_TRUE(pace_.puts_off_model()) << i;
  }
}

TEST_F(PaceTest, BatchesWaitOutACheckUnlessItIsLong) {
  round(10);
  hold(true, false);
  pass(2s);
  EXPECT_FALSE(pace_.most_pending());
  pass(1s);
  EXPECT_EQ(pace_.most_pending(), 10 + 4 * kFull);
}

TEST_F(PaceTest, AFeedThatVoidedItsRefreshesGetsOneForEachVersionUntilItNeedsNone) {
  const auto refreshes_for_a_version = [&] {
    round(10);
    for (int refreshes = 1;; ++refreshes) {
      const uint64_t before = facts_.pending;
      hold(true, true);
      pass(facts_.refresh);
      if (pace_.most_pending() >= facts_.pending + 2 * kFull) round(2 * kFull);
      ++facts_.refreshes;
      hold(false, false);
      if (facts_.pending > before) continue;
      publish(0);
      starve(10min);
      return refreshes;
    }
  };
  EXPECT_EQ(refreshes_for_a_version(), 3);
  EXPECT_EQ(refreshes_for_a_version(), 1);
  EXPECT_EQ(refreshes_for_a_version(), 1);
  round(10);
  publish(0);
  EXPECT_EQ(refreshes_for_a_version(), 3);
}

// The sizes of 48 machines, which take 40M entries a second.
class LargePaceTest : public PaceTest {
 protected:
  static constexpr uint64_t kRound = 40'000'000;

  LargePaceTest() {
    facts_.workers = 48;
    facts_.full_admission = 48'000'000;
    facts_.gate_entries = 4'000'000;
    facts_.refresh = 100s;
  }

  void load_for(Duration span) {
    for (const Time end = facts_.now + span; facts_.now < end;) round(kRound, 1s);
  }

  // Returns how long the version took batches.
  Duration version_of_a_load() {
    const Time began = facts_.now;
    while (round(kRound, 1s)) {
    }
    const Duration took = facts_.now - began;
    hold(true, true);
    pass(facts_.refresh);
    room_ = pace_.most_pending().value_or(UINT64_MAX) - facts_.pending;
    ++facts_.refreshes;
    publish(0);
    return took;
  }

  void begin_a_long_version() {
    for (int version = 0; version < 2; ++version) version_of_a_load();
    load_for(100s);
  }

  uint64_t room_ = 0;  // Beside the last refresh.
};

TEST_F(LargePaceTest, NothingThatCouldCloseTheGateJoinsALoadsRefresh) {
  for (int version = 0; version < 3; ++version) {
    version_of_a_load();
    EXPECT_LT(room_, facts_.gate_entries);
  }
}

TEST_F(LargePaceTest, ALoadsVersionsComeAsSeldomAsIsPromisedHoweverQuickItsRefreshesAre) {
  facts_.refresh = 2s;
  const Time began = facts_.now;
  version_of_a_load();
  for (int version = 0; version < 3; ++version) {
    const double age = to_seconds(facts_.now - began);
    EXPECT_NEAR(to_seconds(version_of_a_load()), 3 * age, 2);
  }
}

TEST_F(LargePaceTest, NoVersionFallsLateInALoadThatFillsTheWindow) {
  for (const uint64_t window : {20'000'000'000, 30'000'000'000, 45'000'000'000, 70'000'000'000}) {
    Pace pace(8);
    Pace::Facts facts = facts_;
    facts.refresh = 10s;
    for (uint64_t sent = kRound; sent < window; sent += kRound) {
      facts.now += 1s;
      facts.pending += facts.unstored = kRound;
      facts.growth_to_window = 1.0 * window / sent;
      pace.observe(facts);
      if (pace.puts_off_model()) continue;
      EXPECT_LT(sent, 0.45 * window);
      facts.nonzeros += std::exchange(facts.pending, 0);
      ++facts.version;
    }
  }
}

TEST_F(LargePaceTest, BatchesThatCameDuringALongStepShowThatALoadGoesOn) {
  begin_a_long_version();
  starve(0s);
  facts_.now += 20s;
  EXPECT_TRUE(round(kRound));
  EXPECT_TRUE(pace_.puts_off_model());
}

TEST_F(LargePaceTest, ALoadGoesOnAfterAPauseHoweverMuchItHasBrought) {
  begin_a_long_version();
  starve(11s);
  hold(true, true);
  pass(20s);
  ASSERT_FALSE(pace_.puts_off_model());
  load_for(5s);
  EXPECT_TRUE(pace_.puts_off_model());
}

TEST_F(LargePaceTest, ALoadGoesOnAfterALull) {
  begin_a_long_version();
  while (pace_.puts_off_model()) {
    round(1'000'000);
    starve(900ms);
  }
  hold(true, true);
  load_for(2s);
  EXPECT_TRUE(pace_.puts_off_model());
}

TEST_F(LargePaceTest, AFeedGoesOnBesideALoadsLastRefreshAndIsNoLoadAfterIt) {
  constexpr uint64_t kFeed = 5'000'000;
  begin_a_long_version();
  starve(11s);
  hold(true, true);
  pass(3s);
  for (int second = 0; second < 200; ++second) {
    ASSERT_GE(pace_.most_pending(), facts_.pending + kFeed);
    round(kFeed, 1s);
    ASSERT_FALSE(pace_.puts_off_model());
  }
  ++facts_.refreshes;
  for (int version = 0; version < 300; ++version) {
    publish(0);
    round(version == 0 ? 4 * kFeed : kFeed, 1s);
    ASSERT_FALSE(pace_.is_load());
  }
}

TEST_F(PaceTest, AdmissionsBesideARefreshDoNotOutrunTheRounds) {
  round(10);
  hold(true, true);
  pass(3s);
  EXPECT_EQ(pace_.most_pending(), 10 + 4 * kFull);
}

}  // namespace
}  // namespace tidecp::engine
