#pragma once

#include "engine/attempt/site.h"
#include "node/copies.h"
#include "node/presence.h"

namespace tidecp::node {

// Where a node stands that was told to stop.
struct Parting {
  bool has_arrived = true;
  bool others_suffice = true;  // A majority stays, and can take its work.
  bool is_leaderless = false;  // For longer than an election takes.
  bool is_stalled = false;     // Nothing has been handed over for a long time.
  bool is_announced = false;
  bool leads = false;
  size_t duties = 0;  // Tiles, batches and copies, and its place in the attempt.
};

enum class Move : uint8_t { kAnnounce, kAbdicate, kWait, kLeave, kAbandon };
Move next_move(const Parting& parting);

// Hands over all that this node does, so that its end costs the others no recovery and no election.
// The root moves its tiles away beside the rounds, and the leader then leaves it out of an attempt.
// It returns early if there is nobody to take over, or no progress. Call it under the node's lock.
void hand_over(const engine::Site& site, Presence& presence, const Copies& copies);

}  // namespace tidecp::node
