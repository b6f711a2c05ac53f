// Seeded runs under faults drawn at random. TIDECP_SEEDS=first:count chooses other seeds.

#include <gtest/gtest.h>

#include <cstdio>
#include <set>

#include "consensus/fake_cluster.h"

namespace tidecp::consensus {
namespace {

enum class Bug : uint8_t { kNone, kFeignedSoundness, kSkippedSync, kIgnoredLog };

void plant(Bug bug, Message& message) {
  std::visit(
      [&](auto& chosen) {
        if constexpr (requires { chosen.voice; }) {
          if (bug == Bug::kFeignedSoundness)
            chosen.voice = {chosen.voice.boot, UINT64_MAX, Soundness::kSound};
        }
        if constexpr (requires { chosen.last.index; }) {
          if (bug == Bug::kIgnoredLog) chosen.last.index += 1000;
        }
      },
      message);
}

class Scenario {
 public:
  Scenario(uint64_t seed, Bug bug)
      : founders_(1 + mix(seed) % 7), cluster_(seed, founders_, founders_ + 2), bug_(bug) {
    cluster_.conditions.snapshot_every = 2 + cluster_.draw(60);
    cluster_.filter = [this](NodeId from, Envelope& envelope) { return passes(from, envelope); };
    backups_.resize(cluster_.size());
  }

  // Returns the property that broke, or nothing.
  std::string run() {
    cluster_.settle();
    const Duration gap = 300ms + cluster_.draw(Duration(4s));
    for (int faults = 0; faults < 40; ++faults) {
      draw_fault();
      answer_lone_voter();
      cluster_.work_for(cluster_.draw(gap));
    }
    const bool converged = heal();
    if (!cluster_.violation().empty()) return cluster_.violation();
    return converged ? "" : "a healed cluster converges, unlike" + describe_nodes();
  }

  const FakeCluster::Counts& counts() const { return cluster_.counts; }

 private:
  std::string describe_nodes() {
    std::string text;
    for (NodeId id = 0; id < cluster_.size(); ++id) {
      const Raft& raft = cluster_.raft(id);
      text +=
          fmt::format("\n{}: soundness {}, incarnation {}, commit {}, last {} of term {}, voters",
                      id, static_cast<int>(raft.voice().soundness), raft.voice().incarnation,
                      raft.commit(), raft.log().last().index, raft.log().last().term);
      for (const Member& member : raft.electorate().widest()) {
        if (member.voter) text += fmt::format(" {}@{}", member.id, member.incarnation);
      }
    }
    return text;
  }

  NodeId any_node() { return cluster_.draw(cluster_.size()); }
  NodeId victim() { return cluster_.chance(0.4) ? cluster_.leader().value_or(0) : any_node(); }

  bool passes(NodeId from, Envelope& envelope) {
    plant(bug_, envelope.message);
    // Like a smaller batch and the loss of the next, so that old entries travel without a no-op.
    auto* append = std::get_if<Append>(&envelope.message);
    if (append != nullptr && cluster_.chance(2 * cluster_.conditions.loss)) {
      std::vector<Entry> entries = *append->entries;
      entries.resize(cluster_.draw(entries.size() + 1));
      append->entries = Shared(std::move(entries));
    }
    return !cuts_.contains({from, envelope.to});
  }

  void draw_fault() {
    switch (cluster_.draw(16)) {
      case 0:
        return cluster_.chance(0.5) ? cluster_.crash(victim()) : cluster_.lose_power(victim());
      case 1:
        return cluster_.restart(victim());
      case 2:
      case 3:
        return start_all();
      case 4:
        return lose_power();
      case 5:
        return partition();
      case 6:
        return cuts_.clear();
      case 7:
        return change_conditions();
      case 8:
      case 9:
        return damage(victim());
      case 10:
      case 11:
      case 12:
        return switch_sides();
      case 13:
        return slow_down_disks();
      default:
        return change_members();
    }
  }

  // One that has rebooted awaits the operator's word that no disk has gone back.
  void answer_lone_voter() {
    for (NodeId id = 0; id < cluster_.size() && cluster_.damaged() == 0; ++id) {
      if (!cluster_.is_up(id) || cluster_.leader()) continue;
      const std::optional<Shortfall>& shortfall = cluster_.raft(id).shortfall();
      if (!shortfall || !shortfall->absent.empty() || !shortfall->damaged.empty()) continue;
      const Electorate electorate = cluster_.raft(id).electorate();
      const bool was_lone = electorate.before != nullptr && count_voters(*electorate.before) == 1;
      if (count_voters(electorate.members) != 1 && !was_lone) continue;
      cluster_.mandate(id, {{}, "resumed"});
      cluster_.run_until(5s, [this] { return cluster_.leader().has_value(); });
      if (cluster_.is_up(id)) cluster_.raft(id).set_mandate(std::nullopt);
    }
  }

