#include "consensus/storage.h"

#include <gtest/gtest.h>

#include <ranges>

#include "base/wire.h"
#include "env/sim/world.h"

namespace tidecp::consensus {
namespace {

Bytes describe(const Write& write) {
  Update update = write.update;
  update.soundness = {};
  return write.snapshot ? wire::encode(std::pair(*write.snapshot, update)) : Bytes();
}

// One machine that stores random writes, beside a model of each state that the disk went through.
class Bench {
 public:
  explicit Bench(uint64_t seed) : world_(seed) { boot(); }

  sim::World& world() { return world_; }
  sim::Machine& machine() { return world_.machine(0); }
  const std::vector<Bytes>& states() const { return states_; }
  size_t acknowledged() const { return acknowledged_; }

  Soundness soundness() const { return model_.update.soundness; }

  // Returns which of states() was found, or states().size() if none of them.
  size_t boot(bool trusts_reboots = false) {
    machine().start([=, this](Env& env) {
      env_ = &env;
      storage_ = std::make_shared<Storage>(env, trusts_reboots);
      model_ = storage_->load();
      return storage_;
    });
    world_.run_until([this] { return machine().booted(); }, 1s);
    fresh_ = true;
    return acknowledged_ = std::ranges::find(states_, describe(model_)) - states_.begin();
  }

  void write(int count, Soundness soundness = Soundness::kSound) {
    world_.call(0, [&] {
      for (int i = 0; i < count; ++i) write_one(soundness);
    });
  }

  void write_one(Soundness soundness = Soundness::kSound) {
    const Term term = states_.size();
    const Index last = model_.update.first + model_.update.entries.size() - 1;
    Write write{.update = {term, std::max(model_.update.first, last + 1 - draw(2))}};
    write.update.soundness = soundness;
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

  // What the kernel does within half a minute.
  void write_back() {
    world_.call(0, [&] {
      for (const std::string& name : machine().disk().list()) machine().disk().open(name)->sync();
    });
  }

  bool is_intact() {
    bool intact = false;
    world_.call(0, [&] { intact = storage_->is_intact(); });
    return intact;
  }

  // Stops the machine, and starts it on that disk.
  Soundness boot_from(const sim::Drive::Image& image, bool reboots) {
    reboots ? machine().lose_power() : machine().crash();
    machine().drive().restore(image);
    boot();
    return soundness();
  }

  void write_as_loaded() {
    Write write = model_;
    if (!write.snapshot) write.snapshot = std::make_shared<Snapshot>();
    world_.call(0, [&] { storage_->write(write); });
  }

  uint64_t draw(uint64_t bound) { return world_.random().next() % bound; }

 private:
  Env* env_ = nullptr;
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
    bench.write(1);
    for (int boot = 0; boot < 10; ++boot) {
      bench.machine().spawn([&] {
        while (true) bench.write_one();
      });
      bench.world().run_for(Duration(bench.draw(10'000'000)));
      bench.draw(2) == 0 ? bench.machine().lose_power() : bench.machine().crash();
      const size_t acknowledged = bench.acknowledged();
      const size_t found = bench.boot();
      ASSERT_TRUE(found == acknowledged || found == bench.states().size() - 1) << "seed " << seed;
      ASSERT_NE(bench.soundness(), Soundness::kDamaged) << "seed " << seed;
    }
  }
}

TEST(Storage, ACorruptDiskReadsAsAnEarlierOne) {
  size_t went_back = 0;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Bench bench(seed);
    bench.write(20);
    bench.machine().crash();
    for (int flips = 0; flips < 2; ++flips) bench.machine().drive().flip_byte("control-");
    const size_t found = bench.boot();
    ASSERT_LT(found, bench.states().size()) << "seed " << seed;
    const bool lost = found < bench.states().size() - 1;
    EXPECT_EQ(bench.soundness(), lost ? Soundness::kDamaged : Soundness::kSound) << "seed " << seed;
    went_back += lost;
  }
  EXPECT_GT(went_back, 50);
}

TEST(Storage, ARestartNeverImprovesTheSoundness) {
  Bench bench(1);
  const auto restart = [&](bool reboots, bool trusts_reboots = false) {
    reboots ? bench.machine().lose_power() : bench.machine().crash();
    bench.boot(trusts_reboots);
    return bench.soundness();
  };
  EXPECT_EQ(bench.soundness(), Soundness::kDamaged);
  bench.write(5);
  const sim::Drive::Image old = bench.machine().drive().save();
  EXPECT_EQ(restart(false), Soundness::kSound);
  EXPECT_EQ(restart(true, true), Soundness::kSound);
  EXPECT_EQ(restart(true), Soundness::kUnproven);
  EXPECT_EQ(restart(false, true), Soundness::kUnproven);

  bench.write(1);
  bench.machine().crash();
  bench.machine().drive().restore(old);
  EXPECT_EQ(restart(false), Soundness::kDamaged);
  EXPECT_EQ(restart(false), Soundness::kDamaged);
  bench.write(1, Soundness::kDamaged);
  EXPECT_EQ(restart(true, true), Soundness::kDamaged);

  bench.write(1);
  bench.machine().drive().mark_copied();
  EXPECT_EQ(restart(true, true), Soundness::kDamaged);
}

// The mark after the last write is not synced, so a power loss may take it. Rot in that write then
// looks like a write that was torn, unless it began a file and so renamed the generation's.
TEST(Storage, RotBeforeTheLastWriteShowsWithNoWitness) {
  size_t seen = 0;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Bench bench(seed);
    sim::Drive& drive = bench.machine().drive();
    sim::Drive::Image before;
    bench.world().call(0, [&] {
      for (int i = 0; i < 19; ++i) bench.write_one();
      before = drive.save();
      bench.write_one();
    });
    const sim::Drive::Image written = drive.save();
    bench.machine().lose_power();
    const std::string last =
        before["control-a"] != written.at("control-a") ? "control-a" : "control-b";
    const bool is_marked =
        drive.save().at(last) == written.at(last) ||
        !std::ranges::equal(before | std::views::keys, written | std::views::keys);
    drive.flip_byte("control-");
    const size_t lost = bench.states().size() - 1 - bench.boot();
    EXPECT_EQ(bench.soundness() == Soundness::kDamaged, lost > (is_marked ? 0 : 1))
        << "seed " << seed;
    seen += lost > 1;
  }
  EXPECT_GT(seen, 20);
}

