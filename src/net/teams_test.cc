#include "net/teams.h"

#include <gtest/gtest.h>

#include "env/sim/world.h"
#include "net/post_office.h"

namespace tidecp::net {
namespace {

// The receiver, if `from` is giving a helper the message to take round a cut link.
std::optional<NodeId> detoured_to(NodeId from, BytesView message) {
  constexpr MessageKind kFreight = 2;
  wire::Reader reader(message);
  if (reader.get<MessageKind>() != kFreight || reader.get<Manner>() != Manner::kDetoured ||
      reader.get<NodeId>() != from) {
    return std::nullopt;
  }
  return reader.get<std::vector<NodeId>>().at(0);
}

struct Node {
  Node(Env& env, NodeId self, TeamOptions options, const Topology& topology)
      : rpc(env, self, topology), teams(rpc, options) {}

  Rpc rpc;
  Teams teams;
};

struct Outcome {
  bool over = false;
  bool failed = false;
  std::optional<NodeId> suspect;
  Duration waited{};
};

using Job = std::function<void(Env& env, PeerTeam& team)>;

class Cluster {
 public:
  Cluster(uint64_t seed, NodeId size, TeamOptions options = {}, Topology topology = {})
      : nodes(size), members(first_nodes(size)), world(seed) {
    for (const NodeId id : members) {
      world.machine(id).start([this, id, options, topology](Env& env) {
        auto node = std::make_shared<Node>(env, id, options, topology);
        nodes[id] = node.get();
        return node;
      });
    }
    world.run_for(1ms);
  }

  // Each member joins at its own time, and runs `job` without the lock.
  const std::vector<Outcome>& start(const Job& job, Lane lane = Lane::kRound) {
    std::vector<Outcome>& outcomes = jobs_.emplace_back(members.size());
    for (const NodeId id : members) {
      Env& env = world.machine(id);
      env.spawn([=, this, &env, &outcome = outcomes[id], number = jobs_.size()] {
        env.sleep(world.random().between(0ms, 20ms));
        const auto team = nodes[id]->teams.join(1, number, members, lane);
        try {
          env.unlocked([&] { job(env, *team); });
        } catch (const Error& error) {
          EXPECT_EQ(error.code(), Code::kUnavailable);
        }
        outcome = {true, team->abandoned(), team->suspect(), team->waited()};
      });
    }
    return outcomes;
  }

  std::vector<Node*> nodes;
  std::vector<NodeId> members;

 private:
  std::deque<std::vector<Outcome>> jobs_;

