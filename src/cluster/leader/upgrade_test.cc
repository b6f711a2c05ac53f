#include "cluster/leader/upgrade.h"

#include <gtest/gtest.h>

namespace tidecp::leader {
namespace {

using Nodes = std::vector<NodeId>;
constexpr uint64_t kRoom = 1'000'000'000;

class UpgradeTest : public testing::Test {
 protected:
  // The tensor fills this many of the nodes.
  void found(NodeId nodes, double filled) {
    std::vector<consensus::Member> members(nodes);
    Nodes all(nodes);
    for (NodeId node = 0; node < nodes; ++node) members[node] = {all[node] = node, "a"};
    state_.set_members(members);
    apply(ledger::Found{});
    for (const NodeId node : all) boot(node, old_);
    work(all);
    apply(ledger::Sizing{static_cast<uint64_t>(filled * kRoom), nodes * kRoom, kRoom});
  }

  void boot(NodeId node, uint32_t release) {
    reports_[node] = {.boot = index_ + 1, .footprint = {{.room_bytes = kRoom}}};
    apply(ledger::Boot{node, index_ + 1, "", release});
  }

  void work(const Nodes& workers) {
    apply(ledger::Attempt{workers});
    const auto before = state_.latest() ? *state_.latest()->placement : partition::Placement();
    const auto edits = before.edits_to(partition::Placement::even(workers, 2));
    apply(ledger::Advance{{{state_.work.attempt, state_.next_version(), 0, edits}}});
  }

  void begin_to_stop(NodeId node) {
    apply(ledger::Relieve{node, reports_[node].boot, ledger::Relief::kStopping});
  }

  Choice choose(const Nodes& available) const {
    std::vector<Candidate> candidates;
    for (const NodeId node : available) {
      candidates.push_back({node, true, state_.is_worker(node), Standing::kSound});
    }
    return choose_of_one_release(candidates, state_, reports_);
  }

  void apply(const ledger::Record& record) { state_.apply(++index_, record); }

  const uint32_t old_ = kProtocol.newest;
  const uint32_t new_ = old_ + 1;
  uint64_t index_ = 0;
  ledger::State state_;
  Reports reports_;
  const Roll roll_{0, state_, reports_, [](NodeId) { return Duration(); }};
};

TEST_F(UpgradeTest, TheNewerReleaseTakesOverAtHalfOfTheMembers) {
  found(4, 1);
  boot(0, new_);
  EXPECT_EQ(choose({0, 1, 2, 3}).workers, (Nodes{1, 2, 3}));
  boot(1, new_);
  EXPECT_EQ(choose({0, 1, 2, 3}).workers, (Nodes{0, 1}));
}

TEST_F(UpgradeTest, TheWorkersMayBeAMinorityButNotThoseThatAreUp) {
  found(5, 0.5);
  for (const NodeId node : {0, 1}) boot(node, new_);
  EXPECT_EQ(choose({0, 1, 4}).workers, Nodes{4});
  EXPECT_EQ(choose({0, 4}).workers, Nodes{});
}

TEST_F(UpgradeTest, TheOtherReleaseWorksIfOnlyItHasTheMemory) {
  found(5, 1.5);
  for (const NodeId node : {0, 1}) boot(node, new_);
  EXPECT_EQ(choose({0, 1, 4}).workers, (Nodes{0, 1}));
}

TEST_F(UpgradeTest, AHalfTakesATensorThatItCannotHoldOnlyOnceAllAreUp) {
  found(4, 2.5);
  boot(0, new_);
  work({1, 2, 3});
  boot(1, new_);
  EXPECT_TRUE(choose({0, 2, 3}).lacks_memory);
  EXPECT_FALSE(choose({0, 1, 2, 3}).lacks_memory);
  EXPECT_EQ(choose({0, 1, 2, 3}).workers, (Nodes{2, 3}));
  EXPECT_EQ(due_release(state_), old_) << "the upgraded nodes count as up, so the upgrade goes on";
  boot(2, new_);
  EXPECT_EQ(choose({0, 1, 2, 3}).workers, (Nodes{0, 1, 2}));
  EXPECT_FALSE(choose({0, 1, 2, 3}).lacks_memory);
}

TEST_F(UpgradeTest, StandbysAreEnlistedAfterEachAttempt) {
  found(5, 1);
  boot(0, new_);
  work({1, 2, 3, 4});
  boot(1, new_);
  work({2, 3, 4});
  EXPECT_EQ(standbys_to_enlist(roll_), (Nodes{0, 1}));
  boot(0, new_);
  EXPECT_EQ(standbys_to_enlist(roll_), Nodes{1});
  begin_to_stop(2);
  EXPECT_FALSE(must_dismiss_standbys(roll_));
}

TEST_F(UpgradeTest, AStoppingWorkerMustNotCountOnStandbysForTilesThatOverfillTheOthers) {
  found(3, 1.5);
  boot(0, new_);
  work({1, 2});
  boot(0, new_);
  EXPECT_FALSE(must_dismiss_standbys(roll_));
  begin_to_stop(1);
  EXPECT_TRUE(must_dismiss_standbys(roll_));
  work({1, 2});
  EXPECT_FALSE(must_dismiss_standbys(roll_) || state_.is_staying(0));
  EXPECT_EQ(standbys_to_enlist(roll_), Nodes{});
}

}  // namespace
}  // namespace tidecp::leader
