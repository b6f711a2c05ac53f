#include "engine/scheduler/precedence.h"

#include <gtest/gtest.h>

namespace tidecp::engine {
namespace {

using Gate = Precedence::Gate;
using Cells = Precedence::Cells;
using Refresh = Precedence::Refresh;

constexpr Gate kGates[] = {Gate::kPublished, Gate::kOpen, Gate::kClosed, Gate::kLoading};

TEST(Precedence, WhatWaitsAlwaysWaitsForSomethingThatRuns) {
  for (const Gate gate : kGates) {
    const Precedence it(gate, Cells::kWhole, Refresh::kNone);
    EXPECT_TRUE(it.may_round());
    EXPECT_TRUE(gate != Gate::kOpen || it.may_publish());
    EXPECT_TRUE(it.may_refresh(/*lacks_stripes=*/false));
    EXPECT_TRUE(gate != Gate::kPublished || it.may_checkpoint());
  }
}

TEST(Precedence, NothingReadsAllCellsWhileSomeAreMissing) {
  for (const Gate gate : kGates) {
    for (const Refresh refresh : {Refresh::kNone, Refresh::kRunning, Refresh::kFinishing}) {
      const Precedence it(gate, Cells::kRemote, refresh);
      EXPECT_FALSE(it.may_checkpoint() || it.may_refresh(false) || it.may_check_window(false));
    }
  }
  EXPECT_TRUE(Precedence(Gate::kOpen, Cells::kRemote, Refresh::kNone).may_publish());
}

TEST(Precedence, AClosedGateTakesInWhatIsAdmittedAndThenWaitsForOneRefresh) {
  Precedence now(Gate::kClosed, Cells::kWhole, Refresh::kNone);
  EXPECT_TRUE(now.may_round());
  EXPECT_FALSE(now.may_refresh(/*lacks_stripes=*/true) || now.may_publish() ||
               now.may_checkpoint());
  EXPECT_TRUE(now.may_refresh(false));
  now.start_refresh();
  EXPECT_FALSE(now.may_refresh(false));
  now = {Gate::kClosed, Cells::kWhole, Refresh::kRunning};
  EXPECT_FALSE(now.may_refresh(false) || now.may_publish());
  EXPECT_TRUE(now.may_round());
  now.finish_refresh();
  EXPECT_TRUE(now.may_round());
}

TEST(Precedence, ALongLogHoldsUpALoadButNoRefreshThatAVersionNeeds) {
  Precedence now(Gate::kLoading, Cells::kWhole, Refresh::kNone);
  EXPECT_TRUE(now.may_checkpoint());
  now.start_save();
  EXPECT_TRUE(now.may_round());
  now.note_long_log();
  EXPECT_FALSE(now.may_round() || now.may_refresh(false));
  EXPECT_TRUE(Precedence(Gate::kClosed, Cells::kOverflowing, Refresh::kNone).may_refresh(false));
  now = {Gate::kOpen, Cells::kOverflowing, Refresh::kNone};
  EXPECT_FALSE(now.may_round() || now.may_publish());
}

TEST(Precedence, TheWindowMovesOnlyWhenNoOtherRefreshRunsOrIsDue) {
  Precedence now(Gate::kPublished, Cells::kWhole, Refresh::kNone);
  EXPECT_TRUE(now.may_check_window(/*refresh_is_due=*/false));
  EXPECT_FALSE(now.may_check_window(true));
  now = {Gate::kPublished, Cells::kWhole, Refresh::kRunning};
  EXPECT_FALSE(now.may_check_window(false));
  now.finish_refresh();
  EXPECT_TRUE(now.may_check_window(true));
  now.start_refresh();
  EXPECT_FALSE(now.may_refresh(false));
}

}  // namespace
}  // namespace tidecp::engine
