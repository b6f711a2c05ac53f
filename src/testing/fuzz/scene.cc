#include "testing/fuzz/scene.h"

#include "flows/address.h"

namespace tidecp::fuzz {
namespace {

void read_everything(node::Node& node) {
  const auto view = node.versions().pin(1s, "fuzz");
  const std::vector<Key> sources = sample_flows(8, 0).keys[flows::kSrc];
  for (const Key source : sources) view->row(flows::kSrc, source);
  view->factor(flows::kSrc, [](size_t) {}, [](Key, std::span<const float>) {});
  view->top_of_all(2);
  view->cells({sources}, 4, std::nullopt);
  node.cluster().status();
  node.cluster().verify(1);
}

// One heavy source, whose tile is cut.
tensor::Entries scan(uint64_t hour) {
  tensor::Entries entries(flows::kFlowModes);
  for (uint64_t target = 0; target < 1200; ++target) {
    entries.append({flows::ipv4(100), {0, target / 24}, {0, target % 24}, {0, 3600 * hour}}, 1);
  }
  return entries;
}

Recording record() {
  Recording made;
  Sampler sampler;
  Scene scene(kSceneNodes, [&](NodeId, NodeId, Lane, BytesView bytes) {
    if (sampler.takes(bytes)) made.messages.emplace_back(bytes);
    return true;
  });
  scene.play([] { return false; });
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

std::shared_ptr<node::Node> make_node(Env& env, NodeId id, NodeId founders) {
  node::Options options{.self = id,
                        .settings = {.rank = 2},
                        .retain_seconds = 3 * 3600,
                        .control = {.least_log_bytes = 1 << 10},
                        .engine = {.first_tiles_per_node = 2, .refresh_effort = 0.002}};
  for (NodeId founder = 0; founder < founders; ++founder)
    options.control.founders.push_back({founder});
  if (id >= founders) options.control.founders.clear();
  return std::make_shared<node::Node>(env, options);
}

Scene::Scene(NodeId founders, sim::Fabric::Filter filter)
    : founders_(founders), nodes_(founders + 1) {
  world_.fabric().set_filter(std::move(filter));
  for (NodeId id = 0; id < founders; ++id) start(id);
  world_.spawn([this] { act(); });
}

void Scene::start(NodeId id) {
  world_.machine(id).start([this, id](Env& env) {
    const auto node = make_node(env, id, founders_);
    nodes_[id] = node.get();
    return node;
  });
}

void Scene::play(absl::FunctionRef<bool()> enough) {
  check(world_.run_until([&] { return over_ || enough(); }, 5min), "the scene comes to its end");
}

void Scene::act() {
  eventually(0, [&] { nodes_[0]->cluster().found(); });
  put_and_read(0, sample_flows(20, 0));
  put_and_read(1, sample_flows(400, 1));
  if (founders_ == kSceneNodes) {
    world_.machine(2).crash();
    world_.machine(2).drive().wipe();
    put_and_read(0, scan(2));
    start(2);
    world_.run_for(20s);
    for (uint64_t seed = 2; seed < 6; ++seed) put_and_read(2, sample_flows(4, seed));

    eventually(1, [&] { nodes_[1]->cluster().add_node("newcomer:1", std::nullopt); });
    start(founders_);
    world_.run_for(5s);
    put_and_read(0, scan(4));
    for (NodeId id = 0; id <= founders_; ++id) world_.machine(id).restart();
    put_and_read(1, sample_flows(20, 6));
  }
  over_ = true;
}

void Scene::put_and_read(NodeId id, const tensor::Entries& entries) {
  const uint64_t seq = batches_++;
  Version version = 0;
  // Every second batch begins a cursor of its own.
  const auto move = seq % 2 == 0 ? std::nullopt : std::optional(ledger::CursorMove{"end", "", seq});
  const std::string producer = move ? fmt::format("log-{}", seq) : "fuzz";
  eventually(id,
             [&] { version = nodes_[id]->batches().put(producer, seq, entries, move).version; });
  eventually(id, [&] {
    if (nodes_[id]->versions().view({})->info().version < version)
      throw Error(Code::kBusy, "not yet");
    read_everything(*nodes_[id]);
  });
}

void Scene::eventually(NodeId id, absl::FunctionRef<void()> request) {
  const auto succeeds = [&] {
    try {
      return world_.call(id, request);
    } catch (const Error&) {
      return false;
    }
  };
  while (!succeeds()) world_.run_for(100ms);
}

const Recording& recording() {
  static const Recording kRecording = record();
  return kRecording;
}

}  // namespace tidecp::fuzz
