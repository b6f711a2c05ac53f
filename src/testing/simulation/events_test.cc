// Events under faults. Every trial checks them, and these have attacks to find.

#include "testing/simulation/promises.h"
#include "testing/simulation/scenario_test.h"

namespace tidecp::simulation {
namespace {

using findings::Event;

TEST(Events, KeepTheirPromisesUnderRandomFaults) {
  std::set<Event::Type> types;
  size_t with_patterns = 0;
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    Plan plan(seed);
    plan.attack_chance = 0.2;
    Trial trial(plan);
    EXPECT_NO_THROW(trial.play()) << seed;
    for (const Event& event : trial.clients.history().events.back().events.kept().all())
      types.insert(event.type);
    with_patterns += trial.clients.history().patterns.rbegin()->second.size() > 1 ? 1 : 0;
  }
  EXPECT_GT(with_patterns, 10);
  EXPECT_EQ(types.size(), Event::kTypeNames.size());
}

TEST(Events, ThatWentMissingWouldBeCaught) {
  size_t tried = 0;
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Plan plan(seed);
    plan.attack_chance = 0.2;
    Trial trial(plan);
    trial.play();
    History history = trial.clients.history();
    const auto is_empty = [](const auto& read) { return read.events.kept().all().empty(); };
    if (std::all_of(history.events.begin(), history.events.end() - 1, is_empty)) continue;
    ++tried;
    history.events.back().events = {};
    history.events.back().listed = {};
    EXPECT_THROW(check_events(history), Violation) << seed;
  }
  EXPECT_GT(tried, 0);
}

// A slow network makes a refresh last far longer than a survey.
class LateScans : public Scenario {
 protected:
  static Plan slow_plan() {
    Plan plan = calm_plan(3);
    plan.options.engine.refresh_effort = 1;
    plan.network.latency = 50ms;
    return plan;
  }

  // Returns once it is acknowledged.
  void scan_from(uint64_t source, double flows) {
    tensor::Entries entries(flows::kFlowModes);
    for (uint64_t port = 0; port < 64; ++port)
      entries.append({{0, source}, {0, source}, {0, port}, {0, 499'010ULL * 3600}}, flows);
    const auto put = [&](node::Node& node) { node.batches().put("scans", source, entries); };
    ASSERT_TRUE(world().run_until([&] { return !cluster().ask(1, put); }, 120s));
  }

  bool has_event_within(Duration limit, uint64_t source) {
    const auto is_its = [&](const Event& it) { return it.finding.subject().host.low == source; };
    return world().run_until(
        [&] { return std::ranges::any_of(state().findings.book->events().kept().all(), is_its); },
        limit, 100ms);
  }

  void TearDown() override {}  // The clients' record lacks these batches.
};

TEST_F(LateScans, AreEventsWhileTheGateIsClosed) {
  found(slow_plan());
  scan_from(7000, 1e9);
  const Version before = state().latest_version();
  EXPECT_TRUE(has_event_within(10s, 7000));
  EXPECT_EQ(state().latest_version(), before);
}

// A full admission that closes the gate makes the root ask for another, which comes late here.
TEST_F(LateScans, AreEventsThoughAdmittedDuringTheRefreshThatOpensTheGate) {
  constexpr Duration kRefresh = 30s;
  Plan plan = slow_plan();
  plan.options.engine.round_entries = 20;
  found(plan);
  for (const NodeId node : cluster().members())
    cluster().machine(node).conditions().background_delay = kRefresh;
  scan_from(7000, 1e9);
  const Version before = state().latest_version();
  world().run_for(5s);
  scan_from(7001, 1);
  ASSERT_EQ(state().latest_version(), before);
  EXPECT_TRUE(has_event_within(10s, 7001));
  EXPECT_EQ(state().latest_version(), before);
  EXPECT_TRUE(
      world().run_until([&] { return state().backlog.pending_entries == 0; }, 3 * kRefresh));
}

TEST_F(LateScans, AreEventsBeforeTheFirstVersion) {
  Plan plan = slow_plan();
  plan.network.latency = 150ms;
  trial_.emplace(plan, false);
  scan_from(7000, 1);
  EXPECT_TRUE(has_event_within(10s, 7000));
  EXPECT_EQ(state().latest_version(), 0);
}

TEST_F(LateScans, AreEventsThoughTheRootFailsBeforeItHasLooked) {
  found(3);
  // Its next survey then has to wait.
  scan_from(7000, 1);
  ASSERT_TRUE(has_event_within(10s, 7000));
  scan_from(7001, 1);
  cluster().stop(state().work.workers->front());
  EXPECT_TRUE(has_event_within(10s, 7001));
}

TEST_F(LateScans, AreEventsThoughAttemptsFollowEachOtherClosely) {
  found(5);
  bool restarts = true;
  bool has_ended = false;
  world().spawn([&] {
    while (restarts) {
      cluster().stop(4);
      cluster().start(4);
      world().run_until(
          [&, before = state().work.attempt] { return state().work.attempt > before; }, 10s, 10ms);
      world().run_for(500ms);
    }
    has_ended = true;
  });
  world().run_for(3s);
  const ledger::AttemptNumber first = state().work.attempt;
  for (uint64_t source = 7000; source < 7005; ++source) {
    scan_from(source, 1);
    EXPECT_TRUE(has_event_within(10s, source));
  }
  EXPECT_GT(state().work.attempt, first);
  restarts = false;
  ASSERT_TRUE(world().run_until([&] { return has_ended; }, 60s));
}

}  // namespace
}  // namespace tidecp::simulation
