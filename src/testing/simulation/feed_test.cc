// A paced feed has no slow state: the cluster keeps up with half of the rate at which it takes a
// load, and catches up by itself whatever has put it behind.

#include "testing/simulation/scenario_test.h"

namespace tidecp::simulation {
namespace {

// The parameter is how long a full refresh takes.
class Feed : public Scenario, public testing::WithParamInterface<Duration> {
 protected:
  static constexpr uint64_t kBatchEntries = 20;
  static constexpr int kSenders = 40;
  static constexpr uint64_t kRoundEntries = 50;

  // Rounds that also solve the model cannot keep up with such a feed. So the cluster tries those
  // for a while, takes the rest in without them, and then needs up to two refreshes.
  static Duration usual_lag() { return 10s + 8 * GetParam(); }

  // Returns the batches a second that a new cluster publishes if they come as fast as it takes
  // them.
  double rate_of_a_load() {
    constexpr uint64_t kBatches = 6000;
    start_cluster();
    const Time began = world().now();
    due_ = kBatches;
    EXPECT_TRUE(world().run_until([&] { return published() == kBatches; }, 10min, 10ms));
    const double rate = kBatches / to_seconds(world().now() - began);
    stop_cluster();
    return rate;
  }

  void start_feed() {
    rate_ = rate_of_a_load() / 2;
    start_cluster();
  }

  // Returns how far the versions were behind the feed at worst. Senders may have to sit it out.
  Duration feed_for(Duration span, bool sends = true) {
    double worst = 0;
    for (const Time end = world().now() + span; world().now() < end; world().run_for(50ms)) {
      fed_ += rate_ * 0.05;
      if (sends) due_ = fed_;
      worst = std::max(worst, (fed_ - published()) / rate_);
    }
    return from_seconds(worst);
  }

  void expect_to_catch_up_and_keep_up() {
    const Time deadline = world().now() + 5min;
    while (feed_for(1s) > usual_lag() / 2) ASSERT_LT(world().now(), deadline);
    EXPECT_LT(feed_for(2 * usual_lag()), usual_lag());
  }

  // Each batch is about so long on its way, as if it took that long to store.
  void start_load(uint64_t round_entries = kRoundEntries, Duration way = {}) {
    way_ = way;
    start_cluster(round_entries);
    due_ = UINT64_MAX;
  }

  void TearDown() override { stop_cluster(); }

 private:
  void start_cluster(uint64_t round_entries = kRoundEntries) {
    Plan plan = calm_plan(3);
    plan.options.engine.round_entries = round_entries;
    plan.options.queue_entries = 4 * round_entries;
    plan.options.engine.strategy =
        partition::Strategy::kNaive;  // Moves would take as long as refreshes.
    plan.compute = 2ms;
    plan.producers = 0;
    trial_.emplace(plan, std::getenv("TIDECP_VERBOSE") != nullptr);
    ASSERT_TRUE(world().run_until([&] { return state().work.workers->size() == 3; }, 60s, 10ms));
    for (const NodeId node : cluster().members())
      cluster().machine(node).conditions().background_delay = GetParam();
    due_ = sent_ = 0;
    is_over_ = false;
    for (; senders_ < kSenders; ++senders_) world().spawn([this] { send(); });
  }

  void stop_cluster() {
    is_over_ = true;
    EXPECT_TRUE(world().run_until([&] { return senders_ == 0; }, 5min, 10ms));
    trial_.reset();  // The clients' record lacks these batches.
  }

  // Two services, each with its own clients. In a load, ever busier ones take their place.
  tensor::Entries batch(uint64_t seq) const {
    const uint64_t era = due_ == UINT64_MAX ? std::bit_width(seq * seq) : 0;
    tensor::Entries entries(flows::kFlowModes);
    for (uint64_t i = 0; i < kBatchEntries; ++i) {
      const uint64_t draw = mix(seq * kBatchEntries + i);
      const uint64_t client = draw % 200;
      entries.append({{era, client},
                      {0, client % 2 + 2 * (draw / 200 % 3)},
                      {era, client % 2},
                      {0, 3600 * (499'000 + seq / 500)}},
                     1);
    }
    return entries;
  }

  void send() {
    while (!is_over_) {
      if (sent_ >= due_) {
        world().run_for(20ms);
        continue;
      }
      const uint64_t seq = sent_++;
      const auto put = [&](node::Node& node) { node.batches().put("p", seq, batch(seq)); };
      for (uint64_t turn = seq; !is_over_; ++turn, world().run_for(1s)) {
        if (way_ > 0s) world().run_for(way_ / 2 + Duration(mix(turn) % way_.count()));
        if (!cluster().ask(turn % 3, put)) break;
      }
    }
    --senders_;
  }

  uint64_t published() { return state().latest() != nullptr ? state().latest()->batches : 0; }

  double rate_ = 0;  // In batches a second.
  Duration way_{};
  double fed_ = 0;
  uint64_t due_ = 0;
  uint64_t sent_ = 0;
  int senders_ = 0;
  bool is_over_ = false;
};

TEST_P(Feed, AtHalfTheRateOfALoadIsKeptUpWithFromAColdStart) {
  start_feed();
  EXPECT_LT(feed_for(3 * usual_lag()), usual_lag());
}

TEST_P(Feed, CatchesUpAfterABurst) {
  start_feed();
  feed_for(10s);
  feed_for(usual_lag(), /*sends=*/false);
  expect_to_catch_up_and_keep_up();
}

TEST_P(Feed, CatchesUpAfterAnOutage) {
  start_feed();
  feed_for(10s);
  for (const NodeId node : {0, 1}) cluster().stop(node);
  feed_for(usual_lag());
  for (const NodeId node : {0, 1}) cluster().start(node);
  expect_to_catch_up_and_keep_up();
}

INSTANTIATE_TEST_SUITE_P(Refreshes, Feed, testing::Values(500ms));
INSTANTIATE_TEST_SUITE_P(LongRefreshes, Feed, testing::Values(6s));

using Load = Feed;

// The root comes back with no memory, and the second node does not come back.
TEST_P(Load, NeedsNoRefreshForAFailure) {
  start_load();
  ASSERT_TRUE(world().run_until([&] { return state().latest_version() == 1; }, 5min, 10ms));
  world().run_for(5s);
  for (const NodeId node : {0, 2}) {
    const ledger::AttemptNumber attempt = state().work.attempt;
    cluster().stop(node);
    if (node == 0) cluster().start(node);
    ASSERT_TRUE(world().run_until([&] { return state().work.attempt != attempt; }, 10s, 10ms));
    const uint64_t batches = state().batches.count + 500;
    ASSERT_TRUE(world().run_until([&] { return state().batches.count > batches; }, 5min, 10ms));
    EXPECT_EQ(state().latest_version(), 1);
  }
}

// As on 1,000 nodes, all that the senders have in flight is a small part of a full admission.
TEST_P(Load, WhoseBatchesAreSlowToStoreKeepsItsSendersBusy) {
  constexpr Duration kWay = 3s;
  constexpr Duration kSpan = 5min;
  start_load(/*round_entries=*/3000, kWay);
  world().run_for(kSpan);
  EXPECT_GT(state().batches.count, kSenders * (kSpan / kWay) / 2);
}

INSTANTIATE_TEST_SUITE_P(LongRefreshes, Load, testing::Values(6s));

}  // namespace
}  // namespace tidecp::simulation
