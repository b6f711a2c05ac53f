// Scripted cases of elections, commits and changes of members.

#include "consensus/raft_script.h"

namespace tidecp::consensus {
namespace {

TEST_F(RaftTest, Figure8CopiesOfAnOlderTermCommitNothing) {
  found(5);
  side_ = {0, 1};
  cluster_->propose(0, "older");
  cluster_->run(50ms);

  filter_ = [](NodeId, Envelope& envelope) {
    return !std::holds_alternative<Append>(envelope.message);
  };
  cluster_->crash(0);  // A leader that only stepped down would drop the entry.
  elect(4, {2, 3, 4});
  cluster_->start(0);
  elect(0, {0, 1, 2});
  filter_ = [](NodeId, Envelope& envelope) {
    if (auto* append = std::get_if<Append>(&envelope.message)) {
      std::vector<Entry> entries = *append->entries;
      std::erase_if(entries, [&](const Entry& entry) { return entry.term == append->term; });
      append->entries = Shared(std::move(entries));
    }
    return true;
  };
  cluster_->run(1s);
  ASSERT_TRUE(holds(0, "older") && holds(1, "older") && holds(2, "older"));
  EXPECT_FALSE(cluster_->is_committed("older"));

  side_ = {2, 3, 4};
  cluster_->crash(0);
  elect(4, {2, 3, 4});
  heal();
  EXPECT_FALSE(holds(0, "older"));
}

TEST_F(RaftTest, AnOldDiskElectsNobody) {
  found(3);
  spring_old_disk_trap();
  EXPECT_EQ(cluster_->leader(), std::nullopt);
  heal();
  EXPECT_TRUE(holds(1, "acknowledged") && holds(2, "acknowledged"));
}

TEST_F(RaftTest, AnOldDiskThatPassedForSoundWouldLoseARecord) {
  found(3);
  filter_ = [](NodeId, Envelope& envelope) {
    feign_soundness(envelope.message);
    return true;
  };
  candidate_ = 2;
  spring_old_disk_trap();
  expected_violation_ = kChanged;
}

TEST_F(RaftTest, AForgottenVoteKeepsNoOldLeaderGoing) {
  found(5);
  forget_a_vote(false);
  EXPECT_FALSE(cluster_->is_committed("doomed"));
  heal();
  EXPECT_TRUE(commit("next"));
}

TEST_F(RaftTest, AForgottenVoteWouldLoseARecordIfCatchingUpWereEnough) {
  found(5);
  forget_a_vote(true);
  EXPECT_TRUE(cluster_->is_committed("doomed"));
  side_ = {0};
  cluster_->run(5s);
  expected_violation_ = kChanged;
}

TEST_F(RaftTest, AVoteIsOnTheDiskBeforeItIsSent) {
  found(5);
  cluster_->conditions.sync = 200ms;
  size_t votes = 0;
  filter_ = [&](NodeId from, Envelope& envelope) {
    if (const auto* vote = std::get_if<Vote>(&envelope.message); vote != nullptr && vote->granted) {
      EXPECT_GE(cluster_->disk(from).update.term, vote->term);
      ++votes;
    }
    return true;
  };
  elect(1, {0});
  EXPECT_GE(votes, 3);
}

TEST_F(RaftTest, ALeaderForgetsWhatAnEarlierBootStored) {
  found(5);
  side_ = {0, 1};
  std::optional<Envelope> stale;
  filter_ = [&](NodeId from, Envelope& envelope) {
    if (from == 1) stale = envelope;
    return true;
  };
  cluster_->propose(0, "twice");
  cluster_->run(50ms);
  filter_ = [](NodeId, Envelope& envelope) {
    const auto* append = std::get_if<Append>(&envelope.message);
    return envelope.to != 1 || append == nullptr || append->entries->empty();
  };
  cluster_->replace_disk(1, {});
  cluster_->start(1);
  cluster_->run(300ms);
  cluster_->inject(1, *stale);
  EXPECT_FALSE(raft(0).leading()->is_caught_up(1));
  side_ = {0, 1, 2};
  cluster_->run(300ms);
  EXPECT_TRUE(holds(2, "twice"));
  EXPECT_FALSE(cluster_->is_committed("twice"));
  heal();
  EXPECT_TRUE(holds(1, "twice"));
}

TEST_F(RaftTest, APowerLossWithAMinorityOfBadDisksLosesNothing) {
  found(5);
  const Write old = cluster_->disk(1);
  side_ = {0, 1, 2};
  ASSERT_TRUE(commit("acknowledged"));
  for (NodeId id = 0; id < 5; ++id) cluster_->lose_power(id);
  cluster_->replace_disk(0, {});
  cluster_->replace_disk(1, old);
  side_.clear();
  for (const NodeId id : {0, 1, 3, 4}) cluster_->start(id);
  cluster_->run(60s);  // The only node with the record is slow to boot.
  const Time complete = cluster_->now();
  heal();
  EXPECT_LT(cluster_->now() - complete, 3s);
  for (NodeId id = 0; id < 5; ++id) EXPECT_TRUE(holds(id, "acknowledged"));
}

// If it stepped down, nodes 2 to 4 would be a majority that can elect nobody.
TEST_F(RaftTest, TheFirstLeaderAfterARebootBearsAStallUntilAllAreSound) {
  found(5);
  reboot({0, 1, 2, 3, 4});
  filter_ = [this](NodeId, Envelope& envelope) {
    return envelope.to != 4 || !raft(0).leading() || !raft(0).leading()->established();
  };
  elect(0, {});
  cluster_->run(1s);
  ASSERT_TRUE(raft(3).caught_up() && !raft(4).caught_up());
  side_ = {0, 1};
  cluster_->run(3s);
  EXPECT_NE(raft(0).leading(), nullptr);
  cluster_->run(10s);
  EXPECT_EQ(raft(0).leading(), nullptr);
}

TEST_F(RaftTest, AVoterThatCountsAndNeverVotesBlocksNoElection) {
  found(3);
  filter_ = [](NodeId from, Envelope& envelope) {
    return from != 2 || std::holds_alternative<Opinion>(envelope.message);
  };
  cluster_->restart(1);
  cluster_->run(2s);
  EXPECT_TRUE(commit("without node 2"));
}

TEST_F(RaftTest, AWipedFounderDoesNotFoundTheClusterAgain) {
  found(1, 4);
  for (NodeId id = 1; id < 5; ++id) {
    change(id, false);
    change(id, true);
  }
  ASSERT_TRUE(commit("grown"));
  for (NodeId id = 0; id < 5; ++id) cluster_->crash(id);
  cluster_->replace_disk(0, {});
  heal();
  EXPECT_TRUE(holds(0, "grown"));
}

TEST_F(RaftTest, ALeaderRemovesItself) {
  found(3);
  change(0, std::nullopt);
  EXPECT_NE(cluster_->leader(), 0);
  EXPECT_TRUE(raft(0).could_forget_a_change());
  cluster_->crash(0);
  EXPECT_TRUE(commit("after"));
}

TEST_F(RaftTest, UnsafeChangesOfMembersAreRefused) {
  found(3, 1);
  EXPECT_FALSE(cluster_->change_members(0, {{0}}));
  EXPECT_FALSE(cluster_->change_members(0, {{0}, {1}, {2}, {3}}));
  cluster_->crash(2);
  cluster_->run(2s);
  EXPECT_FALSE(cluster_->change_members(0, {{0}, {2}}));
  EXPECT_TRUE(cluster_->change_members(0, {{0}, {1}}));
  EXPECT_FALSE(cluster_->change_members(0, {{0}}));
}

TEST_F(RaftTest, ALeaderThatHearsNobodyIsReplaced) {
  found(5);
  filter_ = [](NodeId, Envelope& envelope) { return envelope.to != 0; };
  cluster_->run(4s);
  EXPECT_EQ(raft(0).leading(), nullptr);
  EXPECT_TRUE(commit("after"));
}

TEST_F(RaftTest, AFollowerThatHearsNobodyDisturbsNobody) {
  found(5);
  const Term term = raft(0).term();
  filter_ = [](NodeId, Envelope& envelope) { return envelope.to != 4; };
  cluster_->run(20s);
  heal();
  EXPECT_EQ(raft(4).term(), term);
}

TEST(Barriers, AskOnlyAQuorumUntilOneOfItIsSilent) {
  FakeCluster cluster(1, 9, 9);
  ASSERT_TRUE(cluster.settle());
  const NodeId leader = cluster.leader().value();
  std::vector<NodeId> asked;
  cluster.filter = [&](NodeId /*from*/, Envelope& envelope) {
    if (std::holds_alternative<Append>(envelope.message)) asked.push_back(envelope.to);
    return true;
  };
  const auto after_a_heartbeat = [&] {
    asked.clear();
    cluster.run_until(1s, [&] { return asked.size() == 8; });
    cluster.run(20ms);
    asked.clear();
  };
  const auto passes_within = [&](Duration limit) {
    const size_t before = cluster.counts.barriers;
    cluster.barrier(leader);
    return cluster.run_until(limit, [&] { return cluster.counts.barriers > before; });
  };
  after_a_heartbeat();
  ASSERT_TRUE(passes_within(30ms));
  ASSERT_EQ(asked.size(), 4);
  cluster.crash(asked[0]);
  EXPECT_TRUE(passes_within(30ms));
  EXPECT_EQ(cluster.violation(), "");
}

TEST_F(RaftTest, ADeposedLeaderPassesNoBarrier) {
  found(3);
  side_ = {0};
  cluster_->barrier(0);
  cluster_->run(5s);
  ASSERT_TRUE(commit("newer"));
  EXPECT_EQ(cluster_->counts.barriers, 0);
  heal();
  cluster_->run(1s);
  EXPECT_EQ(cluster_->counts.barriers, 1);
}

TEST_F(RaftTest, AThousandVotersElectALeaderThoughMessagesTakeSeconds) {
  constexpr size_t kNodes = 1001;
  FakeCluster& cluster = cluster_.emplace(10, kNodes, kNodes);
  ASSERT_TRUE(cluster.settle());
  const NodeId leader = *cluster.leader();
  for (NodeId i = 0; i < largest_minority(kNodes); ++i) cluster.crash((leader + i) % kNodes);
  const size_t messages = cluster.counts.messages;
  cluster.conditions.delay = 4s;
  for (int seconds = 0; seconds < 60 && !cluster.leader(); ++seconds) cluster.run(1s);
  EXPECT_TRUE(cluster.leader());
  EXPECT_LT(cluster.counts.messages - messages, 100 * kNodes);
}

TEST_F(RaftTest, AThousandVotersSurviveLosingTheLeaderAndALargestMinority) {
  constexpr size_t kNodes = 1001;
  FakeCluster& cluster = cluster_.emplace(1, kNodes, kNodes);
  cluster.conditions = {.delay = 100ms, .sync = 50ms};
  ASSERT_TRUE(cluster.settle());
  fmt::print("founded in {:.1f} s with {} messages\n", to_seconds(cluster.now() - Time()),
             cluster.counts.messages);
  ASSERT_TRUE(commit("before"));

  cluster.run(1s);
  size_t messages = cluster.counts.messages;
  for (NodeId id = 0; id < kNodes; ++id) {
    cluster.barrier(id);
    cluster.run(1ms);
  }
  cluster.run(1s);
  EXPECT_EQ(cluster.counts.barriers, kNodes);
  // The barriers share ten beats. With the heartbeats around them, each node answers thirteen.
  EXPECT_LE(cluster.counts.messages - messages, 2 * (1 + 13) * kNodes);

  const NodeId leader = *cluster.leader();
  for (NodeId i = 0; i < largest_minority(kNodes); ++i) cluster.crash((leader + i) % kNodes);
  const Time lost = cluster.now();
  messages = cluster.counts.messages;
  ASSERT_TRUE(commit("after"));
  fmt::print("failed over in {:.1f} s with {} messages\n", to_seconds(cluster.now() - lost),
             cluster.counts.messages - messages);
  EXPECT_LT(cluster.counts.messages - messages, 50 * kNodes);

  for (NodeId id = 0; id < kNodes; ++id) reboot({id});
  const Time restarted = cluster.now();
  messages = cluster.counts.messages;
  ASSERT_TRUE(cluster.settle());
  fmt::print("resumed in {:.1f} s with {} messages\n", to_seconds(cluster.now() - restarted),
             cluster.counts.messages - messages);
  EXPECT_TRUE(holds(leader, "before") && holds(leader, "after"));
}

}  // namespace
}  // namespace tidecp::consensus
