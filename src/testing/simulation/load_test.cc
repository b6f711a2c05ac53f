// A load of the standard stream, with a sender for each node.

#include "testing/simulation/scenario_test.h"
#include "tools/generator/stream.h"

namespace tidecp::simulation {
namespace {

class Load : public Scenario {
 protected:
  // Each sender has two rounds' worth in flight.
  void start(NodeId nodes, uint64_t round_entries, generator::Spec spec) {
    spec.seed = setting("TIDECP_SEED", 1);
    stream_.emplace(spec);
    Plan plan = calm_plan(nodes);
    plan.options.engine.round_entries = round_entries;
    plan.options.engine.refresh_rest = 10'000;
    plan.options.engine.least_log_bytes = uint64_t{1} << 30;
    plan.options.queue_entries = 2 * round_entries;
    plan.network = {.latency = 1ms, .bytes_per_second = 100e6, .shares_links = true};
    plan.seed = spec.seed;
    plan.producers = 0;
    trial_.emplace(plan, std::getenv("TIDECP_VERBOSE") != nullptr);
    ASSERT_TRUE(
        world().run_until([&] { return state().work.workers->size() == nodes; }, 60s, 10ms));
    for (uint64_t sender = 0; sender < 2 * round_entries / spec.batch_entries * nodes; ++sender) {
      ++senders_;
      world().spawn([this, sender, nodes] { send(sender, nodes); });
    }
  }

  bool run_until_admitted(double share) {
    return world().run_until([&] { return state().batches.count >= share * stream_->batches(); },
                             30min, 1ms);
  }

  double total(uint64_t serve::NodeMetrics::* figure) {
    double sum = 0;
    for (const NodeId id : cluster().members())
      cluster().ask(id, [&](node::Node& node) { sum += node.cluster().metrics().*figure; });
    return sum;
  }

  void TearDown() override {
    const auto is_over = [&] { return senders_ == 0 && state().backlog.pending_entries == 0; };
    ASSERT_TRUE(world().run_until(is_over, 30min, 100ms));
    EXPECT_EQ(state().latest()->figures.cell_digest, stream_->digest(0, stream_->batches(), {}));
    EXPECT_EQ(state().latest()->figures.nonzeros, stream_->cells_before(stream_->batches()));
    trial_.reset();  // The clients' record lacks these batches.
  }

  std::optional<generator::Stream> stream_;
  Duration first_senders_delay_{};    // Those of node 0 take this long to make a batch.
  std::map<NodeId, uint64_t> taken_;  // In batches.

 private:
  void send(uint64_t turn, NodeId nodes) {
    while (next_ < stream_->batches()) {
      const uint64_t seq = next_++;
      const auto put = [&](node::Node& node) { node.batches().put("p", seq, stream_->batch(seq)); };
      if (turn % nodes == 0) world().run_for(first_senders_delay_);
      for (; cluster().ask(turn % nodes, put); ++turn) world().run_for(500ms);
      ++taken_[turn % nodes];
    }
    --senders_;
  }

