#pragma once

#include "testing/simulation/nemesis.h"

namespace tidecp::simulation {

// One simulated cluster with its clients, from start to verdict. While it lives, it takes over the
// process's log, and counts each kind of message there as a mark.
class Trial {
 public:
  explicit Trial(const Plan& plan, bool verbose = false);
  Trial(const Trial&) = delete;
  ~Trial();

  // The whole of a seed: load and faults, then conclude().
  void play();

  // Ends the faults, demands convergence before and after a last blow, and checks every promise.
  // Throws Violation.
  void conclude();
  void check_promises();

  Cluster cluster;
  Clients clients{cluster};
  Operator admin{cluster};
  Nemesis nemesis{cluster, clients, admin};

 private:
  void watch();
  void check_fragments(NodeId id);

  size_t watches_ = 0;
  size_t fewest_workers_ = kMaxNodes;
  std::map<NodeId, size_t> deaths_seen_;
};

}  // namespace tidecp::simulation
