#include "cluster/leader/silence.h"

#include <gtest/gtest.h>

#include <numeric>

#include "net/health/neighbours.h"

namespace tidecp::leader {
namespace {

// The nodes that are not `lost` report those of their neighbours that are.
struct Scene {
  Scene(size_t size, absl::FunctionRef<bool(NodeId)> is_lost) : members(size) {
    std::iota(members.begin(), members.end(), 0);
    for (const NodeId node : members) {
      if (is_lost(node)) {
        lost.insert(node);
        continue;
      }
      std::ranges::copy_if(health::neighbours_of(node, members),
                           std::back_inserter(reports[node].silent.value), is_lost);
    }
  }

  Silences after(Duration time, Duration forbearance = 0s) const {
    const auto unheard = [&](NodeId node) { return lost.contains(node) ? time : 0s; };
    return find_silences(members, reports, unheard, forbearance);
  }

  std::vector<NodeId> members;
  fragments::NodeSet lost;
  Reports reports;
};

TEST(Silence, NeighboursAreFewAndWatchEachOther) {
  for (const size_t size : {1, 2, 3, 4, 7, 16, 63, 1000}) {
    const Scene scene(size, [](NodeId) { return false; });
    for (const NodeId node : scene.members) {
      const std::vector<NodeId> neighbours = health::neighbours_of(node, scene.members);
      EXPECT_EQ(neighbours.size(), std::min<size_t>(size - 1, 6));
      for (const NodeId other : neighbours)
        EXPECT_EQ(std::ranges::count(health::neighbours_of(other, scene.members), node), 1);
    }
  }
}

TEST(Silence, ANodeOrAZoneIsFoundAfterASecondAtAnySize) {
  for (const NodeId size : {3, 9, 63, 261, 999}) {
    for (const Scene& scene : {Scene(size, [](NodeId node) { return node == 1; }),
                               Scene(size, [](NodeId node) { return node % 3 == 0; }),
                               Scene(size, [&](NodeId node) { return node < size / 3; })}) {
      EXPECT_EQ(scene.after(900ms).certain.size(), 0);
      EXPECT_EQ(scene.after(1100ms).certain, scene.lost);
      EXPECT_EQ(scene.after(1100ms, 1s).likely, scene.lost);
    }
  }
}

TEST(Silence, OneNeighbourThatHearsANodeSavesIt) {
  Scene scene(63, [](NodeId node) { return node == 5; });
  scene.reports[6].silent = {};
  EXPECT_EQ(scene.after(1min).certain.size(), 0);
}

TEST(Silence, ANodeThatTheLeaderHearsIsNotSilent) {
  Scene scene(5, [](NodeId node) { return node == 1; });
  scene.lost = {};
  EXPECT_EQ(scene.after(1min).certain.size() + scene.after(1min).likely.size(), 0);
}

TEST(Silence, ALeaderThatHearsFewBlamesNobodyWithoutWitnesses) {
  Scene scene(1000, [](NodeId node) { return node > 10; });
  scene.reports.clear();
  EXPECT_EQ(scene.after(1min).certain.size(), 0);
}

TEST(Silence, NodesThatAreLostWithAllTheirNeighboursTakeALittleLonger) {
  const Scene scene(1000, [](NodeId node) { return node % 10 < 4; });
  EXPECT_GT(scene.after(1100ms).likely.size(), 0);
  EXPECT_EQ(scene.after(3s).certain, scene.lost);
}

}  // namespace
}  // namespace tidecp::leader
