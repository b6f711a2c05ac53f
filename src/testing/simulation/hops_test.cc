// Counts the messages in a row that a version waits for. Here only those of the rounds' lane take
// time, so the count is the time from an admission to its version, over the time of one.

#include <fmt/ranges.h>

#include "testing/simulation/scenario_test.h"
#include "tools/generator/stream.h"

namespace tidecp::simulation {
namespace {

constexpr Duration kHop = 5ms;

class Hops : public Scenario {
 protected:
  // Returns the median over some rounds of the standard stream, in the middle of an hour.
  int count(NodeId nodes, net::Topology topology) {
    Plan plan = calm_plan(nodes);
    plan.options.topology = topology;
    plan.options.settings.rank = 8;
    plan.options.engine.refresh_effort = 0.005;
    plan.network = {.latency = 1us, .bytes_per_second = 1e12};
    plan.drive.sync_latency = 1us;
    plan.compute = 0us;
    trial_.emplace(plan, std::getenv("TIDECP_VERBOSE") != nullptr);
    world().run_until([&] { return state().work.workers->size() == nodes; }, 60s, 10ms);

    const generator::Stream stream({.entries = 400'000, .batch_entries = 250, .hours = 8});
    uint64_t next = stream.batches() * 15 / 16;
    for (uint64_t part = 0; part < 5; ++part)
      publish(stream.sample(next * part / 5, next * (part + 1) / 5, 1));
    world().run_for(5s);

    for (const NodeId node : cluster().members()) world().fabric().delay(node, kHop, Lane::kRound);
    std::vector<int> hops(21);
    for (int& count : hops) count = (publish(stream.batch(next++)) + kHop / 2) / kHop;
    fmt::print("hops in a row: {}\n", fmt::join(hops, " "));
    trial_.reset();  // The clients' record lacks those batches.
    std::ranges::sort(hops);
    return hops[hops.size() / 2];
  }

 private:
  // Returns the time from the batch's admission to its version.
  Duration publish(const tensor::Entries& entries) {
    const ledger::StripeNumber stripe = state().catalog.last() + 1;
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
};

TEST_F(Hops, OfACalmRoundOn27Nodes) { EXPECT_LE(count(27, {}), 60); }

// As on 1,000 nodes, an exchange has four hops and the tree three levels.
TEST_F(Hops, OfACalmRoundOnTheRoutesOfAThousand) {
  EXPECT_LE(count(36, {.most_watched = 16, .most_connected = 16, .fan_out = 3, .least_writers = 2}),
            100);
}

}  // namespace
}  // namespace tidecp::simulation
