#pragma once

#include <algorithm>
#include <map>

#include "cluster/ledger/state.h"
#include "net/health/prober.h"

namespace tidecp::leader {

// A node that has started does not know what it will hold until it has its share again.
enum class Memory : uint8_t { kFree, kFull, kUnknown };

// A node's room, and the price of its share. See intake/memory_plan.h. All 0 without a limit.
struct Footprint {
  uint64_t room_bytes = 0;
  uint64_t share_bytes = 0;    // 0 while it cannot tell.
  uint64_t planned_bytes = 0;  // See ledger::Sizing. 0 while it is full, or cannot tell.
};

// Tells a node of its own bar. It repeats that in its reports, so the next leader knows it too.
struct Bar {
  static constexpr net::MessageKind kKind = 45;
  static constexpr Lane kLane = Lane::kControl;

  Duration left{};
  int number = 0;  // How many that node has had in a row.
};

// What each node tells the leader about itself, at a steady pace and when something goes wrong.
struct Report {
  static constexpr net::MessageKind kKind = 67;
  static constexpr Lane kLane = Lane::kControl;

  BootId boot = 0;
  uint64_t applied_index = 0;
  ledger::AttemptNumber stuck_in = 0;  // The last attempt that it had to give up,
  std::optional<NodeId> suspect;       // and the node that it blames, perhaps itself.
  std::vector<NodeId> unreachable;     // These seven are from health::Prober.
  std::vector<NodeId> reached;
  std::vector<NodeId> disputed;
  std::vector<NodeId> stalled;
  bool worse_linked = false;  // Than most of its peers, so that another would lead better.
  int lateness = 0;
  int loss = 0;
  bool recovering = false;
  bool refreshing = false;  // For a while already, or behind a closed gate.
  bool disk_full = false;
  Memory memory = Memory::kFree;
  uint32_t fewest_workers = 0;  // Only release 0.5.0 sets this and `awaits_refresh`.
  uint64_t retain_bins = 0;     // What its operator asked for.

  // These count from its boot.
  uint64_t rounds = 0;
  uint64_t entries_applied = 0;
  uint64_t entries_routed = 0;
  Duration busy_time{};       // In rounds.
  Duration team_work_time{};  // See net::Teams::worked().

  wire::Added<std::string> failure;              // See engine::Worker::failure().
  wire::Added<Duration> delay;                   // See health::Prober::delay().
  wire::Added<Duration> storing_for;             // See Store::storing_for(), Disk::waiting_for().
  wire::Added<std::optional<NodeId>> lost_from;  // Only earlier releases set this.
  wire::Added<Footprint> footprint;
  wire::Added<bool> disk_is_spent;  // See fragments::Shelf::has_room_to_rewrite().
  wire::Added<std::optional<uint64_t>> disk_room_bytes;  // See fragments::Shelf::room_bytes().
  wire::Added<bool> takes_smaller_batches;               // Its memory is full only for a large one.
  wire::Added<bool> awaits_refresh;
  wire::Added<bool> lacks_room_to_refresh;  // Its first after an upgrade from 0.4.0.
  wire::Added<uint64_t> history_bins;       // What its operator asked for.
  wire::Added<std::vector<NodeId>> silent;  // Deaf machines, and neighbours with no pulse.
  wire::Added<Duration> recovery_time;      // These two are from engine::RestartCost.
  wire::Added<Duration> unpublished_work;
  wire::Added<Duration> root_work_time;  // What `team_work_time` leaves out. See engine::Work.
  wire::Added<health::Breaks> breaks;
  wire::Added<std::optional<Bar>> bar;  // Unset by a release that takes no Bar.
};

// The newest from each node.
using Reports = std::map<NodeId, Report>;

// A new attempt starts a refresh again. So a node that joins or leaves waits for it, up to a limit.
inline constexpr Duration kRefreshPatience = 60s;
inline bool is_refreshing(const ledger::State& state, const Reports& reports) {
  const auto root =
      state.work.workers->empty() ? reports.end() : reports.find(state.work.workers->front());
  return root != reports.end() && root->second.refreshing;
}

inline Duration report_period(size_t nodes) { return std::clamp<Duration>(nodes * 2ms, 200ms, 2s); }

// A node that has not answered the leader for this long is left out of the next attempt, even if
// its neighbours hear it.
inline Duration silence_limit(size_t nodes) { return 2s + nodes * 8ms; }

// Nodes that fail together fall silent at slightly different times. So a new attempt waits to learn
// about one that has not answered for this long.
inline Duration doubtful_silence(size_t nodes) { return silence_limit(nodes) * 2 / 3; }

// Every node that is there gets through to the leader within this time.
inline Duration roll_call_time(size_t nodes) {
  return std::max(silence_limit(0), silence_limit(nodes) / 4);
}

// A new attempt does again all that is not published, at about a million entries a second on each
// worker.
inline Duration repeating_time(const ledger::State& state) {
  return 1us * static_cast<int64_t>(state.backlog.pending_entries /
                                    std::max<size_t>(state.work.workers->size(), 1));
}

// The more that is, the longer silent workers are borne with.
inline Duration forbearance(const ledger::State& state) {
  return std::min<Duration>(repeating_time(state), 30s);
}

}  // namespace tidecp::leader
