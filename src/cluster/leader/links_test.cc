#include "cluster/leader/links.h"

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

  std::vector<Linked> candidates_;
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

TEST_F(LinksTest, AMajorityOfAThousandIsFoundAndThenKept) {
  candidates_.clear();
  for (NodeId node = 0; node < 1001; ++node) {
    candidates_.push_back({.node = node, .votes = true, .worth = 1});
    reports_[node] = {};
    for (uint64_t link = 0; node % 2 == 1 && link < 20; ++link) {
      reports_[node].unreachable.push_back((node + 1 + mix(20 * node + link) % 1000) % 1001);
    }
  }
  const Nodes out = cover_bad_links(candidates_, reports_, 501).value();
  const auto stays = [&](NodeId node) { return !std::ranges::binary_search(out, node); };
  EXPECT_LE(out.size(), 500);
  for (Linked& one : candidates_) {
    if (!stays(one.node)) continue;
    EXPECT_TRUE(std::ranges::none_of(reports_[one.node].unreachable, stays));
    one.worth = kMaxNodes;
  }
  EXPECT_EQ(cover_bad_links(candidates_, reports_, 501), out);
}

}  // namespace
}  // namespace tidecp::leader