  void start_all() {
    for (NodeId id = 0; id < cluster_.size(); ++id) {
      cluster_.start(id);
      if (cluster_.chance(0.3)) backups_[id] = cluster_.disk(id);
    }
  }

  void lose_power() {
    for (NodeId id = 0; id < cluster_.size(); ++id) cluster_.lose_power(id);
    while (cluster_.chance(0.6)) damage(any_node());
    for (NodeId id = 0; id < cluster_.size(); ++id) {
      if (cluster_.chance(0.9)) cluster_.start(id);
    }
  }

  void partition() {
    cuts_.clear();
    const uint64_t side = cluster_.chance(0.3) ? 1 << victim() : cluster_.draw(1 << 9);
    const uint64_t directions = 1 + cluster_.draw(3);
    const double share = cluster_.chance(0.7) ? 1 : 0.5;
    for (NodeId a = 0; a < cluster_.size(); ++a) {
      for (NodeId b = 0; b < cluster_.size(); ++b) {
        if (!(side >> a & 1) || (side >> b & 1) || !cluster_.chance(share)) continue;
        if (directions & 1) cuts_.emplace(a, b);
        if (directions & 2) cuts_.emplace(b, a);
      }
    }
  }

  // The old-disk trap: a bare majority moves on, then one of them forgets and joins the others.
  void switch_sides() {
    start_all();
    cuts_.clear();
    if (!cluster_.settle(5s)) return;
    std::vector<NodeId> voters;
    for (const Member& member : cluster_.committed_members()) {
      if (member.voter) voters.insert(voters.begin() + cluster_.draw(voters.size() + 1), member.id);
    }
    const size_t minority = largest_minority(voters.size());
    const auto cut_after = [&](size_t count) {
      cuts_.clear();
      for (size_t a = 0; a < count; ++a) {
        for (size_t b = count; b < voters.size(); ++b) {
          cuts_.insert({{voters[a], voters[b]}, {voters[b], voters[a]}});
        }
      }
    };
    cut_after(minority);
    cluster_.work_for(cluster_.draw(Duration(3s)));
    damage(voters[minority]);
    cut_after(minority + 1);
    cluster_.work_for(cluster_.draw(Duration(4s)));
  }

  void change_conditions() {
    FakeCluster::Conditions& conditions = cluster_.conditions;
    conditions.delay = cluster_.chance(0.5) ? 1ms : 150ms;
    conditions.sync = cluster_.chance(0.5) ? 2ms : 400ms;
    conditions.loss = cluster_.chance(0.5) ? 0 : 0.2;
    conditions.duplication = cluster_.chance(0.5) ? 0 : 0.1;
    conditions.straggling = cluster_.chance(0.5) ? 0 : 0.1;
    conditions.skips_sync = bug_ == Bug::kSkippedSync;
  }

  // They outlast a candidate's patience, while a node that has restarted needs them for its
  // welcome.
  void slow_down_disks() {
    start_all();
    cuts_.clear();
    cluster_.settle(5s);
    auto& slow = cluster_.conditions.slow_disks;
    do {
      slow[victim()] = 4s + cluster_.draw(Duration(16s));
    } while (cluster_.chance(0.7));
    cluster_.chance(0.5) ? cluster_.restart(victim()) : damage(victim());
    cluster_.work_for(6s + cluster_.draw(Duration(4s)));
    slow.clear();
  }

  // Damage stays a minority of the voters, even if one of them is on its way out.
  void damage(NodeId id) {
    size_t voters = count_voters(cluster_.committed_members());
    if (removing_) --voters;
    if (cluster_.damaged() >= largest_minority(voters)) return;
    cluster_.replace_disk(id, cluster_.chance(0.5) ? backups_[id] : Write{});
    if (cluster_.chance(0.8)) cluster_.start(id);
  }

