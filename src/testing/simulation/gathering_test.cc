// A node fails at each step of a gathering, in which a stream's batches become one stripe for each
// writer and version. Senders that wait for their acknowledgements seldom bring one about.

#include "cluster/ledger/messages.h"
#include "fragments/messages.h"
#include "testing/simulation/scenario_test.h"

namespace tidecp::simulation {
namespace {

enum class Fault : uint8_t { kPowerLoss, kLostDisk, kPause };

class Gatherings : public Scenario, public testing::WithParamInterface<Fault> {
 protected:
  static constexpr std::array kSteps{ledger::Gather::kKind,
                                     fragments::Put<fragments::Patience::kQuick>::kKind,
                                     ledger::PleaseAdmit::kKind, ledger::Gathered::kKind};

  // Returns the sender of the first such message between two nodes, from a gathering's start on.
  std::optional<NodeId> await_step(net::MessageKind step) {
    bool has_begun = false;
    std::optional<NodeId> sender;
    world().fabric().set_filter([&](NodeId from, NodeId to, Lane, BytesView message) {
      const auto kind = wire::Reader(message).get<net::MessageKind>();
      has_begun |= kind == ledger::Gather::kKind;
      if (has_begun && kind == step && from != to && !sender) sender = from;
      return true;
    });
    world().run_until([&] { return sender.has_value(); }, 120s, 100us);
    world().fabric().set_filter(nullptr);
    return sender;
  }

  void strike(NodeId victim) {
    const Fault fault = GetParam();
    fault == Fault::kPause ? cluster().machine(victim).pause() : cluster().stop(victim, true);
    if (fault == Fault::kLostDisk) drive(victim).wipe();
    demand_progress(cluster(), clients(), all_but({victim}), 10s);
    fault == Fault::kPause ? cluster().machine(victim).resume() : cluster().start(victim);
    EXPECT_TRUE(
        world().run_until([&] { return nodes_up(cluster()) == cluster().members(); }, 60s, 100ms));
  }

  bool streams_ = true;
};

TEST_P(Gatherings, AFailureAtAnyStepLosesNoBatchAndStopsNoStream) {
  found(5);
  clients().start();
  world().spawn([this] {
    for (; streams_; world().run_for(40ms)) clients().flood(1);
  });
  for (const net::MessageKind step : kSteps) {
    const std::optional<NodeId> victim = await_step(step);
    ASSERT_TRUE(victim) << "no message of kind " << +step;
    strike(*victim);
  }
  streams_ = false;
}

INSTANTIATE_TEST_SUITE_P(Faults, Gatherings,
                         testing::Values(Fault::kPowerLoss, Fault::kLostDisk, Fault::kPause));

}  // namespace
}  // namespace tidecp::simulation
