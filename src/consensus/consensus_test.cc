#include "consensus/consensus.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "env/sim/world.h"

namespace tidecp::consensus {
namespace {

// Remembers how each record starts, and the whole of one that starts with "keep".
struct Ledger final : StateMachine {
  void apply(uint64_t /*index*/, BytesView record) override {
    names.emplace_back(record.starts_with("keep") ? record : record.substr(0, 8));
  }
  void set_members(uint64_t /*index*/, const std::vector<Member>& now) override { members = now; }
  Bytes resumption(int64_t /*wall_seconds*/) override { return "resumed"; }
  std::function<Bytes()> snapshot() override {
    return [bytes = Bytes(wire::encode(names))] { return bytes; };
  }
  void restore(uint64_t /*index*/, BytesView snapshot) override {
    names = wire::decode<std::vector<Bytes>>(snapshot);
    ++restores;
  }

  std::vector<Bytes> names;
  std::vector<Member> members;
  int restores = 0;
};

struct Node {
  Node(Env& env, NodeId id, Options options)
      : rpc(env, id), consensus(rpc, ledger, std::move(options)) {}

  Time soon() { return rpc.env().now() + 10s; }

  net::Rpc rpc;
  Ledger ledger;
  Consensus consensus;
};

class Cluster {
 public:
  Cluster(uint64_t seed, size_t founders, size_t spares = 0)
      : nodes_(founders + spares), world_(seed) {
    spdlog::set_level(spdlog::level::err);
    std::vector<Member> members(founders);
    for (NodeId id = 0; id < founders; ++id) members[id] = {id, "host:1", true};
    for (NodeId id = 0; id < nodes_.size(); ++id) {
      world_.machine(id).start([=, this](Env& env) {
        auto node = std::make_shared<Node>(
            env, id,
            Options{.founders = id < founders ? members : decltype(members){},
                    .trusts_rebooted_disks = trusts_rebooted_disks});
        nodes_[id] = node.get();
        env.spawn([node = node.get()] { node->consensus.start(); });
        return node;
      });
    }
    world_.run_for(100ms);
    check(on(0, [](Node& node) { node.consensus.found(); }), "the cluster is founded");
  }

  bool trusts_rebooted_disks = false;  // For the nodes that start from now on.

  sim::World& world() { return world_; }
  Node& operator[](NodeId id) { return *nodes_[id]; }

  // Returns whether `body` ran to its end.
  bool on(NodeId id, absl::FunctionRef<void(Node&)> body) {
    try {
      world_.run_until([&] { return world_.machine(id).booted(); }, 100ms);
      return world_.call(id, [&] { body(*nodes_[id]); });
    } catch (const Error&) {
      return false;
    }
  }

  bool propose(NodeId id, const Bytes& record) {
    return on(id, [&](Node& node) { node.consensus.propose(record, node.soon()); });
  }

  std::optional<std::vector<Bytes>> read(NodeId id) {
    std::optional<std::vector<Bytes>> names;
    on(id, [&](Node& node) {
      node.consensus.barrier(node.soon());
      names = node.ledger.names;
    });
    return names;
  }

  NodeId leader() {
    NodeId id = 0;
    const auto found = [&] {
      for (id = 0; id < nodes_.size(); ++id) {
        if (world_.machine(id).booted() && nodes_[id]->consensus.is_leader()) return true;
      }
      return false;
    };
    check(world_.run_until(found, 30s), "a leader is elected");
    return id;
  }

