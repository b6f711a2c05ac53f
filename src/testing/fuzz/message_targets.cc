// Bytes from a peer, at a whole node's receiver.

#include "consensus/messages.h"
#include "testing/fuzz/scene.h"
#include "testing/fuzz/target.h"

namespace tidecp::fuzz {
namespace {

// Node 0 restarts on its recorded disk, and then hears the input from node 1.
void deliver(BytesView message) {
  const sim::Drive::Image& disk = recording().disk;
  sim::World world(1);
  world.machine(0).drive().restore(disk);
  world.machine(0).start([](Env& env) { return make_node(env, 0); });
  world.machine(1).start([](Env&) { return nullptr; });
  world.run_for(50ms);
  world.machine(1).network().send(0, Lane::kControl, Bytes(message));
  world.run_for(100ms);
  for (const std::string& cause : world.machine(0).deaths()) {
    // A node stops on purpose if its leader contradicts it, or commits what it cannot read.
    const auto mentions = [&](std::string_view word) { return cause.find(word) != cause.npos; };
    check(mentions("leader") || mentions("control") || mentions("zstd"), cause);
  }
}

// Some kinds are sent only after rare faults, or in large clusters.
std::vector<Bytes> sample_messages() {
  std::vector<Bytes> samples = recording().messages;
  for (net::MessageKind kind = 0; kind < 100; ++kind) {
    samples.push_back(wire::encode(kind) + Bytes(4, '\0'));
  }
  const consensus::Snapshot snapshot{{1 << 30, 1000}, {{0}, {1}}};
  samples.push_back(wire::encode(std::pair(consensus::Install::kKind, ClusterId())) +
                    wire::encode(consensus::Install{1 << 30, snapshot}));
  return samples;
}

}  // namespace

Targets message_targets() { return {{"message", deliver, sample_messages}}; }

}  // namespace tidecp::fuzz
