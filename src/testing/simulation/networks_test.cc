#include "networks/csv.h"
#include "testing/simulation/scenario_test.h"

namespace tidecp::simulation {
namespace {

class Networks : public Scenario {
 protected:
  static Bytes table_numbered(int number) {
    Bytes text = "network,name,site,tags\n";
    for (int row = 0; row < 200; ++row)
      text += fmt::format("192.0.2.{},{}-{},,\n", row, number, row);
    return text;
  }

  std::optional<Bytes> read_at(NodeId id) {
    Bytes text;
    const auto read = [&](node::Node& node) {
      append_csv(text, *node.services().networks.current());
    };
    return cluster().ask(id, read) ? std::nullopt : std::optional(text);
  }
};

// A read gives the last table that was confirmed, or a later one whose outcome is unknown.
TEST_F(Networks, NoFaultTakesAConfirmedTableBack) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    found(Plan(seed));
    std::set<Bytes> possible = {"network,name,site,tags\n"};
    bool has_faults = true;
    bool is_done = false;
    int confirmed = 0;
    cluster().world().spawn([&] {
      for (int number = 0; has_faults || confirmed == 0; ++number, world().run_for(2s)) {
        const Bytes table = table_numbered(number);
        const auto replace = [&](node::Node& node) { node.services().networks.replace(table); };
        if (!cluster().ask(cluster().any_of(cluster().members()), replace)) {
          possible.clear();
          ++confirmed;
        }
        possible.insert(table);
        const std::optional<Bytes> read = read_at(cluster().any_of(cluster().members()));
        EXPECT_TRUE(!read || possible.contains(*read)) << seed;
      }
      is_done = true;
    });
    for (int step = 0; step < cluster().plan().fault_steps; ++step) trial_->nemesis.step();
    has_faults = false;
    trial_->conclude();
    ASSERT_TRUE(world().run_until([&] { return is_done; }, 600s, 1s));
    for (const NodeId member : cluster().members()) {
      std::optional<Bytes> read;
      for (int tries = 0; tries < 60 && !(read = read_at(member)); ++tries) world().run_for(1s);
      EXPECT_TRUE(read && possible.contains(*read)) << seed;
    }
    trial_.reset();
  }
}

TEST_F(Networks, ATableOutlivesEveryDiskThatItWasWrittenTo) {
  found(3);
  ASSERT_FALSE(cluster().ask(
      0, [](node::Node& node) { node.services().networks.replace(table_numbered(1)); }));
  for (const NodeId node : {0, 1, 2}) {
    cluster().stop(node);
    drive(node).wipe();
    cluster().start(node);
    demand_convergence(cluster(), clients());
  }
  for (const NodeId node : {0, 1, 2}) EXPECT_EQ(read_at(node), table_numbered(1));
}

}  // namespace
}  // namespace tidecp::simulation
