#include "engine/loop/hub_choice.h"

#include <gtest/gtest.h>

namespace tidecp::engine {
namespace {

// Of nine seats, 1, 4 and 7 are the first hubs.
class HubChoiceTest : public testing::Test {
 protected:
  std::vector<size_t> choose() {
    for (int round = 0; round < 10; ++round) choice_.note_round(tallies_);
    return choice_.improve(net::Hubs(tallies_.size()));
  }

  std::vector<Tally> tallies_{9, {.arrived = 1000, .applying = 10ms, .waking = 100us}};
  HubChoice choice_;
};

TEST_F(HubChoiceTest, KeepsHubsThatAreNearlyAsPrompt) {
  tallies_[4].applying = 14ms;
  EXPECT_TRUE(choose().empty());
}

TEST_F(HubChoiceTest, ReplacesThoseThatWorkSlowlyOrWakeLate) {
  tallies_[1].applying = tallies_[3].applying = 30ms;
  tallies_[4].waking = 2ms;
  EXPECT_EQ(choose(), (std::vector<size_t>{2, 5, 7}));
}

TEST_F(HubChoiceTest, KeepsHubsThatAreAsPromptAsMostWorkers) {
  tallies_[3].applying = 1ms;
  EXPECT_TRUE(choose().empty());
}

TEST_F(HubChoiceTest, TakesNoWorkerForPromptThatHasLittleToDo) {
  tallies_[4].applying = tallies_[7].applying = 30ms;
  tallies_[3] = {.arrived = 0, .waking = 100us};
  tallies_[6] = {.arrived = 100, .applying = 3ms, .waking = 100us};
  EXPECT_EQ(choose(), (std::vector<size_t>{1, 5, 8}));
}

}  // namespace
}  // namespace tidecp::engine