  // It does not compress, so that the log grows.
  Bytes large_record(int name) {
    Bytes record = fmt::format("{:8}", name);
    while (record.size() < 100'000) record += wire::encode(world_.random().next());
    return record;
  }

 private:
  std::vector<Node*> nodes_;
  sim::World world_;
};

TEST(Consensus, AnyNodeProposesAndReadsAtAnySize) {
  for (const size_t size : {1, 2, 3, 9}) {
    Cluster cluster(size, size);
    std::vector<Bytes> expected;
    for (NodeId id = 0; id < size; ++id) {
      expected.push_back(std::to_string(id));
      ASSERT_TRUE(cluster.propose(id, expected.back()));
      EXPECT_EQ(cluster[id].ledger.names, expected);
      EXPECT_EQ(cluster.read(size - 1 - id), expected);
      EXPECT_EQ(cluster[id].ledger.members.size(), size);
    }
    for (NodeId id = 0; id < size; ++id) cluster.world().machine(id).lose_power();
    for (NodeId id = 0; id < size; ++id) cluster.world().machine(id).restart();
    if (size == 1) {
      EXPECT_EQ(cluster.read(0), std::nullopt);
      expected.emplace_back("resumed");
      EXPECT_TRUE(cluster.on(0, [](Node& node) { node.consensus.resume(false); }));
    }
    EXPECT_EQ(cluster.read(0), expected);
    EXPECT_TRUE(cluster.world().run_until([&] { return cluster[0].consensus.caught_up(); }, 1s));
  }
}

TEST(Consensus, ALargeClustersLeaderSendsARecordOnceForEachRow) {
  Cluster cluster(1, 100);
  const NodeId leader = cluster.leader();
  cluster.world().run_for(2s);
  for (NodeId id = 0; id < 100; ++id) {
    cluster.world().spawn([&cluster, id] { cluster.read(id); });
  }
  cluster.world().run_for(500ms);
  const Network& network = cluster.world().machine(leader).network();
  const uint64_t before = network.sent_bytes(Lane::kControl);
  ASSERT_TRUE(cluster.propose(leader, cluster.large_record(1)));
  cluster.world().run_for(200ms);
  for (NodeId id = 0; id < 100; ++id) EXPECT_EQ(cluster[id].ledger.names.size(), 1) << id;
  EXPECT_LT(network.sent_bytes(Lane::kControl) - before, 11 * 100'000);
}

TEST(Consensus, FollowersOutliveTheirRelaysAndTheLinksToThem) {
  Cluster cluster(2, 100);
  const NodeId leader = cluster.leader();
  const uint64_t term = cluster[leader].consensus.term();
  cluster.world().run_for(2s);
  // The relays are at the ends of the rows. Half of them stop, and the others reach only the
  // leader.
  const auto is_stopped = [&](NodeId id) { return id % 20 == 9 && id != leader; };
  for (NodeId id = 0; id < 100; ++id) {
    if (is_stopped(id)) cluster.world().machine(id).lose_power();
  }
  cluster.world().fabric().set_filter([&](NodeId from, NodeId to, Lane, BytesView) {
    return from == to || from == leader || to == leader || from % 20 != 19;
  });
  for (size_t records = 1; records <= 15; ++records) {
    ASSERT_TRUE(cluster.propose(leader, "record"));
    cluster.world().run_for(2s);
    for (NodeId id = 0; id < 100; ++id) {
      if (!is_stopped(id)) ASSERT_EQ(cluster[id].ledger.names.size(), records) << id;
    }
  }
  EXPECT_EQ(cluster[leader].consensus.term(), term);
}

TEST(Consensus, AMinorityRefuses) {
  Cluster cluster(1, 3);
  const NodeId leader = cluster.leader();
  const uint64_t term = cluster[leader].consensus.term();
  EXPECT_FALSE(cluster.on(leader, [&](Node& node) {
    node.consensus.propose_as_leader(term - 1, "stale", node.soon());
  }));
  cluster.world().run_for(1s);
  cluster.world().fabric().partition({leader});
  EXPECT_FALSE(cluster.propose(leader, "lost"));
  EXPECT_EQ(cluster.read(leader), std::nullopt);
  const NodeId successor = cluster.leader();
  EXPECT_GT(cluster[successor].consensus.silence(leader), 5s);
  EXPECT_LT(cluster[successor].consensus.silence(3 - successor - leader), 1s);
  cluster.world().fabric().heal();
  EXPECT_EQ(cluster.read(leader), std::vector<Bytes>());
}

TEST(Consensus, SnapshotsBoundTheDiskAndBringANewVoterUp) {
  Cluster cluster(1, 3, 1);
  for (int i = 0; i < 150; ++i) ASSERT_TRUE(cluster.propose(i % 3, cluster.large_record(i)));
  EXPECT_LT(cluster.world().machine(0).drive().used_bytes(), 8 << 20);

  ASSERT_TRUE(cluster.on(cluster.leader(), [&](Node& node) {
    std::vector<Member> members = node.ledger.members;
    members.push_back({3, "host:2", false});
    node.consensus.change_members(members, node.soon());
    node.rpc.env().sleep(1s);
    EXPECT_TRUE(cluster[3].consensus.caught_up());
    members.back().voter = true;
    node.consensus.change_members(members, node.soon());
  }));
  EXPECT_EQ(cluster.read(3).value().size(), 150);
  EXPECT_EQ(cluster[3].ledger.restores, 1);
  EXPECT_TRUE(is_voter(cluster[3].ledger.members, 3));
}

TEST(Consensus, ALargeSnapshotCrossesASlowLinkOnceAndDisturbsNobody) {
  Cluster cluster(1, 3);
  for (int i = 0; i < 200; ++i) ASSERT_TRUE(cluster.propose(0, "keep" + cluster.large_record(i)));
  const NodeId leader = cluster.leader();
  const NodeId wiped = (leader + 1) % 3;
  const uint64_t term = cluster[leader].consensus.term();
  cluster.world().fabric().conditions().bytes_per_second = 3e6;
  cluster.world().machine(wiped).crash();
  cluster.world().machine(wiped).drive().wipe();
  cluster.world().machine(wiped).restart();
  cluster.world().run_for(15s);
  EXPECT_EQ(cluster.read(wiped).value().size(), 200);
  EXPECT_EQ(cluster[wiped].consensus.term(), term);
  const uint64_t bulk_bytes = cluster.world().machine(leader).network().sent_bytes(Lane::kBulk);
  EXPECT_GT(bulk_bytes, 10'000'000);
  EXPECT_LT(bulk_bytes, 20'000'000);
}

void grow_to_three(Cluster& cluster) {
  ASSERT_TRUE(cluster.on(cluster.leader(), [&](Node& node) {
    std::vector<Member> members = {{0, "host:1", true}, {1, "host:2", false}, {2, "host:3", false}};
    node.consensus.change_members(members, node.soon());
    for (const NodeId id : {1, 2}) {
      node.rpc.env().sleep(1s);
      members[id].voter = true;
      node.consensus.change_members(members, node.soon());
    }
  }));
}

// Node 0 reboots from a snapshot of when it was the only voter, and is told to trust its disk.
TEST(Consensus, TwoHistoriesThatMeetNeverOverwriteEachOther) {
  // With many records, one or both of the histories have become snapshots.
  for (const auto& [firsts, seconds] : {std::pair(2, 2), {40, 2}, {2, 40}, {40, 80}, {80, 40}}) {
    Cluster cluster(1, 1, 2);
    sim::Machine& founder = cluster.world().machine(0);
    const sim::Drive::Image alone = founder.drive().save();
    grow_to_three(cluster);
    for (int i = 0; i < firsts; ++i) ASSERT_TRUE(cluster.propose(0, cluster.large_record(i)));
    const auto first = cluster.read(1).value();
    founder.lose_power();
    founder.drive().restore(alone);
    cluster.world().fabric().partition({0});
    cluster.trusts_rebooted_disks = true;
    founder.restart();
    for (int i = 0; i < seconds; ++i) ASSERT_TRUE(cluster.propose(0, cluster.large_record(-i)));
    const auto second = cluster.read(0).value();

    cluster.world().fabric().heal();
    for (int restarts = 0; restarts < 3; ++restarts) {
      ASSERT_TRUE(cluster.world().run_until([&] { return !founder.up(); }, 10s));
      founder.restart();
    }
    cluster.world().fabric().partition({0});
    EXPECT_EQ(cluster.read(0), second);
    EXPECT_EQ(cluster.read(1), first);
  }
}

TEST(Consensus, ClustersThatWereFoundedApartIgnoreEachOther) {
  Cluster cluster(1, 1, 2);
  grow_to_three(cluster);
  ASSERT_TRUE(cluster.propose(0, "first"));
  sim::Machine& founder = cluster.world().machine(0);
  founder.crash();
  founder.drive().wipe();
  cluster.world().fabric().partition({0});
  founder.restart();
  EXPECT_FALSE(cluster.propose(0, "unfounded"));
  EXPECT_NE(cluster[0].consensus.obstacle().find("tidecp init"), std::string::npos);
  ASSERT_TRUE(cluster.on(0, [](Node& node) { node.consensus.found(); }));
  ASSERT_TRUE(cluster.propose(0, "second"));
  cluster.world().fabric().heal();
  cluster.world().run_for(10s);
  EXPECT_EQ(cluster.read(0), std::vector<Bytes>{"second"});
  EXPECT_EQ(cluster.read(1), std::vector<Bytes>{"first"});
}

TEST(Consensus, AResumeTakesTheBestLogPresentAndTheAbsentRejoin) {
  Cluster cluster(1, 5);
  const auto resume = [&](NodeId id, bool only_copies) {
    std::optional<Shortfall> risk;
    cluster.on(id, [&](Node& node) { risk = node.consensus.resume(only_copies); });
    return risk;
  };
  EXPECT_FALSE(resume(1, false));
  cluster.world().fabric().partition({3, 4});
  ASSERT_TRUE(cluster.propose(0, "first"));
  EXPECT_FALSE(cluster.on(3, [](Node& node) { node.consensus.found(); }));
  for (NodeId id = 0; id < 5; ++id) cluster.world().machine(id).lose_power();
  cluster.world().fabric().heal();
  for (const NodeId id : {3, 4}) cluster.world().machine(id).restart();
  EXPECT_FALSE(resume(4, false));

  cluster.world().machine(2).restart();
  EXPECT_FALSE(cluster.read(4));
  EXPECT_NE(cluster[4].consensus.obstacle().find("awaits nodes 0 (host:1) and 1"),
            std::string::npos);
  EXPECT_FALSE(resume(4, true));
  EXPECT_EQ(resume(4, false).value().absent, (std::vector<NodeId>{0, 1}));
  cluster.world().machine(1).restart();
  EXPECT_EQ(cluster.read(1), (std::vector<Bytes>{"first", "resumed"}));
  EXPECT_TRUE(cluster.world().run_until([&] { return cluster[1].consensus.caught_up(); }, 1s));
}

TEST(Consensus, ResumesAtAllNodesAtOnceResumeItOnce) {
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    Cluster cluster(seed, 5);
    ASSERT_TRUE(cluster.propose(0, "first"));
    cluster.world().run_for(1s);
    for (NodeId id = 0; id < 5; ++id) cluster.world().machine(id).lose_power();
    for (NodeId id = 0; id < 4; ++id) cluster.world().machine(id).restart();
    cluster.world().run_for(5s);
    for (NodeId id = 0; id < 4; ++id) {
      cluster[id].rpc.env().spawn([&node = cluster[id]] {
        try {
          node.consensus.resume(false);
        } catch (const Error& error) {
          EXPECT_EQ(error.code(), Code::kUnavailable);
        }
      });
    }
    EXPECT_EQ(cluster.read(0), (std::vector<Bytes>{"first", "resumed"})) << seed;
  }
}

TEST(Consensus, AStallOfEveryProcessChangesNoLeader) {
  Cluster cluster(1, 5);
  const uint64_t term = cluster[cluster.leader()].consensus.term();
  for (int stall = 0; stall < 5; ++stall) {
    cluster.world().run_for(200ms);
    for (NodeId id = 0; id < 5; ++id) cluster.world().machine(id).pause();
    cluster.world().run_for(5s);
    for (NodeId id = 0; id < 5; ++id) cluster.world().machine(id).resume();
  }
  ASSERT_TRUE(cluster.propose(0, "after"));
  EXPECT_EQ(cluster[0].consensus.term(), term);
}

// Harms one node, and sometimes cuts everyone's power too.
void strike(sim::World& world, NodeId victim, size_t size) {
  sim::Machine& machine = world.machine(victim);
  machine.lose_power();
  if (world.random().next() % 2 == 0) {
    machine.drive().wipe();
  } else {
    machine.drive().flip_byte("control-");
  }
  if (world.random().next() % 3 == 0) {
    for (NodeId id = 0; id < size; ++id) world.machine(id).lose_power();
  }
  world.run_for(Duration(world.random().next() % 2'000'000'000));
  for (NodeId id = 0; id < size; ++id) {
    if (!world.machine(id).up()) world.machine(id).restart();
  }
}

TEST(Consensus, AcknowledgedRecordsCountOnceThroughFaults) {
  constexpr size_t kSize = 3;
  for (uint64_t seed = 0; seed < 10; ++seed) {
    std::vector<Bytes> acknowledged;
    bool done = false;
    Cluster cluster(seed, kSize);
    sim::World& world = cluster.world();
    world.fabric().conditions().break_chance = 0.01;
    world.spawn([&] {
      for (int i = 0;; ++i) {
        if (done) return;
        const Bytes record = i % 8 == 0 ? cluster.large_record(i) : std::to_string(i);
        if (cluster.propose(i % kSize, record)) acknowledged.push_back(record.substr(0, 8));
        world.run_for(20ms);
      }
    });
    for (int faults = 0; faults < 8; ++faults) {
      const NodeId victim = world.random().next() % kSize;
      world.run_for(2s);
      strike(world, victim, kSize);
      ASSERT_TRUE(world.run_until(
          [&] { return world.machine(victim).booted() && cluster[victim].consensus.caught_up(); },
          30s));
    }
    done = true;
    world.run_for(11s);
    const std::vector<Bytes> names = cluster.read(0).value();
    EXPECT_GT(acknowledged.size(), 100);
    for (const Bytes& name : acknowledged) ASSERT_EQ(std::ranges::count(names, name), 1);
    for (NodeId id = 0; id < kSize; ++id) {
      EXPECT_EQ(cluster.read(id), names);
      EXPECT_TRUE(world.machine(id).deaths().empty());
    }
  }
}

}  // namespace
}  // namespace tidecp::consensus
