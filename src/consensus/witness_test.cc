// The control log with real witness files, beside those of release 0.4.0.

#include <gtest/gtest.h>

#include "base/bytes.h"
#include "base/wire.h"
#include "consensus/storage.h"
#include "env/os/real_env.h"
#include "env/os/scratch_folder.h"
#include "env/os/witness_file.h"

namespace tidecp::consensus {
namespace {

class Witnesses : public testing::Test {
 protected:
  // Returns how the disk was found. It is sound afterwards.
  Soundness run_node() {
    os::RealEnv env(options_);
    Soundness found{};
    env.locked([&] {
      Storage storage(env, false);
      found = storage.load().update.soundness;
      Write write{std::make_shared<Snapshot>(), {.first = 1}};
      write.update.soundness = Soundness::kSound;
      storage.write(write);
    });
    return found;
  }

  // In that release's form. If it `is_ahead`, it has seen another log.
  void leave_former_witness(bool is_ahead) {
    os::RealEnv env(options_);
    const Bytes own = env.witness().read().value();
    const auto chain = wire::Reader(own).get<uint64_t>();
    std::filesystem::remove_all(options_.witness_dir);
    os::WitnessFile(env, options_.witness_dir, options_.dir, "")
        .write(wire::encode(std::pair(chain + (is_ahead ? 1 : 0), Soundness::kSound)));
  }

  const os::ScratchFolder scratch_;
  const os::Options options_{.dir = scratch_ / "node", .witness_dir = scratch_ / "witnesses"};
};

TEST_F(Witnesses, AnUpgradeFromThatReleaseIsNoReboot) {
  run_node();
  leave_former_witness(false);
  EXPECT_EQ(run_node(), Soundness::kSound);
  EXPECT_EQ(run_node(), Soundness::kSound);
}

TEST_F(Witnesses, NorIsAStartThatRefusedTheFormatAndLeftAnEmptyWitness) {
  run_node();
  {
    os::RealEnv env(options_);
    EXPECT_FALSE(os::WitnessFile(env, options_.witness_dir, options_.dir, "").read());
  }
  EXPECT_EQ(run_node(), Soundness::kSound);
  EXPECT_EQ(run_node(), Soundness::kSound);
}

TEST_F(Witnesses, ALogThatWentBackBehindThatReleasesIsDamaged) {
  run_node();
  leave_former_witness(true);
  EXPECT_EQ(run_node(), Soundness::kDamaged);
}

}  // namespace
}  // namespace tidecp::consensus
