// What the recovery of a wide cluster sends, against what it needs. TIDECP_NODES sets another size.
// journal/decoding-once.md has the figures.

#include "testing/simulation/scenario_test.h"
#include "tools/generator/stream.h"

namespace tidecp::simulation {
namespace {

NodeId wanted_nodes() {
  const char* wanted = std::getenv("TIDECP_NODES");
  return wanted != nullptr ? std::stoul(wanted) : 65;
}

class RecoveryTraffic : public Scenario {
 protected:
  static constexpr uint64_t kEntriesPerNode = 5000;
  static constexpr int kSenders = 32;

  // Ends when most of a load is saved, ahead of its version.
  void load() {
    Plan plan = calm_plan(nodes_);
    plan.producers = 0;
    plan.options.engine.first_tiles_per_node = 32;
    plan.options.engine.least_log_bytes = 11 * entries_ / (nodes_ / 8);
    plan.options.engine.round_entries = kEntriesPerNode / 16;
    plan.options.engine.refresh_rest = 10'000;
    trial_.emplace(plan, std::getenv("TIDECP_VERBOSE") != nullptr);
    ASSERT_TRUE(world().run_until([&] { return state().work.workers->size() == nodes_; }, 60s));
    cluster().ask(0,
                  [&](node::Node& node) { node.batches().put("q", 0, stream_.sample(0, 1, 1)); });
    ASSERT_TRUE(world().run_until([&] { return state().latest_version() > 0; }, 60s, 10ms));
    delay_jobs(2s);
    for (int sender = 0; sender < kSenders; ++sender) world().spawn([this] { send(); });
    ASSERT_TRUE(world().run_until(
        [&] { return state().catalog.saved_through > state().published_through(); }, 60s, 10ms));
  }

  void publish() {
    ASSERT_TRUE(world().run_until([&] { return state().backlog.pending_entries == 0; }, 60s));
    world().run_for(4s);
  }

  std::vector<NodeId> any_largest_minority() {
    std::set<NodeId> rest = cluster().members();
    std::vector<NodeId> some;
    while (some.size() < largest_minority(nodes_))
      some.push_back(rest.extract(cluster().any_of(rest)).value());
    return some;
  }

  // Returns the bytes that are sent until the cells are rebuilt and checked, for each that is
  // needed. That is the whole log, and the checkpoints of the tiles that are lost.
  double cost_of_losing(const std::vector<NodeId>& lost, double bytes_per_second) {
    const double share = state().is_saved_ahead() ? 1 : 1.0 * lost.size() / nodes_;
    double needed = state().catalog.stripe_bytes;
    for (const ledger::Saved& saved : state().catalog.checkpoints)
      needed += share * saved.checkpoint.bytes();
    delay_jobs(0s);
    world().fabric().conditions().bytes_per_second = bytes_per_second;
    double sent = 0;
    uint64_t messages = 0;
    world().fabric().set_filter([&](NodeId from, NodeId to, Lane lane, BytesView message) {
      if (from == to || lane == Lane::kControl) return true;
      sent += message.size();
      ++messages;
      return true;
    });
    const Time began = world().now();
    world().fabric().partition(lost);
    const auto is_report = [](const auto& mark) { return mark.first.starts_with("rebuilt them"); };
    EXPECT_TRUE(world().run_until([&] { return std::ranges::any_of(cluster().marks(), is_report); },
                                  120s, 20ms));
    world().fabric().set_filter(nullptr);
    fmt::print("{:.1f} MB in {} messages and {:.1f} s, for {:.1f} MB that were needed\n",
               sent / 1e6, messages, to_seconds(world().now() - began), needed / 1e6);
    return sent / needed;
  }

  void TearDown() override { trial_.reset(); }  // The clients' record lacks these batches.

  const NodeId nodes_ = wanted_nodes();

 private:
  void delay_jobs(Duration delay) {
    for (const NodeId node : cluster().members())
      cluster().machine(node).conditions().background_delay = delay;
  }

  void send() {
    while (next_ < stream_.batches()) {
      const uint64_t seq = next_++;
      const auto put = [&](node::Node& node) { node.batches().put("p", seq, stream_.batch(seq)); };
      while (cluster().ask(cluster().any_of(cluster().members()), put)) world().run_for(100ms);
    }
  }

