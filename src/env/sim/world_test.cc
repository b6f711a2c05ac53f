#include "env/sim/world.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include "base/error.h"

namespace tidecp::sim {
namespace {

std::shared_ptr<void> idle(Env& /*env*/) { return nullptr; }

// Every node computes, writes and talks to random others.
Boot chatter(NodeId nodes) {
  return [nodes](Env& env) {
    env.network().set_receiver([&env](NodeId, Lane, Bytes message) {
      env.spawn([&env, message] { env.disk().open("heard")->write(env.random() % 99, message); });
    });
    env.spawn([&env, nodes] {
      for (;;) {
        env.unlocked([] {});
        env.network().send(env.random() % nodes, Lane::kRound,
                           env.disk().open("heard")->read(0, 50) + std::to_string(env.random()));
        env.sleep(10ms);
      }
    });
    return nullptr;
  };
}

uint64_t trace_with_faults(uint64_t seed, NodeId nodes) {
  World world(seed);
  world.fabric().conditions().break_chance = 0.01;
  for (NodeId id = 0; id < nodes; ++id) world.machine(id).start(chatter(nodes));
  for (int fault = 0; fault < 20; ++fault) {
    Machine& victim = world.machine(world.random().below(nodes));
    victim.pause();
    world.run_for(20ms);
    fault % 2 == 0 ? victim.resume() : victim.lose_power();
    if (!victim.up()) victim.restart();
  }
  return world.trace();
}

TEST(World, TheSameSeedGivesTheSameTrace) {
  for (const NodeId nodes : {3, 1001}) {
    const uint64_t trace = trace_with_faults(1, nodes);
    EXPECT_EQ(trace, trace_with_faults(1, nodes));
    EXPECT_NE(trace, trace_with_faults(2, nodes));
  }
}

TEST(World, ASleepLastsItsTimeOnTheNodesOwnClock) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    World world(seed);
    Machine& machine = world.machine(0);
    machine.start(idle);
    world.run_for(1ms);
    ASSERT_TRUE(world.call(0, [&] {
      const Time deadline = machine.now() + 100s;
      EXPECT_FALSE(machine.make_signal()->wait(deadline));
      EXPECT_GE(machine.now(), deadline);
      EXPECT_LT(machine.now(), deadline + 1ms);
    }));
  }
}

TEST(World, ACrashUnwindsNewestFirstAndThenDestroysTheObjects) {
  std::string order;
  World world(1);
  world.machine(0).start([&](Env& env) {
    for (const char name : {'a', 'b'}) {
      env.spawn([&, name] {
        const absl::Cleanup record = [&] { env.unlocked([&] { order += name; }); };
        env.sleep(1h);
      });
    }
    return std::shared_ptr<void>(nullptr, [&](void*) { order += '.'; });
  });
  world.run_for(1s);
  world.machine(0).crash();
  EXPECT_EQ(order, "ba.");
}

TEST(World, AClientSurvivesTheCrashOfTheNodeThatItCalls) {
  std::vector<bool> returned;
  World world(1);
  Machine& machine = world.machine(0);
  machine.start(idle);
  world.spawn([&] {
    for (int call = 0; call < 3; ++call) {
      world.run_for(1s);
      returned.push_back(world.call(0, [&] { machine.sleep(2s); }));
    }
    world.call(0, [&] { machine.sleep(1h); });
    ADD_FAILURE() << "the world's end stops its clients";
  });
  world.spawn([&] {
    world.run_for(4500ms);
    machine.restart();
  });
  world.run_for(20s);
  EXPECT_EQ(returned, (std::vector{true, false, true}));
}

TEST(World, ACallPassesOnItsError) {
  World world(1);
  EXPECT_FALSE(world.call(0, [] {}));
  world.machine(0).start(idle);
  world.run_for(1ms);
  EXPECT_THROW(world.call(0, [] { throw Error(Code::kBusy, "busy"); }), Error);
  EXPECT_TRUE(world.machine(0).up());
}

TEST(World, ANodeDiesFromATaskOrAHandler) {
  World world(1);
  world.machine(0).start([](Env& env) -> std::shared_ptr<void> {
    env.network().send(1, Lane::kControl, "bye");
    env.sleep(1s);
    throw Error(Code::kIo, "broken");
  });
  world.machine(1).start([](Env& env) {
    env.network().set_receiver([&env](NodeId, Lane, Bytes message) { env.die(message); });
    return nullptr;
  });
  world.run_for(2s);
  EXPECT_FALSE(world.machine(0).up() || world.machine(1).up());
  EXPECT_EQ(world.machine(0).deaths(), std::vector<std::string>{"a task failed: broken"});
  EXPECT_EQ(world.machine(1).deaths(), std::vector<std::string>{"bye"});
}

TEST(World, APausedNodeRunsNothing) {
  int ticks = 0;
  World world(1);
  world.machine(0).start([&](Env& env) -> std::shared_ptr<void> {
    for (;; ++ticks) env.sleep(1s);
  });
  world.run_for(2500ms);
  world.machine(0).pause();
  world.run_for(10s);
  EXPECT_EQ(ticks, 2);
  world.machine(0).resume();
  world.run_for(1500ms);
  EXPECT_EQ(ticks, 4);
}

TEST(Slowness, WorkThatBeganSlowSpeedsUpWhenItEnds) {
  bool done = false;
  World world(1);
  Machine& machine = world.machine(0);
  machine.conditions().compute = 100ms;
  machine.set_slowness(10'000);
  machine.start([&](Env& env) {
    env.unlocked([&] { done = true; });
    return nullptr;
  });
  world.run_for(10s);
  EXPECT_FALSE(done);
  machine.set_slowness(1);
  EXPECT_TRUE(world.run_until([&] { return done; }, 5s));
}

}  // namespace
}  // namespace tidecp::sim
