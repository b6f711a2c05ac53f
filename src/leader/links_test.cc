#include "leader/links.h"

#include <gtest/gtest.h>

namespace tidecp::leader {
namespace {

using Nodes = std::vector<NodeId>;

class LinksTest : public testing::Test {
 protected:
  LinksTest() {
    for (NodeId node = 0; node < 9; ++node) {
      candidates_.push_back({.node = node, .votes = true, .worth = 2});
      reports_[node] = {};
    }
  }

  std::optional<Nodes> cover() const { return cover_bad_links(candidates_, reports_, 5); }

  std::vector<Candidate> candidates_;
  Reports reports_;
};

TEST_F(LinksTest, ALinkToANodeThatIsAwayCostsNobody) {
  reports_[1].unreachable = {12};
  EXPECT_EQ(cover(), Nodes{});
}

TEST_F(LinksTest, TheCheaperEndOfALinkGoes) {
  reports_[1].unreachable = {6};
  candidates_[6].worth = 1;
  EXPECT_EQ(cover(), Nodes{6});
}

TEST_F(LinksTest, TheNodeWithTheMostBadLinksStaysIfTheMajorityNeedsIt) {
  for (NodeId node = 5; node < 9; ++node) reports_[node].unreachable = {0, node - 4};
  reports_[5].unreachable.push_back(2);
  candidates_[0].worth = 1;
  EXPECT_EQ(cover(), (Nodes{5, 6, 7, 8}));
}

TEST_F(LinksTest, ThereIsNoCoverWithoutALinkedMajority) {
  for (NodeId node = 0; node < 9; ++node) reports_[node].unreachable = {(node + 1) % 9};
  EXPECT_EQ(cover(), std::nullopt);
}

}  // namespace
}  // namespace tidecp::leader
