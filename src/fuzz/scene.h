#pragma once

// A short life of three simulated nodes, which is the same every time.

#include "ledger/state.h"
#include "sim/world.h"
#include "tensor/entries.h"

namespace tidecp::fuzz {

inline constexpr NodeId kSceneNodes = 3;

tensor::Entries sample_flows(size_t count, uint64_t seed);

// Starts one of the scene's nodes on whatever its disk holds.
void start_node(sim::World& world, NodeId id);

struct Recording {
  std::vector<Bytes> messages;  // All that were sent, in order.
  sim::Drive::Image disk;       // Node 0's, at the end.
  ledger::State state;
};

// The nodes take batches, publish, answer reads, and take back one that lost its disk.
const Recording& recording();

// Plays the scene with `message` in place of the recording's message `number`, until soon after it.
void replay_with(size_t number, BytesView message);

}  // namespace tidecp::fuzz
