#include "net/router.h"

#include <gtest/gtest.h>

#include "env/sim/world.h"

namespace tidecp::net {
namespace {

constexpr NodeId kNodes = 9;
constexpr Lane kLane = Lane::kBulk;

// Every node answers each "ask" with "answer", by the path that it came.
class RouterTest : public testing::Test {
 protected:
  RouterTest() {
    for (NodeId id = 0; id < kNodes; ++id) {
      world_.machine(id).start([this, id](Env& env) {
        const auto receive = [this, id](NodeId from, const Path& back, const Bytes& message) {
          heard_[id].emplace_back(from, message);
          if (message == "ask") routers_[id]->send(from, back, "answer");
        };
        auto router = std::make_shared<Router>(env, id, Topology(), receive);
        router->relay_through(first_nodes(kNodes));
        routers_[id] = router.get();
        return router;
      });
    }
    world_.fabric().set_filter([this](NodeId from, NodeId to, Lane, BytesView message) {
      sent_[{from, to}].emplace_back(message);
      return true;
    });
    world_.run_for(1ms);
  }

  void spread_from_0(const std::vector<NodeId>& to) {
    world_.call(0, [&] { routers_[0]->send(to, {kLane, 3, Manner::kSpread}, "ask"); });
  }

  size_t messages(NodeId from, NodeId to) { return sent_[{from, to}].size(); }

  using Heard = std::vector<std::pair<NodeId, Bytes>>;

  std::array<Router*, kNodes> routers_{};
  std::array<Heard, kNodes> heard_;
  std::map<std::pair<NodeId, NodeId>, std::vector<Bytes>> sent_;
  sim::World world_{1};
};

TEST_F(RouterTest, ASpreadCostsItsSenderOneMessageEachWayAndNoWait) {
  spread_from_0({3, 4, 5});
  world_.run_for(15ms);
  for (const NodeId id : {3, 4, 5}) EXPECT_EQ(heard_[id], (Heard{{0, "ask"}}));
  EXPECT_EQ(heard_[0].size(), 3);
  EXPECT_EQ(messages(0, 3), 1);
  EXPECT_EQ(messages(3, 0), 1);
  EXPECT_EQ(routers_[0]->last_heard(4), Time());
}

TEST_F(RouterTest, GatheredAnswersDoNotWaitLongForOneThatNeverComes) {
  world_.machine(5).crash();
  spread_from_0({3, 4, 5});
  world_.run_for(40ms);
  EXPECT_EQ(heard_[0], (Heard{{3, "answer"}, {4, "answer"}}));
}

TEST_F(RouterTest, ARelayPoolsTheBulkRequestsOfItsRow) {
  for (const NodeId id : {0, 1}) {
    world_.call(id, [&] {
      routers_[id]->send(8, routers_[id]->path_to(8, kLane, Route::kByRelay), "ask");
    });
  }
  world_.run_for(1s);
  EXPECT_EQ(heard_[8].size(), 2);
  EXPECT_EQ(messages(2, 8), 1);
  EXPECT_EQ(messages(8, 2), 1);
  for (const NodeId id : {0, 1}) EXPECT_EQ(heard_[id], (Heard{{8, "answer"}}));
}

TEST_F(RouterTest, ARelayHoldsOnlyTheFirstOfOneNodesRequestsInTurn) {
  const Time began = world_.now();
  for (size_t asked = 1; asked <= 20; ++asked) {
    world_.call(
        0, [&] { routers_[0]->send(8, routers_[0]->path_to(8, kLane, Route::kByRelay), "ask"); });
    ASSERT_TRUE(world_.run_until([&] { return heard_[0].size() == asked; }, 1s));
  }
  EXPECT_LT(world_.now() - began, 300ms);
}

TEST_F(RouterTest, BothLegsOfARelayedMessageGoRoundCutLinks) {
  world_.fabric().cut(0, 2);
  world_.fabric().cut(8, 2);
  for (const NodeId id : first_nodes(kNodes)) {
    world_.machine(id).spawn([this, id] {
      std::vector<Detours::Way> ways;
      for (const NodeId peer : first_nodes(kNodes)) ways.emplace_back(peer, kLane);
      routers_[id]->detours().reset(1s);
      routers_[id]->detours().find(ways);
    });
  }
  world_.run_for(2s);
  world_.call(0, [&] { routers_[0]->send(8, {kLane, 2}, "ask"); });
  world_.run_for(1s);
  EXPECT_EQ(heard_[0], (Heard{{8, "answer"}}));
}

TEST_F(RouterTest, AMessageHasOnlyOneCarrier) {
  world_.call(0, [&] { routers_[0]->send(8, {kLane, 2}, "tell"); });
  world_.run_for(1s);
  const Bytes freight = sent_[{0, 2}].at(0);
  world_.machine(1).network().send(2, kLane, freight);
  world_.call(0, [&] { routers_[0]->send(2, {kLane, 1}, freight); });
  world_.run_for(1s);
  EXPECT_EQ(heard_[8], (Heard{{0, "tell"}}));
}

}  // namespace
}  // namespace tidecp::net
