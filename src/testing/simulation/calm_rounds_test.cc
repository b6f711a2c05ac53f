// Calm rounds on teams that have hubs, where rows are staged before the round's last sum.

#include <fmt/ranges.h>

#include <map>
#include <ranges>

#include "testing/simulation/scenario_test.h"
#include "tools/generator/stream.h"

namespace tidecp::simulation {
namespace {

constexpr Duration kHop = 20ms;

class CalmRounds : public Scenario, public testing::WithParamInterface<factors::Kind> {
 protected:
  // Afterwards the cluster holds a steady stream up to the middle of an hour.
  void load(NodeId nodes, net::Topology topology) {
    Plan plan = calm_plan(nodes);
    plan.options.topology = topology;
    plan.options.settings.factors = GetParam();
    plan.network = {.latency = 1us, .bytes_per_second = 1e12};
    plan.drive.latency = plan.drive.sync_latency = 1us;
    plan.compute = 0us;
    trial_.emplace(plan, std::getenv("TIDECP_VERBOSE") != nullptr);
    world().run_until([&] { return state().work.workers->size() == nodes; }, 60s, 10ms);
    next_ = stream_.batches() * 15 / 16;
    publish(stream_.sample(0, next_, 1));
    world().run_for(2s);
    for (const NodeId node : cluster().members()) world().fabric().delay(node, kHop, Lane::kRound);
  }

  // Then only the messages to other members count. The root and the first hubs have none.
  void make_hubs_prompt() {
    world().fabric().delay(0, 0s, Lane::kRound);
    const net::Hubs hubs(cluster().members().size());
    for (const size_t seat : hubs.seats()) world().fabric().delay(seat, 0s, Lane::kRound);
  }

  void TearDown() override { trial_.reset(); }  // The clients' record lacks these batches.

  // Only the messages of the rounds' lane take time. So the time from an admission to its version
  // tells how many of them came in a row.
  int median_hops() {
    std::vector<int> hops(15);
    for (int& count : hops) count = publish_next() / kHop;
    fmt::print("hops in a row: {}\n", fmt::join(hops, " "));
    std::ranges::sort(hops);
    return hops[hops.size() / 2];
  }

  // The most messages that any node sends on the rounds' lane in a typical round.
  int median_messages() {
    std::map<NodeId, int> sent;
    world().fabric().set_filter([&](NodeId from, NodeId /*to*/, Lane lane, BytesView /*message*/) {
      sent[from] += lane == Lane::kRound;
      return true;
    });
    std::vector<int> most(5);
    for (int& count : most) {
      sent.clear();
      publish_next();
      count = std::ranges::max(sent | std::views::values);
    }
    world().fabric().set_filter(nullptr);
    fmt::print("the most messages of a node: {}\n", fmt::join(most, " "));
    std::ranges::sort(most);
    return most[most.size() / 2];
  }

  // Returns as soon as such a version is published, while its sum is still on the way down.
  bool publish_early_rows() {
    for (int round = 0; round < 10; ++round) {
      publish_next();
      if (state().latest()->figures.was_staged_early.value) return true;
    }
    return false;
  }

  // A team that lacked rows or the summary would have had to refresh.
  void expect_resumption_with_the_same_model() {
    const ledger::Published last = *state().latest();
    ASSERT_TRUE(world().run_until([&] { return state().latest_version() > last.version; }, 60s));
    EXPECT_FALSE(state().latest()->figures.fit_is_exact);
    EXPECT_EQ(state().latest()->figures.fit, last.figures.fit);
    EXPECT_EQ(state().latest()->figures.cell_digest, last.figures.cell_digest);
  }

  Duration publish_next() { return publish(stream_.batch(next_++)); }

 private:
  // Returns the time from the batch's admission to its version.
  Duration publish(const tensor::Entries& entries) {
    const ledger::StripeNumber stripe = state().catalog.last() + 1;
    world().run_for(10 * kHop);
    world().spawn([this, entries, stripe] {
      cluster().ask(0, [&](node::Node& node) { node.batches().put("p", stripe, entries); });
    });
    EXPECT_TRUE(
        world().run_until([&] { return state().catalog.last() == stripe; }, 60s, kHop / 10));
    const Time admitted_at = world().now();
    EXPECT_TRUE(
        world().run_until([&] { return state().published_through() == stripe; }, 60s, kHop / 10));
    return world().now() - admitted_at;
  }

