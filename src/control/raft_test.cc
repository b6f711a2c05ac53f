// Scripted cases. The fake cluster checks the safety properties throughout.

#include <gtest/gtest.h>

#include <set>

#include "control/fake_cluster.h"

namespace tidecp::control {
namespace {

using Group = std::set<NodeId>;

constexpr std::string_view kChanged = "a committed entry never changes";

class RaftTest : public testing::Test {
 protected:
  // Afterwards node 0 leads, and every founder is caught up.
  void found(size_t founders, size_t spares = 0, uint64_t seed = 1) {
    side_.clear();
    filter_ = nullptr;
    cluster_.emplace(seed, founders, founders + spares);
    cluster_->filter = [this](NodeId from, Envelope& envelope) {
      const Message& message = envelope.message;
      if (candidate_ && from != candidate_ && std::holds_alternative<Canvass>(message))
        return false;
      if (side_.contains(from) != side_.contains(envelope.to)) return false;
      return !filter_ || filter_(from, envelope);
    };
    candidate_ = 0;
    ASSERT_TRUE(cluster_->settle());
    candidate_.reset();
  }

  void TearDown() override { EXPECT_EQ(cluster_->violation(), expected_violation_); }

  void elect(NodeId id, Group side) {
    side_ = std::move(side);
    candidate_ = id;
    const Term before = raft(id).term();
    ASSERT_TRUE(cluster_->run_until(
        20s, [&] { return raft(id).leading() != nullptr && raft(id).term() > before; }));
    candidate_.reset();
  }

  bool commit(const Bytes& record) {
    if (!cluster_->run_until(30s, [&] { return cluster_->leader().has_value(); })) return false;
    cluster_->propose(*cluster_->leader(), record);
    return cluster_->run_until(1s, [&] { return cluster_->is_committed(record); });
  }

  void change(NodeId id, std::optional<bool> voter) {
    Members members = cluster_->committed_members();
    std::erase_if(members, [&](const Member& member) { return member.id == id; });
    if (voter) members.push_back({id, "", *voter});
    std::ranges::sort(members, {}, &Member::id);
    ASSERT_TRUE(cluster_->change_members(*cluster_->leader(), members));
    ASSERT_TRUE(cluster_->settle());
    ASSERT_EQ(cluster_->committed_members(), members);
  }

  void heal() {
    side_.clear();
    filter_ = nullptr;
    for (NodeId id = 0; id < cluster_->size(); ++id) cluster_->start(id);
    cluster_->settle();
  }

  bool holds(NodeId id, const Bytes& record) {
    const Log& log = raft(id).log();
    for (Index index = log.last().index; index > log.base().index; --index) {
      if (log.at(index).payload == Entry::Payload(record)) return true;
    }
    return false;
  }

  Raft& raft(NodeId id) { return cluster_->raft(id); }

  // Nodes 0 and 1 commit a record. Node 1 returns with an older disk, while node 0 is slow.
  void spring_old_disk_trap() {
    const Write old = cluster_->disk(1);
    side_ = {0, 1};
    ASSERT_TRUE(commit("acknowledged"));
    cluster_->replace_disk(1, old);
    cluster_->start(1);
    side_ = {0};
    cluster_->run(4s);
  }

  // Three nodes become seven. All restart, and the three with their disks from before.
  void outgrow_three_disks(uint64_t seed) {
    found(3, 4, seed);
    ASSERT_TRUE(commit("first"));
    ASSERT_TRUE(cluster_->settle());
    const std::array old = {cluster_->disk(0), cluster_->disk(1), cluster_->disk(2)};
    for (NodeId id = 3; id < 7; ++id) {
      change(id, false);
      change(id, true);
    }
    for (NodeId id = 0; id < 3; ++id) cluster_->replace_disk(id, old[id]);
    for (NodeId id = 0; id < 7; ++id) cluster_->restart(id);
  }

