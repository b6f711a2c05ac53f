#include "cluster/leader/choice.h"

#include <gtest/gtest.h>

namespace tidecp::leader {
namespace {

using Nodes = std::vector<NodeId>;

class ChoiceTest : public testing::Test {
 protected:
  ChoiceTest() {
    for (NodeId node = 0; node < 5; ++node) {
      candidates_.push_back({.node = node, .votes = true, .works = true});
      reports_[node] = {};
    }
  }

  Choice choose(size_t voters = 5) const {
    return choose_workers(
        candidates_, reports_, voters / 2 + 1,
        [this](std::span<const NodeId> workers) { return workers.size() >= fewest_; });
  }

  std::vector<Candidate> candidates_;
  Reports reports_;
  size_t fewest_ = 0;
};

TEST_F(ChoiceTest, AWorkerOutlastsANewcomerThatItCannotReach) {
  reports_[1].unreachable = {3};
  for (const NodeId newcomer : {1, 3}) {
    for (Candidate& one : candidates_) one.works = one.node != newcomer;
    EXPECT_EQ(choose().badly_linked, Nodes{newcomer});
  }
}

TEST_F(ChoiceTest, ABarredNodeMakesUpAMajorityBeforeALossyOne) {
  candidates_[0].standing = candidates_[1].standing = Standing::kLossy;
  EXPECT_FALSE(choose().needs_unsound);
  candidates_[4].standing = Standing::kBarred;
  candidates_[4].barred_until = Time(1h);
  EXPECT_EQ(choose().workers, (Nodes{2, 3, 4}));
  EXPECT_TRUE(choose().needs_unsound);
}

TEST_F(ChoiceTest, ABarredNodeWorksIfTheOthersLackTheMemory) {
  candidates_.resize(4);
  candidates_[1].standing = Standing::kBarred;
  EXPECT_EQ(choose().workers, (Nodes{0, 2, 3}));
  fewest_ = 4;
  EXPECT_EQ(choose().workers, (Nodes{0, 1, 2, 3}));
  EXPECT_FALSE(choose().lacks_memory);
}

TEST_F(ChoiceTest, ItSaysIfAllThatAreLeftLackTheMemory) {
  fewest_ = 4;
  candidates_.resize(4);
  EXPECT_FALSE(choose().lacks_memory);
  candidates_.resize(3);
  EXPECT_TRUE(choose().lacks_memory);
}

TEST_F(ChoiceTest, OfTwoBarredEndsOfALinkTheLaterGoes) {
  candidates_.resize(4);
  reports_[1].unreachable = {3};
  for (const NodeId later : {1, 3}) {
    for (const NodeId node : {1, 3}) {
      candidates_[node].standing = Standing::kBarred;
      candidates_[node].barred_until = Time(node == later ? 2h : 1h);
    }
    EXPECT_EQ(choose().badly_linked, Nodes{later});
  }
}

TEST_F(ChoiceTest, WithoutALinkedMajorityNobodyIsLeftOutForItsLinks) {
  for (NodeId node = 0; node < 5; ++node) reports_[node].unreachable = {(node + 1) % 5};
  EXPECT_FALSE(choose().linked_majority);
  EXPECT_EQ(choose().workers.size(), 5);
}

TEST_F(ChoiceTest, AMinorityDoesNotWork) {
  candidates_.resize(3);
  EXPECT_EQ(choose().workers.size(), 3);
  candidates_[2].votes = false;
  EXPECT_EQ(choose().workers, Nodes{});
  candidates_.resize(1);
  EXPECT_EQ(choose(2).workers, Nodes{});
}

}  // namespace
}  // namespace tidecp::leader
