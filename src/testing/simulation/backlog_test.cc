// Rounds that run ahead of a closed gate while batches wait.

#include "testing/simulation/scenario_test.h"

namespace tidecp::simulation {
namespace {

class Backlog : public Scenario {
 protected:
  // Keeps batches coming until `done`.
  bool press_until(const std::function<bool()>& done) {
    for (int step = 0; step < 600; ++step) {
      clients().flood(10);
      if (world().run_until(done, 100ms)) return true;
    }
    return false;
  }

  // Ends when a version that was already under way is given more batches.
  void run_ahead() {
    Plan plan = calm_plan(3);
    plan.options.engine.round_entries = 10;
    plan.options.engine.refresh_rest = 10'000;
    plan.options.queue_entries = 40;
    plan.options.engine.least_log_bytes = 100'000;
    plan.compute = 2ms;
    found(plan);
    const ledger::AttemptNumber attempt = state().work.attempt;
    std::pair<Version, uint64_t> seen;
    ASSERT_TRUE(press_until([&] {
      const auto [version, pending] =
          std::exchange(seen, {state().latest_version(), state().backlog.pending_entries});
      return seen.first == version && pending > 0 && seen.second > pending;
    }));
    ASSERT_EQ(state().work.attempt, attempt) << "a recovery also admits more";
  }
};

class BacklogAfterAStream : public Scenario {
 protected:
  static constexpr int kBatchesInSecond = 8;
  static constexpr uint64_t kMostInFlight = 40;

  static Plan small_admissions() {
    Plan plan = calm_plan(3);
    plan.options.engine.round_entries = 30;
    plan.options.engine.refresh_rest = 10'000;
    plan.compute = 2ms;
    return plan;
  }

  void keep_up_for_a_while(const Plan& plan) {
    found(plan);
    for (int batch = 0; batch < 40 * kBatchesInSecond; ++batch) {
      clients().flood(1);
      world().run_for(1000ms / kBatchesInSecond);
    }
  }

  // A version takes many admissions of it, though the stream's credit keeps it from being a load.
  void save_ahead_in_a_burst() {
    Plan plan = small_admissions();
    plan.options.engine.least_log_bytes = 500;
    plan.options.engine.round_entries = 10;
    keep_up_for_a_while(plan);
    uint64_t sent = state().batches.count;
    ASSERT_TRUE(world().run_until(
        [&] {
          for (; sent < state().batches.count + 4 * kMostInFlight; ++sent) clients().flood(1);
          return state().is_saved_ahead();
        },
        10s, 1ms));
  }

