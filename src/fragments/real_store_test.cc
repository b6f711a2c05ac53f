// The store on real threads, sockets and files.

#include <gtest/gtest.h>

#include <thread>

#include "env/os/real_env.h"
#include "env/os/scratch_folder.h"
#include "fragments/store.h"

namespace tidecp::fragments {
namespace {

struct RealNode {
  RealNode(NodeId id, const os::ScratchFolder& scratch)
      : env({.self = id, .dir = scratch / std::to_string(id), .cluster = "test"}) {
    env.locked([&] {
      rpc.emplace(env, id);
      store.emplace(*rpc, BootId{id});
      store->start();
    });
  }
  ~RealNode() { env.stop(); }

  os::RealEnv env;
  std::optional<net::Rpc> rpc;
  std::optional<Store> store;
};

using RealNodes = std::vector<std::unique_ptr<RealNode>>;

RealNodes start_nodes(const NodeSet& ids, const os::ScratchFolder& scratch) {
  RealNodes nodes;
  for (const NodeId id : ids.list()) nodes.push_back(std::make_unique<RealNode>(id, scratch));
  for (const auto& node : nodes) {
    node->env.locked([&] {
      for (const auto& peer : nodes) {
        node->env.network().set_address(peer->rpc->self(), peer->env.address());
      }
    });
  }
  return nodes;
}

Bytes content(size_t number) {
  Bytes bytes;
  for (size_t i = 0; i < number * 300; ++i) bytes += wire::encode(i * number);
  return bytes;
}

TEST(RealStore, ConcurrentWritesAreReadByAMajorityAfterARestart) {
  constexpr size_t kWriters = 15;
  const os::ScratchFolder scratch;
  const Targets targets{{{0, 0}, {1, 1}, {2, 2}, {3, 3}, {4, 4}}, {{0, 1, 2, 3, 4}}};
  RealNodes nodes = start_nodes(targets.configurations[0], scratch);

  std::vector<Receipt> receipts(150);
  std::vector<std::jthread> writers(kWriters);
  for (size_t writer = 0; writer < kWriters; ++writer) {
    writers[writer] = std::jthread([&, writer, &node = *nodes[writer % nodes.size()]] {
      for (size_t i = writer; i < receipts.size(); i += kWriters) {
        const Bytes bytes = content(i);
        receipts[i] = locked(node.env, [&] {
          return node.store->write(
              targets, 1, [&](size_t) { return Bytes(bytes); }, static_cast<Patience>(i % 2));
        });
      }
    });
  }
  writers.clear();

  nodes.clear();
  nodes = start_nodes({2, 3, 4}, scratch);
  std::vector<SegmentRef> refs(receipts.size());
  for (size_t i = 0; i < refs.size(); ++i) refs[i].receipt = &receipts[i];
  const auto segments = locked(nodes[0]->env, [&] { return nodes[0]->store->read(refs); });
  for (size_t i = 0; i < refs.size(); ++i) EXPECT_TRUE(segments[i] == content(i)) << i;
}

TEST(RealStore, ManyFilesTakeFewDescriptors) {
  const auto count = [](const std::filesystem::path& folder) {
    return std::distance(std::filesystem::directory_iterator(folder), {});
  };
  const os::ScratchFolder scratch;
  Targets targets{{{0, 0}}, {{0}}};
  const RealNodes nodes = start_nodes({0}, scratch);
  const auto before = count("/proc/self/fd");
  nodes[0]->env.locked([&] {
    for (targets.era = 1; targets.era <= 150; ++targets.era) {
      nodes[0]->store->write(targets, 1, [](size_t) { return content(1); }, Patience::kQuick);
    }
  });
  ASSERT_EQ(count(scratch / "0"), 150);
  EXPECT_LT(count("/proc/self/fd") - before, 100);
}

}  // namespace
}  // namespace tidecp::fragments
