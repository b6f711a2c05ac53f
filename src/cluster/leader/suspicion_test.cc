#include "cluster/leader/suspicion.h"

#include <gtest/gtest.h>

namespace tidecp::leader {
namespace {

class SuspicionTest : public testing::Test {
 protected:
  void accuse(std::vector<std::pair<NodeId, NodeId>> accusations) {
    suspicion_.weigh_accusations(accusations, now_ += 4s);
  }

  std::vector<NodeId> barred() const {
    std::vector<NodeId> nodes = workers_;
    std::erase_if(nodes, [&](NodeId node) { return suspicion_.barred_until(node) <= now_; });
    return nodes;
  }

  // Each second, `work(node, report)` adds to what that node reports.
  void pass(int seconds, bool stalled, absl::FunctionRef<void(NodeId, Report&)> work) {
    for (int second = 0; second < seconds; ++second) {
      for (const NodeId node : workers_) work(node, reports_[node]);
      now_ += 1s;
      awaited_ = stalled ? awaited_ + 1s : 0s;
      suspicion_.watch_pace(reports_, workers_, 0, awaited_, now_);
      suspicion_.watch_stall(reports_, workers_, [this] { return tiles_; }, stalled, now_);
    }
  }

  void expect_only_node_1_is_slow(absl::FunctionRef<void(NodeId, Report&)> work) {
    pass(18, false, work);
    EXPECT_TRUE(barred().empty());
    pass(10, false, work);
    EXPECT_EQ(barred(), std::vector<NodeId>{1});
  }

