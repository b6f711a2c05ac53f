#pragma once

// A short life of some simulated nodes, which is the same every time.

#include <set>

#include "env/sim/world.h"
#include "node/node.h"

namespace tidecp::fuzz {

inline constexpr NodeId kSceneNodes = 3;
inline constexpr NodeId kGridNodes = 17;  // Their parcels go by relays.

tensor::Entries sample_flows(size_t count, uint64_t seed);

// One of a scene's nodes, on whatever its disk holds.
std::shared_ptr<node::Node> make_node(Env& env, NodeId id, NodeId founders = kSceneNodes);

// The nodes take batches, publish and answer reads. Unless they are many, they then recover the
// tiles of one that lost its disk, take it back, admit a newcomer, and restart.
class Scene {
 public:
  Scene(NodeId founders, sim::Fabric::Filter filter);

  // To its end, or until `enough()`.
  void play(absl::FunctionRef<bool()> enough);

  sim::World& world() { return world_; }
  const ledger::State& state() { return nodes_[0]->ledger().state(); }

 private:
  void act();
  void start(NodeId id);
  void put_and_read(NodeId id, const tensor::Entries& entries);
  void eventually(NodeId id, absl::FunctionRef<void()> request);

  const NodeId founders_;
  std::vector<node::Node*> nodes_;
  uint64_t batches_ = 0;
  bool over_ = false;
  sim::World world_{1};
};

struct Recording {
  std::vector<Bytes> messages;  // The first of each kind and size.
  sim::Drive::Image disk;       // Node 0's, at the end.
  ledger::State state;
};

const Recording& recording();

// Tells the first message of each kind and size.
class Sampler {
 public:
  bool takes(BytesView message) { return seen_.emplace(message.front(), message.size()).second; }

 private:
  std::set<std::pair<char, size_t>> seen_;
};

}  // namespace tidecp::fuzz