 public:
  sim::World world;
};

bool succeeded(const Outcome& outcome) { return outcome.over && !outcome.failed; }

// Empty, small, and now and then as large as `most`.
Bytes part(size_t from, size_t to, size_t most) {
  sim::Random random(from * kMaxNodes + to);
  const uint64_t kind = random.below(8);
  Bytes bytes(kind < 2 ? 0 : random.below(kind == 7 ? most : 20), '\0');
  for (char& byte : bytes) byte = static_cast<char>(random.next());
  return bytes;
}

Job every_call(size_t most_bytes) {
  return [most_bytes](Env& /*env*/, PeerTeam& team) {
    std::vector<Bytes> outgoing;
    std::vector<Bytes> expected;
    Bytes seats;
    for (size_t seat = 0; seat < team.size(); ++seat) {
      outgoing.push_back(part(team.seat(), seat, most_bytes));
      expected.push_back(part(seat, team.seat(), most_bytes));
      seats += wire::encode(seat);
    }
    EXPECT_TRUE(team.exchange(std::move(outgoing)) == expected);
    const Bytes merged = team.reduce(wire::encode(team.seat()), std::plus<>());
    EXPECT_EQ(team.broadcast(merged), seats);
  };
}

// Each of nine members sends 1.6 MB.
Duration time_of_exchange(bool may_throttle, Duration limit_lasts) {
  Cluster cluster(1, 9);
  const Time began = cluster.world.now();
  const auto& outcomes = cluster.start([&](Env& env, PeerTeam& team) {
    env.locked([&] {
      cluster.nodes[team.seat()]->rpc.throttle().limit(400e3, env.now() + limit_lasts);
      if (may_throttle) team.allow_throttling();
    });
    const auto incoming = team.exchange(std::vector(9, Bytes(200'000, 'a' + team.seat())));
    for (size_t seat = 0; seat < 9; ++seat) EXPECT_EQ(incoming[seat], Bytes(200'000, 'a' + seat));
  });
  EXPECT_TRUE(
      cluster.world.run_until([&] { return std::ranges::all_of(outcomes, succeeded); }, 1min));
  return cluster.world.now() - began;
}

TEST(Teams, AThrottleSlowsOnlyThoseThatAllowItAndOnlyUntilItLapses) {
  EXPECT_NEAR(to_seconds(time_of_exchange(true, 1min)), 4, 0.3);
  EXPECT_NEAR(to_seconds(time_of_exchange(true, 1s)), 1, 0.1);
  EXPECT_LT(time_of_exchange(false, 1min), 100ms);
}

Job scatter_from_one_in(size_t gap) {
  return [gap](Env& /*env*/, PeerTeam& team) {
    std::vector<Bytes> outgoing(team.size());
    std::vector<Bytes> expected(team.size());
    std::vector<size_t> senders;
    for (size_t seat = 0; seat < team.size(); ++seat) {
      if (team.seat() % gap == 1) outgoing[seat] = part(team.seat(), seat, 100);
      if (seat % gap != 1) continue;
      expected[seat] = part(seat, team.seat(), 100);
      senders.push_back(seat);
    }
    EXPECT_TRUE(team.scatter(std::move(outgoing), senders) == expected);
  };
}

// Never ends by itself. Seat `slow` computes for `delay` before each sum.
Job endless_sums(size_t slow = 0, Duration delay = 10ms) {
  return [=](Env& env, PeerTeam& team) {
    for (std::array<double, 1> values{};;) {
      if (team.seat() == slow) env.locked([&] { env.sleep(delay); });
      team.sum(values);
    }
  };
}

TEST(Teams, EveryCallIsRightAtEverySizeOnEveryTopology) {
  for (const Topology& topology : {Topology{.most_direct = kMaxNodes}, Topology{.most_direct = 0},
                                   Topology{.most_direct = 0, .most_connected = 0, .fan_out = 2},
                                   Topology{.most_watched = 0, .most_connected = 0}}) {
    for (NodeId size = 1; size <= 40; ++size) {
      Cluster cluster(size, size, {}, topology);
      const auto& round = cluster.start(every_call(20'000));
      const auto& refresh = cluster.start(every_call(100), Lane::kBulk);
      const auto& delivery = cluster.start(scatter_from_one_in(5));
      cluster.world.run_for(1s);
      ASSERT_TRUE(std::ranges::all_of(delivery, succeeded)) << size;
      ASSERT_TRUE(std::ranges::all_of(round, succeeded)) << size;
      ASSERT_TRUE(std::ranges::all_of(refresh, succeeded)) << size;
    }
  }
}

// Some members have too much for the hubs, and some have large parts.
TEST(Teams, EveryCallIsRightWhicheverMembersAreHubs) {
  for (NodeId size = 2; size <= 40; ++size) {
    Cluster cluster(size, size, {},
                    {.most_direct = 0, .most_watched = 0, .most_bytes_by_hubs = 5000});
    const auto& outcomes = cluster.start([](Env& env, PeerTeam& team) {
      sim::Random random(team.size());
      for (const size_t most_bytes : {100, 20'000, 100, 20'000}) {
        std::vector<size_t> seats = team.hubs().seats();
        for (size_t& seat : seats) {
          const std::vector<size_t> group = team.hubs().served_by(seat);
          seat = group[random.below(group.size())];
        }
        team.use_hubs(seats);
        team.set_light(true);
        every_call(most_bytes)(env, team);
        scatter_from_one_in(5)(env, team);
      }
    });
    cluster.world.run_for(1s);
    ASSERT_TRUE(std::ranges::all_of(outcomes, succeeded)) << size;
  }
}

TEST(Teams, HubsPassOnSmallExchangesInFewMessagesAndLeaveLargeOnesToTheLattice) {
  for (const size_t part_bytes : {10, 5000}) {
    Cluster cluster(1, 100);
    const auto& outcomes = cluster.start([&](Env& /*env*/, PeerTeam& team) {
      team.use_hubs();
      team.set_light(true);
      team.exchange(std::vector(team.size(), Bytes(part_bytes, 'a')));
    });
    cluster.world.run_for(1s);
    ASSERT_TRUE(std::ranges::all_of(outcomes, succeeded));
    // 88 members send one and get one, and 12 hubs send each other one. The lattice takes 1,800.
    if (part_bytes == 10) EXPECT_EQ(cluster.world.fabric().sent_messages(), 2 * 88 + 12 * 11);
    for (const NodeId node : cluster.members)
      EXPECT_LT(cluster.world.machine(node).network().sent_bytes(Lane::kRound), 1'000'000);
  }
}

// Some teams have large parts, which go to seats that are no neighbours.
TEST(Teams, EveryCallGoesRoundCutLinks) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Cluster cluster(seed, 40, {.takes_detours = [] { return true; }},
                    {.most_connected = seed % 2 * kMaxNodes});
    sim::Random& random = cluster.world.random();
    for (int i = 0; i < 60; ++i) cluster.world.fabric().cut(random.below(40), random.below(40));
    const auto& round = cluster.start(every_call(20'000));
    const auto& refresh = cluster.start(every_call(100), Lane::kBulk);
    cluster.world.run_for(10s);
    ASSERT_TRUE(std::ranges::all_of(round, succeeded)) << seed;
    ASSERT_TRUE(std::ranges::all_of(refresh, succeeded)) << seed;
  }
}

TEST(Teams, AMemberThatNoDetourReachesIsMissedAndSuspected) {
  Cluster cluster(1, 20, {.takes_detours = [] { return true; }});
  cluster.world.fabric().partition({1});
  const auto& outcomes = cluster.start(endless_sums());
  cluster.world.run_for(10s);
  EXPECT_EQ(cluster.nodes[0]->rpc.router().detours().missing(), std::vector<NodeId>{1});
  EXPECT_EQ(outcomes[0].suspect, 1);
}

TEST(Teams, ConnectionsThatTakeLongToOpenMakeFewDetoursAndNobodyMissed) {
  Cluster cluster(1, 100, {.silence = [] { return 22s; }, .takes_detours = [] { return true; }});
  std::map<std::pair<NodeId, NodeId>, Time> opens_at;
  std::set<std::pair<NodeId, NodeId>> helped;
  const Time began = cluster.world.now();
  cluster.world.fabric().set_filter([&](NodeId from, NodeId to, Lane, BytesView message) {
    if (const auto receiver = detoured_to(from, message)) helped.emplace(from, *receiver);
    const Time some_time = began + cluster.world.random().between(0s, 40s);
    return cluster.world.now() >= opens_at.emplace(std::minmax(from, to), some_time).first->second;
  });
  const auto& outcomes = cluster.start(every_call(100));
  for (int second = 0; second < 60; ++second) {
    cluster.world.run_for(1s);
    for (Node* node : cluster.nodes) ASSERT_TRUE(node->rpc.router().detours().missing().empty());
  }
  EXPECT_TRUE(std::ranges::all_of(outcomes, succeeded));
  EXPECT_LT(helped.size(), opens_at.size() / 20);
}

TEST(Teams, ANewAttemptEndsTheSearchForDetours) {
  Cluster cluster(1, 20, {.silence = [] { return 1h; }, .takes_detours = [] { return true; }});
  cluster.world.fabric().partition({1});
  const auto& outcomes = cluster.start(endless_sums());
  cluster.world.run_for(1s);
  cluster.world.call(0, [&] { cluster.nodes[0]->teams.drop_before(2); });
  cluster.world.run_for(1s);
  EXPECT_TRUE(outcomes[0].failed);
}

// A node learns of the next attempt only if its answers reach the leader.
TEST(Teams, AMemberThatHearsOfNoNewAttemptDoesNotKeepADeadHelper) {
  Cluster cluster(1, 20, {.takes_detours = [] { return true; }});
  sim::World& world = cluster.world;
  std::optional<NodeId> helper;
  world.fabric().set_filter([&](NodeId from, NodeId to, Lane, BytesView message) {
    if (from == 1 && detoured_to(from, message)) helper = to;
    return true;
  });
  world.fabric().cut(1, 0);
  const auto& outcomes = cluster.start(endless_sums());
  world.run_for(5s);
  ASSERT_TRUE(helper && !outcomes[1].over);
  world.machine(*helper).crash();
  world.run_for(20s);
  world.fabric().heal();
  const Time heard = cluster.nodes[0]->rpc.last_heard(1);
  world.call(1, [&] { cluster.nodes[1]->rpc.send(0, Alive{}); });
  world.run_for(1s);
  EXPECT_GT(cluster.nodes[0]->rpc.last_heard(1), heard);
}

TEST(Teams, AThousandMembersSendAboutTwentyMessagesEach) {
  Cluster cluster(1, 1001);
  const auto& outcomes = cluster.start(every_call(100));
  cluster.world.run_for(1s);
  EXPECT_TRUE(std::ranges::all_of(outcomes, succeeded));
  EXPECT_LE(cluster.world.fabric().sent_messages(), 1001 * 21);
}

TEST(Teams, AFewScatterToAThousandInTwoMessagesForEach) {
  Cluster cluster(1, 1001);
  const auto& outcomes = cluster.start(scatter_from_one_in(32));
  cluster.world.run_for(1s);
  EXPECT_TRUE(std::ranges::all_of(outcomes, succeeded));
  EXPECT_LE(cluster.world.fabric().sent_messages(), 1001 * 2);
}

TEST(Teams, ALargeParcelIsPacedOverASlowLink) {
  Bytes value(30 << 20, '\0');
  std::ranges::generate(value, [i = 0]() mutable { return static_cast<char>(i++ % 251); });
  Cluster cluster(1, 2);
  cluster.world.fabric().conditions().bytes_per_second = 1e6;
  const auto& outcomes = cluster.start([&](Env&, PeerTeam& team) {
    EXPECT_TRUE(team.broadcast(team.is_root() ? value : "") == value);
  });
  for (int second = 0; second < 40; ++second) {
    cluster.world.run_for(1s);
    ASSERT_LE(cluster.world.machine(0).network().queued_bytes(1, Lane::kRound), 5 << 20);
  }
  EXPECT_TRUE(std::ranges::all_of(outcomes, succeeded));
}

// Node 0 sends node 1 a parcel by way of node 2, and changes to node 3 after so many of its chunks.
const std::vector<Outcome>& change_way_in_a_parcel(Cluster& cluster, size_t bytes, int chunks) {
  Detours& detours = cluster.nodes[0]->rpc.router().detours();
  detours.bypass({{1, 2}});
  cluster.members = {0, 1};
  cluster.world.fabric().set_filter(
      [&detours, chunks](NodeId from, NodeId to, Lane lane, BytesView /*message*/) mutable {
        if (from == 0 && to == 2 && lane == Lane::kRound && --chunks == 0) detours.bypass({{1, 3}});
        return true;
      });
  Bytes value(bytes, '\0');
  std::ranges::generate(value, [i = 0]() mutable { return static_cast<char>(i++ % 251); });
  return cluster.start([value](Env&, PeerTeam& team) {
    EXPECT_TRUE(team.broadcast(team.is_root() ? value : "") == value);
  });
}

TEST(Teams, AParcelThatIsOvertakenOnANewWayIsWaitedFor) {
  for (const auto& [bytes, chunks] : {std::pair(100, 1), {500'000, 1}, {4'000'000, 2}}) {
    Cluster cluster(1, 4);
    cluster.world.fabric().delay(2, 2s, Lane::kRound);
    const auto& outcomes = change_way_in_a_parcel(cluster, bytes, chunks);
    cluster.world.run_for(5s);
    EXPECT_TRUE(std::ranges::all_of(outcomes, succeeded)) << bytes;
  }
}

TEST(Teams, AParcelThatIsLostOnTheOldWayTakesTheNewOne) {
  Cluster cluster(1, 4);
  cluster.world.fabric().cut(2, 1);
  const auto& outcomes = change_way_in_a_parcel(cluster, 4'000'000, 2);
  cluster.world.run_for(1s);
  EXPECT_TRUE(std::ranges::all_of(outcomes, succeeded));
}

TEST(Teams, ASlowMemberIsWaitedForAndWaitsLeast) {
  Cluster cluster(1, 12);
  const auto& outcomes = cluster.start([](Env& env, PeerTeam& team) {
    if (team.seat() == 4) env.locked([&] { env.sleep(10min); });
    every_call(100)(env, team);
  });
  cluster.world.run_for(11min);
  EXPECT_TRUE(std::ranges::all_of(outcomes, succeeded));
  for (const NodeId id : cluster.members) EXPECT_EQ(outcomes[id].waited < 1s, id == 4);
}

uint64_t resent_chunks(const Cluster& cluster) {
  uint64_t chunks = 0;
  for (const Node* node : cluster.nodes) chunks += node->teams.resent_chunks();
  return chunks;
}

// The sender of the last one has left the team by then.
TEST(Teams, AnyOneLostChunkIsSentAgainAndNoOther) {
  for (const size_t most_direct : {size_t{0}, size_t{kMaxNodes}}) {
    for (int lost = 0, sent = 1; lost < sent; ++lost) {
      Cluster cluster(lost, 4, {}, {.most_direct = most_direct});
      sent = 0;
      cluster.world.fabric().set_filter([&](NodeId, NodeId, Lane, BytesView message) {
        return message[0] != Chunk::kKind || sent++ != lost;
      });
      const auto& outcomes = cluster.start([](Env& env, PeerTeam& team) {
        const Bytes large(3 << 20, 'b');
        EXPECT_TRUE(team.exchange({"a", large, "", "c"}).back().size() ==
                    (std::array<size_t, 4>{1, large.size(), 0, 1}[team.seat()]));
        every_call(100)(env, team);
      });
      cluster.world.run_for(2s);
      EXPECT_TRUE(std::ranges::all_of(outcomes, succeeded));
      ASSERT_EQ(resent_chunks(cluster), 1);
      sent -= lost + 1 == sent - 1 ? 1 : 0;  // The resend is no chunk of the next run.
    }
  }
}

// Its link stays open. The limit is shorter than the patience with chunks that are only slow.
TEST(Teams, AnyOneChunkThatIsLostEveryTimeFailsTheTeamAndOnlyItsEndsAreSuspected) {
  for (const size_t most_direct : {size_t{0}, size_t{kMaxNodes}}) {
    for (size_t lost = 0;; ++lost) {
      SCOPED_TRACE(testing::Message() << "chunk " << lost << ", most_direct " << most_direct);
      Cluster cluster(lost, 4, {}, {.most_direct = most_direct});
      size_t sent = 0;
      std::tuple<NodeId, NodeId, Bytes> doomed;
      cluster.world.fabric().set_filter([&](NodeId from, NodeId to, Lane, BytesView message) {
        if (message[0] == Chunk::kKind && sent++ == lost) doomed = {from, to, Bytes(message)};
        return std::tie(from, to, message) != doomed;
      });
      const auto& outcomes = cluster.start([](Env& env, PeerTeam& team) {
        team.exchange({"a", Bytes(team.is_root() ? 3 << 20 : 9000, 'b'), "", "c"});
        every_call(100)(env, team);
      });
      cluster.world.run_for(10s);
      if (sent <= lost) {
        EXPECT_GT(lost, 0);
        EXPECT_TRUE(std::ranges::all_of(outcomes, succeeded));
        break;
      }
      const auto& [from, to, message] = doomed;
      EXPECT_TRUE(outcomes[to].failed);
      EXPECT_TRUE(outcomes[from].suspect == to || outcomes[to].suspect == from);
      for (const NodeId id : cluster.members) {
        const std::optional<NodeId> suspect = outcomes[id].suspect;
        EXPECT_TRUE(outcomes[id].over) << id;
        EXPECT_TRUE(!suspect || std::minmax(id, *suspect) == std::minmax(from, to)) << id;
      }
    }
  }
}

// Chunks, receipts and pings are all lost, with and without a word from the network.
TEST(Teams, EveryCallIsRightWhateverIsLost) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    sim::Random random(seed);
    Cluster cluster(seed, 2 + random.below(12),
                    {.unacknowledged_bytes = size_t{1} << (16 + random.below(10))},
                    {.most_direct = seed % 2 * kMaxNodes});
    cluster.world.fabric().conditions().break_chance = 0.05;
    cluster.world.fabric().set_filter([&](auto...) { return !random.chance(0.05); });
    const auto& round = cluster.start(every_call(300'000));
    const auto& save = cluster.start(every_call(300'000), Lane::kBulk);
    const auto& refresh = cluster.start(every_call(100), Lane::kBulk);
    cluster.world.run_for(1min);
    for (const auto* outcomes : {&round, &save, &refresh})
      ASSERT_TRUE(std::ranges::all_of(*outcomes, succeeded)) << seed;
  }
}

TEST(Teams, ABrokenConnectionIsMadeUpForWithoutAPing) {
  Cluster cluster(1, 9, {.silence = [] { return 1h; }});
  cluster.world.fabric().conditions().break_chance = 0.1;
  const auto& outcomes = cluster.start(every_call(20'000));
  cluster.world.run_for(2s);
  EXPECT_TRUE(std::ranges::all_of(outcomes, succeeded));
  EXPECT_GT(resent_chunks(cluster), 0);
}

TEST(Teams, CongestionCausesNoResendsAndQueuesStayWithinTheWindows) {
  constexpr size_t kMostBytes = 2 << 20;
  Cluster cluster(1, 9, {.unacknowledged_bytes = 2 * kMostBytes});
  cluster.world.fabric().conditions() = {.bytes_per_second = 500e3, .shares_links = true};
  const auto& outcomes = cluster.start([](Env&, PeerTeam& team) {
    for (const Bytes& part : team.exchange(std::vector(9, Bytes(2'000'000, 'x'))))
      EXPECT_EQ(part.size(), 2'000'000);
  });
  for (int tick = 0; tick < 600; ++tick) {
    cluster.world.run_for(100ms);
    size_t queued = 0;
    for (const NodeId to : cluster.members)
      queued += cluster.world.machine(0).network().queued_bytes(to, Lane::kRound);
    ASSERT_LE(queued, kMostBytes);
  }
  EXPECT_TRUE(std::ranges::all_of(outcomes, succeeded));
  EXPECT_EQ(resent_chunks(cluster), 0);
}

TEST(Teams, AMemberThatAnswersAndGetsNoChunkThroughIsSuspected) {
  for (const size_t bytes : {2000, 10 << 20}) {
    Cluster cluster(1, 2);
    cluster.world.fabric().limit_packets(0, 1, 1400);
    const auto& outcomes =
        cluster.start([&](Env&, PeerTeam& team) { team.broadcast(Bytes(bytes, 'x')); });
    cluster.world.run_for(15s);
    EXPECT_TRUE(outcomes[0].over && outcomes[1].failed);
    EXPECT_TRUE(outcomes[0].suspect == 1 || outcomes[1].suspect == 0);
  }
}

TEST(Teams, OnlyTheSilentMemberIsSuspected) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    Cluster cluster(seed, 20);
    const auto& outcomes = cluster.start(endless_sums());
    cluster.world.run_for(cluster.world.random().between(30ms, 100ms));
    const NodeId victim = cluster.world.random().below(20);
    sim::Machine& machine = cluster.world.machine(victim);
    seed % 2 == 0 ? machine.crash() : machine.pause();
    cluster.world.run_for(10s);
    machine.resume();
    cluster.world.run_for(2s);
    EXPECT_TRUE(std::ranges::any_of(outcomes, [](auto& one) { return one.suspect.has_value(); }));
    for (const NodeId id : cluster.members) {
      EXPECT_EQ(outcomes[id].failed, cluster.world.machine(id).up());
      EXPECT_EQ(outcomes[id].suspect.value_or(victim), victim);
    }
  }
}

TEST(Teams, AReceiverThatStopsReadingIsSuspected) {
  Cluster cluster(1, 2);
  cluster.world.machine(1).pause();
  const auto& outcomes =
      cluster.start([](Env&, PeerTeam& team) { team.broadcast(Bytes(10 << 20, 'x')); });
  cluster.world.run_for(5s);
  EXPECT_EQ(outcomes[0].suspect, 1);
}

TEST(Teams, AWaiterThatWasPausedBlamesNobody) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Cluster cluster(seed, 2);
    const auto& outcomes = cluster.start(endless_sums(0, 1h));
    cluster.world.run_for(cluster.world.random().between(1s, 2s));
    cluster.world.machine(1).pause();
    cluster.world.run_for(1min);
    cluster.world.machine(1).resume();
    cluster.world.run_for(1min);
    EXPECT_FALSE(outcomes[1].over);
  }
}

TEST(Teams, AMemberThatRestartsQuicklyStillFailsTheTeam) {
  Cluster cluster(1, 3);
  const auto& outcomes = cluster.start(endless_sums());
  cluster.world.run_for(100ms);
  cluster.world.machine(2).restart();
  cluster.world.run_for(2s);
  EXPECT_TRUE(outcomes[0].failed && outcomes[1].failed);
}

TEST(Teams, DroppingAnAttemptAbandonsItsTeamsEverywhere) {
  Cluster cluster(1, 3);
  const auto& running = cluster.start(endless_sums());
  cluster.world.run_for(100ms);
  cluster.nodes[1]->teams.drop_before(2);
  const auto& late = cluster.start(endless_sums());
  cluster.world.run_for(2s);
  EXPECT_TRUE(std::ranges::all_of(running, &Outcome::failed));
  EXPECT_TRUE(std::ranges::all_of(late, &Outcome::failed));
}

TEST(Teams, ADamagedMessageGivesAnErrorAtWorst) {
  size_t errors = 0;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    Cluster cluster(seed, 5, {}, {.most_direct = 0});
    sim::Random random(seed);
    bool inside = false;
    cluster.world.fabric().set_filter([&](NodeId from, NodeId to, Lane lane, BytesView message) {
      if (inside || message[0] != Chunk::kKind || !random.chance(0.1)) return true;
      Bytes damaged(message);
      damaged[random.below(damaged.size())] = static_cast<char>(random.below(12));
      inside = true;
      cluster.world.machine(from).network().send(to, lane, damaged);
      inside = false;
      return false;
    });
    const auto& outcomes = cluster.start([&](Env&, PeerTeam& team) {
      try {
        team.exchange(std::vector<Bytes>(5, "part"));
      } catch (const Error&) {
        ++errors;
      }
    });
    cluster.world.run_for(10s);
    ASSERT_TRUE(std::ranges::all_of(outcomes, &Outcome::over)) << seed;
  }
  EXPECT_GT(errors, 0);
}

TEST(Teams, MessagesForATeamNotYetJoinedAreKeptUpToABound) {
  Cluster cluster(1, 2, {.early_bytes = 10'000});
  const auto broadcast = [&](NodeId id, uint32_t job, size_t size) {
    cluster.world.run_for(1s);
    cluster.world.call(id, [&] {
      cluster.nodes[id]->teams.join(1, job, {0, 1}, Lane::kBulk)->broadcast(Bytes(size, 'x'));
    });
  };
  for (uint32_t job = 0; job < 3; ++job) {
    broadcast(0, job, 8000);
    EXPECT_NO_THROW(broadcast(1, job, 0));
  }
  EXPECT_EQ(resent_chunks(cluster), 0);
  broadcast(0, 3, 12'000);
  EXPECT_NO_THROW(broadcast(1, 3, 0));
  EXPECT_EQ(resent_chunks(cluster), 1);
}

}  // namespace
}  // namespace tidecp::net