  // A stranger becomes a learner, a learner a voter, and a voter leaves or becomes a learner.
  void change_members() {
    const std::optional<NodeId> leader = cluster_.leader();
    if (!leader) return;
    Members members = cluster_.raft(*leader).log().members();
    const NodeId id = victim();
    const auto place = std::ranges::lower_bound(members, id, {}, &Member::id);
    const bool removes = is_voter(members, id);
    if (removes && cluster_.damaged() > 0) return;
    if (find_member(members, id) == nullptr) {
      members.insert(place, {id, "", false});
    } else if (removes && cluster_.chance(0.5)) {
      members.erase(place);
    } else {
      place->voter = !place->voter;
    }
    if (cluster_.change_members(*leader, members)) removing_ = removes;
  }

  bool heal() {
    cuts_.clear();
    cluster_.conditions = {};
    start_all();
    cluster_.run(5s);
    for (const Time end = cluster_.now() + 60s; !cluster_.settle(1s); answer_lone_voter()) {
      if (cluster_.now() >= end || !cluster_.violation().empty()) return false;
    }
    cluster_.propose(*cluster_.leader(), "last");
    const Members members = cluster_.committed_members();
    for (const Member& member : members) cluster_.barrier(member.id);
    const size_t passed = cluster_.counts.barriers;
    cluster_.run(1s);
    return cluster_.is_committed("last") && cluster_.counts.barriers >= passed + members.size();
  }

  const size_t founders_;
  FakeCluster cluster_;
  const Bug bug_;
  std::set<std::pair<NodeId, NodeId>> cuts_;
  std::vector<Write> backups_;
  bool removing_ = false;
};

TEST(RandomFaults, BreakNoProperty) {
  uint64_t first = 0;
  uint64_t count = 400;
  if (const char* seeds = std::getenv("TIDECP_SEEDS")) {
    ASSERT_EQ(std::sscanf(seeds, "%lu:%lu", &first, &count), 2);
  }
  FakeCluster::Counts total;
  for (uint64_t seed = first; seed < first + count; ++seed) {
    Scenario scenario(seed, Bug::kNone);
    EXPECT_EQ(scenario.run(), "") << "seed " << seed;
    total.elections += scenario.counts().elections;
    total.unsound_leaders += scenario.counts().unsound_leaders;
    total.installs += scenario.counts().installs;
    total.barriers += scenario.counts().barriers;
  }
  fmt::print(
      "{} seeds: {} elections, {} of a node that was not sound, {} snapshots sent, {} barriers\n",
      count, total.elections, total.unsound_leaders, total.installs, total.barriers);
  if (count < 100) return;
  EXPECT_GT(total.elections, total.unsound_leaders + count);
  EXPECT_GT(total.unsound_leaders, 2 * count);
  EXPECT_GT(total.installs, count);
}

// A peer that lies can break any property, but must not make a node misbehave in memory.
TEST(RandomFaults, GarbledMessagesCrashNothing) {
  size_t garbled = 0;
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    FakeCluster cluster(seed, 3, 3);
    cluster.conditions.snapshot_every = 3;
    cluster.filter = [&](NodeId, Envelope& envelope) {
      if (!cluster.chance(0.1)) return true;
      Bytes bytes = wire::encode(envelope.message);
      bytes[cluster.draw(bytes.size())] ^= static_cast<char>(1 << cluster.draw(8));
      try {
        envelope.message = wire::decode<Message>(bytes);
        ++garbled;
      } catch (const Error& error) {
        EXPECT_EQ(error.code(), Code::kCorrupt);
      }
      return true;
    };
    for (NodeId turn = 0; turn < 100; ++turn) {
      cluster.propose(turn % 3, "record");
      cluster.barrier(turn % 3);
      if (cluster.chance(0.02)) cluster.restart(turn % 3);
      cluster.run(100ms);
    }
  }
  EXPECT_GT(garbled, 10'000);
}

bool is_caught(Bug bug) {
  for (uint64_t seed = 0; seed < 3000; ++seed) {
    if (Scenario(seed, bug).run() != "a committed entry never changes") continue;
    fmt::print("caught at seed {}\n", seed);
    return true;
  }
  return false;
}

TEST(RandomFaults, CatchAFeignedSoundness) { EXPECT_TRUE(is_caught(Bug::kFeignedSoundness)); }
TEST(RandomFaults, CatchASkippedSync) { EXPECT_TRUE(is_caught(Bug::kSkippedSync)); }
TEST(RandomFaults, CatchAVoteThatIgnoresTheLog) { EXPECT_TRUE(is_caught(Bug::kIgnoredLog)); }

}  // namespace
}  // namespace tidecp::consensus