  const generator::Stream stream_{{.entries = 200'000,
                                   .batch_entries = 80,
                                   .hours = 8,
                                   .scenario = generator::Scenario::kSteady}};
  uint64_t next_ = 0;
};

// A larger batch adds two hops for its forecast, and an exchange if tiles are cut for it.
TEST_P(CalmRounds, TakeFewHopsOn27Nodes) {
  load(27, {});
  EXPECT_LE(median_hops(), 19);
  make_hubs_prompt();
  EXPECT_LE(median_hops(), 7);
}

// A hub's messages grow with the root of the number of nodes.
TEST_P(CalmRounds, TakeNoMoreHopsOnFourTimesTheNodes) {
  load(16, {});
  const int hops = median_hops();
  const int messages = median_messages();
  load(64, {});
  EXPECT_LE(median_hops(), hops + 1);
  EXPECT_LE(median_messages(), 3 * messages);
}

// As on 1,000 nodes, the hubs deliver too.
TEST_P(CalmRounds, TakeFewHopsOnTheRoutesOfAThousand) {
  load(36, {.most_watched = 16, .most_connected = 16, .fan_out = 3, .least_writers = 2});
  EXPECT_LE(median_hops(), 20);
  make_hubs_prompt();
  EXPECT_LE(median_hops(), 7);
}

// The first hubs are machines that stall as a whole, for half of the time.
TEST_P(CalmRounds, MakeWayForPrompterHubs) {
  load(27, {});
  for (const NodeId node : cluster().members()) world().fabric().delay(node, 1ms, Lane::kRound);
  const net::Hubs hubs(27);
  for (const size_t seat : hubs.seats()) {
    world().spawn([&world = world(), seat] {
      for (;; world.run_for(world.random().between(0s, 2 * kHop))) {
        world.machine(seat).pause();
        world.run_for(world.random().between(0s, 2 * kHop));
        world.machine(seat).resume();
      }
    });
  }
  for (int round = 0; round < 30; ++round) publish_next();

  std::map<NodeId, std::set<NodeId>> receivers;
  world().fabric().set_filter([&](NodeId from, NodeId to, Lane lane, BytesView /*message*/) {
    if (lane == Lane::kRound) receivers[from].insert(to);
    return true;
  });
  publish_next();
  world().fabric().set_filter(nullptr);
  // Others send only to their hub, to the stripe's writer, and along the ring of backups.
  for (const size_t seat : hubs.seats()) {
    if (seat != state().catalog.stripe(state().catalog.last()).writer)
      EXPECT_LE(receivers[seat].size(), 4) << seat;
  }
}

TEST_P(CalmRounds, OutliveACrashOfAllBeforeTheSumHasComeBack) {
  load(7, {.most_direct = 2, .fan_out = 2});
  ASSERT_TRUE(publish_early_rows());
  const Version version = state().latest_version();
  for (const NodeId node : cluster().members()) cluster().stop(node);
  for (const NodeId node : cluster().members()) cluster().start(node);
  ASSERT_TRUE(world().run_until([&] { return state().latest_version() == version; }, 60s));
  expect_resumption_with_the_same_model();
}

// The root stops too, so the first survivors in the order of seats have only the old summary.
TEST_P(CalmRounds, OutliveTheLossOfTheSumOnItsWayDown) {
  load(7, {.most_direct = 2, .fan_out = 2});
  ASSERT_TRUE(publish_early_rows());
  cluster().stop(1);
  world().run_for(2 * kHop);
  cluster().stop(0);
  expect_resumption_with_the_same_model();
}

INSTANTIATE_TEST_SUITE_P(Factors, CalmRounds,
                         testing::Values(factors::Kind::kSigned, factors::Kind::kNonnegative));

}  // namespace
}  // namespace tidecp::simulation