TEST(Storage, RotShowsWithNoWitness) {
  size_t seen = 0;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Bench bench(seed);
    bench.write(20);
    bench.write_back();
    bench.machine().lose_power();
    bench.machine().drive().flip_byte("control-");
    const size_t lost = bench.states().size() - 1 - bench.boot();
    EXPECT_EQ(bench.soundness() == Soundness::kDamaged, lost > 0) << "seed " << seed;
    seen += lost > 0;
  }
  EXPECT_GT(seen, 20);
}

TEST(Storage, NeverFallsBackToTheOlderFileInSilence) {
  Bench bench(1);
  bench.write(3);
  bench.boot_from(bench.machine().drive().save(), true);
  bench.write(1);
  const sim::Drive::Image whole = bench.machine().drive().save();
  ASSERT_EQ(bench.boot_from(whole, true), Soundness::kUnproven);
  size_t fell_back = 0;
  for (const std::string name : {"control-a", "control-b"}) {
    for (size_t place = 0; place <= 30; ++place) {
      sim::Drive::Image image = whole;
      place < 30 ? void(image[name][place] ^= 4) : void(image.erase(name));
      const bool damaged = bench.boot_from(image, true) == Soundness::kDamaged;
      EXPECT_EQ(damaged, bench.acknowledged() < bench.states().size() - 1) << name << place;
      fell_back += damaged;
    }
  }
  EXPECT_EQ(fell_back, 31);
}

TEST(Storage, TheScrubSeesWhatAStartWould) {
  size_t seen = 0;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    Bench bench(seed);
    bench.write(20);
    ASSERT_TRUE(bench.is_intact());
    bench.machine().drive().flip_byte("control-");
    const bool intact = bench.is_intact();
    bench.machine().crash();
    EXPECT_EQ(intact, bench.boot() == bench.states().size() - 1) << "seed " << seed;
    seen += !intact;
  }
  EXPECT_GT(seen, 10);
}

TEST(Storage, TheTrueFolderCountsAgainUnlessAnotherWasWelcomed) {
  for (const bool welcomed : {false, true}) {
    Bench bench(1);
    bench.write(5);
    const sim::Drive::Image true_folder = bench.machine().drive().save();
    ASSERT_EQ(bench.boot_from({}, false), Soundness::kDamaged);
    bench.write_as_loaded();
    bench.write(20, Soundness::kDamaged);
    ASSERT_EQ(bench.boot_from(bench.machine().drive().save(), false), Soundness::kDamaged);
    if (welcomed) bench.write(1, Soundness::kSound);
    EXPECT_EQ(bench.boot_from(true_folder, false),
              welcomed ? Soundness::kDamaged : Soundness::kSound);
  }
}

TEST(Storage, AWitnessThatTheFolderHasOutlivedCountsAsNone) {
  Bench bench(1);
  bench.write(5);
  const std::optional<Bytes> of_first_path = bench.machine().witness_memory();
  for (int starts = 0; starts < 3; ++starts) {
    bench.boot_from(bench.machine().drive().save(), false);
    bench.write(1);
  }
  bench.machine().witness_memory() = of_first_path;
  EXPECT_EQ(bench.boot_from(bench.machine().drive().save(), false), Soundness::kUnproven);
}

TEST(Storage, ASnapshotKeepsTheFormerIds) {
  for (const Lineage& former : {Lineage(), Lineage{7}}) {
    sim::World world(1);
    world.machine(0).start([&](Env& env) {
      const auto storage = std::make_shared<Storage>(env);
      storage->load();
      storage->write({std::make_shared<Snapshot>(Snapshot{.former = {former}})});
      EXPECT_EQ(Storage(env).load().snapshot->former.ids, former);
      return storage;
    });
    ASSERT_TRUE(world.run_until([&] { return world.machine(0).booted(); }, 1s));
  }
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
