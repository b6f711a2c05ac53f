#include "engine/loop/precedence.h"

#include <gtest/gtest.h>

#include <boost/pfr/core.hpp>
#include <vector>

namespace tidecp::engine {
namespace {

// Every situation in which a step's planning can begin.
std::vector<Precedence> all_situations() {
  std::vector<Precedence> all;
  for (unsigned bits = 0; bits < 1U << boost::pfr::tuple_size_v<Precedence>; ++bits) {
    Precedence it;
    boost::pfr::for_each_field(it, [&](bool& field, size_t i) { field = (bits >> i & 1) != 0; });
    if (!it.starts_refresh && (it.refreshing || !it.finishes_refresh)) all.push_back(it);
  }
  return all;
}

TEST(Precedence, WhatWaitsAlwaysWaitsForSomethingThatRuns) {
  for (const Precedence& it : all_situations()) {
    if (it.checkpointing || it.refreshing || it.in_arrears) continue;
    EXPECT_TRUE(!it.behind || it.may_round());
    EXPECT_TRUE(!it.unpublished || it.gate_closed || it.may_publish());
    EXPECT_TRUE(!it.gate_closed || it.behind || it.may_refresh());
    EXPECT_TRUE(it.unpublished || it.may_checkpoint());
  }
}

TEST(Precedence, NothingReadsAllCellsWhileSomeAreMissing) {
  for (const Precedence& it : all_situations()) {
    if (!it.in_arrears) continue;
    EXPECT_FALSE(it.may_checkpoint() || it.may_refresh() || it.may_check_window(false));
  }
  EXPECT_TRUE((Precedence{.unpublished = true, .in_arrears = true}).may_publish());
}

TEST(Precedence, AClosedGateTakesInWhatIsAdmittedAndThenWaitsForOneRefresh) {
  Precedence now{.gate_closed = true, .unpublished = true, .behind = true};
  EXPECT_TRUE(now.may_round());
  EXPECT_FALSE(now.may_refresh() || now.may_publish() || now.may_checkpoint());
  now.behind = false;
  EXPECT_TRUE(now.may_refresh());
  now.refreshing = now.behind = true;
  EXPECT_FALSE(now.may_round() || now.may_refresh());
  now.finishes_refresh = true;
  EXPECT_TRUE(now.may_round());
}

TEST(Precedence, ALongLogHoldsUpALoadButNoRefreshThatAVersionNeeds) {
  Precedence now{.gate_closed = true, .unpublished = true, .backlog = true, .log_too_long = true};
  EXPECT_TRUE(now.may_checkpoint());
  now.checkpointing = true;
  EXPECT_FALSE(now.may_round() || now.may_refresh());
  now.backlog = false;
  EXPECT_TRUE(now.may_refresh());
  now.gate_closed = false;
  EXPECT_FALSE(now.may_round() || now.may_publish());
}

TEST(Precedence, ACalmStreamAfterALoadIsPublishedAsUsual) {
  Precedence now{.backlog = true};
  EXPECT_FALSE(now.may_run_ahead(/*loading=*/true, /*full_admission=*/false));
  EXPECT_TRUE(now.may_run_ahead(true, true));
  now.gate_closed = true;
  EXPECT_TRUE(now.may_run_ahead(true, false));
}

TEST(Precedence, TheWindowMovesOnlyWhenNoOtherRefreshRunsOrIsDue) {
  EXPECT_TRUE(Precedence().may_check_window(false));
  EXPECT_FALSE(Precedence().may_check_window(true));
  EXPECT_FALSE(Precedence{.refreshing = true}.may_check_window(false));
  EXPECT_TRUE((Precedence{.refreshing = true, .finishes_refresh = true}).may_check_window(true));
  EXPECT_FALSE(Precedence{.starts_refresh = true}.may_refresh());
}

}  // namespace
}  // namespace tidecp::engine
