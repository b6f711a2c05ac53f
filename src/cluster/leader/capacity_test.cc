#include "cluster/leader/capacity.h"

#include <gtest/gtest.h>

#include "cluster/leader/limits.h"
#include "cluster/leader/removal.h"

namespace tidecp::leader {
namespace {

using fragments::NodeSet;
using Nodes = std::vector<NodeId>;
constexpr uint64_t kMb = 1'000'000;

class CapacityTest : public testing::Test {
 protected:
  // All work, and the first so many own the tiles.
  void found(const std::vector<uint64_t>& rooms_mb, size_t owners) {
    std::vector<consensus::Member> members(rooms_mb.size());
    for (NodeId node = 0; node < rooms_mb.size(); ++node) members[node] = {node, "a"};
    state_.set_members(members);
    apply(ledger::Found{});
    for (NodeId node = 0; node < rooms_mb.size(); ++node) {
      apply(ledger::Boot{node, 100 + node});
      reports_[node].footprint = {{.room_bytes = rooms_mb[node] * kMb}};
      all_.push_back(node);
    }
    apply(ledger::Attempt{all_});
    owners_ = owners;
    publish(std::span(all_).first(owners));
  }

  void publish(std::span<const NodeId> owners) {
    const auto before = state_.latest() ? *state_.latest()->placement : partition::Placement();
    const auto edits = before.edits_to(partition::Placement::even(owners, 2));
    apply(ledger::Advance{{{state_.work.attempt, state_.next_version(), 0, edits}}});
  }

  // Each owner reports this. One that is full plans nothing.
  void measure(uint64_t share_mb, uint64_t planned_mb) {
    for (NodeId node = 0; node < owners_; ++node) {
      reports_[node].footprint.value.share_bytes = share_mb * kMb;
      reports_[node].footprint.value.planned_bytes = planned_mb * kMb;
    }
    if (const auto sizing = next_sizing(state_, reports_)) apply(*sizing);
  }

  void enrol_absent_joiner() {
    std::vector<consensus::Member> members = state_.roster.control_members();
    members.push_back({static_cast<NodeId>(members.size()), "b", false});
    state_.set_members(members);
  }

  void apply(const ledger::Record& record) { state_.apply(++index_, record); }
  bool goes_on(const Nodes& workers) const { return can_take_over(workers, state_, reports_); }
  NodeSet spared() const { return choose_spared(all_, state_, reports_); }

  bool is_spared_with(uint64_t room_mb) {
    reports_[all_.back()].footprint.value.room_bytes = room_mb * kMb;
    return spared() == NodeSet{all_.back()};
  }

