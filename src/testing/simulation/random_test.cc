// Random runs, and bugs that are planted to show that such runs would catch them.

#include <gmock/gmock.h>

#include "testing/simulation/liveness.h"
#include "testing/simulation/trial.h"

namespace tidecp::simulation {
namespace {

using Sabotage = std::function<void(Trial&)>;

// The violation, or nothing. The seed's marks are added to `marks`.
std::string play(uint64_t seed, Marks& marks, const Sabotage& sabotage = [](Trial&) {}) {
  Trial trial{Plan(seed)};
  sabotage(trial);
  try {
    trial.play();
  } catch (const Violation& violation) {
    return violation.what();
  }
  for (const auto& [mark, count] : trial.cluster.marks()) marks[mark] += count;
  return {};
}

std::string first_violation(const Sabotage& sabotage, std::string_view naming = "") {
  Marks marks;
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    std::string violation = play(seed, marks, sabotage);
    if (!violation.empty() && violation.find(naming) != std::string::npos) return violation;
  }
  return {};
}

TEST(Random, KeepsEveryPromiseAndReachesTheRareBranches) {
  Marks marks;
  for (uint64_t seed = 1; seed <= 400; ++seed) {
    EXPECT_EQ(play(seed, marks), "") << "replay it with: simulate " << seed;
  }
  for (const char* mark : {
           "a batch conflicted",
           "a refused batch was given up",
           "a stripe held a batch that was already admitted",
           "a checkpoint was written while degraded",
           "checkpoints rolled",
           "an overlay held late rows",
           "an overlay outlived a save",
           "the open bin was saved as a chain",
           "a sealed bin outlived several saves",
           "a save was cut short",
           "a new membership waited for a checkpoint",
           "a majority made progress during faults",
           "a majority was impaired",
           "a disk was repaired",
           "an old disk met the nodes that lagged",
           "an old disk could not reach those that remember",
           "a machine that was replaced came back",
           "the operator resumed without some nodes",
           "a node was added",
           "a node was removed",
           "a node was replaced",
           "a version had expired",
           "a version's rows were gone",
           "a window was set",
           "a bin was sealed in files",
           "copied the files of the lost tiles in s",
           "a local copy of sealed cells is damaged, and is fetched again:",
           "found its rows of version on the disk",
           "tiles were split",
           "tiles were moved",
           "spreading heavy sources by edits",
           "the log was damaged",
       }) {
    EXPECT_GT(marks[mark], 0) << mark;
  }
}

// The nemesis draws this fault too seldom for those seeds to be sure of it.
TEST(Random, KeepsEveryPromiseWhenAWholeEarlierClusterComesBack) {
  for (uint64_t seed = 1; seed <= 15; ++seed) {
    SCOPED_TRACE(seed);
    Plan plan(seed);
    plan.nodes = 1 + seed % 3;
    Trial trial{plan};
    demand_convergence(trial.cluster, trial.clients);
    trial.clients.start();
    trial.cluster.world().run_for(4s);
    trial.nemesis.outgrow();
    EXPECT_EQ(trial.cluster.marks()["a whole earlier cluster came back"], 1);
    trial.conclude();
  }
}

// Likewise.
TEST(Random, KeepsEveryPromiseWhenAnOldDiskCannotReachThoseThatRemember) {
  for (uint64_t seed = 1; seed <= 15; ++seed) {
    SCOPED_TRACE(seed);
    Plan plan(seed);
    plan.nodes = 3 + seed % 3;
    Trial trial{plan};
    demand_convergence(trial.cluster, trial.clients);
    trial.clients.start();
    trial.nemesis.forget_behind_cuts();
    EXPECT_EQ(trial.cluster.marks()["an old disk could not reach those that remember"], 1);
    trial.conclude();
  }
}

TEST(Random, ASeedAlwaysGivesTheSameRun) {
  const auto trace = [](uint64_t seed) {
    Trial trial{Plan(seed)};
    trial.play();
    return trial.cluster.world().trace();
  };
  for (uint64_t seed = 1; seed <= 5; ++seed) EXPECT_EQ(trace(seed), trace(seed));
  EXPECT_NE(trace(1), trace(2));
}

TEST(Planted, AnAcknowledgementBeforeAdmissionIsCaught) {
  const auto hasty = [](Trial& trial) {
    trial.cluster.put = [](node::Node& node, Env& env, const ledger::BatchId& id,
                           const tensor::Entries& entries) {
      const ledger::State& state = node.ledger().state();
      if (!node.cluster().is_ready() || id.producer != "sensor-0" || state.batches.find(id)) {
        return node.batches().put(id.producer, id.seq, entries).version;
      }
      env.spawn([&node, id, entries] {
        try {
          node.batches().put(id.producer, id.seq, entries);
        } catch (const Error&) {
          return;
        }
      });
      return state.latest_version() + 1;
    };
  };
  EXPECT_NE(first_violation(hasty), "");
}

TEST(Planted, ASkippedSyncIsCaught) {
  const auto careless = [](Trial& trial) {
    for (const NodeId node : trial.cluster.members()) {
      trial.cluster.machine(node).drive().conditions().ignore_sync = true;
    }
  };
  EXPECT_NE(first_violation(careless), "");
}

TEST(Planted, TrustInARevertedDiskIsCaught) {
  const auto forget_until_caught = [] {
    for (uint64_t seed = 1; seed <= 40; ++seed) {
      Plan plan(seed);
      plan.nodes = 3;
      plan.options.control.trusts_rebooted_disks = true;
      Trial trial{plan};
      demand_convergence(trial.cluster, trial.clients);
      trial.nemesis.forget();
      trial.conclude();
    }
  };
  EXPECT_THROW(forget_until_caught(), Violation);
}

TEST(Planted, ABatchStoredWithOtherCountsIsCaught) {
  const auto doubling = [](Trial& trial) {
    trial.cluster.put = [](node::Node& node, Env&, const ledger::BatchId& id,
                           tensor::Entries entries) {
      if (id.seq == 3) entries.counts[0] *= 2;
      return node.batches().put(id.producer, id.seq, std::move(entries)).version;
    };
  };
  // In some seeds the check of the versions' digests catches it instead.
  EXPECT_NE(first_violation(doubling, "stored cells are not the clients'"), "");
}

TEST(Planted, ARefusalThatHasAnEffectIsCaught) {
  const auto lying = [](Trial& trial) {
    trial.cluster.put = [](node::Node& node, Env& env, const ledger::BatchId& id,
                           const tensor::Entries& entries) {
      const Version version = node.batches().put(id.producer, id.seq, entries).version;
      if (env.random() % 8 == 0) throw Error(Code::kBusy, "not really");
      return version;
    };
  };
  EXPECT_THAT(first_violation(lying), testing::HasSubstr("refused"));
}

}  // namespace
}  // namespace tidecp::simulation
