#include <gtest/gtest.h>

#include <algorithm>

#include "env/sim/world.h"

namespace tidecp::sim {
namespace {

class FabricTest : public testing::Test {
 protected:
  FabricTest() {
    for (NodeId id = 0; id < 3; ++id) {
      world_.machine(id).start([this, id](Env& env) {
        env.network().set_receiver([this, id](NodeId from, Lane, const Bytes& message) {
          links_.push_back(10 * from + id);
          numbers_.push_back(std::stoi(message));
        });
        return nullptr;
      });
    }
    world_.run_for(1ms);
  }

  // Each link between two nodes that works, as the digits of its sender and its receiver.
  std::vector<NodeId> working_links() {
    for (NodeId from = 0; from < 3; ++from) {
      for (NodeId to = 0; to < 3; ++to) {
        if (from != to) world_.machine(from).network().send(to, Lane::kControl, "0");
      }
    }
    world_.run_for(1s);
    std::ranges::sort(links_);
    return std::exchange(links_, {});
  }

  std::vector<NodeId> links_;
  std::vector<int> numbers_;
  World world_{1};
};

TEST_F(FabricTest, CutsGoTheWayThatWasAsked) {
  world_.fabric().partition({2});
  EXPECT_EQ(working_links(), (std::vector<NodeId>{1, 10}));
  world_.fabric().heal();
  world_.fabric().partition({2}, Fabric::Direction::kOutgoing);
  EXPECT_EQ(working_links(), (std::vector<NodeId>{1, 2, 10, 12}));
  world_.fabric().heal();
  world_.fabric().partition({2}, Fabric::Direction::kIncoming);
  world_.fabric().cut(0, 1);
  EXPECT_EQ(working_links(), (std::vector<NodeId>{10, 20, 21}));
}

TEST_F(FabricTest, ALaneKeepsItsOrderThroughLossesAndPauses) {
  world_.fabric().conditions().break_chance = 0.002;
  Network& network = world_.machine(0).network();
  for (int number = 0; number < 5000; ++number) {
    if (number % 100 == 0) world_.machine(1).pause();
    if (number % 100 == 50) world_.machine(1).resume();
    network.send(1, Lane::kRound, std::to_string(number));
    world_.run_for(100us);
  }
  world_.run_for(1s);
  EXPECT_EQ(std::ranges::adjacent_find(numbers_, std::greater_equal()), numbers_.end());
  EXPECT_GT(numbers_.size(), 1000);
  EXPECT_LT(numbers_.size(), 5000);
  EXPECT_EQ(network.queued_bytes(1, Lane::kRound), 0);
}

TEST_F(FabricTest, AMessageDoesNotOutliveTheBootThatItWasSentTo) {
  world_.machine(0).network().send(1, Lane::kBulk, "1");
  world_.machine(1).restart();
  world_.run_for(1s);
  EXPECT_TRUE(numbers_.empty());
}

TEST_F(FabricTest, SendersShareTheLinkOfTheirReceiver) {
  for (const bool shares : {false, true}) {
    world_.fabric().conditions() = {.bytes_per_second = 1e6, .shares_links = shares};
    for (const NodeId from : {0, 1})
      world_.machine(from).network().send(2, Lane::kBulk, "0" + Bytes(1'000'000, ' '));
    world_.run_for(1500ms);
    EXPECT_EQ(std::exchange(numbers_, {}).size(), shares ? 1 : 2);
  }
}

TEST_F(FabricTest, ASenderHearsOfWhatAFullQueueOrABreakDrops) {
  Network& network = world_.machine(0).network();
  std::vector<Drop> drops;
  network.set_drop_handler([&](NodeId, Lane, Drop cause) { drops.push_back(cause); });
  world_.fabric().conditions().most_queued_bytes = 1;
  for (const char* number : {"10", "11"}) network.send(1, Lane::kBulk, number);
  world_.run_for(1s);
  world_.fabric().break_connections(0, 1, 1);
  network.send(1, Lane::kBulk, "12");
  world_.run_for(1s);
  EXPECT_EQ(numbers_, std::vector{10});
  EXPECT_EQ(drops, (std::vector{Drop::kQueueFull, Drop::kConnectionBroke}));
  EXPECT_EQ(network.take_transmissions(1).breaks, 1);
}

TEST_F(FabricTest, PacketLossEndsWithTheFirstResendAfterItHeals) {
  Network& network = world_.machine(0).network();
  for (int number = 0; number < 200; ++number) {
    world_.fabric().lose_packets(0, 1, 0.8);
    network.send(1, Lane::kRound, "-1");
    world_.run_for(500ms);
    world_.fabric().heal();
    world_.run_for(150ms);  // The second resend is due after 600 ms.
    network.send(1, Lane::kRound, std::to_string(number));
    world_.run_for(50ms);
    ASSERT_EQ(std::ranges::count(numbers_, number), 1);
  }
}

TEST_F(FabricTest, PacketLossDelaysMessagesAndIsCounted) {
  world_.fabric().lose_packets(0, 1, 0.1);
  Network& network = world_.machine(0).network();
  for (int number = 0; number < 200; ++number) {
    for (const NodeId to : {1, 2}) network.send(to, Lane::kControl, std::to_string(number));
    world_.run_for(10ms);
  }
  EXPECT_FALSE(std::ranges::is_sorted(numbers_));  // Node 1 fell behind node 2.
  world_.run_for(5s);
  EXPECT_EQ(std::ranges::count(links_, 1), 200);
  EXPECT_GT(network.take_transmissions(1).resent, 0);
  EXPECT_EQ(network.take_transmissions(1).sent, 0);
  EXPECT_EQ(network.take_transmissions(2).resent, 0);
}

}  // namespace
}  // namespace tidecp::sim
