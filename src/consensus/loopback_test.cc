// The control log on real sockets and disks. It prints latencies, and asserts none of them.
// TIDECP_NODES chooses another size.

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "consensus/consensus.h"
#include "env/os/real_env.h"
#include "env/os/scratch_folder.h"

namespace tidecp::consensus {
namespace {

struct Counter final : StateMachine {
  void apply(uint64_t /*index*/, BytesView /*record*/) override { ++count; }
  void set_members(uint64_t /*index*/, const std::vector<Member>& /*members*/) override {}
  std::function<Bytes()> snapshot() override {
    return [bytes = Bytes(wire::encode(count))] { return bytes; };
  }
  void restore(uint64_t /*index*/, BytesView bytes) override {
    count = wire::decode<size_t>(bytes);
  }

  size_t count = 0;
};

struct Node {
  explicit Node(NodeId id)
      : id(id), env({.self = id, .dir = folder / "data", .witness_dir = folder / "witness"}) {}
  ~Node() { env.stop(); }

  void start(const std::vector<Member>& founders) {
    env.locked(
        [&] { consensus.emplace(rpc.emplace(env, id), counter, Options{founders}).start(); });
  }

  // Each returns the milliseconds that it took.
  double propose() {
    return timed([this] { consensus->propose(Bytes(200, 'r'), env.now() + 60s); });
  }
  double barrier() {
    return timed([this] { consensus->barrier(env.now() + 60s); });
  }
  double timed(absl::FunctionRef<void()> body) {
    const Time start = env.now();
    env.locked(body);
    return 1000 * to_seconds(env.now() - start);
  }

  NodeId id;
  os::ScratchFolder folder;
  os::RealEnv env;
  std::optional<net::Rpc> rpc;
  Counter counter;
  std::optional<Consensus> consensus;
};

void report(std::string_view what, std::vector<double> ms) {
  std::ranges::sort(ms);
  fmt::print("{}: median {:.2f} ms, worst {:.2f} ms\n", what, ms[ms.size() / 2], ms.back());
}

TEST(Loopback, CommitsAndFailsOver) {
  constexpr size_t kRecords = 100;
  spdlog::set_level(spdlog::level::err);
  const char* chosen = std::getenv("TIDECP_NODES");
  const size_t size = chosen != nullptr ? std::stoul(chosen) : 9;
  std::deque<Node> nodes;
  std::vector<Member> founders;
  founders.reserve(size);
  for (NodeId id = 0; id < size; ++id)
    founders.push_back({id, nodes.emplace_back(id).env.address()});
  for (Node& node : nodes) node.start(founders);
  fmt::print("founding: {:.0f} ms\n", nodes[0].timed([&] { nodes[0].consensus->found(); }));

  std::vector<double> commits;
  std::vector<double> barriers;
  for (size_t i = 0; i < kRecords; ++i) {
    commits.push_back(nodes[i % size].propose());
    Node& reader = nodes[(i + 1) % size];
    barriers.push_back(reader.barrier());
    EXPECT_EQ(locked(reader.env, [&] { return reader.counter.count; }), i + 1);
  }
  report("commit", commits);
  report("barrier", barriers);

  const NodeId leader = locked(nodes[0].env, [&] { return nodes[0].consensus->leader(); }).value();
  nodes[leader].env.stop();
  Node& survivor = nodes[(leader + 1) % size];
  fmt::print("failover: {:.0f} ms\n", survivor.barrier());
  survivor.propose();
  EXPECT_EQ(locked(survivor.env, [&] { return survivor.counter.count; }), kRecords + 1);
}

}  // namespace
}  // namespace tidecp::consensus