  ledger::State state_;
  Reports reports_;
  Nodes all_;
  size_t owners_ = 0;
  uint64_t index_ = 0;
};

TEST_F(CapacityTest, ASmallJoinerTakesTilesOnlyIfItHasRoomForThem) {
  found({1000, 1000, 200}, 2);
  measure(50, 2000);
  EXPECT_EQ(spared(), NodeSet());
  measure(400, 2000);
  EXPECT_EQ(spared(), NodeSet{2});
}

// After a failure it has half of the tensor, which it plans for with a quarter more.
TEST_F(CapacityTest, AJoinerGetsTilesOnlyIfAnEvenShareFits) {
  found({1000, 1000, 300}, 2);
  measure(320, 2000);
  EXPECT_TRUE(is_spared_with(300));
  EXPECT_TRUE(is_spared_with(399));
  EXPECT_FALSE(is_spared_with(400));
}

TEST_F(CapacityTest, AJoinerWhoseShareFitsOnlyNowMustNotLessenTheRoomAfterAFailure) {
  found({1000, 1000, 300}, 2);
  measure(600, 2000);
  for (const uint64_t room_mb : {300, 400, 499}) EXPECT_TRUE(is_spared_with(room_mb)) << room_mb;
  EXPECT_FALSE(is_spared_with(500));
}

TEST_F(CapacityTest, AJoinerWithNoLimitAlwaysGetsTiles) {
  found({1000, 1000, 0}, 2);
  EXPECT_EQ(spared(), NodeSet());
  measure(600, 2000);
  EXPECT_EQ(spared(), NodeSet());
}

// The owners may have been full, and a third of that is 667 MB.
TEST_F(CapacityTest, ARestartWithNoMeasurementGivesNoTileToASmallNodeThatHadNone) {
  found({1000, 1000, 100}, 2);
  EXPECT_TRUE(is_spared_with(100));
  EXPECT_TRUE(is_spared_with(666));
  EXPECT_FALSE(is_spared_with(667));
  EXPECT_FALSE(is_spared_with(950));
}

TEST_F(CapacityTest, ASmallJoinerTakesNoTilesOfATensorThatIsNotMeasuredYet) {
  found({1000, 1000, 200}, 2);
  apply(ledger::Sizing{.least_room_bytes = 1000 * kMb});
  EXPECT_EQ(spared(), NodeSet{2});
}

TEST_F(CapacityTest, AJoinerThatIsOnlyALittleSmallerRelievesAFullCluster) {
  found({1000, 1000, 950}, 2);
  measure(1500, 0);
  EXPECT_EQ(spared(), NodeSet());
}

TEST_F(CapacityTest, SmallNodesLeaveTheTilesOfTheOnlyLargeOne) {
  found({4000, 100, 100}, 1);
  measure(400, 4000);
  EXPECT_EQ(spared(), (NodeSet{1, 2}));
  EXPECT_FALSE(goes_on({1, 2}));
  EXPECT_TRUE(goes_on({0, 2}));
  EXPECT_FALSE(have_room_without(0, state_, reports_));
  measure(150, 4000);
  EXPECT_TRUE(goes_on({1, 2}));
}

TEST_F(CapacityTest, AFullClusterGoesOnWithoutTheMinorityThatItKeptRoomFor) {
  found({1000, 1000, 1000, 1000, 1000}, 5);
  measure(500, 3000);
  measure(700, 0);
  EXPECT_TRUE(goes_on({0, 1, 2}));
}

TEST_F(CapacityTest, OneThatFilledUpBeforeItsUpgradeHadKeptRoomForOneFailure) {
  found({1000, 1000, 1000, 1000, 1000}, 5);
  measure(900, 0);
  EXPECT_TRUE(goes_on({0, 1, 2, 3}));
  EXPECT_FALSE(goes_on({0, 1, 2}));
}

TEST_F(CapacityTest, APairThatWasFullWhenASmallNodeJoinedHasNoRoomForAFailure) {
  found({1000, 1000, 100}, 2);
  measure(900, 2000);
  measure(900, 0);
  EXPECT_FALSE(goes_on({0, 2}));
  EXPECT_TRUE(goes_on({0, 1}));
}

TEST_F(CapacityTest, ARemovalLeavesRoomForAMinorityOfTheRest) {
  found({1000, 1000, 1000, 1000}, 4);
  measure(350, 3000);
  EXPECT_TRUE(have_room_without(3, state_, reports_));
  measure(600, 3000);
  EXPECT_FALSE(have_room_without(3, state_, reports_));
}

TEST_F(CapacityTest, SoDoesThatOfANodeThatWasStoppedFirst) {
  found({1000, 1000, 1000, 1000}, 4);
  measure(350, 3000);
  apply(ledger::Attempt{{0, 1, 2}});
  EXPECT_TRUE(have_room_without(3, state_, reports_));
  measure(600, 3000);
  EXPECT_FALSE(have_room_without(3, state_, reports_));
}

TEST_F(CapacityTest, AndThatOfANodeThatIsBackAndHasNoTilesYet) {
  found({1000, 1000, 1000, 1000}, 3);
  measure(467, 3000);
  EXPECT_TRUE(have_room_without(3, state_, reports_));
  measure(800, 3000);
  EXPECT_FALSE(have_room_without(3, state_, reports_));
  apply(ledger::SparingAttempt{{all_}, {3}});
  EXPECT_TRUE(have_room_without(3, state_, reports_));
}

TEST_F(CapacityTest, AFullClusterCanLoseAMemberThatAddedNoRoom) {
  found({1000, 1000, 1000, 1000, 1000}, 5);
  measure(500, 3000);
  measure(620, 0);
  EXPECT_TRUE(have_room_without(4, state_, reports_));
}

TEST_F(CapacityTest, AStopHandsOverOnlyWhatACrashWould) {
  found({1000, 1000, 100}, 2);
  apply(ledger::SparingAttempt{{all_}, {2}});
  measure(450, 2000);
  EXPECT_TRUE(can_inherit(1, state_));
  measure(900, 0);
  EXPECT_FALSE(can_inherit(1, state_));
  EXPECT_TRUE(can_inherit(2, state_));
}

TEST_F(CapacityTest, TheSmallestOwnerIsRecordedBeforeAnyShareIsMeasured) {
  found({4000, 300, 500}, 3);
  measure(0, 0);
  EXPECT_EQ(state_.work.sizing.least_room_bytes, 300 * kMb);
  measure(100, 600);
  EXPECT_EQ(state_.work.sizing.its_share_bytes, 100 * kMb);
}

TEST_F(CapacityTest, ASparedNodeThatIsFullStopsNoIngest) {
  found({1000, 1000, 100}, 2);
  apply(ledger::SparingAttempt{{all_}, {2}});
  reports_[2].memory = Memory::kFull;
  EXPECT_EQ(refusal(state_, reports_).text, "");
}

TEST_F(CapacityTest, ASparedNodeIsNoHeirWhileItIsAway) {
  found({1000, 1000, 100}, 2);
  apply(ledger::SparingAttempt{{all_}, {2}});
  for (int attempts = 0; attempts < 2; ++attempts) {
    apply(ledger::Attempt{{0, 1}});
    EXPECT_EQ(state_.spared_members(), 1);
  }
  apply(ledger::Attempt{all_});
  EXPECT_EQ(state_.spared_members(), 0);
}

TEST_F(CapacityTest, AFarSmallerOwnerGivesUpItsTilesOnceItBoundsTheOthers) {
  found({600, 600, 200}, 3);
  measure(50, 600);
  EXPECT_FALSE(must_take_tiles_back(all_, state_, reports_));
  measure(150, 600);
  EXPECT_TRUE(goes_on({0, 2}));
  EXPECT_TRUE(must_take_tiles_back(all_, state_, reports_));
  apply(ledger::SparingAttempt{{all_}, spared()});
  EXPECT_EQ(*state_.work.heirs(), (Nodes{0, 1}));
  EXPECT_FALSE(must_take_tiles_back(all_, state_, reports_));
}

TEST_F(CapacityTest, ARemovalCountsOnNoMoreThanTheRoomOfAnAbsentNode) {
  found({1000, 1000, 1000, 700}, 4);
  measure(300, 2100);
  apply(ledger::Attempt{{0, 1, 2}});
  EXPECT_FALSE(have_room_without(2, state_, reports_));
  measure(250, 2100);
  EXPECT_TRUE(have_room_without(2, state_, reports_));
}

TEST_F(CapacityTest, AJoinerThatNeverStartedIsNoHeirAfterARemoval) {
  found({1000, 1000, 1000, 1000}, 4);
  measure(600, 3000);
  enrol_absent_joiner();
  EXPECT_FALSE(have_room_without(3, state_, reports_));
  measure(350, 3000);
  EXPECT_TRUE(have_room_without(3, state_, reports_));
}

TEST_F(CapacityTest, NorDoesItChangeWhoIsSpared) {
  found({1000, 1000, 500}, 2);
  measure(700, 2000);
  enrol_absent_joiner();
  EXPECT_FALSE(is_spared_with(550));
  EXPECT_TRUE(is_spared_with(499));
}

TEST_F(CapacityTest, TheOwnersGoOnWhateverTheyNeed) {
  found({1000}, 1);
  measure(500, 1000);
  reports_[0].footprint.value.room_bytes = 100 * kMb;
  EXPECT_TRUE(goes_on({0}));
}

TEST_F(CapacityTest, ASmallChangeOrAMissingShareIsNotRecorded) {
  found({1000, 1000}, 2);
  measure(500, 2000);
  measure(510, 2000);
  measure(0, 0);
  EXPECT_EQ(state_.work.sizing.tensor_bytes, 1000 * kMb);
}

TEST_F(CapacityTest, SmallNodesThatStoodInForALargeOneGiveItsTilesBackOnceTheyAreFull) {
  found({4000, 100, 100}, 1);
  apply(ledger::SparingAttempt{{all_}, {1, 2}});
  apply(ledger::Attempt{{1, 2}});
  publish(Nodes{1, 2});
  apply(ledger::Sizing{.tensor_bytes = 150 * kMb});
  reports_[1].memory = Memory::kFull;
  EXPECT_FALSE(must_take_tiles_back(Nodes{1, 2}, state_, reports_));
  apply(ledger::Attempt{all_});
  reports_[1].memory = Memory::kFree;
  EXPECT_FALSE(must_take_tiles_back(all_, state_, reports_));
  reports_[1].memory = Memory::kFull;
  EXPECT_TRUE(must_take_tiles_back(all_, state_, reports_));
  apply(ledger::SparingAttempt{{all_}, spared()});
  EXPECT_EQ(*state_.work.heirs(), Nodes{0});
  EXPECT_FALSE(must_take_tiles_back(all_, state_, reports_));
}

TEST_F(CapacityTest, SmallNodesThatAlwaysHadTilesKeepThemAndTheRoomForAFailure) {
  found({4000, 100, 100}, 3);
  measure(50, 200);
  reports_[1].memory = Memory::kFull;
  EXPECT_EQ(spared(), NodeSet());
}

TEST_F(CapacityTest, ASparedWorkerHoldsNoRows) {
  found({1000, 1000, 100}, 2);
  apply(ledger::SparingAttempt{{all_}, {2}});
  publish(Nodes{0, 1});
  EXPECT_EQ(*state_.latest()->workers, (Nodes{0, 1}));
  EXPECT_EQ(state_.latest()->location().backup_of(1), 0);
  apply(ledger::Attempt{all_});
  EXPECT_EQ(*state_.work.heirs(), all_);
}

}  // namespace
}  // namespace tidecp::leader