  // Node 2 votes for node 3 and forgets it. Nodes 0 and 1 are still in the term before, and node
  // 4's vote, which makes node 3 leader, comes only after node 0 has had time to commit.
  void forget_a_vote(bool welcomes_at_once) {
    std::optional<Envelope> late;
    filter_ = [&](NodeId, Envelope& envelope) {
      // A pre-vote binds nobody. Granting it saves waiting until node 0 has stepped down.
      if (auto* opinion = std::get_if<Opinion>(&envelope.message)) opinion->willing = true;
      if (envelope.to != 4 || !std::holds_alternative<VoteRequest>(envelope.message)) return true;
      late = envelope;
      return false;
    };
    const Term before = raft(0).term();
    candidate_ = 3;
    side_ = {3};
    cluster_->run(600ms);
    side_ = {0, 1};
    ASSERT_TRUE(cluster_->run_until(3s, [&] { return late.has_value(); }));
    cluster_->run(20ms);
    ASSERT_GT(raft(2).term(), before);
    ASSERT_NE(raft(0).leading(), nullptr);

    cluster_->replace_disk(2, {});
    cluster_->start(2);
    side_ = {0, 1, 2};
    filter_ = [=](NodeId, Envelope& envelope) {
      auto* append = std::get_if<Append>(&envelope.message);
      if (welcomes_at_once && append != nullptr && append->welcome) append->welcome->index = 0;
      return true;
    };
    cluster_->propose(0, "doomed");
    cluster_->run(150ms);
    ASSERT_TRUE(holds(2, "doomed"));
    cluster_->inject(3, *late);
    cluster_->run(20ms);
    ASSERT_NE(raft(3).leading(), nullptr);
  }

