// The messages and syncs of a steady stream with readers, which cost a large cluster more than its
// entries do. journal/fixed-costs.md has the counts before they were cut.

#include <fmt/ranges.h>

#include <map>

#include "cluster/ledger/messages.h"
#include "consensus/messages.h"
#include "net/post_office.h"
#include "testing/simulation/scenario_test.h"
#include "tools/generator/stream.h"

namespace tidecp::simulation {
namespace {

class FixedCosts : public Scenario {
 protected:
  static constexpr int kBatchesPerSecond = 150;
  static constexpr int kReadsPerSecond = 400;
  static constexpr net::MessageKind kChunk = net::Chunk::kKind;
  static constexpr net::MessageKind kProbe = 12;

  // Over the whole cluster.
  struct Rates {
    std::map<net::MessageKind, double> messages;
    double all_messages = 0;
    double syncs = 0;
    double versions = 0;
  };

  // The limits are for each second, so they hold for one pace of versions.
  static Duration freshness(NodeId nodes) { return from_seconds(0.8 + 0.14 * std::log2(nodes)); }

  void start(NodeId nodes, bool has_default_pace = false) {
    Plan plan = calm_plan(nodes);
    plan.producers = 0;
    if (!has_default_pace) plan.options.freshness = freshness(nodes);
    plan.compute = 2ms;
    trial_.emplace(plan, std::getenv("TIDECP_VERBOSE") != nullptr);
    ASSERT_TRUE(world().run_until([&] { return state().work.workers->size() == nodes; }, 60s));
    next_ = stream_.batches() * 15 / 16;
    cluster().ask(
        0, [&](node::Node& node) { node.batches().put("p", 0, stream_.sample(0, next_, 1)); });
    ASSERT_TRUE(world().run_until([&] { return state().latest_version() > 0; }, 60s, 10ms));
    repeat(kBatchesPerSecond, [this] { put(); });
    repeat(kReadsPerSecond, [this] { read(); });
    world().run_for(6s);
  }

  // Returns what happens in each second.
  Rates measure(Duration span) {
    const double each = 1 / to_seconds(span);
    Rates rates{.syncs = -each * syncs(), .versions = -each * state().latest_version()};
    world().fabric().set_filter([&](NodeId from, NodeId to, Lane lane, BytesView message) {
      if (from == to || lane == Lane::kBulk) return true;  // Jobs follow the tensor's growth.
      rates.messages[wire::Reader(message).get<net::MessageKind>()] += each;
      rates.all_messages += each;
      return true;
    });
    worst_acknowledgement_ = worst_read_ = {};
    world().run_for(span);
    world().fabric().set_filter(nullptr);
    rates.syncs += each * syncs();
    rates.versions += each * state().latest_version();
    for (const auto& [kind, count] : rates.messages) fmt::print("{}: {:.0f}, ", kind, count);
    fmt::print(
        "\n{:.0f} messages, {:.0f} syncs, {:.1f} versions; at worst an acknowledgement "
        "took {} ms, and a read {}\n",
        rates.all_messages, rates.syncs, rates.versions, worst_acknowledgement_ / 1ms,
        worst_read_ / 1ms);
    return rates;
  }

  void TearDown() override { trial_.reset(); }  // The clients' record lacks these batches.

  Duration worst_acknowledgement_{};
  Duration worst_read_{};

 private:
  void repeat(int per_second, const std::function<void()>& client) {
    world().spawn([=, this] {
      for (;; world().run_for(Duration(1s) / per_second)) world().spawn(client);
    });
  }

  void ask_any(Duration& worst, absl::FunctionRef<void(node::Node&)> request) {
    const Time began = world().now();
    const auto error = cluster().ask(cluster().any_of(cluster().members()), request);
    EXPECT_FALSE(error) << error->what();
    worst = std::max(worst, world().now() - began);
  }

  void put() {
    const uint64_t seq = next_++;
    ask_any(worst_acknowledgement_,
            [&](node::Node& node) { node.batches().put("p", seq, stream_.batch(seq)); });
  }

  void read() {
    ask_any(worst_read_, [](node::Node& node) { node.versions().view({}); });
  }

  uint64_t syncs() {
    uint64_t sum = 0;
    for (const NodeId node : cluster().members()) sum += drive(node).syncs();
    return sum;
  }

  const generator::Stream stream_{{.entries = 200'000,
                                   .batch_entries = 4,
                                   .hours = 8,
                                   .scenario = generator::Scenario::kSteady}};
  uint64_t next_ = 0;
};

TEST_F(FixedCosts, EachOfNineNodesWritesOneStripeForAVersion) {
  ASSERT_NO_FATAL_FAILURE(start(9));
  Rates rates = measure(5s);
  EXPECT_LE(rates.messages[ledger::PleaseAdmit::kKind], 1.3 * 9 * rates.versions);
  EXPECT_LE(rates.syncs, 100);
  EXPECT_LE(rates.messages[consensus::Append::kKind], 400);
  EXPECT_LE(rates.all_messages - rates.messages[kChunk], 2400);
  EXPECT_LE(worst_acknowledgement_, freshness(9));
  EXPECT_LE(worst_read_, 40ms);
}

TEST_F(FixedCosts, TheDefaultPaceOfNineNodesTakesUnderTwoVersionsASecond) {
  ASSERT_NO_FATAL_FAILURE(start(9, /*has_default_pace=*/true));
  Rates rates = measure(5s);
  EXPECT_LT(rates.versions, 2);
  EXPECT_LE(rates.messages[ledger::PleaseAdmit::kKind], 1.3 * 9 * rates.versions);
  EXPECT_LE(rates.syncs, 130);
  EXPECT_LE(rates.all_messages - rates.messages[kChunk], 2800);
  EXPECT_LE(worst_acknowledgement_, 1s);
}

TEST_F(FixedCosts, AWriterThatIsNotHeardDelaysAdmissionsByAQuarterOfTheTargetAtMost) {
  ASSERT_NO_FATAL_FAILURE(start(5));
  int lost = 0;
  world().fabric().set_filter([&](NodeId /*from*/, NodeId /*to*/, Lane /*lane*/,
                                  BytesView message) {
    const bool is_lost = wire::Reader(message).get<net::MessageKind>() == ledger::Gathered::kKind;
    lost += is_lost;
    return !is_lost;
  });
  worst_acknowledgement_ = {};
  world().run_for(5s);
  world().fabric().set_filter(nullptr);
  EXPECT_GT(lost, 0);
  EXPECT_LE(worst_acknowledgement_, freshness(5) * 5 / 4);
}

TEST_F(FixedCosts, Of48NodesAThirdWriteAndProbesTakeTurns) {
  ASSERT_NO_FATAL_FAILURE(start(48));
  Rates rates = measure(4s);
  EXPECT_LE(rates.messages[ledger::PleaseAdmit::kKind], 1.3 * 16 * rates.versions);
  EXPECT_LE(rates.syncs, 600);
  EXPECT_LE(rates.messages[consensus::Append::kKind], 1600);
  EXPECT_LE(rates.messages[kProbe], 2200);
  EXPECT_LE(rates.all_messages - rates.messages[kChunk], 9500);
  EXPECT_LE(rates.messages[kChunk], 12'000);
  EXPECT_LE(worst_acknowledgement_, freshness(48));
  EXPECT_LE(worst_read_, 80ms);
}

}  // namespace
}  // namespace tidecp::simulation
