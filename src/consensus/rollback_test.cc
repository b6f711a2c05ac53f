// Histories in which a disk is rolled back unseen, and a poll must still find the best log.

#include "consensus/raft_script.h"

namespace tidecp::consensus {
namespace {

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
  elect_by_a_poll_with_a_laggard();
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
    commit_and_forget(kNodes, kLastFaulty, seed);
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
    commit_and_forget(kNodes, 2, seed);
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
    commit_and_forget(9, 2, seed);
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
  size_t reached_late = 0;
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
    ++(votes_come_late ? reached_late : reached);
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
  EXPECT_GT(reached_late, 20);
}

}  // namespace
}  // namespace tidecp::consensus
