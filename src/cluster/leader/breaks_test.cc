#include "cluster/leader/breaks.h"

#include <gtest/gtest.h>

#include "base/team.h"

namespace tidecp::leader {
namespace {

using Nodes = std::vector<NodeId>;

class BreaksTest : public testing::Test {
 protected:
  static constexpr uint32_t kAlways = ~0U;

  BreaksTest() {
    for (const NodeId node : nodes_) reports_[node] = {};
  }

  void note(NodeId from, NodeId to, uint32_t rounds) { reports_[from].breaks.value[to] = rounds; }

  Nodes breaking(size_t least_links = 1) const {
    return find_breaking(nodes_, reports_, fragments::NodeSet(nodes_), workers_, least_links)
        .list();
  }

  const Nodes nodes_ = first_nodes(9);
  fragments::NodeSet workers_{nodes_};
  Reports reports_;
};

TEST_F(BreaksTest, ANodeIsBlamedForConnectionsThatOnlyOthersSeeBreak) {
  for (NodeId node = 1; node < 9; ++node) note(node, 0, 0b11U << 2 * node);
  EXPECT_EQ(breaking(), Nodes{0});
}

TEST_F(BreaksTest, AllOfItsConnectionsMayBreakOnce) {
  for (NodeId node = 1; node < 9; ++node) note(0, node, 0b111);
  EXPECT_EQ(breaking(), Nodes{});
}

TEST_F(BreaksTest, NobodyIsBlamedIfNoMajorityIsSpared) {
  for (NodeId node = 0; node < 9; ++node) {
    for (const NodeId step : {1, 2}) note(node, (node + step) % 9, kAlways);
  }
  EXPECT_EQ(breaking(), Nodes{});
}

TEST_F(BreaksTest, AChanceBreakAmongABareMajorityHidesNobody) {
  for (NodeId bad = 5; bad < 9; ++bad) {
    for (NodeId node = 0; node < bad; ++node) note(bad, node, kAlways);
  }
  note(0, 1, 1);
  EXPECT_EQ(breaking(), (Nodes{5, 6, 7, 8}));
}

TEST_F(BreaksTest, OneBadLinkCostsAWorkerOnlyWhereThereIsNoWayRound) {
  note(3, 4, kAlways);
  EXPECT_EQ(breaking().size(), 1);
  EXPECT_EQ(breaking(4), Nodes{});
}

TEST_F(BreaksTest, ALeaderIsNotBlamedForItsLinksToThoseThatItLeftOut) {
  for (NodeId node = 5; node < 9; ++node) {
    workers_.erase(node);
    note(0, node, node == 5 ? kAlways : 1);
  }
  EXPECT_EQ(breaking(), (Nodes{5, 6, 7, 8}));
}

}  // namespace
}  // namespace tidecp::leader
