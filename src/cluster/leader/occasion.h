#pragma once

// Whether a new attempt is called for, and whether it is time for it.

#include "cluster/leader/choice.h"
#include "cluster/leader/roll.h"

namespace tidecp::leader {

// Why a new attempt is called for. If there are several causes, the one listed last counts.
enum class Cause : uint8_t {
  kNone,
  kPlanned,   // Nodes join, or stop having handed over their tiles.
  kReturn,    // The workers that were taken for lost are back, and still have their shares.
  kEviction,  // A worker that still answers is no longer wanted, or a standby no longer counts.
  kStuck,     // A worker has given up the attempt.
  kLoss,      // A worker is silent, or has restarted.
  kFounding,  // There has been no attempt yet.
};

// Whether the present attempt cannot go on.
inline bool is_failure(Cause cause) { return cause >= Cause::kStuck; }

Cause find_cause(const Roll& roll, const Choice& choice);

// Whether some worker of a sparse cluster has not answered since the lost ones last did. Nodes that
// are killed together are found one by one there, and each attempt has all nodes dial new peers.
bool may_lose_more(const Roll& roll, absl::FunctionRef<Duration(NodeId)> unanswered);

// What the workers have measured of the cost of a new attempt. It is zero unless the cluster is
// sparse, where dialling and the network make it far more than the cells would.
struct RestartCost {
  Duration recovery{};
  Duration unpublished_work{};
};
RestartCost measured_restart_cost(const Roll& roll);

struct Occasion {
  Cause cause = Cause::kNone;
  Duration waited{};                            // Since there was a cause.
  Duration since_arrival{};                     // Since the last node turned up in this term.
  Duration since_conviction = Duration::max();  // Since a further worker was found lossy.
  size_t nodes = 0;
  Duration forbearance{};
  bool has_unsure_node = false;
  bool may_lose_more = false;
  bool is_busy = false;  // The attempt has not published yet, or is in a long refresh.
  bool misses_node_after_restart = false;  // Every worker is lost, and not all are chosen again.
  Duration rebuilding_time{};              // Of one worker's tiles.
  int fruitless_attempts = 0;
  RestartCost restart;
};

bool is_due(const Occasion& occasion);

}  // namespace tidecp::leader
