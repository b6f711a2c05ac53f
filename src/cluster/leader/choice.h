#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "cluster/leader/report.h"

namespace tidecp::leader {

// From best to worst.
enum class Standing : uint8_t { kSound, kBarred, kLossy };

// A node that answers the leader, and has reported.
struct Candidate {
  NodeId node;
  bool votes;
  bool works;  // In the current attempt.
  Standing standing;
  Time barred_until;
};

struct Choice {
  std::vector<NodeId> workers;
  std::vector<NodeId> badly_linked;  // Left out so that the workers all reach each other.
  bool linked_majority = false;      // Whether that could be done, and leave a majority.
  bool needs_unsound = false;
  bool lacks_memory = false;  // So few workers would be killed by their parts of the tensor.
};

// Whether these workers have the memory for the tensor.
using HasMemory = absl::FunctionRef<bool(std::span<const NodeId>)>;

// Takes the sound nodes that reach each other. Stripes are written to workers, so if those have
// fewer votes than `majority`, others make it up, however slow. They also do if the sound nodes
// lack the memory for the tensor. The candidates ascend.
//
// It takes none if all of them are no majority. Such an attempt could commit only when the others
// are back, and would then leave them out of what they must have a part in.
Choice choose_workers(std::span<const Candidate> candidates, const Reports& reports,
                      size_t majority, HasMemory has_memory);

}  // namespace tidecp::leader