  const std::vector<NodeId> workers_ = {0, 1, 2, 3, 4};
  TileCounts tiles_ = {{0, 16}, {1, 16}, {2, 16}, {3, 16}, {4, 16}};
  Reports reports_;
  Duration rebuilding_{};
  Duration awaited_{};
  Suspicion suspicion_{[this](NodeId) { return rebuilding_; }};
  Time now_{1h};
};

TEST_F(SuspicionTest, OneBadLinkMustBreakTwoAttempts) {
  accuse({{1, 2}, {2, 1}});
  EXPECT_TRUE(barred().empty());
  accuse({{1, 2}, {2, 1}});
  EXPECT_EQ(barred().size(), 1);
}

TEST_F(SuspicionTest, TheNodeThatBadLinksShareIsBarred) {
  accuse({{3, 1}, {3, 2}, {3, 4}});
  EXPECT_EQ(barred(), std::vector<NodeId>{3});
}

TEST_F(SuspicionTest, IfABarredNodeIsNeededTheOtherEndOfItsLinkGoes) {
  for (int i = 0; i < 3; ++i) accuse({{1, 2}, {2, 1}});
  EXPECT_EQ(barred(), (std::vector<NodeId>{1, 2}));
}

TEST_F(SuspicionTest, BlameFades) {
  accuse({{1, 2}, {2, 1}});
  now_ += 2min;
  accuse({{1, 2}, {2, 1}});
  EXPECT_TRUE(barred().empty());
}

TEST_F(SuspicionTest, ARepeatOffenderIsBarredAtOnceAndForLonger) {
  accuse({{0, 2}, {1, 2}});
  const Duration first = suspicion_.barred_until(2) - now_;
  now_ += first;
  accuse({{2, 0}});
  EXPECT_EQ(suspicion_.barred_until(2) - now_, 2 * first);
}

// The length of a node's second bar, over that of its first. Another leader has taken over
// `change_after` the first began, and knows only what the node reports.
double growth_of_bar_under_new_leader(Duration change_after, Duration next_after = 1min) {
  const auto no_time = [](NodeId) { return Duration(); };
  const Time began{1h};
  Suspicion old_leader(no_time);
  const Duration first = old_leader.bar(2, "is faulty", began);
  OwnBars told;
  told.note(old_leader.compare_bars(2, {}, began).value_or(Bar()), began);
  Suspicion new_leader(no_time);
  for (const Time now : {began + change_after, began + next_after}) {
    new_leader.compare_bars(2, told.report(now), now);
  }
  return to_seconds(new_leader.bar(2, "is faulty", began + next_after)) / to_seconds(first);
}

TEST_F(SuspicionTest, ABarDoublesThoughTheLeaderChangedDuringTheLast) {
  EXPECT_EQ(growth_of_bar_under_new_leader(5s), 2);
}

// journal/bugs/new_leader_forgets_the_doubling.md
TEST_F(SuspicionTest, ABarDoublesThoughTheLeaderChangedAfterTheLast) {
  EXPECT_EQ(growth_of_bar_under_new_leader(30s), 2);
  EXPECT_EQ(growth_of_bar_under_new_leader(9min, 10min), 2);
  EXPECT_EQ(growth_of_bar_under_new_leader(9min, 11min), 1);
}

TEST_F(SuspicionTest, ALoadIsHeldUpOnlyWhileMostWorkersGetLittleDone) {
  pass(600, true, [](NodeId node, Report& report) {
    report.team_work_time += node == 1 ? 700ms : 200ms;
    report.busy_time += node == 1 ? 600ms : 100ms;
  });
  EXPECT_TRUE(barred().empty());
  EXPECT_LT(suspicion_.held_up(awaited_, now_), 5s);
  pass(30, true, [](NodeId, Report& report) { report.team_work_time += 10ms; });
  EXPECT_GT(suspicion_.held_up(awaited_, now_), 20s);
}

TEST_F(SuspicionTest, ANodeThatIsThreeTimesSlowerMayEndALoadsRefreshAlone) {
  rebuilding_ = 10s;
  pass(300, true,
       [](NodeId node, Report& report) { report.team_work_time += node == 1 ? 900ms : 300ms; });
  pass(40, true, [](NodeId node, Report& report) { report.team_work_time += node == 1 ? 1s : 0s; });
  EXPECT_TRUE(barred().empty());
}

TEST_F(SuspicionTest, ANodeThatMakesRoundsLongIsBarredUnlessItHasMoreEntries) {
  expect_only_node_1_is_slow([](NodeId node, Report& report) {
    report.busy_time += node < 2 ? 900ms : 10ms;
    report.entries_applied += node == 0 ? 5000 : 100;
  });
}

TEST_F(SuspicionTest, ANodeThatIsBrieflySlowIsNotBarred) {
  for (int time = 1; time <= 3; ++time) {
    pass(10, false, [](NodeId, Report& report) { report.busy_time += 10ms; });
    pass(15, false,
         [](NodeId node, Report& report) { report.busy_time += node == 1 ? 900ms : 10ms; });
    EXPECT_TRUE(barred().empty());
  }
}

TEST_F(SuspicionTest, AWriterThatRoutesForManyIsNotSlow) {
  expect_only_node_1_is_slow([](NodeId node, Report& report) {
    report.busy_time += node < 2 ? 900ms : 10ms;
    report.entries_applied += 100;
    report.entries_routed += node == 0 ? 3000 : node == 1 ? 500 : 0;
  });
}

TEST_F(SuspicionTest, ANodeThatWorksAloneIsBarredOnlyIfPublishingStalls) {
  const auto work = [](NodeId node, Report& report) {
    report.team_work_time += node == 4 ? 900ms : 10ms;
  };
  pass(20, false, work);
  EXPECT_TRUE(barred().empty());
  pass(20, true, work);
  EXPECT_EQ(barred(), std::vector<NodeId>{4});
}

TEST_F(SuspicionTest, ALeaderThatIsElectedInAStallBarsItsCauseToo) {
  suspicion_.watch_stall({}, workers_, [this] { return tiles_; }, true, now_);
  pass(20, true,
       [](NodeId node, Report& report) { report.team_work_time += node == 4 ? 900ms : 10ms; });
  EXPECT_EQ(barred(), std::vector<NodeId>{4});
}

TEST_F(SuspicionTest, ANodeThatReturnsAsSlowAsBeforeIsSoonBarredAgain) {
  const auto work = [](NodeId node, Report& report) {
    report.team_work_time += node == 4 ? 900ms : 10ms;
  };
  pass(4, true, work);
  EXPECT_TRUE(barred().empty());
  pass(10, true, work);
  pass(20, false, work);
  EXPECT_TRUE(barred().empty());
  pass(4, true, work);
  EXPECT_EQ(barred(), std::vector<NodeId>{4});
}

TEST_F(SuspicionTest, ALongRecoveryOnSeveralNodesBarsNobody) {
  pass(60, true, [](NodeId node, Report& report) { report.team_work_time += node < 3 ? 1s : 0s; });
  EXPECT_TRUE(barred().empty());
}

TEST_F(SuspicionTest, NodesWithFewOrNoTilesMakeNoOtherLookSlow) {
  for (const TileCounts& tiles : {TileCounts{{0, 40}, {1, 40}}, TileCounts{{0, 80}},
                                  TileCounts{{0, 72}, {1, 2}, {2, 2}, {3, 2}, {4, 2}}}) {
    tiles_ = tiles;
    pass(60, true, [this](NodeId node, Report& report) {
      if (tiles_.contains(node)) report.team_work_time += 12ms * static_cast<int>(tiles_.at(node));
    });
    EXPECT_TRUE(barred().empty());
    pass(1, false, [](NodeId, Report&) {});
  }
}

TEST_F(SuspicionTest, ANodeThatStallsTheOthersIsBarredThoughSomeHaveNoTiles) {
  tiles_ = {{0, 40}, {1, 40}};
  for (const NodeId slow : {1, 4}) {
    pass(26, true, [=](NodeId node, Report& report) {
      report.team_work_time += node == slow ? 900ms : 10ms;
    });
    EXPECT_EQ(barred(), std::vector<NodeId>{slow});
    pass(700, false, [](NodeId, Report&) {});
  }
}

TEST_F(SuspicionTest, TheLastToEndALongRecoveryIsAwaitedUntilItHasCostAsMuchAgain) {
  pass(110, true, [](NodeId, Report& report) { report.team_work_time += 900ms; });
  const auto straggle = [](NodeId node, Report& report) {
    report.recovering = true;
    report.team_work_time += node == 4 ? 900ms : 0ms;
  };
  pass(100, true, straggle);
  EXPECT_TRUE(barred().empty());
  pass(24, true, straggle);
  EXPECT_EQ(barred(), std::vector<NodeId>{4});
}

TEST_F(SuspicionTest, ANodeThatStallsTheOthersStaysUntilRebuildingItsTilesIsCheaper) {
  rebuilding_ = 60s;
  const auto work = [](NodeId node, Report& report) {
    report.team_work_time += node == 4 ? 900ms : 10ms;
  };
  pass(50, true, work);
  EXPECT_TRUE(barred().empty());
  pass(1, false, work);
  pass(80, true, work);
  EXPECT_EQ(barred(), std::vector<NodeId>{4});
}

TEST_F(SuspicionTest, ALargeNodeThatIsOftenBrieflySlowKeepsItsTiles) {
  rebuilding_ = 60s;
  const auto slow = [](NodeId node, Report& report) {
    report.busy_time += node == 1 ? 900ms : 10ms;
  };
  for (int time = 0; time < 5; ++time) {
    pass(10, false, [](NodeId, Report& report) { report.busy_time += 10ms; });
    pass(40, false, slow);
    EXPECT_TRUE(barred().empty());
  }
  pass(32, false, slow);
  EXPECT_EQ(barred(), std::vector<NodeId>{1});
}

TEST_F(SuspicionTest, LossCountsOnlyIfItIsHeavyAtSomeWorkerAndRareElsewhere) {
  const auto lossy = [this](std::vector<int> losses, const std::vector<NodeId>& workers) {
    for (const NodeId node : workers_) reports_[node].loss = losses[node];
    return find_lossy(reports_, fragments::NodeSet(workers_), workers).list();
  };
  EXPECT_EQ(lossy({0, 0, 0, 3, 4}, workers_), std::vector<NodeId>{});
  EXPECT_EQ(lossy({0, 0, 0, 3, 4}, {0, 1, 2, 3}), std::vector<NodeId>{4});
  EXPECT_EQ(lossy({0, 0, 0, 3, 5}, workers_), (std::vector<NodeId>{3, 4}));
  EXPECT_EQ(lossy({2, 3, 4, 6, 9}, workers_), std::vector<NodeId>{});
}

}  // namespace
}  // namespace tidecp::leader
