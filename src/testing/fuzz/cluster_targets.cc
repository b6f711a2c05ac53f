// One message of a running cluster, replaced. Replies and a team's parcels are decoded only by a
// node that awaits them, so an input names a moment of the scene, and what is sent then.

#include "base/wire.h"
#include "testing/fuzz/freezer.h"
#include "testing/fuzz/scene.h"
#include "testing/fuzz/target.h"

namespace tidecp::fuzz {
namespace {

constexpr Duration kAftermath = 5ms;

// A scene, frozen at the first message of each kind and size.
class Moments {
 public:
  explicit Moments(NodeId nodes) {
    Sampler sampler;
    std::optional<Time> end;  // In a thawed copy.
    Scene scene(nodes, [&](NodeId from, NodeId to, Lane lane, BytesView message) {
      if (end || !sampler.takes(message)) return true;
      seeds_.push_back(wire::encode(seeds_.size()).append(message));
      const std::optional<BytesView> input = freezer_.freeze();
      if (!input) return true;
      end = scene.world().now() + kAftermath;
      scene.world().machine(from).network().send(to, lane, Bytes(*input));
      return false;
    });
    scene.play([&] { return end && scene.world().now() >= *end; });
    if (end) freezer_.finish();
  }

  const std::vector<Bytes>& seeds() const { return seeds_; }

  void replace(BytesView input) {
    wire::Reader reader(input);
    const size_t moment = reader.varint() % seeds_.size();
    freezer_.thaw(moment, reader.rest());
  }

 private:
  Freezer freezer_;
  std::vector<Bytes> seeds_;
};

template <NodeId kNodes>
Target target(std::string_view name) {
  static constexpr auto kMoments = []() -> Moments& {
    static Moments moments(kNodes);
    return moments;
  };
  return {name, [](BytesView input) { kMoments().replace(input); },
          [] { return kMoments().seeds(); }};
}

}  // namespace

Targets cluster_targets() { return {target<kSceneNodes>("cluster"), target<kGridNodes>("grid")}; }

}  // namespace tidecp::fuzz
