#include "consensus/storage.h"

#include <gtest/gtest.h>

#include "base/wire.h"
#include "env/sim/world.h"

namespace tidecp::consensus {
namespace {

Bytes describe(const Write& write) {
  return write.snapshot ? wire::encode(std::pair(*write.snapshot, write.update)) : Bytes();
}

// One machine that stores random writes, beside a model of each state that the disk went through.
class Bench {
 public:
  explicit Bench(uint64_t seed) : world_(seed) { boot(); }

  sim::World& world() { return world_; }
  sim::Machine& machine() { return world_.machine(0); }
  const std::vector<Bytes>& states() const { return states_; }
  size_t acknowledged() const { return acknowledged_; }

  // Returns which of states() was found, or states().size() if none of them.
  size_t boot() {
    machine().start([this](Env& env) {
      storage_ = std::make_shared<Storage>(env);
      model_ = storage_->load();
      return storage_;
    });
    world_.run_until([this] { return machine().booted(); }, 1s);
    fresh_ = true;
    return acknowledged_ = std::ranges::find(states_, describe(model_)) - states_.begin();
  }

  void write_one() {
    const Term term = states_.size();
    const Index last = model_.update.first + model_.update.entries.size() - 1;
    Write write{.update = {term, std::max(model_.update.first, last + 1 - draw(2))}};
    for (size_t left = draw(4); left > 0; --left) {
      write.update.entries.push_back({term, Bytes(draw(2000), static_cast<char>(draw(256)))});
    }
    if (std::exchange(fresh_, false) || draw(8) == 0) {
      write.snapshot = std::make_shared<Snapshot>(
          Snapshot{{term, last}, {{0, "a:1", true}}, Bytes(draw(5000), 's')});
      write.update.first = last + 1;
      model_ = write;
    } else {
      model_.merge(write.update);
    }
    states_.push_back(describe(model_));
    storage_->write(write);
    acknowledged_ = states_.size() - 1;
  }

  uint64_t draw(uint64_t bound) { return world_.random().next() % bound; }

 private:
  std::shared_ptr<Storage> storage_;
  Write model_;
  bool fresh_ = true;
  std::vector<Bytes> states_ = {Bytes()};
  size_t acknowledged_ = 0;
  sim::World world_;
};

TEST(Storage, KeepsEveryAcknowledgedWriteThroughCrashesAndPowerLoss) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Bench bench(seed);
    for (int boot = 0; boot < 10; ++boot) {
      bench.machine().spawn([&] {
        while (true) bench.write_one();
      });
      bench.world().run_for(Duration(bench.draw(10'000'000)));
      bench.draw(2) == 0 ? bench.machine().lose_power() : bench.machine().crash();
      const size_t acknowledged = bench.acknowledged();
      const size_t found = bench.boot();
      ASSERT_TRUE(found == acknowledged || found == bench.states().size() - 1) << "seed " << seed;
    }
  }
}

TEST(Storage, ACorruptDiskReadsAsAnEarlierOne) {
  size_t went_back = 0;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Bench bench(seed);
    bench.world().call(0, [&] {
      for (int i = 0; i < 20; ++i) bench.write_one();
    });
    bench.machine().crash();
    for (int flips = 0; flips < 2; ++flips) bench.machine().drive().flip_byte("control-");
    const size_t found = bench.boot();
    ASSERT_LT(found, bench.states().size()) << "seed " << seed;
    went_back += found < bench.states().size() - 1;
  }
  EXPECT_GT(went_back, 50);
}

TEST(Storage, GoesOnWhenOthersHaveFilledTheDisk) {
  Bench bench(1);
  bench.world().call(0, [&] { bench.write_one(); });
  sim::Drive& drive = bench.machine().drive();
  drive.conditions().capacity_bytes = drive.used_bytes();
  bench.world().call(0, [&] {
    ASSERT_EQ(drive.free_bytes(), 0);
    for (int i = 0; i < 2000; ++i) bench.write_one();
  });
  bench.machine().lose_power();
  EXPECT_EQ(bench.boot(), 2001);
}

}  // namespace
}  // namespace tidecp::consensus
