#include "intake/reserve.h"

#include <gtest/gtest.h>

#include "env/sim/world.h"

namespace tidecp::intake {
namespace {

constexpr uint64_t kHour = 3600;

// A node with no usual room left, whose window is the first three hours.
struct FullNode {
  explicit FullNode(Env& env)
      : rpc(env, 0),
        ledger(rpc, {}),
        store(rpc, 1, {}),
        writer(rpc, ledger, store),
        room(rpc.topology(), state, writer) {
    ledger::Published latest;
    latest.figures.nonzeros = 10'000'000;
    latest.figures.window_start = Key();
    state.versions.retained[1].published = Shared(std::move(latest));
    state.founding.settings.emplace();
    state.retention.bins = 3;
  }

  bool take(uint64_t hour) {
    return reserve.take(state, {.stub = {.entries = 2000}, .time = hour * kHour}, room);
  }

  net::Rpc rpc;
  ledger::Ledger ledger;
  fragments::Store store;
  StripeWriter writer;
  ledger::State state;
  Room room;
  Reserve reserve;
};

TEST(Reserve, ABusyBinLeavesSomeToThoseThatFollow) {
  sim::World world(1);
  world.machine(0).start([](Env& env) {
    auto node = std::make_shared<FullNode>(env);
    node->room.set_allowance({.spare = 20'000});
    size_t taken = 0;
    while (node->take(3)) ++taken;
    EXPECT_EQ(taken, 5);
    for (const uint64_t hour : {4, 5, 6}) EXPECT_TRUE(node->take(hour)) << hour;
    return node;
  });
  world.run_for(1s);
}

}  // namespace
}  // namespace tidecp::intake
