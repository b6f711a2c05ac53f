#include "fuzz/scene.h"

#include "flows/address.h"
#include "node/node.h"

namespace tidecp::fuzz {
namespace {

std::shared_ptr<node::Node> make_node(Env& env, NodeId id) {
  node::Options options{.self = id, .settings = {.rank = 2}, .engine = {.first_tiles_per_node = 2}};
  for (NodeId founder = 0; founder < kSceneNodes; ++founder) options.founders.push_back({founder});
  return std::make_shared<node::Node>(env, options);
}

void read_everything(node::Node& node) {
  const auto view = node.pin(1s);
  const std::vector<Key> sources = sample_flows(8, 0).keys[flows::kSrc];
  for (const Key source : sources) view->row(flows::kSrc, source);
  view->factor(flows::kSrc, [](size_t) {}, [](Key, std::span<const float>) {});
  view->top_of_all(2);
  view->cells({sources}, 4);
  node.cluster();
}

class Scene {
 public:
  explicit Scene(sim::Fabric::Filter filter) {
    world_.fabric().set_filter(std::move(filter));
    for (NodeId id = 0; id < kSceneNodes; ++id) {
      world_.machine(id).start([this, id](Env& env) {
        const auto node = make_node(env, id);
        nodes_[id] = node.get();
        return node;
      });
    }
    world_.spawn([this] { play(); });
  }

  sim::World& world() { return world_; }
  bool over() const { return over_; }
  const ledger::State& state() { return nodes_[0]->ledger().state(); }

 private:
  void play() {
    for (NodeId id = 0; id < 2; ++id) {
      eventually(id, [&] { nodes_[id]->put("fuzz", id, sample_flows(20, id)); });
      eventually(id, [&] { read_everything(*nodes_[id]); });
    }
    world_.machine(2).crash();
    world_.machine(2).drive().wipe();
    world_.machine(2).restart();
    eventually(2, [&] { nodes_[2]->put("fuzz", 2, sample_flows(20, 0)); });
    world_.run_for(2s);
    over_ = true;
  }

  void eventually(NodeId id, absl::FunctionRef<void()> request) {
    const auto succeeds = [&] {
      try {
        return world_.call(id, request);
      } catch (const Error&) {
        return false;
      }
    };
    while (!succeeds()) world_.run_for(100ms);
  }

  std::array<node::Node*, kSceneNodes> nodes_{};
  bool over_ = false;
  sim::World world_{1};
};

Recording record() {
  Recording made;
  Scene scene([&](NodeId, NodeId, Lane, BytesView bytes) {
    made.messages.emplace_back(bytes);
    return true;
  });
  check(scene.world().run_until([&] { return scene.over(); }, 1min), "the scene comes to its end");
  made.disk = scene.world().machine(0).drive().save();
  made.state = scene.state();
  return made;
}

}  // namespace

tensor::Entries sample_flows(size_t count, uint64_t seed) {
  sim::Random random(seed);
  tensor::Entries entries(flows::kFlowModes);
  while (entries.size() < count) {
    entries.append({flows::ipv4(random.below(6)), Key{random.below(2), random.below(9)},
                    Key{0, 80 + random.below(3)}, Key{0, 3600 * random.below(3)}},
                   1 + random.below(3));
  }
  return entries;
}

void start_node(sim::World& world, NodeId id) {
  world.machine(id).start([id](Env& env) { return make_node(env, id); });
}

void replay_with(size_t number, BytesView message) {
  size_t sent = 0;
  Scene scene([&](NodeId from, NodeId to, Lane lane, BytesView) {
    if (sent++ != number) return true;
    scene.world().machine(from).network().send(to, lane, Bytes(message));
    return false;
  });
  scene.world().run_until([&] { return sent > number || scene.over(); }, 1min);
  scene.world().run_for(50ms);
}

const Recording& recording() {
  static const Recording kRecording = record();
  return kRecording;
}

}  // namespace tidecp::fuzz
