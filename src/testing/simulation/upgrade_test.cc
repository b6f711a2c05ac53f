// Rolling upgrades, in which one release computes and the other stands by.

#include "cluster/ledger/releases.h"
#include "testing/simulation/scenario_test.h"

namespace tidecp::simulation {
namespace {

class Upgrade : public Scenario {
 protected:
  const uint32_t old_ = kProtocol.newest;
  const uint32_t new_ = old_ + 1;

  void found_and_watch(NodeId nodes, uint64_t seed = 1) {
    Plan plan = calm_plan(nodes);
    plan.seed = seed;
    found(plan);
    clients().start();
    world().spawn([this] { watch_versions(); });
  }

  // The last checks restart every node.
  void TearDown() override {
    watches_ = false;
    cluster().options().protocol = new_;
    Scenario::TearDown();
  }

  void start_as(NodeId node, uint32_t release) {
    cluster().options().protocol = release;
    cluster().start(node);
    ASSERT_TRUE(world().run_until([&] { return cluster().node(node) != nullptr; }, 10s));
    boots_.push_back({node, release, state().latest_version(), state().work.attempt});
  }

  void stop_gently(NodeId node) {
    cluster().terminate(node);
    ASSERT_TRUE(world().run_until([&] { return cluster().node(node) == nullptr; }, 60s));
  }

  // As the manual says. A batch through each node that runs is then published.
  void change(NodeId node, uint32_t release) {
    stop_gently(node);
    expect_progress(all_but({node}));
    start_as(node, release);
    await_all_up();
    expect_progress(cluster().members());
  }

  void await_all_up() {
    const Time end = cluster().now() + 60s;
    while (nodes_up(cluster()) != cluster().members()) {
      ASSERT_LT(cluster().now(), end);
      world().run_for(200ms);
    }
  }

  void expect_progress(const std::set<NodeId>& through) {
    for (const NodeId node : through) demand_progress(cluster(), clients(), {node}, 30s);
  }

  std::vector<uint32_t> releases_in_turn_;  // That have published.

 private:
  struct Boot {
    NodeId node;
    uint32_t release;
    Version latest;
    ledger::AttemptNumber attempt;
  };

  // By the test's own notes, and not by the ledger's.
  uint32_t release_in(const ledger::Published& version, NodeId node) const {
    uint32_t release = old_;
    for (const Boot& boot : boots_) {
      // The one version that was under way at a restart may be recorded after it.
      const Version last_before = boot.latest + (boot.attempt == version.attempt ? 1 : 0);
      if (boot.node == node && last_before < version.version) release = boot.release;
    }
    return release;
  }

  void watch_versions() {
    for (Version seen = 0; watches_; world().run_for(10ms)) {
      if (state().latest_version() <= seen) continue;
      const ledger::Published& version = *state().latest();
      seen = version.version;
      const uint32_t release = release_in(version, version.workers->front());
      for (const NodeId worker : *version.workers) EXPECT_EQ(release_in(version, worker), release);
      if (releases_in_turn_.empty() || releases_in_turn_.back() != release) {
        releases_in_turn_.push_back(release);
      }
    }
  }

