// Messages are lost between nodes that are all sound, and no attempt may end for it.

#include "testing/simulation/scenario_test.h"
#include "tools/generator/stream.h"

namespace tidecp::simulation {
namespace {

class LostMessages : public Scenario, public testing::WithParamInterface<uint64_t> {
 protected:
  // It has the routes of a thousand nodes, and saves after every few batches.
  void found_sparse() {
    Plan plan = calm_plan(37);
    plan.seed = GetParam();
    plan.options.topology = {.most_watched = 16, .most_connected = 16, .fan_out = 3};
    plan.options.engine.least_log_bytes = 30'000;
    plan.options.engine.least_checkpoint_bytes = 20;
    plan.options.engine.files = tiny_files();
    found(plan);
  }

  void TearDown() override { trial_.reset(); }  // The clients' record lacks these batches.

  // Each batch doubles the tensor, which calls for a refresh and a save.
  void expect_a_load_in_one_attempt() {
    const ledger::AttemptNumber attempt = state().work.attempt;
    for (uint64_t end = 1; end <= stream_.batches(); end *= 2) {
      const tensor::Entries entries = stream_.sample(end / 2, end, 1);
      const auto put = [&](node::Node& node) { node.batches().put("load", end, entries); };
      for (int tries = 0; cluster().ask(0, put); ++tries) ASSERT_LT(tries, 10);
      const ledger::StripeNumber last = state().catalog.last();
      ASSERT_TRUE(
          world().run_until([&] { return state().published_through() >= last; }, 2min, 50ms));
      ASSERT_EQ(state().work.attempt, attempt);
      EXPECT_TRUE(end == 1 || state().latest()->figures.fit_is_exact);
    }
    const ledger::StripeNumber last = state().catalog.last();
    EXPECT_TRUE(
        world().run_until([&] { return state().catalog.saved_through >= last - 1; }, 2min, 50ms));
    EXPECT_EQ(state().work.attempt, attempt);
  }

  const generator::Stream stream_{{.entries = 40'000, .batch_entries = 5000, .hours = 4}};
};

TEST_P(LostMessages, ConnectionsBreakDuringSavesAndRefreshes) {
  found_sparse();
  world().fabric().conditions().break_chance = 0.005;
  expect_a_load_in_one_attempt();
}

TEST_P(LostMessages, LinksAreFullAndQueuesOverflow) {
  found_sparse();
  world().fabric().conditions() = {
      .bytes_per_second = 1e6, .shares_links = true, .most_queued_bytes = 2000};
  expect_a_load_in_one_attempt();
}

INSTANTIATE_TEST_SUITE_P(Episode, LostMessages,
                         testing::Range<uint64_t>(0, setting("TIDECP_EPISODES", 1)));

}  // namespace
}  // namespace tidecp::simulation
