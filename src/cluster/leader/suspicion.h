#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "cluster/leader/report.h"

namespace tidecp::leader {

// The lower one, of an even number.
template <class T>
T median(std::vector<T> values) {
  std::ranges::nth_element(values, values.begin() + (values.size() - 1) / 2);
  return values[(values.size() - 1) / 2];
}

// The nodes whose links lose far more packets than those of most `voters`. A worker gets the
// benefit of the doubt, until any does not.
fragments::NodeSet find_lossy(const Reports& reports, const fragments::NodeSet& voters,
                              std::span<const NodeId> workers);

// The nodes that wake late far more often than most `voters`. A worker gets the benefit of the
// doubt.
fragments::NodeSet find_starved(const Reports& reports, const fragments::NodeSet& voters,
                                std::span<const NodeId> workers);

// Of a lost node's cell, in all: journal/write-once.md measured 50 to 160 ns.
inline constexpr Duration kRebuildingPerCell = 100ns;

// About how long the others would take to rebuild that node's tiles, and to do again what is not
// published.
Duration rebuilding_time(const ledger::State& state, NodeId node);

// Of the workers that have any. Until there is a version, all that are not spared count alike.
using TileCounts = std::map<NodeId, size_t>;
TileCounts count_tiles(const ledger::State& state);

// What a node has been told of its own bars, for its reports.
class OwnBars {
 public:
  void note(const Bar& bar, Time now);
  Bar report(Time now) const;

 private:
  int number_ = 0;
  Time barred_until_;
  Time row_ends_at_;
};

// Finds the nodes that answer the leader and still hold the others up, because they cannot reach
// some peer or are much slower than the rest, and bars them from attempts for a while.
//
// A bar throws the node's tiles away, and all unpublished work. So a slow node is barred only once
// it has cost the others more time than that would (journal/slow-nodes.md).
class Suspicion {
 public:
  explicit Suspicion(std::function<Duration(NodeId)> rebuilding_time)
      : rebuilding_time_(std::move(rebuilding_time)) {}

  Time barred_until(NodeId node) const;
  Duration rebuilding_time(NodeId node) const { return rebuilding_time_(node); }

  // An attempt broke with these (accuser, suspect) pairs. Either side of a bad link may be at
  // fault, so the node most often involved is barred, but only if it happens twice. Returns
  // whether one was.
  bool weigh_accusations(std::span<const std::pair<NodeId, NodeId>> accusations, Time now);

  // Call it often. `committed` is the leader's applied index, and `awaited` is how long no version
  // has appeared.
  void watch_pace(const Reports& reports, std::span<const NodeId> workers, uint64_t committed,
                  Duration awaited, Time now);

  // How much of that time the workers have been kept from working. A load or a refresh that goes on
  // at a usual pace puts versions off by itself, and that is no node's fault.
  Duration held_up(Duration awaited, Time now) const {
    return std::min(awaited, held_up_ + (is_getting_on_ ? 0s : now - window_start_));
  }

  // Call it often too. `stalled` says that one version has been awaited since the last call.
  void watch_stall(const Reports& reports, std::span<const NodeId> workers,
                   absl::FunctionRef<TileCounts()> count, bool stalled, Time now);

  // A bar lasts some times as long as it costs, and twice as long as that node's last. Returns its
  // length.
  Duration bar(NodeId node, std::string_view cause, Time now);

  // Takes over a bar of an earlier leader's. Returns the bar that the node has yet to be told.
  std::optional<Bar> compare_bars(NodeId node, const Bar& reported, Time now);

 private:
  struct Stall {
    Reports at_start;
    Time window_start;
    Reports at_window_start;
  };

  struct History {
    int blame = 0;
    Time blamed_at;
    int slow_windows = 0;
    Report at_window_start;
    int bars = 0;
    int reported_bars = 0;
    Time barred_until;
  };

  void note_slow_window(NodeId node, Duration window, Time now);

  std::function<Duration(NodeId)> rebuilding_time_;
  std::map<NodeId, History> nodes_;
  std::optional<Stall> stall_;
  Time stall_barred_at_;
  int stall_doublings_ = 0;
  Time window_start_;
  Duration held_up_{};          // Until then.
  bool is_getting_on_ = false;  // In the window before.
  uint64_t committed_at_window_start_ = 0;
};

}  // namespace tidecp::leader
