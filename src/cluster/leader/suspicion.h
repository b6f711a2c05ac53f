#pragma once

#include <span>

#include "cluster/leader/report.h"

namespace tidecp::leader {

// The nodes whose links lose far more packets than those of most `voters`. A worker gets the
// benefit of the doubt, until any does not.
fragments::NodeSet find_lossy(const Reports& reports, const fragments::NodeSet& voters,
                              std::span<const NodeId> workers);

// The nodes that wake late far more often than most `voters`. A worker gets the benefit of the
// doubt.
fragments::NodeSet find_starved(const Reports& reports, const fragments::NodeSet& voters,
                                std::span<const NodeId> workers);

// Finds the nodes that answer the leader and still hold the others up, because they cannot reach
// some peer or are much slower than the rest, and bars them from attempts for a while.
class Suspicion {
 public:
  Time barred_until(NodeId node) const;

  // A slow node first sheds tiles, which takes no new attempt. It is barred if that does not help.
  bool should_shed(NodeId node) const;

  // An attempt broke with these (accuser, suspect) pairs. Either side of a bad link may be at
  // fault, so the node most often involved is barred, but only if it happens twice.
  void weigh_accusations(std::span<const std::pair<NodeId, NodeId>> accusations, Time now);

  // Call it often. `committed` is the leader's applied index.
  void watch_pace(const Reports& reports, std::span<const NodeId> workers, uint64_t committed,
                  Time now);

  // Call it often too. `stalled` says that one version has been awaited since the last call.
  void watch_stall(const Reports& reports, std::span<const NodeId> workers, bool stalled, Time now);

  // Each bar of a node lasts twice as long as its last.
  void bar(NodeId node, std::string_view cause, Time now);

 private:
  struct Stall {
    Time since;
    Reports reports;
  };

  struct History {
    int blame = 0;
    Time blamed_at;
    int slow_windows = 0;
    int sheddings = 0;
    Time shed_at;
    Report at_window_start;
    int bars = 0;
    Time barred_until;
  };

  void note_slow_window(NodeId node, Time now);

  std::map<NodeId, History> nodes_;
  std::optional<Stall> stall_;
  Time stall_barred_at_;
  int stall_doublings_ = 0;
  Time window_start_;
  uint64_t committed_at_window_start_ = 0;
};

}  // namespace tidecp::leader