  // After a steady stream, a sender has this much of it to make up for. Returns the most batches
  // that one version then had to wait for.
  uint64_t most_in_a_version_when_behind_by(Duration lag) {
    keep_up_for_a_while(small_admissions());
    uint64_t most = 0;
    uint64_t sent = state().batches.count;
    for (const uint64_t end = sent + lag / 1s * kBatchesInSecond;
         state().latest()->batches < end;) {
      for (; sent < std::min(end, state().batches.count + kMostInFlight); ++sent)
        clients().flood(1);
      world().run_for(1ms);
      most = std::max(most, state().batches.count - state().latest()->batches);
    }
    return most;
  }
};

// A few admissions may share the refresh that opens the gate.
TEST_F(BacklogAfterAStream, AMinuteOfItIsMadeUpWithVersionsAllTheWay) {
  EXPECT_LE(most_in_a_version_when_behind_by(1min), 2 * kMostInFlight);
}

TEST_F(BacklogAfterAStream, ManyMinutesOfItAreALoad) {
  EXPECT_GT(most_in_a_version_when_behind_by(6min), 2 * kMostInFlight);
}

TEST_F(BacklogAfterAStream, ThatIsNoLoadStillFreesItsLogAndSurvivesALossThen) {
  ASSERT_NO_FATAL_FAILURE(save_ahead_in_a_burst());
  const NodeId root = state().work.workers->front();
  const ledger::StripeNumber admitted = state().catalog.last();
  cluster().stop(root);
  drive(root).wipe();
  EXPECT_TRUE(world().run_until([&] { return state().published_through() >= admitted; }, 120s));
  cluster().start(root);
}

TEST_F(BacklogAfterAStream, ThatWasSavedAheadAndThenPublishedSurvivesACrashOfAll) {
  ASSERT_NO_FATAL_FAILURE(save_ahead_in_a_burst());
  ASSERT_TRUE(world().run_until([&] { return !state().is_saved_ahead(); }, 110s, 1ms));
  const ledger::StripeNumber admitted = state().catalog.last();
  for (NodeId node = 0; node < 3; ++node) cluster().stop(node);
  for (NodeId node = 0; node < 3; ++node) cluster().start(node);
  ASSERT_TRUE(clients().finish(120s));
  EXPECT_TRUE(world().run_until([&] { return state().published_through() >= admitted; }, 120s));
}

// Its first three batches are small, since it had only just started, and so is its last.
TEST_F(Backlog, OfASenderWithOneBatchInFlightWaitsOnlyForANewClustersFirstRefresh) {
  Plan plan = calm_plan(3);
  plan.options.engine.round_entries = 300;
  trial_.emplace(plan, false);
  ASSERT_TRUE(world().run_until([&] { return state().work.workers->size() == 3; }, 60s, 10ms));
  for (const NodeId node : cluster().members())
    cluster().machine(node).conditions().background_delay = 2s;
  std::vector<Version> promised;
  for (const uint64_t size : {3, 3, 30, 1000, 1000, 20}) {
    const uint64_t seq = promised.size();
    if (seq == 2) {
      ASSERT_TRUE(world().run_until([&] { return state().latest_version() == 1; }, 60s, 1ms));
    }
    tensor::Entries entries(flows::kFlowModes);
    for (uint64_t i = 0; i < size; ++i) entries.append({{seq, i % 7}, {0, i}, {0, seq}, {}}, 1);
    ASSERT_FALSE(cluster().ask(0, [&](node::Node& node) {
      promised.push_back(node.batches().put("p", seq, entries).version);
    }));
  }
  // The second joins the first refresh. The third begins version 2, which awaits the rest.
  EXPECT_EQ(promised, (std::vector<Version>{1, 1, 2, 2, 2, 2}));
  EXPECT_TRUE(world().run_until([&] { return state().backlog.pending_entries == 0; }, 30s));
  trial_.reset();  // The clients' record lacks those batches.
}

TEST_F(Backlog, VersionsStillComeWhileItLasts) {
  ASSERT_NO_FATAL_FAILURE(run_ahead());
  const Version ahead = state().latest_version();
  EXPECT_TRUE(press_until([&] { return state().latest_version() > ahead + 1; }));
}

TEST_F(Backlog, ItsEndIsPublishedWithNoFurtherBatch) {
  ASSERT_NO_FATAL_FAILURE(run_ahead());
  ASSERT_TRUE(clients().finish(120s));
  EXPECT_TRUE(world().run_until([&] { return state().backlog.pending_entries == 0; }, 30s));
}

TEST_F(Backlog, LosingTheRootMeanwhileLosesNothing) {
  ASSERT_NO_FATAL_FAILURE(run_ahead());
  const NodeId root = state().work.workers->front();
  const ledger::StripeNumber admitted = state().catalog.last();
  cluster().stop(root);
  drive(root).wipe();
  EXPECT_TRUE(world().run_until([&] { return state().published_through() >= admitted; }, 120s));
  cluster().start(root);
}

TEST_F(Backlog, FreesItsLogWithoutAVersionAndSurvivesALossThen) {
  ASSERT_NO_FATAL_FAILURE(run_ahead());
  ASSERT_TRUE(
      press_until([&] { return state().catalog.saved_through > state().published_through(); }));
  const NodeId last = state().work.workers->back();
  const ledger::StripeNumber admitted = state().catalog.last();
  cluster().stop(last);
  drive(last).wipe();
  EXPECT_TRUE(world().run_until([&] { return state().published_through() >= admitted; }, 120s));
  cluster().start(last);
}

TEST_F(Backlog, SurvivesACrashOfAllInASaveThatIsAhead) {
  ASSERT_NO_FATAL_FAILURE(run_ahead());
  ASSERT_TRUE(press_until([&] { return state().is_saved_ahead(); }));
  const ledger::StripeNumber admitted = state().catalog.last();
  for (NodeId node = 0; node < 3; ++node) cluster().stop(node);
  for (NodeId node = 0; node < 3; ++node) cluster().start(node);
  ASSERT_TRUE(clients().finish(120s));
  EXPECT_TRUE(world().run_until([&] { return state().published_through() >= admitted; }, 120s));
}

}  // namespace
}  // namespace tidecp::simulation
