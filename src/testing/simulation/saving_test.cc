// Checkpoints of many time bins, with faults between and during the saves.

#include "fragments/messages.h"
#include "testing/simulation/scenario_test.h"

namespace tidecp::simulation {
namespace {

class Saving : public Scenario, public testing::WithParamInterface<int> {
 protected:
  // Each bin is a period of its own, and a save follows every few batches.
  void stream() {
    Plan plan = calm_plan(GetParam() % 2 == 0 ? 3 : 5);
    plan.seed = GetParam();
    plan.pause = 300ms;
    plan.scan_chance = 0.05;
    plan.options.retain_seconds = GetParam() % 3 == 0 ? 0 : 5 * 3600;
    plan.options.engine.least_log_bytes = 30'000;
    plan.options.engine.least_checkpoint_bytes = 20;
    plan.options.engine.rebalance_cells = 100;
    plan.options.engine.files = tiny_files();
    found(plan);
    clients().start();
    world().run_for(25s);
  }

  // Whether some checkpoints are ahead of the others.
  bool is_saving() { return state().catalog.newest().through > state().catalog.saved_through; }
};

TEST_P(Saving, EveryNodeCrashesInTheMiddleOfASave) {
  stream();
  for (int crash = 0; crash < 4; ++crash) {
    const auto has_cells = [&] { return is_saving() && !state().catalog.newest().has_model; };
    ASSERT_TRUE(world().run_until(has_cells, 120s, 200us));
    for (const NodeId node : cluster().members()) cluster().stop(node);
    for (const NodeId node : cluster().members()) cluster().start(node);
    demand_convergence(cluster(), clients());
  }
}

TEST_P(Saving, OneDiskAfterAnotherIsLostAndRepaired) {
  stream();
  ASSERT_GT(state().catalog.checkpoints.size(), 3);
  int repairs = 0;
  for (const NodeId node : cluster().members()) {
    const auto old_boot = state().roster.members.at(node).boot;
    cluster().stop(node);
    drive(node).wipe();
    demand_progress(cluster(), clients(), all_but({node}));
    cluster().start(node);
    // The loss must be noticed, unless ordinary saves replace every object before it can be.
    std::vector<fragments::Receipt> held = state().catalog.receipts();
    std::erase_if(held, [&](const auto& receipt) { return !receipt.holders.contains(node); });
    const auto is_lost = [&](const fragments::Receipt& receipt) {
      return std::ranges::count(held, receipt.id, &fragments::Receipt::id) > 0;
    };
    const auto is_settled = [&] {
      if (state().catalog.needs_repair) return true;
      const ledger::Member& member = state().roster.members.at(node);
      return member.audited && member.boot != old_boot &&
             std::ranges::none_of(state().catalog.receipts(), is_lost);
    };
    ASSERT_TRUE(world().run_until(is_settled, 120s, 200us));
    repairs += state().catalog.needs_repair;
    demand_convergence(cluster(), clients());
  }
  EXPECT_GE(repairs, cluster().members().size() - 1);
}

TEST_P(Saving, AnIdleClusterComesBackWithTheSameModel) {
  stream();
  ASSERT_TRUE(clients().finish(120s));
  world().run_for(30s);
  const ledger::Published before = *state().latest();
  for (const NodeId node : cluster().members()) cluster().stop(node);
  for (const NodeId node : cluster().members()) cluster().start(node);
  ASSERT_TRUE(world().run_until([&] { return state().latest_version() > before.version; }, 60s));
  const ledger::Published& after = *state().versions.retained.at(before.version + 1).published;
  EXPECT_EQ(wire::encode(after.figures.columns), wire::encode(before.figures.columns));
  EXPECT_EQ(wire::encode(after.placement), wire::encode(before.placement));
}

// Of five nodes, a second fails before all bins are back.
TEST_P(Saving, VersionsResumeBeforeALostNodesOldBinsAreBack) {
  stream();
  ASSERT_TRUE(clients().finish(120s));
  world().run_for(10s);
  // The heirs of a node that holds next to nothing may have nothing to copy.
  std::map<NodeId, uint64_t> written;
  for (const ledger::Saved& saved : state().catalog.checkpoints) {
    for (const auto& file : saved.checkpoint.files) written[file.writer] += file.identity.bytes;
  }
  const std::vector<NodeId> lost =
      cluster().members().size() == 3 ? std::vector{written[1] > written[2] ? NodeId{1} : NodeId{2}}
                                      : std::vector<NodeId>{4, 2};
  for (const NodeId node : lost) {
    cluster().stop(node);
    const auto has_resumed = [&] {
      return !state().is_worker(node) && state().latest()->attempt == state().work.attempt;
    };
    ASSERT_TRUE(world().run_until(has_resumed, 10s, 100us));
    EXPECT_EQ(cluster().marks()["restored the old periods of the lost tiles in s"], 0);
    EXPECT_EQ(cluster().marks()["copied the files of the lost tiles in s"], 0);
  }
  demand_progress(cluster(), clients(), all_but(lost));
  world().run_for(2s);
  EXPECT_EQ(cluster().marks()["restored the old periods of the lost tiles in s"], 1);
  // That may have fetched all of these tiny files. A node is recovering until it has them.
  EXPECT_LE(cluster().marks()["copied the files of the lost tiles in s"], 1);
  for (const NodeId heir : all_but(lost)) {
    EXPECT_FALSE(cluster().ask(heir, [](node::Node& node) {
      EXPECT_FALSE(node.versions().view({})->staleness().recovering);
    }));
  }
  for (const NodeId node : lost) cluster().start(node);
}

TEST_P(Saving, TheLatestVersionOutlivesARestartOfAllUnderLoad) {
  stream();
  const auto is_unsaved = [&] {
    const ledger::Catalog& catalog = state().catalog;
    return catalog.checkpoints[catalog.model_place()].checkpoint.version <
               state().latest_version() &&
           state().published_through() == catalog.last();
  };
  ASSERT_TRUE(world().run_until(is_unsaved, 60s));
  const ledger::AttemptNumber attempt = state().work.attempt;
  Version version = state().latest_version();
  ASSERT_TRUE(clients().read_factors(0, version));
  for (const NodeId node : cluster().members()) cluster().stop(node);
  for (const NodeId node : cluster().members()) cluster().start(node);
  ASSERT_TRUE(world().run_until(
      [&] { return state().latest() != nullptr && state().latest()->attempt > attempt; }, 60s));
  // One more may have been in the control log already.
  if (state().versions.retained.at(version + 1).published->attempt == attempt) ++version;
  EXPECT_TRUE(clients().read_factors(1, version));
}

using SparseSaving = Scenario;

// They are gone with its attempt, and it would then connect every two nodes.
TEST_F(SparseSaving, AnAbandonedSaveDoesNotBypassItsRelays) {
  Plan plan = calm_plan(5);
  plan.pause = 300ms;
  plan.compute = 2ms;
  plan.options.topology = {.most_direct = 1, .most_watched = 1, .most_connected = 1};
  plan.options.engine.least_log_bytes = 30'000;
  found(plan);
  clients().start();
  int late_puts = 0;
  world().fabric().set_filter([&](NodeId from, NodeId to, Lane, BytesView message) {
    const size_t relay = net::Lattice(5).relay(from, to);
    if (relay == from || relay == to) return true;
    using Put = fragments::Put<fragments::Patience::kThorough>;
    wire::Reader reader(message);
    if (reader.get<net::MessageKind>() != Put::kKind) return true;
    const auto [call, put] = reader.get<std::pair<uint64_t, Put>>();
    late_puts += put.records.at(0).era < cluster().ledger(from)->state().work.attempt;
    return true;
  });
  const auto saves = [this] { return cluster().marks()["saving the tensor, after MB of log"]; };
  for (Duration delay = 0s; delay < 300ms; delay += 10ms) {
    const uint64_t before = saves();
    ASSERT_TRUE(world().run_until([&] { return saves() > before; }, 120s, 1ms));
    world().run_for(delay);
    const NodeId follower = (cluster().leader().value() + 1) % 5;
    cluster().stop(follower);
    cluster().start(follower);
    demand_progress(cluster(), clients(), cluster().members());
  }
  world().fabric().set_filter(nullptr);
  EXPECT_EQ(late_puts, 0);
}

class FarFuture : public Scenario, public testing::WithParamInterface<NodeId> {};

// The batch gets in through a node whose clock is wrong, as it would before retention was set. Then
// so many nodes crash between the record of the drop and the first version without those rows.
TEST_P(FarFuture, RowsThatWereDroppedStayAwayThroughACrash) {
  constexpr int64_t kCentury = 100LL * 365 * 24 * 3600;
  const Key source{0, 777};
  Plan plan = calm_plan(3);
  plan.options.retain_seconds = 2 * 3600;
  found(plan);
  clients().start();
  const auto cells_of_source = [&] {
    demand_progress(cluster(), clients(), all_but({}));
    std::vector<serve::Cell> cells;
    const auto read = [&](node::Node& node) {
      cells = node.versions().view({})->cells({{source}}, 9, {}).list;
    };
    EXPECT_EQ(cluster().ask(0, read), std::nullopt);
    return cells.size();
  };
  cluster().machine(2).conditions().wall_skew_seconds = kCentury;
  tensor::Entries entries(flows::kFlowModes);
  entries.append({source, {0, 1}, {0, 1}, {0, kCentury}}, 1);
  cluster().ask(
      2, [&](node::Node& node) { cluster().put(node, cluster().machine(2), {"x", 0}, entries); });
  ASSERT_EQ(cells_of_source(), 1);

  cluster().machine(2).conditions().wall_skew_seconds = 0;
  ASSERT_TRUE(world().run_until([&] { return state().is_saved_ahead(); }, 60s, 100us));
  for (NodeId node = 0; node < GetParam(); ++node) cluster().stop(node);
  for (NodeId node = 0; node < GetParam(); ++node) cluster().start(node);
  EXPECT_EQ(cells_of_source(), 0);
  for (const NodeId node : cluster().members()) cluster().stop(node);
  for (const NodeId node : cluster().members()) cluster().start(node);
  EXPECT_EQ(cells_of_source(), 0);
  trial_.reset();  // The clients' record lacks that batch.
}

INSTANTIATE_TEST_SUITE_P(Crashes, FarFuture, testing::Values(0, 1, 3));
INSTANTIATE_TEST_SUITE_P(Seeds, Saving, testing::Range(1, 7));

}  // namespace
}  // namespace tidecp::simulation
