// After all processes have restarted, with no reboot, a majority resumes whatever the rest do.

#include <gtest/gtest.h>

#include "consensus/fake_cluster.h"

namespace tidecp::consensus {
namespace {

// Sets up the faults of a cluster that is about to resume. They may strike the lowest ids.
using Faults = std::function<void(FakeCluster&)>;

template <class... Kinds>
bool is_any_of(const Envelope& envelope) {
  return (std::holds_alternative<Kinds>(envelope.message) || ...);
}

// Node 0 leads, and its last entries reach ever fewer nodes. Then all nodes restart.
void restart_all(FakeCluster& cluster) {
  cluster.filter = [](NodeId from, Envelope& envelope) {
    return from == 0 || !is_any_of<Canvass>(envelope);
  };
  ASSERT_TRUE(cluster.settle());
  for (NodeId reached = cluster.size(); reached > 0; --reached) {
    cluster.filter = [=](NodeId, Envelope& envelope) { return envelope.to < reached; };
    cluster.propose(0, std::to_string(reached));
    cluster.run(20ms);
  }
  cluster.filter = nullptr;
  for (NodeId id = 0; id < cluster.size(); ++id) cluster.restart(id);
}

bool resumes(FakeCluster& cluster) {
  return cluster.run_until(90s, [&] { return cluster.leader().has_value(); });
}

void expect_to_resume(size_t nodes, const Faults& faults) {
  const char* chosen = std::getenv("TIDECP_EPISODES");
  const size_t seeds = chosen != nullptr ? std::stoul(chosen) : 100;
  std::vector<double> seconds;
  size_t stalls = 0;
  for (uint64_t seed = 0; seed < seeds; ++seed) {
    FakeCluster cluster(seed, nodes, nodes);
    restart_all(cluster);
    faults(cluster);
    const Time began = cluster.now();
    stalls += !resumes(cluster);
    seconds.push_back(to_seconds(cluster.now() - began));
    ASSERT_EQ(cluster.violation(), "") << "seed " << seed;
  }
  std::ranges::sort(seconds);
  fmt::print("{} nodes: {} of {} seeds stall, median {:.1f} s, worst {:.1f} s\n", nodes, stalls,
             seeds, seconds[seeds / 2], seconds.back());
  EXPECT_EQ(stalls, 0);
}

TEST(Restart, EndsWithoutAVoterThatStoresNothing) {
  expect_to_resume(3, [](FakeCluster& cluster) {
    cluster.filter = [](NodeId from, Envelope& envelope) {
      return from != 0 || !is_any_of<Ack, Canvass>(envelope);
    };
  });
}

TEST(Restart, EndsWithoutAWipedVoterThatNeverVotes) {
  expect_to_resume(3, [](FakeCluster& cluster) {
    cluster.replace_disk(0, {});
    cluster.start(0);
    cluster.filter = [](NodeId from, Envelope& envelope) {
      return from != 0 || is_any_of<Opinion>(envelope);
    };
  });
}

TEST(Restart, IsNotWonForEverByNodesThatCannotLead) {
  expect_to_resume(5, [](FakeCluster& cluster) {
    cluster.filter = [](NodeId from, Envelope& envelope) {
      return from > 1 || !is_any_of<Append>(envelope);
    };
  });
}

TEST(Restart, IsNotBlockedByALongerLogThatReachesFewNodes) {
  expect_to_resume(5, [](FakeCluster& cluster) {
    cluster.crash(1);
    cluster.filter = [](NodeId from, Envelope& envelope) {
      return std::min(from, envelope.to) > 0 || std::max(from, envelope.to) <= 2;
    };
  });
}

// It stops whenever it has to store a new term, and is started again at once.
void crash_at_each_vote(FakeCluster& cluster, Term known) {
  if (cluster.raft(0).term() > known) cluster.restart(0);
  cluster.after(1ms,
                [&cluster, term = cluster.raft(0).term()] { crash_at_each_vote(cluster, term); });
}

TEST(Restart, OutlastsANodeThatKeepsRestarting) {
  expect_to_resume(
      3, [](FakeCluster& cluster) { crash_at_each_vote(cluster, cluster.raft(0).term()); });
}

// Each link of a largest minority comes and goes, in each direction by itself.
void flap_links(FakeCluster& cluster) {
  struct Link {
    bool up;
    Time until;
  };
  const Duration up = 200ms + cluster.draw(Duration(3s));
  const Duration down = 1s + cluster.draw(Duration(12s));
  cluster.filter = [=, &cluster, links = std::map<std::pair<NodeId, NodeId>, Link>()](
                       NodeId from, Envelope& envelope) mutable {
    if (from == envelope.to || std::min(from, envelope.to) >= largest_minority(cluster.size())) {
      return true;
    }
    Link& link = links.try_emplace({from, envelope.to}, Link{cluster.chance(0.5)}).first->second;
    if (cluster.now() >= link.until) {
      link = {!link.up, cluster.now() + cluster.draw(link.up ? down : up)};
    }
    return link.up;
  };
}

TEST(Restart, EndsThoughAMinorityComesAndGoes) {
  for (const size_t nodes : {3, 5, 9}) expect_to_resume(nodes, flap_links);
}

// Without the restarted node, a majority would need one of the slow disks.
TEST(Restart, WelcomesARestartedNodeHoweverSlowAMinoritysDisksAre) {
  for (const size_t nodes : {3, 5, 9}) {
    for (Duration sync = 1s; sync < 40s; sync += 100ms) {
      FakeCluster cluster(sync / 100ms, nodes, nodes);
      ASSERT_TRUE(cluster.settle());
      for (NodeId id = 0; id < largest_minority(nodes); ++id) {
        cluster.conditions.slow_disks[id] = sync;
      }
      const NodeId restarted = nodes - 1;
      cluster.restart(restarted);
      EXPECT_TRUE(cluster.run_until(90s, [&] { return cluster.raft(restarted).caught_up(); }))
          << nodes << " nodes, and syncs of " << sync / 1ms << " ms";
      ASSERT_EQ(cluster.violation(), "");
    }
  }
}

}  // namespace
}  // namespace tidecp::consensus
