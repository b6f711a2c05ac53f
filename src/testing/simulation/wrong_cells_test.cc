// No version may rest on rebuilt cells that differ from those that were lost. Checksums stop all
// damage to the bytes, so these tests plant mistakes in every node's ledger.

#include "testing/simulation/scenario_test.h"

namespace tidecp::simulation {
namespace {

class WrongCells : public Scenario {
 protected:
  void TearDown() override {}  // The cluster cannot go on.

  void plant(const std::function<void(ledger::State&)>& mistake) {
    for (const NodeId node : cluster().members()) {
      mistake(const_cast<ledger::State&>(cluster().ledger(node)->state()));
    }
  }

  static void forget_saved_cells(ledger::State& state) {
    for (ledger::Saved& saved : state.catalog.checkpoints) {
      for (ledger::Region& region : saved.current) region.ranges = {{0, 0}};
    }
  }

  void stream(int64_t retained_hours = 0) {
    Plan plan = calm_plan(3);
    plan.options.retain_seconds = retained_hours * 3600;
    plan.pause = 300ms;
    plan.options.engine.least_log_bytes = 30'000;
    plan.options.engine.least_checkpoint_bytes = 20;
    plan.options.engine.files = tiny_files();
    found(plan);
    clients().start();
  }

  // Afterwards every bin is saved, and most are sealed.
  void stream_and_rest() {
    stream();
    world().run_for(25s);
    ASSERT_TRUE(clients().finish(120s));
    world().run_for(30s);
  }

  void send_fractions() {
    cluster().put = [](node::Node& node, Env&, const auto& id, tensor::Entries entries) {
      for (double& count : entries.counts) count /= 7;
      return node.batches().put(id.producer, id.seq, entries).version;
    };
  }

  bool was_said(std::string_view complaint) {
    return std::ranges::any_of(cluster().marks(), [&](const auto& mark) {
      return mark.first.find(complaint) != std::string::npos;
    });
  }

  // Runs until a node has said so. Returns how many versions came first.
  Version versions_until(std::string_view complaint) {
    const Version before = state().latest_version();
    EXPECT_TRUE(world().run_until([&] { return was_said(complaint); }, 30s));
    return state().latest_version() - before;
  }
};

TEST_F(WrongCells, AreFoundBeforeTheFirstVersionAfterAFailure) {
  stream_and_rest();
  plant([](ledger::State& state) {
    ledger::Published latest = *state.latest();
    ++latest.figures.cell_digest;
    state.versions.retained.rbegin()->second.published = Shared(latest);
  });
  cluster().stop(2);
  EXPECT_EQ(versions_until("recovered cells differ"), 0);
}

// As if a count had been under other labels, which leaves the number of cells and their energy.
TEST_F(WrongCells, AreFoundAmongFractions) {
  stream();
  send_fractions();
  world().run_for(25s);
  ASSERT_TRUE(clients().finish(120s));
  world().run_for(30s);
  ASSERT_TRUE(state().imprints.find(state().latest()->figures.cell_digest));
  plant([](ledger::State& state) {
    ledger::Published latest = *state.latest();
    const double imprint = state.imprints.by_digest.at(latest.figures.cell_digest++);
    state.imprints.by_digest[latest.figures.cell_digest] = imprint + 0.05;
    state.versions.retained.rbegin()->second.published = Shared(latest);
  });
  cluster().stop(2);
  EXPECT_EQ(versions_until("recovered cells differ"), 0);
}

TEST_F(WrongCells, AreNotSeenInFractionsThatAreReplayedSealedMovedAndExpired) {
  stream(8);
  send_fractions();
  for (NodeId turn = 0; turn < 9; ++turn) {
    world().run_for(15s);
    ASSERT_TRUE(state().imprints.find(state().latest()->figures.cell_digest));
    const ledger::AttemptNumber attempt = state().work.attempt;
    cluster().stop(turn % 3);
    ASSERT_TRUE(world().run_until([&] { return state().latest()->attempt > attempt; }, 30s));
    cluster().start(turn % 3);
  }
  EXPECT_TRUE(state().has_window());
  EXPECT_FALSE(was_said("recovered cells differ"));
}

TEST_F(WrongCells, OfAnOldBinAreFoundBeforeItIsRead) {
  stream_and_rest();
  plant(forget_saved_cells);
  cluster().stop(2);
  EXPECT_EQ(versions_until("recovered cells differ"), 0);
}

TEST_F(WrongCells, AreFoundInALoad) {
  Plan plan = calm_plan(3);
  plan.options.engine.round_entries = 10;
  plan.options.engine.refresh_rest = 10'000;
  plan.options.queue_entries = 40;
  plan.options.engine.least_log_bytes = 100'000;
  plan.compute = 2ms;
  found(plan);
  const auto is_ahead = [&] { return state().catalog.saved_through > state().published_through(); };
  for (int step = 0; step < 1200 && !world().run_until(is_ahead, 100ms); ++step)
    clients().flood(10);
  ASSERT_TRUE(is_ahead());
  plant(forget_saved_cells);
  cluster().stop(2);
  EXPECT_EQ(versions_until("recovered cells differ"), 0);
}

}  // namespace
}  // namespace tidecp::simulation
