// Under any faults, a query gives the cells of the one version that it names, or an error.

#include "testing/simulation/promises.h"
#include "testing/simulation/scenario_test.h"

namespace tidecp::simulation {
namespace {

constexpr size_t kRows = 150;  // In a page.

// Asks any node for all that is stored, or for one source's part, and any other for each page.
class Analyst {
 public:
  void ask(Cluster& cluster);
  void check(const History& history, Marks& marks) const;
  size_t answered() const { return answers_.size(); }

 private:
  struct Answer {
    std::optional<Key> source;
    Document version;
    CellCounts cells;
    bool is_whole = true;
  };

  std::vector<Answer> answers_;
};

void Analyst::ask(Cluster& cluster) {
  Answer answer;
  if (cluster.random().chance(0.3)) answer.source = Key{0, cluster.random().below(2) * 100};
  const auto plan = [&](const serve::View& view) {
    answer.version = {view.info(), view.coverage()};
    query::Query query{.times = {view.info().history_start.value_or(Key())},
                       .group_by = {0, 1, 2, 3}};
    if (answer.source) query.keys[0] = flows::KeyRanges({{*answer.source, *answer.source}});
    return query;
  };
  std::optional<serve::Ticket> next;
  const auto read_page = [&](node::Node& node) {
    const serve::Answer page = next ? node.queries().resume(*next, kRows)
                                    : node.queries().ask(node.versions().view({}), plan,
                                                         query::Order::kLabels, 0, kRows, {});
    EXPECT_EQ(page.heading.version, answer.version.version);
    page.page.for_each([&](std::span<const Key> keys, const query::Total& total) {
      EXPECT_EQ(total.cells, 1);
      answer.cells[{keys.begin(), keys.end()}] += total.count.value();
    });
    answer.is_whole = page.page.total != query::Page::kUncounted;
    next = answer.is_whole ? page.next : std::nullopt;
  };
  NodeId asked = 0;
  do {
    // Later pages avoid nodes that are down, or hardly any long answer would be checked meanwhile.
    const NodeId drawn = cluster.any_of(cluster.members());
    if (!next || cluster.machine(drawn).up()) asked = drawn;
    if (const auto error = cluster.ask(asked, read_page)) {
      EXPECT_TRUE(error->code() == Code::kUnavailable || error->code() == Code::kNotFound ||
                  (next && error->code() == Code::kGone))
          << error->what();
      return;
    }
  } while (next);
  answers_.push_back(std::move(answer));
}

void Analyst::check(const History& history, Marks& marks) const {
  for (const Answer& answer : answers_) {
    Document stored = answer.version;
    stored.window_start = stored.history_start;
    CellCounts expected = expected_cells(history, stored);
    std::erase_if(expected,
                  [&](const auto& it) { return answer.source && it.first[0] != answer.source; });
    if (!answer.is_whole) {
      ASSERT_GE(expected.size(), kRows);
      expected.erase(std::next(expected.begin(), kRows), expected.end());
      ++marks["first rows"];
    }
    ASSERT_TRUE(answer.cells == expected)
        << "version " << stored.version << " gave " << answer.cells.size() << " cells for "
        << expected.size();
    ++marks["answers"];
    for (const auto& [cell, count] : expected) {
      marks["cells of the history"] += cell.back() < answer.version.window_start;
    }
  }
}

TEST(Queries, AreExactUnderRandomFaults) {
  const char* const wanted = std::getenv("TIDECP_SEEDS");
  Marks marks;
  // Few answers are cut short, so further seeds may be needed to judge enough of those.
  const uint64_t seeds = wanted != nullptr ? std::stoul(wanted) : 40;
  for (uint64_t seed = 1; seed <= (marks["first rows"] > 20 ? 1 : 2) * seeds; ++seed) {
    SCOPED_TRACE(seed);
    Plan plan(seed);
    if (seed % 2 == 0) plan.keep_history();
    if (seed % 4 < 3) {
      plan.options.queries = {.waiting_tasks = 2,
                              .history_part_cells = 10,
                              .files_at_once = 2,
                              .step_blocks = 1,
                              .step_pages = 1,
                              .thread_rows = 9,
                              .chunk_rows = 7,
                              .rows_in_flight = 40};
    }
    if (seed % 3 == 0) plan.options.queries.most_rows = 3 * kRows;
    Analyst analyst;
    Trial trial{plan};
    trial.cluster.world().spawn([&] {
      for (;; trial.cluster.world().run_for(trial.cluster.random().around(1s)))
        analyst.ask(trial.cluster);
    });
    EXPECT_NO_THROW(trial.play());
    const size_t before = analyst.answered();
    EXPECT_TRUE(trial.cluster.world().run_until([&] { return analyst.answered() > before; }, 60s));
    analyst.check(trial.clients.history(), marks);
  }
  EXPECT_GT(marks["answers"], 400);
  EXPECT_GT(marks["cells of the history"], 1000);
  EXPECT_GT(marks["first rows"], 20);
  RecordProperty("answers", std::to_string(marks["answers"]));
}

using QueryPages = Scenario;

TEST_F(QueryPages, AQueryEndsWhereverItsClientGoes) {
  found(3);
  const auto plan = [](const serve::View&) { return query::Query{.group_by = {0, 1, 2, 3}}; };
  clients().flood(10);
  world().run_for(20s);
  int looks = 0;
  const auto ask = [&](int goes_after) -> std::optional<Code> {
    looks = 0;
    const auto error = cluster().ask(0, [&](node::Node& node) {
      node.queries().ask(node.versions().view({}), plan, {}, 0, 1,
                         [&] { return ++looks > goes_after; });
    });
    return error ? std::optional(error->code()) : std::nullopt;
  };
  ASSERT_EQ(ask(INT_MAX), std::nullopt);
  ASSERT_GE(looks, 2);
  EXPECT_EQ(ask(0), Code::kBusy);
  EXPECT_EQ(ask(1), Code::kBusy);
  EXPECT_EQ(ask(INT_MAX), std::nullopt);
}

TEST_F(QueryPages, KeepNeitherTheFindingsNorThePatternsOfTheirMoment) {
  constexpr int kQueries = 20;
  found(3);
  const auto plan = [](const serve::View&) { return query::Query{.group_by = {0, 1, 2, 3}}; };
  clients().flood(10);
  world().run_for(20s);
  ASSERT_FALSE(cluster().ask(0, [&](node::Node& node) {
    for (int i = 0; i < kQueries; ++i)
      ASSERT_TRUE(node.queries().ask(node.versions().view({}), plan, {}, 0, 1, {}).next);
  }));
  ASSERT_FALSE(cluster().ask(0, [&](node::Node& node) LOCKED {
    const ledger::State& state = node.ledger().state();
    EXPECT_LT(state.findings.book.pointer().use_count(), kQueries / 2);
    EXPECT_LT(state.patterns.list.pointer().use_count(), kQueries / 2);
  }));
}

TEST_F(QueryPages, EachNextLastsAMinuteFromItsOwnPage) {
  found(3);
  const auto plan = [](const serve::View&) { return query::Query{.group_by = {0, 1, 2, 3}}; };
  clients().flood(10);
  world().run_for(20s);
  std::vector<serve::Ticket> tickets;
  ASSERT_FALSE(cluster().ask(0, [&](node::Node& node) {
    tickets.push_back(
        node.queries().ask(node.versions().view({}), plan, {}, 0, 1, {}).next.value());
  }));
  const auto resume = [&](size_t page) -> std::optional<Code> {
    const auto error = cluster().ask(1, [&](node::Node& node) {
      tickets.push_back(node.queries().resume(tickets.at(page), 1).next.value());
    });
    return error ? std::optional(error->code()) : std::nullopt;
  };
  world().run_for(58s);
  EXPECT_EQ(resume(0), std::nullopt);
  world().run_for(4s);
  EXPECT_EQ(resume(0), Code::kGone);
  world().run_for(54s);
  EXPECT_EQ(resume(1), std::nullopt);
  world().run_for(62s);
  EXPECT_EQ(resume(2), Code::kGone);
}

class DeferredPeriods : public Scenario, public testing::WithParamInterface<int> {
 protected:
  // Returns whether the version after the second failure came out while old periods were deferred.
  bool fail_twice(uint64_t seed);
};

// The second node fails just as the first version is out, when the heirs still lack old cells.
bool DeferredPeriods::fail_twice(uint64_t seed) {
  Plan plan = calm_plan(5);
  plan.seed = seed;
  plan.pause = 300ms;
  plan.network.latency = 5ms;
  plan.options.engine.least_log_bytes = 30'000;
  plan.options.engine.least_checkpoint_bytes = 20;
  plan.options.engine.files = tiny_files();
  found(plan);
  clients().start();
  world().run_for(80s);
  Analyst analyst;
  int asking = 0;
  const Time least_end = world().now() + 5s;
  Time end = kNever;
  for (; asking < 4; ++asking) {
    world().spawn([&] {
      for (; world().now() < end; world().run_for(5ms)) analyst.ask(cluster());
      --asking;
    });
  }
  const auto restores = [&] {
    return cluster().marks()["restored the old periods of the lost tiles in s"];
  };
  uint64_t before = 0;  // If the gate is closed, the last restore comes before the version.
  for (const NodeId node : {GetParam(), 4}) {
    const ledger::AttemptNumber attempt = state().work.attempt;
    before = restores();
    cluster().stop(node);
    EXPECT_TRUE(world().run_until([&] { return state().latest()->attempt != attempt; }, 30s, 1ms));
  }
  const bool was_deferring = restores() == before;
  EXPECT_TRUE(world().run_until([&] { return restores() > before; }, 5s));
  end = std::max(least_end, world().now() + 2s);
  EXPECT_TRUE(world().run_until([&] { return asking == 0; }, 120s));
  EXPECT_GT(analyst.answered(), 0);
  analyst.check(clients().history(), cluster().marks());
  for (const NodeId node : {GetParam(), 4}) cluster().start(node);
  return was_deferring;
}

// Every seed must pass, and one of them must reach the state that the queries are meant to meet.
TEST_P(DeferredPeriods, GiveNoWrongAnswerThroughTwoFailures) {
  for (uint64_t seed = GetParam(); !fail_twice(seed) && !HasFailure(); seed += 4) {
    ASSERT_LT(seed, 32) << "the old periods were always restored before the version";
    trial_->conclude();
  }
}
INSTANTIATE_TEST_SUITE_P(FirstVictims, DeferredPeriods, testing::Values(0, 2));

}  // namespace
}  // namespace tidecp::simulation