  uint64_t next_ = 0;
  int senders_ = 0;
};

// Each of four other nodes gets half of a stripe, and four fifths of its entries are delivered. So
// entries of 15 bytes, as blocks pack them, would take 42 before any row is sent.
TEST_F(Load, SendsItsEntriesCompressed) {
  start(5, 100'000, {.entries = 2'000'000, .batch_entries = 50'000, .hours = 2});
  const auto is_stored = [&] { return total(&serve::NodeMetrics::entries_applied) >= 2'000'000; };
  ASSERT_TRUE(world().run_until(is_stored, 10min, 100ms));
  EXPECT_LT(total(&serve::NodeMetrics::round_bytes_sent) / 2e6, 36);
}

// No tile moves, and nine entries in ten have one source, which is not the root's.
TEST_F(Scenario, ALoadsLogIsNotSizedByTheRootsSmallShare) {
  constexpr uint64_t kBatches = 600;
  Plan plan = calm_plan(3);
  plan.producers = 0;
  plan.options.retain_seconds = 8 * 3600;
  plan.options.engine.strategy = partition::Strategy::kNaive;
  plan.options.engine.round_entries = 2000;
  plan.options.engine.refresh_rest = 10'000;
  plan.options.engine.least_log_bytes = 20'000;
  trial_.emplace(plan, std::getenv("TIDECP_VERBOSE") != nullptr);
  ASSERT_TRUE(world().run_until([&] { return state().work.workers->size() == 3; }, 60s, 10ms));
  uint64_t next = 0;
  int senders = 0;
  const auto send = [&] {
    while (next < kBatches) {
      const uint64_t seq = next++;
      tensor::Entries entries(flows::kFlowModes);
      for (uint64_t i = 1000 * seq; i < 1000 * (seq + 1); ++i) {
        const uint64_t source = i % 10 == 0 ? mix(i) % 1000 : 1;
        entries.append({{0, source}, {0, i % 2000}, {0, i / 2000}, {0, 3600 * 490'000}}, 1);
      }
      const auto put = [&](node::Node& node) { node.batches().put("p", seq, entries); };
      while (cluster().ask(seq % 3, put)) world().run_for(100ms);
    }
    --senders;
  };
  for (; senders < 12; ++senders) world().spawn(send);
  const auto metrics_at = [&](uint64_t batches) {
    EXPECT_TRUE(world().run_until([&] { return state().batches.count >= batches; }, 10min, 1ms));
    serve::NodeMetrics metrics;
    cluster().ask(0, [&](node::Node& node) { metrics = node.cluster().metrics(); });
    return metrics;
  };
  const serve::NodeMetrics early = metrics_at(kBatches / 4);
  const serve::NodeMetrics late = metrics_at(kBatches);
  EXPECT_LT(late.entries_applied, 1000 * kBatches / 10);
  EXPECT_EQ(late.checkpoints, early.checkpoints);
  EXPECT_TRUE(world().run_until([&] { return senders == 0; }, 60s));
  trial_.reset();  // The clients' record lacks these batches.
}

class LoadWithASlowWorker : public Load {
 protected:
  static constexpr uint64_t kRoundEntries = 500;

  void SetUp() override {
    start(4, kRoundEntries, {.entries = 500'000, .batch_entries = 250, .hours = 2});
    ASSERT_TRUE(run_until_admitted(0.6));
    cluster().machine(3).conditions().compute = 10ms;
  }

  // Whether the next steps store more than one admission each.
  void expect_rounds_of_several_parts() {
    const auto counts = [&] {
      return std::pair(total(&serve::NodeMetrics::entries_applied),
                       total(&serve::NodeMetrics::rounds));
    };
    const auto [entries, rounds] = counts();
    ASSERT_TRUE(run_until_admitted(0.8));
    const auto [later_entries, later_rounds] = counts();
    EXPECT_GT((later_entries - entries) / (later_rounds - rounds), 2 * kRoundEntries);
  }
};

TEST_F(LoadWithASlowWorker, IsAdmittedAndDeliveredAheadOfIt) { expect_rounds_of_several_parts(); }

// Or it would fall hours behind the others, and its rows would come late for bins that are sealed.
TEST_F(LoadWithASlowWorker, LeavesASlowSenderItsShare) {
  first_senders_delay_ = 60ms;
  cluster().machine(3).conditions().compute = 50ms;
  taken_.clear();
  ASSERT_TRUE(run_until_admitted(0.85));
  EXPECT_GT(taken_[0], 0.75 * taken_[1]);
}

TEST_F(LoadWithASlowWorker, LosesNothingWithAWorkerAmidThoseParts) {
  expect_rounds_of_several_parts();
  world().run_for(Duration(cluster().random().below(Duration(300ms).count())));
  const NodeId lost = cluster().any_of(cluster().members());
  cluster().stop(lost);
  drive(lost).wipe();
}

}  // namespace
}  // namespace tidecp::simulation