  const uint64_t entries_ = nodes_ * kEntriesPerNode;
  const generator::Stream stream_{{.entries = entries_,
                                   .batch_entries = static_cast<uint32_t>(entries_ / 128),
                                   .hours = 8,
                                   .scenario = generator::Scenario::kSteady}};
  uint64_t next_ = 0;
};

TEST_F(RecoveryTraffic, IsAFewTimesWhatALargestMinorityHeld) {
  ASSERT_NO_FATAL_FAILURE(load());
  ASSERT_NO_FATAL_FAILURE(publish());
  EXPECT_LE(cost_of_losing(any_largest_minority(), 4e6), 8);
}

// All decoders are then late, and asking further ones would make them later still.
TEST_F(RecoveryTraffic, DoesNotGrowWhenItFillsTheNetwork) {
  ASSERT_NO_FATAL_FAILURE(load());
  ASSERT_NO_FATAL_FAILURE(publish());
  EXPECT_LE(cost_of_losing(any_largest_minority(), 2e5), 4);
}

// Every node then reads its tiles, and many holders are late.
TEST_F(RecoveryTraffic, IsAFewTimesALoadThatLosesANodeOnASlowNetwork) {
  ASSERT_NO_FATAL_FAILURE(load());
  EXPECT_LE(cost_of_losing({nodes_ / 2}, 3e5), 8);
}

// Nodes that share a machine, and are each other's backups.
class LostNeighbours : public Scenario {
 protected:
  static constexpr NodeId kNodes = 49;

  void SetUp() override {
    Plan plan = calm_plan(kNodes);
    plan.options.topology = {.most_watched = 16, .most_connected = 16};
    plan.options.engine.first_tiles_per_node = 8;
    found(plan);
    clients().start();
    world().run_for(5s);
    ASSERT_TRUE(clients().finish(60s));
    demand_convergence(cluster(), clients());
    const NodeId first = cluster().leader().value() < kNodes / 2 ? 30 : 10;
    for (NodeId node = first; node < first + 8; ++node) lost_.push_back(node);
  }

  void TearDown() override {
    world().fabric().heal();
    Scenario::TearDown();
  }

  uint64_t rebuildings() {
    uint64_t count = 0;
    for (const auto& [mark, times] : cluster().marks())
      count += mark.starts_with("rebuilding the rows of node") ? times : 0;
    return count;
  }

  std::vector<NodeId> lost_;
};

TEST_F(LostNeighbours, HaveTheirRowsRebuiltOnceForAllHeirs) {
  const uint64_t attempt = state().work.attempt;
  world().fabric().partition(lost_);
  ASSERT_TRUE(world().run_until([&] { return state().latest()->attempt != attempt; }, 60s));
  EXPECT_EQ(rebuildings(), lost_.size() - 1);  // The last one's backup is left.
  EXPECT_EQ(cluster().marks()["some rows are lost, so a full refresh solves them again"], 0);
}

TEST_F(LostNeighbours, ThatAreKilledOneAfterAnotherCostOneAttempt) {
  world().fabric().conditions().refusals = true;
  std::set<uint64_t> attempts{state().work.attempt};
  for (const NodeId node : lost_) {
    cluster().stop(node);
    world().run_for(10ms);
  }
  const auto is_published = [&] {
    attempts.insert(state().work.attempt);
    return state().latest()->workers->size() == kNodes - lost_.size();
  };
  ASSERT_TRUE(world().run_until(is_published, 60s, 1ms));
  EXPECT_EQ(attempts.size(), 2);
  for (const NodeId node : lost_) cluster().start(node);
}

TEST_F(LostNeighbours, HaveRowsThatAreNotCalledGoneWhileNoRebuilderAnswers) {
  constexpr net::MessageKind kRebuild = 99;
  const Version version = state().latest_version();
  for (const NodeId node : {lost_[0], lost_[1]}) {
    cluster().stop(node);
    sim::Drive::Image files = drive(node).save();
    std::erase_if(files, [](const auto& file) { return file.first.starts_with("model-"); });
    drive(node).restore(files);
    cluster().start(node);
  }
  world().fabric().set_filter([](NodeId, NodeId, Lane, BytesView message) {
    return wire::Reader(message).get<net::MessageKind>() != kRebuild;
  });
  world().run_for(3s);
  EXPECT_FALSE(clients().read_factors(0, version));
  EXPECT_EQ(cluster().marks()["a version's rows were gone"], 0);
  world().fabric().set_filter(nullptr);
}

TEST_F(LostNeighbours, HaveTheirRowsRebuiltOnceForAllReaders) {
  const Version version = state().latest_version();
  const uint64_t attempt = state().work.attempt;
  world().fabric().partition(lost_);
  ASSERT_TRUE(world().run_until([&] { return state().latest()->attempt != attempt; }, 60s));
  const uint64_t before = rebuildings();
  for (NodeId reader = 0; reader < 10; ++reader)
    EXPECT_TRUE(clients().read_factors(reader, version));
  EXPECT_GT(rebuildings(), before);
  EXPECT_LE(rebuildings() - before, 2 * lost_.size());  // A reader may be the chosen one itself.
}

}  // namespace
}  // namespace tidecp::simulation
