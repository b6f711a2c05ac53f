#include "cluster/leader/removal.h"

#include <gtest/gtest.h>

namespace tidecp::leader {
namespace {

constexpr uint64_t kMiB = 1 << 20;

class RemovalTest : public testing::Test {
 protected:
  // All the voters work, and each holds `each_bytes` of one object.
  void hold(NodeId nodes, uint32_t k, uint64_t each_bytes) {
    std::vector<consensus::Member> members;
    std::vector<NodeId> workers;
    for (NodeId node = 0; node < nodes; ++node) {
      members.push_back({node});
      workers.push_back(node);
    }
    state_.set_members(members);
    state_.work.workers = Shared(workers);
    state_.catalog.append(
        {{.k = k, .bytes = k * each_bytes, .holders = fragments::NodeSet(workers)}});
  }

  bool last_can_go(const std::vector<uint64_t>& room_mib) const {
    Reports reports;
    for (NodeId node = 0; node < room_mib.size(); ++node) {
      reports[node].disk_room_bytes.value = room_mib[node] * kMiB;
    }
    return can_recode_without(room_mib.size() - 1, state_, reports);
  }

  ledger::State state_;
};

TEST_F(RemovalTest, ASmallTensorNeedsRoomForAllOfItsLargerFragments) {
  hold(4, 3, 100 * kMiB);
  EXPECT_FALSE(last_can_go({140, 140, 140, 140}));
  EXPECT_TRUE(last_can_go({150, 150, 150, 0}));
}

TEST_F(RemovalTest, ALargeOneNeedsLittleMoreThanTheyGrow) {
  hold(4, 3, 10'000 * kMiB);
  EXPECT_FALSE(last_can_go({4'500, 4'500, 4'500, 4'500}));
  EXPECT_TRUE(last_can_go({7'500, 7'500, 7'500, 7'500}));
}

TEST_F(RemovalTest, OthersMustHaveRoomToWriteAroundAFullDisk) {
  hold(4, 3, 100 * kMiB);
  EXPECT_FALSE(last_can_go({0, 200, 200, 200}));
  EXPECT_TRUE(last_can_go({0, 300, 300, 300}));
}

TEST_F(RemovalTest, ANodeThatIsDownTakesNoFragments) {
  hold(4, 3, 100 * kMiB);
  state_.work.workers = Shared(std::vector<NodeId>{1, 2, 3});
  EXPECT_FALSE(last_can_go({1000, 200, 200, 200}));
  EXPECT_TRUE(last_can_go({0, 300, 300, 300}));
}

TEST_F(RemovalTest, WhatStaysSafeNeedsNoRoom) {
  hold(5, 3, 100 * kMiB);
  EXPECT_TRUE(last_can_go({0, 0, 0, 0, 0}));
}

TEST_F(RemovalTest, APinnedVersionNeedsItsLastCopyUntilItIsStored) {
  hold(3, 2, kMiB);
  state_.versions.retained[1] = {
      Shared(ledger::Published{.version = 1, .workers = Shared(std::vector<NodeId>{2})}), 1};
  EXPECT_TRUE(has_last_copy(2, state_));
  state_.kept.versions[1] = {ledger::Bundle()};
  EXPECT_FALSE(has_last_copy(2, state_));
}

TEST_F(RemovalTest, TheOnlyHolderOfAVersionIsExposedOnceAnotherCanHoldRows) {
  hold(3, 2, kMiB);
  state_.versions.retained[1] = {
      Shared(ledger::Published{.version = 1, .workers = Shared(std::vector<NodeId>{1})})};
  state_.work.spared = {0, 2};
  EXPECT_EQ(left_with_last_copies(state_).size(), 0);
  state_.work.spared = {2};
  EXPECT_EQ(left_with_last_copies(state_), fragments::NodeSet{1});
  state_.work.workers = Shared(std::vector<NodeId>{0, 2});  // It is stopping.
  EXPECT_EQ(left_with_last_copies(state_), fragments::NodeSet{1});
}

}  // namespace
}  // namespace tidecp::leader
