// The supervisor's judgements, as tables.

#include <gtest/gtest.h>

#include "cluster/leader/occasion.h"
#include "cluster/leader/own_links.h"
#include "cluster/leader/setbacks.h"

namespace tidecp::leader {
namespace {

// Node 0 leads five voters, which have all reported. Four work, and node 3 owns every tile.
struct Scene {
  Scene() {
    state.set_members({{0, "a"}, {1, "b"}, {2, "c"}, {3, "d"}, {4, "e"}});
    apply(ledger::Found{});
    for (NodeId node = 0; node < 5; ++node) {
      apply(ledger::Boot{node, 100 + node});
      reports[node] = {.boot = 100 + node};
    }
    apply(ledger::Attempt{choice.workers});
    apply(ledger::Advance{.publish = {{state.work.attempt, 1, 0, {{.first = 0, .owner = 3}}}}});
  }

  void apply(const ledger::Record& record) { state.apply(++index, record); }
  void stop(NodeId node) { apply(ledger::Relieve{node, 100 + node, ledger::Relief::kStopping}); }
  void choose(std::vector<NodeId> workers) { choice.workers = std::move(workers); }

  uint64_t index = 0;
  ledger::State state;
  Reports reports;
  std::map<NodeId, Duration> silences;
  Choice choice{.workers = {0, 1, 2, 3}, .linked_majority = true};
  Roll roll{0, state, reports, [this](NodeId node) { return silences[node]; }};
};

template <class Expected>
struct Case {
  std::string_view name;
  std::function<void(Scene&)> arrange;
  Expected expected;
};

template <class Expected>
void expect_all(const std::vector<Case<Expected>>& cases, auto judge) {
  for (const auto& [name, arrange, expected] : cases) {
    Scene scene;
    arrange(scene);
    EXPECT_EQ(judge(scene), expected) << name;
  }
}

TEST(Decisions, WhatBecameOfAWorker) {
  const auto standing = [](const Scene& s) {
    return std::string(s.roll.is_available(1) ? "available " : "") +
           (s.roll.is_unsure(1) ? "unsure " : "") + (s.roll.is_lost(1) ? "lost " : "");
  };
  const auto silent = [](Scene& s) { s.silences[1] = 3s; };
  expect_all<std::string>(
      {{"it answers", [](Scene&) {}, "available "},
       {"it has not reported to this leader", [](Scene& s) { s.reports.erase(1); }, "unsure "},
       {"it is falling silent", [](Scene& s) { s.silences[1] = 1500ms; }, "unsure "},
       {"it is silent", silent, "lost "},
       {"much would be repeated",
        [&](Scene& s) { silent(s), s.state.backlog.pending_entries = 8e6; }, ""},
       {"the leader's own link stalls", [&](Scene& s) { silent(s), s.reports[0].stalled = {1}; },
        "available "},
       {"another boot reports", [](Scene& s) { s.reports[1].boot = 7; }, "unsure lost "},
       {"another boot is recorded", [](Scene& s) { s.apply(ledger::Boot{1, 7}); }, "unsure lost "},
       {"it is stopping", [](Scene& s) { s.stop(1), s.silences[1] = 1500ms; }, ""}},
      standing);
}

TEST(Decisions, WhenASparseClusterHasLostAWorkerThatTheLeaderDoesNotHear) {
  const auto all_silent = [](Scene& s) {
    for (const NodeId node : {2, 3, 4}) s.silences[node] = 3s;
    s.reports.erase(0);
  };
  expect_all<bool>({{"its neighbours hear it", [](Scene&) {}, false},
                    {"one of them does not", [](Scene& s) { s.reports[2].silent = {{1}}; }, true},
                    {"they are not heard either", all_silent, true},
                    {"it has lasted twice as long", [](Scene& s) { s.silences[1] = 5s; }, true},
                    {"another boot reports", [](Scene& s) { s.reports[1].boot = 7; }, true}},
                   [](Scene& s) {
                     s.roll.topology.most_connected = 4;
                     s.silences.try_emplace(1, 3s);
                     return s.roll.is_lost(1);
                   });
}

TEST(Decisions, ASparseClusterBearsABrieflyLateWorkerWhileALoadPutsOffVersions) {
  Scene scene;
  scene.roll.topology.most_connected = 4;
  Suspicion suspicion([](NodeId) { return 0s; });
  Setbacks setbacks(scene.roll, suspicion);
  Time now = Time() + 1h;
  const auto is_barred_after = [&](Duration time, Duration delay) {
    scene.reports[1].delay = {delay};
    for (const Time end = now + time; now < end; now += 100ms) setbacks.watch(1min, now);
    return setbacks.keeps_out(1);
  };
  EXPECT_FALSE(is_barred_after(7s, 1s));
  EXPECT_FALSE(is_barred_after(1s, 0s));
  EXPECT_FALSE(is_barred_after(7s, 1s));
  EXPECT_TRUE(is_barred_after(2s, 1s));
}

TEST(Decisions, ASparseClusterGoesByWhatItsUsualWorkerHasMeasured) {
  Scene scene;
  for (auto& [node, report] : scene.reports) {
    report.recovery_time = {node * 10s};
    report.unpublished_work = {node * 1s};
  }
  EXPECT_EQ(measured_restart_cost(scene.roll).recovery, 0s);
  scene.roll.topology.most_connected = 4;
  EXPECT_EQ(measured_restart_cost(scene.roll).recovery, 10s);
  EXPECT_EQ(measured_restart_cost(scene.roll).unpublished_work, 1s);
}

TEST(Decisions, TheSurvivorsOfASparseClusterAreNotComparedWithTheirBest) {
  Scene scene;
  scene.roll.topology.most_connected = 4;
  scene.reports.erase(3);
  scene.reports[4].boot = 0;
  const auto lossy = [&] {
    return find_lossy(scene.reports, scene.roll.compared_voters(), scene.choice.workers).list();
  };
  scene.reports[0].loss = health::kHeavyLoss;
  EXPECT_EQ(lossy(), std::vector<NodeId>{0});
  scene.reports[1].loss = health::kHeavyLoss - 1;
  EXPECT_EQ(lossy(), std::vector<NodeId>{});
}

TEST(Decisions, WhoMayGo) {
  const auto stop_old_boot = [](Scene& s) {
    s.apply(ledger::Relieve{1, 7, ledger::Relief::kStopping});
  };
  const auto find_slow = [](Scene& s) { s.apply(ledger::Relieve{1, 101, ledger::Relief::kSlow}); };
  expect_all<bool>({{"a stopping node with no tiles", [](Scene& s) { s.stop(1); }, true},
                    {"one that still has tiles", [](Scene& s) { s.stop(3); }, false},
                    {"one that has started again",
                     [](Scene& s) { s.stop(1), s.apply(ledger::Boot{1, 7}); }, false},
                    {"a late record of another boot", stop_old_boot, false},
                    {"a slow node", find_slow, false},
                    {"a stopping node that is then found slow",
                     [&](Scene& s) { s.stop(1), find_slow(s); }, true}},
                   [](const Scene& s) {
                     return s.roll.any_member([&](NodeId node) { return s.roll.may_go(node); });
                   });
}

TEST(Decisions, WhyANewAttemptIsCalledFor) {
  const auto stuck = [](Scene& s) { s.reports[2].stuck_in = s.state.work.attempt; };
  expect_all<Cause>(
      {{"nothing has changed", [](Scene&) {}, Cause::kNone},
       {"a node joins", [](Scene& s) { s.choose({0, 1, 2, 3, 4}); }, Cause::kPlanned},
       {"a drained node stops", [](Scene& s) { s.stop(1), s.choose({0, 2, 3}); }, Cause::kPlanned},
       {"a worker was left out by mistake", [](Scene& s) { s.apply(ledger::Attempt{{0, 1, 2}}); },
        Cause::kReturn},
       {"but it has restarted",
        [](Scene& s) {
          s.apply(ledger::Attempt{{0, 1, 2}}), s.apply(ledger::Boot{3, 7}), s.reports[3].boot = 7;
        },
        Cause::kPlanned},
       {"a worker is barred", [](Scene& s) { s.choose({0, 2, 3}); }, Cause::kEviction},
       {"and another joins", [](Scene& s) { s.choose({0, 2, 3, 4}); }, Cause::kEviction},
       {"a worker is yet to report", [](Scene& s) { s.reports.erase(1), s.choose({0, 2, 3}); },
        Cause::kNone},
       {"a worker gives up", stuck, Cause::kStuck},
       {"and another is silent", [&](Scene& s) { stuck(s), s.silences[1] = 3s; }, Cause::kLoss},
       {"nobody can be chosen", [&](Scene& s) { stuck(s), s.choose({}); }, Cause::kNone},
       {"there is no attempt", [](Scene& s) { s.state.work.attempt = 0; }, Cause::kFounding}},
      [](const Scene& s) { return find_cause(s.roll, s.choice); });
}

TEST(Decisions, HowLongANewAttemptWaits) {
  using enum Cause;
  const Duration silence = silence_limit(5);
  const std::vector<std::pair<Occasion, Duration>> waits = {
      {{.cause = kLoss, .forbearance = 9s, .is_busy = true}, 0s},
      {{.cause = kLoss, .has_unsure_node = true}, silence},
      {{.cause = kLoss, .misses_node_after_restart = true}, 3 * silence},
      {{.cause = kPlanned, .is_busy = true, .rebuilding_time = 3s}, kRefreshPatience + 15s},
      {{.cause = kFounding, .has_unsure_node = true}, 3 * silence},
      {{.cause = kStuck}, 200ms},
      {{.cause = kStuck, .fruitless_attempts = 2}, 800ms},
      {{.cause = kStuck, .fruitless_attempts = 50}, 3200ms},
      {{.cause = kEviction, .forbearance = 9s, .is_busy = true}, 9s},
      {{.cause = kEviction, .restart = {.recovery = 40s}}, 40s},
      {{.cause = kEviction, .restart = {.recovery = 40s, .unpublished_work = 100s}}, 80s},
      {{.cause = kEviction, .restart = {.unpublished_work = 1h}}, 10min},
      {{.cause = kPlanned, .restart = {.recovery = 40s, .unpublished_work = 5s}}, 20s},
      {{.cause = kLoss, .may_lose_more = true}, roll_call_time(5)},
      {{.cause = kLoss, .restart = {.recovery = 40s, .unpublished_work = 100s}}, 0s},
      {{.cause = kReturn, .forbearance = 9s, .is_busy = true, .fruitless_attempts = 1}, 0s},
      {{.cause = kReturn, .is_busy = true, .fruitless_attempts = 2}, kRefreshPatience},
      {{.cause = kPlanned}, 0s},
      {{.cause = kPlanned, .forbearance = 9s}, 9s},
      {{.cause = kPlanned, .is_busy = true}, kRefreshPatience}};
  for (auto [occasion, wait] : waits) {
    SCOPED_TRACE(fmt::format("cause {}, {} s", static_cast<int>(occasion.cause), to_seconds(wait)));
    occasion.nodes = 5;
    occasion.waited = wait - 1ms;
    EXPECT_TRUE(wait == 0s || !is_due(occasion));
    occasion.waited = wait;
    EXPECT_TRUE(is_due(occasion));
  }
}

TEST(Decisions, ANewLeaderWaitsOnlyWhileNodesKeepTurningUp) {
  EXPECT_FALSE(has_heard_all(1000, 2s, 0s));
  EXPECT_TRUE(has_heard_all(1000, 3s, 200ms));
  EXPECT_FALSE(has_heard_all(1000, 9s, 4s));
  EXPECT_FALSE(has_heard_all(3, silence_limit(0), 0s));
}

TEST(Decisions, WhenALeaderIsHeldBackByItsOwnLinks) {
  const auto dispute = [](Scene& s) { s.reports[0].disputed = s.reports[1].reached = {4}; };
  const auto short_of_nodes = [&](Scene& s) { dispute(s), s.choice.needs_unsound = true; };
  const auto dead_to_all = [&](Scene& s) {
    short_of_nodes(s);
    s.reports[1].reached = {2, 3};
  };
  expect_all<bool>(
      {{"all is well", [](Scene&) {}, false},
       {"its links are worse than most", [](Scene& s) { s.reports[0].worse_linked = true; }, true},
       {"it misses a node that is not needed", dispute, false},
       {"it misses one that is needed", short_of_nodes, true},
       {"so does everyone", dead_to_all, false}},
      [](const Scene& s) { return is_held_back_by_own_links(s.roll, s.choice); });
}

TEST(Decisions, ALeaderIsCorneredOnlyIfAllFourSignsAreThere) {
  for (int missing = 0; missing <= 4; ++missing) {
    Scene scene;
    scene.choice.needs_unsound = missing != 0;
    scene.silences[4] = missing == 1 ? 0s : 1min;
    EXPECT_EQ(is_cornered(scene.roll, scene.choice, missing == 2 ? 2 : 3, missing == 3 ? 8s : 9s),
              missing == 4);
  }
}

}  // namespace
}  // namespace tidecp::leader
