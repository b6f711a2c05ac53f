#pragma once

#include <gtest/gtest.h>

#include <numeric>

#include "env/sim/world.h"
#include "fragments/store.h"

namespace tidecp::fragments {

struct TestObject {
  Receipt receipt;
  std::vector<Bytes> segments;
};

// Simulated nodes that each run a Store and nothing else.
class TestCluster {
 public:
  TestCluster(uint64_t seed, size_t size, Options options = {}) : nodes_(size), world_(seed) {
    targets_.configurations.resize(1);
    for (NodeId id = 0; id < size; ++id) {
      targets_.nodes.push_back({id});
      targets_.configurations[0].insert(id);
      world_.machine(id).start([this, id, options](Env& env) {
        auto node = std::make_shared<Node>(env, id, options);
        nodes_[id] = node.get();
        node->store.start();
        targets_.nodes[id].boot = node->boot;
        return node;
      });
    }
    world_.run_for(100ms);
  }

  sim::World& world() { return world_; }
  sim::Machine& machine(NodeId id) { return world_.machine(id); }
  Store& store(NodeId id) { return nodes_[id]->store; }
  net::Rpc& rpc(NodeId id) { return nodes_[id]->rpc; }
  Targets& targets() { return targets_; }

  std::vector<NodeId> shuffled_nodes() {
    std::vector<NodeId> ids(nodes_.size());
    std::iota(ids.begin(), ids.end(), 0);
    world_.random().shuffle(ids);
    return ids;
  }

  void restart(NodeId id) {
    machine(id).restart();
    ASSERT_TRUE(world_.run_until([&] { return machine(id).booted(); }, 10s));
  }

  // The receipt has no holders if the writer stopped first.
  TestObject write(NodeId writer, const std::vector<size_t>& sizes,
                   Patience patience = Patience::kQuick) {
    TestObject object;
    for (const size_t size : sizes) {
      for (char& byte : object.segments.emplace_back(size, '\0')) byte = world_.random().next();
    }
    const auto produce = [&](size_t segment) { return object.segments[segment]; };
    world_.call(writer, [&] {
      object.receipt = store(writer).write(targets_, sizes.size(), produce, patience);
    });
    return object;
  }

  bool reads_back(NodeId reader, const std::vector<TestObject>& objects) {
    std::vector<SegmentRef> refs;
    std::vector<Bytes> expected;
    for (const auto& [receipt, segments] : objects) {
      for (size_t i = 0; i < segments.size(); ++i) refs.push_back({&receipt, i});
      expected.insert(expected.end(), segments.begin(), segments.end());
    }
    std::vector<Bytes> found;
    return world_.call(reader, [&] { found = store(reader).read(refs); }) && found == expected;
  }

  Duration time(absl::FunctionRef<void()> body) {
    const Time start = world_.now();
    body();
    return world_.now() - start;
  }

 private:
  struct Node {
    Node(Env& env, NodeId id, Options options)
        : rpc(env, id), boot(env.random()), store(rpc, boot, options) {}

    net::Rpc rpc;
    BootId boot;
    Store store;
  };

  std::vector<Node*> nodes_;
  Targets targets_;
  sim::World world_;
};

inline std::optional<Code> failure_of(absl::FunctionRef<void()> body) {
  try {
    body();
  } catch (const Error& error) {
    return error.code();
  }
  return std::nullopt;
}

}  // namespace tidecp::fragments
