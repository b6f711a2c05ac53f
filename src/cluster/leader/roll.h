#pragma once

#include <functional>

#include "cluster/leader/report.h"

namespace tidecp::leader {

// What the leader knows of who is there. It borrows the state and the reports, and changes nothing.
struct Roll {
  NodeId self;
  const ledger::State& state;
  const Reports& reports;
  std::function<Duration(NodeId)> silence;  // Since that node last answered the leader.
  net::Topology topology;

  size_t size() const { return state.roster.members.size(); }

  // Whether the leader's own connection to it is held up, so that its silence says nothing.
  bool is_stalled(NodeId node) const;

  // Whether it has been silent for too long. A sparse cluster's leader is its busiest node, and
  // waits longer for one whose pulses still reach its neighbours.
  bool is_given_up(NodeId node) const;

  // A worker that has restarted or gone silent, so that the attempt cannot go on.
  bool is_lost(NodeId worker) const;

  // A member whose present boot answers, and has reported.
  bool is_available(NodeId node) const;

  // A member that answers and has not reported. It is starting, or about to be found silent.
  bool is_unsure(NodeId node) const;

  // A member that was told to stop, and has no tiles left.
  bool may_go(NodeId node) const;

  bool has_stuck_worker() const;

  // The voters whose median says what loss or delay is usual. One that has not reported counts as
  // flawless. So a sparse cluster leaves those out: after a large cut its congested nodes would all
  // be compared with the best.
  fragments::NodeSet compared_voters() const;

  bool any_member(absl::FunctionRef<bool(NodeId)> holds) const;
};

// Whether a new leader can expect no more nodes to turn up. The last one did `last_arrival` into
// its term. The slower they came, the longer it waits.
bool has_heard_all(size_t nodes, Duration led_for, Duration last_arrival);

}  // namespace tidecp::leader
