// A reply with cells has the counts of the one version that it names.

#include "testing/simulation/scenario_test.h"

namespace tidecp::simulation {
namespace {

class CellsOfManyOwners : public Scenario {
 protected:
  static constexpr uint64_t kSources = 40;
  static constexpr double kFirstCount = 1e6;  // Beside it, no later batch calls for a refresh.

  // Each batch adds one to a cell of every source, and these lie on all nodes.
  void SetUp() override {
    found(3);
    for (uint64_t source = 0; source < kSources; ++source) sources_.push_back({0, 5000 + source});
    send();
    world().run_for(30s);
    world().spawn([this] {
      while (!is_over_) send();
    });
  }

  // The final checks know only the batches of clients().
  void TearDown() override {
    is_over_ = true;
    world().run_for(10s);
  }

  void send() {
    tensor::Entries entries(flows::kFlowModes);
    const double count = sent_ == 0 ? kFirstCount + 1 : 1;
    for (const Key source : sources_) entries.append({source, {0, 1}, {0, 1}, {0, 3600}}, count);
    const auto put = [&](node::Node& node) { node.batches().put("each", sent_, entries); };
    if (!cluster().ask(0, put)) ++sent_;
  }

  // Returns how many batches the cells have.
  uint64_t read(NodeId asked) {
    uint64_t batches = 0;
    const auto error = cluster().ask(asked, [&](node::Node& node) {
      const auto [view, cells] = node.versions().view({})->cells({sources_}, 100, std::nullopt);
      batches = view->coverage().at("each").at(0).second + 1;
      EXPECT_EQ(cells.size(), kSources);
      for (const serve::Cell& cell : cells) EXPECT_EQ(cell.count, kFirstCount + batches);
    });
    EXPECT_FALSE(error) << error->what();
    return batches;
  }

  std::vector<Key> sources_;
  uint64_t sent_ = 0;
  bool is_over_ = false;
};

TEST_F(CellsOfManyOwners, AreOfOneVersionWhileVersionsCome) {
  const uint64_t first = read(0);
  for (NodeId i = 0; i < 300 && !HasFailure(); ++i) read(i % 3);
  EXPECT_GT(read(0), first + 2);
}

TEST_F(CellsOfManyOwners, AreOfOneVersionWhenOneIsAskedManyVersionsLate) {
  const uint64_t first = read(0);
  world().fabric().delay(2, 700ms, Lane::kBulk);
  for (int i = 0; i < 5; ++i) read(1);
  EXPECT_GT(read(0), first + 20);
}

}  // namespace
}  // namespace tidecp::simulation
