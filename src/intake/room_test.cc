#include "intake/room.h"

#include <gtest/gtest.h>

#include "env/sim/world.h"
#include "intake/claims.h"

namespace tidecp::intake {
namespace {

struct EmptyNode {
  explicit EmptyNode(Env& env)
      : rpc(env, 0),
        ledger(rpc, {}),
        store(rpc, 1, {}),
        writer(rpc, ledger, store),
        room(rpc.topology(), state, writer) {}

  net::Rpc rpc;
  ledger::Ledger ledger;
  fragments::Store store;
  StripeWriter writer;
  ledger::State state;
  Room room;
  Claims claims{rpc, ledger};
};

TEST(Room, ThePresentRoomDecidesNoFinalAnswer) {
  sim::World world(1);
  world.machine(0).start([](Env& env) {
    auto node = std::make_shared<EmptyNode>(env);
    const Batch fitting{.stub = {.entries = 90'000}};
    const Batch too_large{.stub = {.entries = 110'000}};
    for (const uint64_t usual : {0, 50'000, 100'000}) {
      node->room.set_allowance({.free = usual, .if_empty = 100'000});
      EXPECT_FALSE(node->room.never_fits(fitting)) << usual;
      EXPECT_EQ(node->room.fits(fitting), usual >= 90'000) << usual;
      EXPECT_TRUE(node->room.never_fits(too_large)) << usual;
    }
    return node;
  });
  world.run_for(1s);
}

TEST(Room, KnownLabelsWeighNothingButChangeNoFinalAnswer) {
  sim::World world(1);
  world.machine(0).start([](Env& env) {
    auto node = std::make_shared<EmptyNode>(env);
    node->room.set_allowance({.free = 100'000, .if_empty = 200'000, .label_weight = 5});
    Batch batch{.stub = {.entries = 30'000}, .labels = {30'000}};
    EXPECT_FALSE(node->room.fits(batch));
    batch.known_labels = {20'000};
    EXPECT_TRUE(node->room.fits(batch));
    batch.labels = batch.known_labels = {40'000};
    EXPECT_TRUE(node->room.never_fits(batch));
    return node;
  });
  world.run_for(1s);
}

TEST(Room, AnAllowanceFromBeforeTheLatestVersionAdmitsNothing) {
  sim::World world(1);
  world.machine(0).start([](Env& env) {
    auto node = std::make_shared<EmptyNode>(env);
    const Batch batch{.stub = {.entries = 90'000}};
    int renewals = 0;
    node->room.set_allowance({.free = 100'000});
    node->room.renew_with([&] {
      ++renewals;
      node->room.set_allowance({.free = 10'000});
    });
    EXPECT_TRUE(node->room.fits(batch));
    node->state.versions.retained[1];
    EXPECT_FALSE(node->room.fits(batch));
    EXPECT_FALSE(node->room.fits(batch));
    EXPECT_EQ(renewals, 1);
    return node;
  });
  world.run_for(1s);
}

TEST(Room, WritersThatEachHaveRoomForABatchDoNotAllTakeOne) {
  sim::World world(1);
  world.machine(0).start([](Env& env) {
    auto node = std::make_shared<EmptyNode>(env);
    node->state.work.workers = Shared(std::vector<NodeId>{0, 1, 2, 3});
    node->room.set_allowance({.free = 400'000});
    EXPECT_EQ(node->room.most_ahead_of({.stub = {.entries = 100'000}}), std::nullopt);
    EXPECT_EQ(node->room.most_ahead_of({.stub = {.entries = 200'000}}), 200'000);

    const auto claim = [&](uint64_t seq, uint64_t weight = 200'000) {
      return node->claims.grant({{"p", seq}, weight, 200'000}, node->state);
    };
    EXPECT_TRUE(claim(0));
    EXPECT_TRUE(claim(1));
    EXPECT_FALSE(claim(2));
    EXPECT_TRUE(claim(1)) << "a resend is not ahead of itself";
    claim(1, 0);
    node->state.backlog.pending_entries = 1;
    EXPECT_FALSE(claim(2));
    node->state.backlog.pending_entries = 0;
    EXPECT_TRUE(claim(2));
    env.spawn([&env, node] {
      env.sleep(1min);
      EXPECT_TRUE(node->claims.grant({{"p", 3}, 200'000, 0}, node->state)) << "they run out";
    });
    return node;
  });
  world.run_for(2min);
}

}  // namespace
}  // namespace tidecp::intake