  std::vector<Boot> boots_;
  bool watches_ = true;
};

class UpgradeOf : public Upgrade, public testing::WithParamInterface<NodeId> {};
INSTANTIATE_TEST_SUITE_P(Nodes, UpgradeOf, testing::Values(3, 4, 5, 6));

TEST_P(UpgradeOf, TheWorkChangesReleaseOnceAndEveryNodeTakesBatchesThroughout) {
  found_and_watch(GetParam());
  // The leader goes last, so that it has to be deposed.
  const NodeId leader = cluster().leader().value();
  for (NodeId turn = 1; turn <= GetParam(); ++turn) {
    ASSERT_NO_FATAL_FAILURE(change((leader + turn) % GetParam(), new_));
    EXPECT_EQ(ledger::working_release(state()), 2 * turn >= GetParam() ? new_ : old_);
  }
  EXPECT_EQ(releases_in_turn_, (std::vector{old_, new_}));
  EXPECT_EQ(state().roster.protocol(), new_);
}

TEST_F(Upgrade, TheComponentsKeepTheirIds) {
  found_and_watch(3);
  change(0, new_);
  stop_gently(1);
  world().run_for(5s);
  const ledger::Figures before = state().latest()->figures;
  start_as(1, new_);
  ASSERT_TRUE(world().run_until([&] { return releases_in_turn_.size() == 2; }, 30s));
  EXPECT_TRUE(std::ranges::equal(state().latest()->figures.columns, before.columns, {},
                                 &ledger::Column::id, &ledger::Column::id));
}

TEST_F(Upgrade, NodesMayGoBackAfterTheNewReleaseHasComputed) {
  found_and_watch(3);
  for (const auto& [node, release] : {std::pair(0, new_), {1, new_}, {0, old_}, {1, old_}}) {
    ASSERT_NO_FATAL_FAILURE(change(node, release));
  }
  EXPECT_EQ(releases_in_turn_, (std::vector{old_, new_, old_}));
}

TEST_F(Upgrade, VersionsGoOnWhicheverNodeCrashes) {
  found_and_watch(3);
  for (NodeId upgraded = 0; upgraded < 2; ++upgraded) {
    change(upgraded, new_);
    for (NodeId node = 0; node < 3; ++node) {
      cluster().stop(node);
      expect_progress(all_but({node}));
      start_as(node, node <= upgraded ? new_ : old_);
      ASSERT_NO_FATAL_FAILURE(await_all_up());
    }
  }
  change(2, new_);
}

TEST_F(Upgrade, NoNodeJoinsAnAttemptOfTwoReleases) {
  found_and_watch(3);
  change(0, new_);
  for (int tries = 0; tries < 5; ++tries) {
    uint64_t mixed = 0;
    ASSERT_FALSE(cluster().ask(
        1, [&](node::Node& node) { mixed = node.ledger().propose(ledger::Attempt{{0, 1, 2}}); }));
    expect_progress({0});
    EXPECT_GT(state().work.attempt, mixed);
  }
  change(1, new_);
  change(2, new_);
}

// The last node of the old release stands by, while the others file hour after hour.
class LastStandby : public Upgrade {
 protected:
  void SetUp() override {
    Plan plan = calm_plan(3);
    plan.options.retain_seconds = 3 * 3600;
    plan.options.history_seconds = 360'000;
    found(plan);
    clients().start();
    for (const NodeId node : all_but({kStandby})) change(node, new_);
  }

  // A version that needs a refresh waits for the filing, whose own length depends less on chance.
  double seconds_of_longest_filing() {
    const auto is_filing = [this] { return state().history.filing.has_value(); };
    Duration longest{};
    for (int hour = 0; hour < 3; ++hour) {
      require(world().run_until(is_filing, 1min, 1ms), "no filing begins");
      const Time began = world().now();
      world().run_until(std::not_fn(is_filing), 1min, 1ms);
      longest = std::max(longest, world().now() - began);
    }
    return to_seconds(longest);
  }

  static constexpr NodeId kStandby = 2;
};

TEST_F(LastStandby, HoldsUpNoFilingIfItIsStopped) {
  cluster().stop(kStandby);
  EXPECT_LT(seconds_of_longest_filing(), 5);
  cluster().start(kStandby);
}

// journal/bugs/restarted_bad_node_holds_up_versions.md
TEST_F(LastStandby, DISABLED_HoldsUpNoFilingIfItsLargeMessagesAreLost) {
  world().fabric().set_filter([](NodeId from, NodeId to, Lane lane, BytesView message) {
    return to != kStandby || from == to || lane != Lane::kBulk || message.size() <= 100;
  });
  EXPECT_LT(seconds_of_longest_filing(), 5);
  world().fabric().set_filter({});
}

class HastyUpgrade : public Upgrade, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, HastyUpgrade, testing::Range(1, 9));

TEST_P(HastyUpgrade, NodesThatCrashAndChangeReleaseAtAnyMomentLoseNothing) {
  const NodeId nodes = 3 + GetParam() % 4;
  found_and_watch(nodes, GetParam());
  sim::Random& random = cluster().random();
  for (int step = 0; step < 15; ++step) {
    const NodeId node = random.below(nodes);
    random.chance(0.5) ? cluster().stop(node) : stop_gently(node);
    world().run_for(random.around(1s));
    // Node 0 holds the cluster at the old protocol.
    start_as(node, node != 0 && random.chance(0.7) ? new_ : old_);
    world().run_for(2s + random.around(1s));
  }
  ASSERT_NO_FATAL_FAILURE(await_all_up());
  expect_progress(cluster().members());
}

}  // namespace
}  // namespace tidecp::simulation