  std::optional<FakeCluster> cluster_;
  Group side_;  // These are cut off from the others.
  std::optional<NodeId> candidate_;
  FakeCluster::Filter filter_;
  std::string_view expected_violation_;
};

TEST_F(RaftTest, Figure8CopiesOfAnOlderTermCommitNothing) {
  found(5);
  side_ = {0, 1};
  cluster_->propose(0, "older");
  cluster_->run(50ms);

  filter_ = [](NodeId, Envelope& envelope) {
    return !std::holds_alternative<Append>(envelope.message);
  };
  elect(4, {2, 3, 4});
  elect(0, {0, 1, 2});
  filter_ = [](NodeId, Envelope& envelope) {
    if (auto* append = std::get_if<Append>(&envelope.message)) {
      std::erase_if(append->entries,
                    [&](const Entry& entry) { return entry.term == append->term; });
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

TEST_F(RaftTest, AnOldDiskThatDidNotAbstainWouldLoseARecord) {
  found(3);
  filter_ = [](NodeId, Envelope& envelope) {
    std::visit(
        [](auto& message) {
          if constexpr (requires { message.abstaining; }) message.abstaining = false;
        },
        envelope.message);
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
    return envelope.to != 1 || append == nullptr || append->entries.empty();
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
  for (NodeId id = 0; id < 5; ++id) cluster_->crash(id);
  cluster_->replace_disk(0, {});
  cluster_->replace_disk(1, old);
  side_.clear();
  for (const NodeId id : {0, 1, 3, 4}) cluster_->start(id);
  cluster_->run(4s);  // The only node with the record is slow to boot.
  const Time complete = cluster_->now();
  heal();
  EXPECT_LT(cluster_->now() - complete, 3s);
  for (NodeId id = 0; id < 5; ++id) EXPECT_TRUE(holds(id, "acknowledged"));
}

TEST_F(RaftTest, APollCountsTheSilentAndTheWipedAgainstF) {
  found(5);
  ASSERT_TRUE(commit("first"));
  cluster_->crash(3);
  cluster_->crash(4);
  cluster_->restart(0);
  EXPECT_TRUE(commit("two are silent"));
  ASSERT_TRUE(cluster_->settle());

  cluster_->crash(2);
  cluster_->run(2s);
  EXPECT_FALSE(commit("three are silent"));
  cluster_->replace_disk(2, {});
  cluster_->start(2);
  EXPECT_FALSE(commit("two are silent and one is wiped"));
  cluster_->start(3);
  EXPECT_TRUE(commit("one is silent and one is wiped"));
}

TEST_F(RaftTest, APollGoesOnWithoutALaggardOnlyOnTheTermsOfASilentVoter) {
  found(3);
  ASSERT_TRUE(commit("first"));
  filter_ = [](NodeId from, Envelope& envelope) {
    return from != 2 || !std::holds_alternative<Ack>(envelope.message);
  };
  for (NodeId id = 0; id < 3; ++id) cluster_->restart(id);
  elect(0, {});
  cluster_->run(Timing(3).patience - 100ms);
  EXPECT_EQ(cluster_->leader(), std::nullopt);
  cluster_->run(300ms);
  EXPECT_EQ(cluster_->leader(), 0);

  cluster_->replace_disk(1, {});
  for (NodeId id = 0; id < 3; ++id) cluster_->restart(id);
  candidate_ = 0;
  EXPECT_FALSE(commit("one lags and one is wiped"));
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

TEST_F(RaftTest, AVoterThatCountsAndStoresNothingIsLeftOutUnlessDamageShows) {
  found(3);
  filter_ = [](NodeId from, Envelope& envelope) {
    if (auto* ack = std::get_if<Ack>(&envelope.message); ack != nullptr && from == 2) {
      ack->durable = 0;
    }
    return from != 2 || !std::holds_alternative<Canvass>(envelope.message);
  };
  const auto is_welcomed = [&] { return !raft(1).abstaining(); };
  cluster_->restart(1);
  EXPECT_FALSE(cluster_->run_until(Timing(3).patience - 100ms, is_welcomed));
  EXPECT_TRUE(cluster_->run_until(1s, is_welcomed));

  ASSERT_TRUE(commit("history"));
  cluster_->replace_disk(1, {});
  cluster_->start(1);
  EXPECT_FALSE(cluster_->run_until(60s, is_welcomed));
}

TEST_F(RaftTest, APollTakesBackAVoterThatItLeftOut) {
  found(5);
  Group slow = {3, 4};
  filter_ = [&](NodeId from, Envelope& envelope) {
    if (auto* append = std::get_if<Append>(&envelope.message)) append->welcome.reset();
    auto* ack = std::get_if<Ack>(&envelope.message);
    if (ack != nullptr && slow.contains(from)) ack->durable = 0;
    return from == 0 || !std::holds_alternative<Canvass>(envelope.message);
  };
  cluster_->restart(2);
  cluster_->run(10s);
  ASSERT_TRUE(commit("without 3 and 4"));
  slow = {1, 3, 4};
  cluster_->propose(0, "without 1 and 4");
  cluster_->run(1s);
  slow = {1, 4};
  EXPECT_TRUE(cluster_->run_until(10s, [&] { return cluster_->is_committed("without 1 and 4"); }));
}

TEST_F(RaftTest, AWipedNodeThatTookABetterLogStillCountsAgainstF) {
  found(3);
  ASSERT_TRUE(commit("first"));
  side_ = {0, 1};
  ASSERT_TRUE(commit("acknowledged"));
  cluster_->crash(0);
  cluster_->replace_disk(1, {});
  cluster_->start(1);
  side_.clear();
  candidate_ = 1;
  EXPECT_FALSE(commit("too early"));
  EXPECT_TRUE(holds(1, "first"));
  candidate_.reset();
  heal();
  EXPECT_TRUE(holds(1, "acknowledged"));
}

TEST_F(RaftTest, FoundersThatVotedGoOnWithoutTheirFirstLeader) {
  FakeCluster& cluster = cluster_.emplace(1, 3, 3);
  cluster.filter = [](NodeId, Envelope& envelope) {
    if (auto* append = std::get_if<Append>(&envelope.message)) append->welcome.reset();
    return true;
  };
  ASSERT_TRUE(commit("before any welcome"));
  cluster.crash(*cluster.leader());
  EXPECT_TRUE(commit("after"));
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

TEST_F(RaftTest, ADiskFromWhenItsNodeWasAloneDoesNotLeadAfterHearingOfOthers) {
  found(1, 4);
  const Write alone = cluster_->disk(0);
  for (NodeId id = 1; id < 5; ++id) {
    change(id, false);
    change(id, true);
  }
  cluster_->replace_disk(0, alone);
  cluster_->start(0);
  filter_ = [](NodeId, Envelope& envelope) {
    return envelope.to != 0 || !std::holds_alternative<Append>(envelope.message);
  };
  EXPECT_FALSE(cluster_->run_until(6s, [&] { return raft(0).leading() != nullptr; }));
  heal();
  EXPECT_TRUE(commit("after"));
}

// Node 2 is the only faulty one: its disk is rolled back, and it does not reach node 0.
TEST_F(RaftTest, AnOldDiskThatMissesOnePeerWinsNoPoll) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    found(3, 0, seed);
    ASSERT_TRUE(commit("first"));
    ASSERT_TRUE(cluster_->settle());
    const Write old = cluster_->disk(2);
    side_ = {1};
    ASSERT_TRUE(commit("acknowledged"));
    for (NodeId id = 0; id < 3; ++id) cluster_->crash(id);
    cluster_->replace_disk(2, old);
    side_.clear();
    filter_ = [](NodeId from, Envelope& envelope) {
      return Group{from, envelope.to} != Group{0, 2};
    };
    for (NodeId id = 0; id < 3; ++id) cluster_->start(id);
    cluster_->run(30s);
    heal();
    EXPECT_EQ(cluster_->violation(), "") << "seed " << seed;
  }
}

// Of nine, node 4 has an old disk, and node 5 misses four peers.
TEST_F(RaftTest, AnOldDiskAndANodeWithFewLinksLoseNothing) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    found(9, 0, seed);
    ASSERT_TRUE(commit("first"));
    ASSERT_TRUE(cluster_->settle());
    const Write old = cluster_->disk(4);
    side_ = {5, 6, 7, 8};
    ASSERT_TRUE(commit("acknowledged"));
    for (NodeId id = 0; id < 9; ++id) cluster_->crash(id);
    cluster_->replace_disk(4, old);
    side_.clear();
    filter_ = [](NodeId from, Envelope& envelope) {
      return std::max(from, envelope.to) != 5 || std::min(from, envelope.to) >= 4;
    };
    for (NodeId id = 0; id < 9; ++id) cluster_->start(id);
    cluster_->run(30s);
    heal();
    EXPECT_EQ(cluster_->violation(), "") << "seed " << seed;
  }
}

TEST_F(RaftTest, DisksFromASmallerClusterBeginNoSecondHistory) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    outgrow_three_disks(seed);
    if (seed % 2 == 0) cluster_->crash(2);
    cluster_->run(30s);
    heal();
    EXPECT_EQ(cluster_->violation(), "") << "seed " << seed;
  }
}

TEST_F(RaftTest, DisksFromASmallerClusterWaitForAStrangerThatDoesNotHearThem) {
  outgrow_three_disks(1);
  filter_ = [](NodeId from, Envelope& envelope) { return from >= 3 || envelope.to < 3; };
  EXPECT_FALSE(cluster_->run_until(Timing(3).patience, [&] {
    return std::ranges::any_of(Group{0, 1, 2}, [&](NodeId id) { return raft(id).leading(); });
  }));
  heal();
  EXPECT_TRUE(commit("after"));
}

// Only the leader and the newcomer know that it votes.
TEST_F(RaftTest, ANewVoterThatHearsNobodyBlocksNoPoll) {
  found(5, 1);
  change(5, false);
  Members members = cluster_->committed_members();
  members.back().voter = true;
  side_ = {0, 5};
  ASSERT_TRUE(cluster_->change_members(0, members));
  cluster_->run(50ms);
  for (NodeId id = 0; id < 6; ++id) cluster_->restart(id);
  cluster_->crash(0);
  side_.clear();
  filter_ = [](NodeId, Envelope& envelope) { return envelope.to != 5; };
  EXPECT_TRUE(commit("without both"));
}

// Node 0 leads by a poll that node 2 holds up. Node 1 is then wiped, which shows.
TEST_F(RaftTest, DamageThatShowsAfterTheElectionCountsAgainstF) {
  found(3);
  ASSERT_TRUE(commit("first"));
  filter_ = [](NodeId from, Envelope& envelope) {
    return from != 2 || !std::holds_alternative<Ack>(envelope.message);
  };
  for (NodeId id = 0; id < 3; ++id) cluster_->restart(id);
  elect(0, {});
  cluster_->run(1s);
  cluster_->replace_disk(1, {});
  cluster_->start(1);
  candidate_ = 0;
  EXPECT_FALSE(commit("one lags and one is wiped"));
}

// Node 2 is cut off just as its vote begins, and returns with the first of two nodes that restart.
TEST_F(RaftTest, AVoteWaitsForTheRestFromWhenAMajorityHasVoted) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    found(3, 0, seed);
    ASSERT_TRUE(commit("first"));
    ASSERT_TRUE(cluster_->settle());
    const Write old = cluster_->disk(1);
    const Term before = raft(2).term();
    filter_ = [](NodeId from, Envelope& envelope) {
      return from == envelope.to || !std::holds_alternative<VoteRequest>(envelope.message);
    };
    candidate_ = 2;
    raft(0).resign();
    ASSERT_TRUE(cluster_->run_until(9s, [&] { return raft(2).term() > before; }));
    const Time began = cluster_->now();
    candidate_.reset();
    filter_ = nullptr;
    side_ = {2};
    ASSERT_TRUE(commit("acknowledged"));
    cluster_->run(began + Timing(3).patience - cluster_->now());

