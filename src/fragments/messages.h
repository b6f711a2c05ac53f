#pragma once

#include "fragments/block.h"
#include "net/rpc.h"

namespace tidecp::fragments {

// A stripe is on the path to a version, so it does not queue behind checkpoints.
constexpr Lane lane_of(Patience patience) {
  return patience == Patience::kQuick ? Lane::kRound : Lane::kBulk;
}

// Answered once the records are synced.
template <Patience kPatience>
struct Put {
  static constexpr net::MessageKind kKind = 32 + static_cast<net::MessageKind>(kPatience);
  static constexpr Lane kLane = lane_of(kPatience);
  static constexpr bool kRelayed = kPatience == Patience::kThorough;
  using Reply = bool;  // False if the node has booted again.

  BootId boot;
  std::vector<Record> records;
};

struct Get {
  static constexpr net::MessageKind kKind = 34;
  static constexpr Lane kLane = Lane::kBulk;
  static constexpr bool kRelayed = true;
  static constexpr bool kRepeatable = true;
  using Reply = std::vector<std::optional<Bytes>>;  // For as many as fit, and at least one.

  std::vector<FragmentId> fragments;
};

}  // namespace tidecp::fragments
