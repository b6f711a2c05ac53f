// What a recovery sends, against what it needs. journal/decoding-once.md has the figures of larger
// clusters, for which TIDECP_NODES sets the size.

#include "testing/simulation/scenario_test.h"
#include "tools/generator/stream.h"

namespace tidecp::simulation {
namespace {

double env_or(const char* name, double usual) {
  const char* wanted = std::getenv(name);
  return wanted != nullptr ? std::stod(wanted) : usual;
}

class RecoveryTraffic : public Scenario {
 protected:
  void start(bool is_load) {
    Plan plan = calm_plan(nodes_);
    plan.producers = 0;
    plan.options.engine.first_tiles_per_node = 32;
    plan.options.engine.least_log_bytes = entries_ * 11 / (nodes_ / 8);
    if (is_load) {
      plan.options.engine.round_entries = entries_ / nodes_ / 16;
      plan.options.engine.refresh_rest = 10'000;
    }
    trial_.emplace(plan, std::getenv("TIDECP_VERBOSE") != nullptr);
    ASSERT_TRUE(world().run_until([&] { return state().work.workers->size() == nodes_; }, 60s));
    cluster().ask(0, [&](node::Node& node) { node.batches().put("q", 0, stream_.sample(0, 1, 1)); });
    ASSERT_TRUE(world().run_until([&] { return state().latest_version() > 0; }, 60s, 10ms));
    if (is_load) for (const NodeId node : cluster().members()) cluster().machine(node).conditions().background_delay = 2s;
    for (int sender = 0; sender < 32; ++sender) world().spawn([this] { send(); });
  }

  void send() {
    while (next_ < stream_.batches()) {
      const uint64_t seq = next_++;
      const auto put = [&](node::Node& node) { node.batches().put("p", seq, stream_.batch(seq)); };
      while (!is_over_ && cluster().ask(cluster().any_of(cluster().members()), put)) world().run_for(100ms);
    }
  }

  void count(BytesView message, NodeId from, NodeId to, bool carried) {
    wire::Reader reader(message);
    const auto kind = reader.get<net::MessageKind>();
    if (kind == 2) {
      while (!reader.rest().empty()) {
        reader.get<net::Manner>();
        const auto origin = reader.get<NodeId>();
        NodeId last = 0;
        for (size_t left = reader.count(); left > 0; --left) last = reader.get<NodeId>();
        count(reader.raw(reader.count()), origin, last, true);
      }
      return;
    }
    int name = kind;
    if (kind >= 34 && kind <= 60) calls_[{from, reader.rest().size() > 9 ? reader.get<uint64_t>() : 0}] = kind;
    if (kind == 0) name = 1000 + calls_[{to, reader.get<uint64_t>()}];
    kinds_[name].first += message.size();
    ++kinds_[name].second;
  }

  double recover_from(const std::vector<NodeId>& lost) {
    next_ = UINT32_MAX;
    is_over_ = true;
    for (const NodeId node : cluster().members()) cluster().machine(node).conditions().background_delay = 0s;
    double saved = 0;
    for (const ledger::Saved& one : state().catalog.checkpoints) saved += one.checkpoint.bytes();
    const double log = state().catalog.stripe_bytes;
    const bool ahead = state().is_saved_ahead();
    const double needed = ahead ? saved + log : (saved + log) * lost.size() / nodes_;
    world().fabric().conditions().bytes_per_second = env_or("TIDECP_RATE", 4e6);
    double bytes = 0, messages = 0;
    const auto attempt = state().work.attempt;
    const Time began = world().now();
    world().fabric().set_filter([&](NodeId from, NodeId to, Lane lane, BytesView message) {
      if (from == to || lane == Lane::kControl) return true;
      bytes += message.size();
      ++messages;
      count(message, from, to, false);
      return true;
    });
    world().fabric().partition(lost);
    const auto rebuilt = [&] {
      return std::ranges::any_of(cluster().marks(), [](const auto& it) { return it.first.starts_with("rebuilt them"); });
    };
    EXPECT_TRUE(world().run_until(rebuilt, 120s, 20ms));
    world().fabric().set_filter(nullptr);
    for (const auto& [kind, it] : kinds_) if (it.first > bytes / 200) fmt::print("{}: {:.1f} MB in {}; ", kind, it.first / 1e6, it.second);
    fmt::print("\nRESULT nodes {} lost {} ahead {} saved {:.1f} log {:.1f} needed {:.2f} sent {:.1f} MB ratio {:.1f} in {} messages, {:.1f} s {}\n", nodes_, lost.size(), ahead, saved / 1e6, log / 1e6, needed / 1e6, bytes / 1e6, bytes / needed, messages, to_seconds(world().now() - began), attempt);
    std::fflush(stdout);
    return bytes / needed;
  }

  void settle() {
    start(true);
    ASSERT_TRUE(world().run_until([&] { return state().batches.count > stream_.batches() && state().backlog.pending_entries == 0 && state().catalog.saved_through > 0; }, 100s));
    world().run_for(4s);
  }

  void TearDown() override { trial_.reset(); }  // The clients' record lacks these batches.

  const NodeId nodes_ = env_or("TIDECP_NODES", 65);
  const uint64_t entries_ = nodes_ * env_or("TIDECP_EACH", 5000);
  const generator::Stream stream_{{.entries = entries_,
                                   .batch_entries = static_cast<uint32_t>(entries_ / 128),
                                   .hours = 8,
                                   .scenario = generator::Scenario::kSteady}};
  uint64_t next_ = 0;
  bool is_over_ = false;
  std::map<std::pair<NodeId, uint64_t>, int> calls_;
  std::map<int, std::pair<double, int>> kinds_;
};

TEST_F(RecoveryTraffic, Kill) {
  settle();
  recover_from({nodes_ / 2});
}

TEST_F(RecoveryTraffic, Minority) {
  settle();
  std::set<NodeId> rest = cluster().members();
  std::vector<NodeId> lost;
  while (lost.size() < largest_minority(nodes_)) lost.push_back(rest.extract(cluster().any_of(rest)).value());
  recover_from(lost);
}

TEST_F(RecoveryTraffic, Load) {
  start(true);
  ASSERT_TRUE(world().run_until([&] { return state().catalog.saved_through > state().published_through(); }, 60s, 10ms));
  recover_from({nodes_ / 2});
}

}  // namespace
}  // namespace tidecp::simulation