    cluster_->crash(0);
    cluster_->replace_disk(1, old);
    cluster_->start(1);
    side_.clear();
    cluster_->run(1s);
    heal();
    EXPECT_EQ(cluster_->violation(), "") << "seed " << seed;
  }
}

// Nodes 3 and 4 are faulty. The poll of node 3 keeps node 0, the sound holder, from ever standing.
TEST_F(RaftTest, APollWithFewLinksDoesNotHideABetterLogFromAnother) {
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    found(5, 0, seed);
    ASSERT_TRUE(commit("first"));
    ASSERT_TRUE(cluster_->settle());
    const Write old = cluster_->disk(4);
    side_ = {1, 2};
    ASSERT_TRUE(commit("acknowledged"));
    for (NodeId id = 0; id < 5; ++id) cluster_->crash(id);
    cluster_->replace_disk(4, old);
    side_.clear();
    std::set<Group> cuts = {{1, 3}, {2, 3}, {0, 4}};
    filter_ = [&](NodeId from, Envelope& envelope) {
      if (cuts.contains({from, envelope.to})) return false;
      const bool answers = std::holds_alternative<Opinion>(envelope.message);
      if (answers && from == 4 && envelope.to == 3) cuts.insert({3, 4});
      return true;
    };
    for (NodeId id = 0; id < 5; ++id) cluster_->start(id);
    cluster_->run(30s);
    heal();
    EXPECT_EQ(cluster_->violation(), "") << "seed " << seed;
  }
}

