#pragma once

// For tests that script a history. The fake cluster checks the safety properties throughout.

#include <gtest/gtest.h>

#include <set>

#include "consensus/fake_cluster.h"

namespace tidecp::consensus {

using Group = std::set<NodeId>;

inline constexpr std::string_view kChanged = "a committed entry never changes";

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
    ASSERT_EQ(cluster_->committed_members().size(), members.size());
    ASSERT_EQ(is_voter(cluster_->committed_members(), id), voter.value_or(false));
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

  void reboot(const Group& nodes) {
    for (const NodeId id : nodes) {
      cluster_->lose_power(id);
      cluster_->start(id);
    }
  }

  // A planted bug: every node says that it is sound, and of the newest incarnation.
  static void feign_soundness(Message& message) {
    std::visit(
        [](auto& chosen) {
          if constexpr (requires { chosen.voice; }) {
            chosen.voice = {chosen.voice.boot, UINT64_MAX, Soundness::kSound};
          }
        },
        message);
  }

  // A bare majority, from node 0 on, commits a record. Nodes 2 to `last` then get a disk without
  // it.
  void commit_and_forget(NodeId nodes, NodeId last, uint64_t seed) {
    found(nodes, 0, seed);
    ASSERT_TRUE(commit("first"));
    ASSERT_TRUE(cluster_->settle());
    const Write old = cluster_->disk(2);
    for (NodeId id = 0; id <= largest_minority(nodes); ++id) side_.insert(id);
    ASSERT_TRUE(commit("acknowledged"));
    for (NodeId id = 2; id <= last; ++id) cluster_->replace_disk(id, old);
    side_.clear();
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

}  // namespace tidecp::consensus
