// Bytes from a peer, at a whole node's receiver.

#include <set>

#include "fuzz/scene.h"
#include "fuzz/target.h"

namespace tidecp::fuzz {
namespace {

// Node 0 restarts on its recorded disk, and then hears the input from node 1.
void deliver(BytesView message) {
  const sim::Drive::Image& disk = recording().disk;
  sim::World world(1);
  world.machine(0).drive().restore(disk);
  start_node(world, 0);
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

// The recording's first message of each kind and size.
std::vector<size_t> sample_numbers() {
  const std::vector<Bytes>& messages = recording().messages;
  std::set<std::pair<char, size_t>> seen;
  std::vector<size_t> numbers;
  for (size_t i = 0; i < messages.size(); ++i) {
    if (seen.emplace(messages[i].front(), messages[i].size()).second) numbers.push_back(i);
  }
  return numbers;
}

std::vector<Bytes> sample_messages() {
  std::vector<Bytes> samples;
  for (const size_t number : sample_numbers()) samples.push_back(recording().messages[number]);
  return samples;
}

// Replies and a team's parcels are decoded only by a node that awaits them. A replay is slow, so
// no input is wasted on noise: it picks a sample, and then pairs of a place and bits to flip there.
void damage(BytesView input) {
  static const std::vector<size_t> kNumbers = sample_numbers();
  wire::Reader reader(input);
  const auto next = [&] { return static_cast<uint8_t>(reader.raw(1)[0]); };
  const size_t number = kNumbers[next() % kNumbers.size()];
  Bytes message = recording().messages[number];
  while (reader.rest().size() >= 2) {
    char& byte = message[next() % message.size()];
    byte = static_cast<char>(byte ^ next());
  }
  replay_with(number, message);
}

}  // namespace

Targets message_targets() {
  return {{"message", deliver, sample_messages},
          {"cluster", damage, [] { return std::vector<Bytes>{"abc"}; }}};
}

}  // namespace tidecp::fuzz