// Node 0 is the only sound holder. The poll of node 1 keeps it, and most sound nodes, from
// standing. The rest of the minority is rolled back, and node 2 polls them and two sound nodes.
TEST_F(RaftTest, OneSoundHolderIsHeardAmongManyVoters) {
  constexpr NodeId kNodes = 129;
  constexpr NodeId kLastFaulty = largest_minority(kNodes);
  const auto is_faulty = [](NodeId id) { return id >= 1 && id <= kLastFaulty; };
  for (uint64_t seed = 0; seed < 20; ++seed) {
    found(kNodes, 0, seed);
    ASSERT_TRUE(commit("first"));
    ASSERT_TRUE(cluster_->settle());
    const Write old = cluster_->disk(2);
    for (NodeId id = 0; id <= kLastFaulty; ++id) side_.insert(id);
    ASSERT_TRUE(commit("acknowledged"));
    for (NodeId id = 2; id <= kLastFaulty; ++id) cluster_->replace_disk(id, old);
    side_.clear();
    const Time polled = cluster_->now() + Timing(kNodes).longest_election_timeout();
    filter_ = [&](NodeId from, Envelope& envelope) {
      const NodeId to = envelope.to;
      if (from == 2) return to >= 2 && to <= kLastFaulty + 2;
      if (const auto* canvass = std::get_if<Canvass>(&envelope.message)) {
        if (from == 1) return to != 2 && to != kLastFaulty + 1 && to != kLastFaulty + 2;
        return !is_faulty(from) && (canvass->campaign == 0 || cluster_->now() > polled);
      }
      const bool fetches = std::holds_alternative<TailRequest>(envelope.message);
      if (from == 1 && std::holds_alternative<VoteRequest>(envelope.message)) return false;
      return !fetches || (!is_faulty(from) && !is_faulty(to));
    };
    for (NodeId id = 0; id < kNodes; ++id) cluster_->restart(id);
    cluster_->run(30s);
    heal();
    EXPECT_EQ(cluster_->violation(), "") << "seed " << seed;
  }
}

// Likewise, but only node 2 is rolled back, and it polls the sound nodes that lag. The other faulty
// nodes name the better log, and never send it.
TEST_F(RaftTest, FaultyHoldersDoNotHideTheSoundOne) {
  constexpr NodeId kNodes = 129;
  constexpr NodeId kLastFaulty = largest_minority(kNodes);
  const auto is_faulty = [](NodeId id) { return id >= 1 && id <= kLastFaulty; };
  for (uint64_t seed = 0; seed < 20; ++seed) {
    found(kNodes, 0, seed);
    ASSERT_TRUE(commit("first"));
    ASSERT_TRUE(cluster_->settle());
    const Write old = cluster_->disk(2);
    for (NodeId id = 0; id <= kLastFaulty; ++id) side_.insert(id);
    ASSERT_TRUE(commit("acknowledged"));
    cluster_->replace_disk(2, old);
    side_.clear();
    const Time polled = cluster_->now() + Timing(kNodes).longest_election_timeout();
    filter_ = [&](NodeId from, Envelope& envelope) {
      const NodeId to = envelope.to;
      if (from == 2) return to == 2 || to > kLastFaulty;
      if (const auto* canvass = std::get_if<Canvass>(&envelope.message)) {
        if (from == 1) return to != 2 && to <= kLastFaulty + 1;
        return !is_faulty(from) && (canvass->campaign == 0 || cluster_->now() > polled);
      }
      return !is_faulty(from) || std::holds_alternative<Opinion>(envelope.message);
    };
    for (NodeId id = 0; id < kNodes; ++id) cluster_->restart(id);
    cluster_->run(30s);
    heal();
    EXPECT_EQ(cluster_->violation(), "") << "seed " << seed;
  }
}

// Nodes 1 to 4 are faulty, and node 2 is rolled back. The canvasses of nodes 1 and 2 come just
// often enough to keep the sound nodes from standing.
TEST_F(RaftTest, PollsThatComeAndGoSilenceNoSoundNode) {
  const Timing timing(9);
  const auto is_faulty = [](NodeId id) { return id >= 1 && id <= 4; };
  for (uint64_t seed = 0; seed < 100; ++seed) {
    found(9, 0, seed);
    ASSERT_TRUE(commit("first"));
    ASSERT_TRUE(cluster_->settle());
    const Write old = cluster_->disk(2);
    side_ = {0, 1, 2, 3, 4};
    ASSERT_TRUE(commit("acknowledged"));
    cluster_->replace_disk(2, old);
    side_.clear();
    const Time polled = cluster_->now() + timing.longest_election_timeout();
    std::map<NodeId, Time> bursts;
    filter_ = [&](NodeId from, Envelope& envelope) {
      const NodeId to = envelope.to;
      const Time now = cluster_->now();
      const auto* canvass = std::get_if<Canvass>(&envelope.message);
      if (canvass != nullptr && is_faulty(from) && to != from) {
        if (now > bursts[from] + timing.timeout) bursts[from] = now;
        if (now > bursts[from]) return false;
      }
      if (from == 2) return to == 2 || to > 4;
      if (canvass == nullptr) {
        return !is_faulty(from) || std::holds_alternative<Opinion>(envelope.message);
      }
      if (from == 1) return to != 2 && to <= 5;
      return !is_faulty(from) && (canvass->campaign == 0 || now > polled);
    };
    for (NodeId id = 0; id < 9; ++id) cluster_->restart(id);
    cluster_->run(30s);
    heal();
    EXPECT_EQ(cluster_->violation(), "") << "seed " << seed;
  }
}

// Node 0 leads, and reaches nodes 3 and 4 with no entries, and seldom. Node 2 is rolled back and
// polls those two, while node 1, the sound holder, still follows.
TEST_F(RaftTest, AFaultyLeaderDoesNotKeepTheSoundHolderQuiet) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    found(5, 0, seed);
    ASSERT_TRUE(commit("first"));
    ASSERT_TRUE(cluster_->settle());
    const Write old = cluster_->disk(2);
    side_ = {0, 1, 2};
    ASSERT_TRUE(commit("acknowledged"));
    cluster_->replace_disk(2, old);
    cluster_->start(2);
    side_.clear();
    Time beat;
    filter_ = [&](NodeId from, Envelope& envelope) {
      const NodeId to = envelope.to;
      if (std::max(from, to) == 2) return from == to;
      const auto* opinion = std::get_if<Opinion>(&envelope.message);
      if (opinion != nullptr && to == 2 && opinion->campaign != 0) return opinion->willing;
      if (from != 0 || to < 3) return true;
      const auto* append = std::get_if<Append>(&envelope.message);
      if (to == 4 || append == nullptr || !append->entries.empty()) return false;
      if (cluster_->now() < beat + 1150ms) return false;
      beat = cluster_->now();
      return true;
    };
    cluster_->run(30s);
    heal();
    EXPECT_EQ(cluster_->violation(), "") << "seed " << seed;
  }
}

// Node 1 is cut off as its vote begins, with or without the votes of nodes 2 and 4. The others
// commit without node 4. After a blackout it reaches only that node and node 2, which is rolled
// back. In the last third of the seeds, copies of those votes arrive only then.
TEST_F(RaftTest, ACampaignFromBeforeABlackoutWinsNoPoll) {
  size_t reached = 0;
  for (uint64_t seed = 0; seed < 600; ++seed) {
    found(5, 0, seed);
    ASSERT_TRUE(commit("first"));
    elect(1, {1, 2, 3});
    heal();
    Group voters;
    std::map<NodeId, Envelope> votes;
    bool has_rival = false;
    const bool votes_come_late = seed >= 400;
    const Group asked = seed % 2 == 0 && !votes_come_late ? Group{1} : Group{1, 2, 4};
    filter_ = [&](NodeId from, Envelope& envelope) {
      const auto* vote = std::get_if<Vote>(&envelope.message);
      if (vote != nullptr && vote->granted && envelope.to == 1) {
        voters.insert(from);
        votes.emplace(from, envelope);
      }
      if (!std::holds_alternative<VoteRequest>(envelope.message)) return true;
      has_rival = has_rival || from != 1;
      return asked.contains(envelope.to);
    };
    cluster_->restart(1);
    if (!cluster_->run_until(3s, [&] { return voters == asked; }) || has_rival) continue;
    ++reached;
    const Time began = cluster_->now();
    filter_ = nullptr;
    side_ = {1};
    cluster_->crash(4);
    const Write old = cluster_->disk(2);
    ASSERT_TRUE(commit("acknowledged"));
    cluster_->run(began + 6s + cluster_->draw(Duration(2s)) - cluster_->now());
    cluster_->replace_disk(2, old);
    for (const NodeId id : {0, 2, 3, 4}) cluster_->restart(id);
    side_.clear();
    filter_ = [](NodeId from, Envelope& envelope) {
      const Group ends = {from, envelope.to};
      return !(ends.contains(1) || ends.contains(2)) || !(ends.contains(0) || ends.contains(3));
    };
    if (votes_come_late) {
      cluster_->run(std::max(Duration::zero(), began + 7900ms - cluster_->now()));
      for (const auto& [from, envelope] : votes) cluster_->inject(from, envelope);
    }
    cluster_->run(30s);
    heal();
    EXPECT_EQ(cluster_->violation(), "") << "seed " << seed;
  }
  EXPECT_GT(reached, 20);
}

TEST_F(RaftTest, ALeaderRemovesItself) {
  found(3);
  change(0, std::nullopt);
  EXPECT_NE(cluster_->leader(), 0);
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
  EXPECT_LT(cluster.counts.messages - messages, 20 * kNodes);

  const NodeId leader = *cluster.leader();
  for (NodeId i = 0; i < largest_minority(kNodes); ++i) cluster.crash((leader + i) % kNodes);
  const Time lost = cluster.now();
  messages = cluster.counts.messages;
  ASSERT_TRUE(commit("after"));
  fmt::print("failed over in {:.1f} s with {} messages\n", to_seconds(cluster.now() - lost),
             cluster.counts.messages - messages);
  EXPECT_LT(cluster.counts.messages - messages, 50 * kNodes);

  for (NodeId id = 0; id < kNodes; ++id) cluster.restart(id);
  const Time restarted = cluster.now();
  messages = cluster.counts.messages;
  ASSERT_TRUE(cluster.settle());
  fmt::print("resumed in {:.1f} s with {} messages\n", to_seconds(cluster.now() - restarted),
             cluster.counts.messages - messages);
  EXPECT_TRUE(holds(leader, "before") && holds(leader, "after"));
}

}  // namespace
}  // namespace tidecp::control
