#pragma once

#include <fmt/format.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/machines.h"
#include "base/types.h"
#include "cluster/ledger/records.h"
#include "consensus/quorum.h"

namespace tidecp::serve {

using ledger::Settings;

// A figure that release 0.5.0 lacks. The encoding of NodeMetrics leaves it out, so it must travel
// beside that.
struct NewerFigure {
  uint64_t value = 0;

  void write(wire::Writer& /*writer*/) const {}
  static NewerFigure read(wire::Reader& /*reader*/) { return {}; }
};

// Counters run from the node's start.
struct NodeMetrics {
  uint64_t nonzeros = 0;
  uint64_t tiles = 0;
  uint64_t entries_applied = 0;  // Entries that arrived at this node's tiles.
  uint64_t rounds = 0;
  uint64_t refreshes = 0;
  uint64_t checkpoints = 0;
  uint64_t batches_refused = 0;
  uint64_t moved_bytes = 0;  // Tiles sent away by rebalancing.
  uint64_t cell_bytes = 0;
  uint64_t row_bytes = 0;
  uint64_t memory_bytes = 0;
  uint64_t peak_memory_bytes = 0;
  uint64_t needed_memory_bytes = 0;  // The limit at which the cluster would be full.
  uint64_t disk_bytes = 0;
  uint64_t control_bytes_sent = 0;  // These three add up to peer_bytes_sent.
  uint64_t round_bytes_sent = 0;
  uint64_t bulk_bytes_sent = 0;
  uint64_t round_bytes_received = 0;
  double cpu_seconds = 0;
  double background_cpu_seconds = 0;  // Refreshes, checkpoints and exports.
  double round_seconds = 0;
  double refresh_seconds = 0;
  // The entries of the rounds that it was the root of, by the round's max over mean in percent.
  std::map<uint32_t, uint64_t> round_balance;
  std::map<uint32_t, uint64_t> round_balance_by_chance;
  NewerFigure sealed_nonzeros;
};

struct NodeStatus {
  NodeId id = 0;
  std::string url;
  std::string address;  // For peers.
  bool up = false;
  std::string state;  // "up", "down", "joining", "repairing", "slow", "stopping" or "leaving".
  NodeMetrics metrics;
  std::string zone;
};

// What the cluster stores, as one node knows it.
struct HistoryStatus {
  uint64_t window_bins = 0;  // These two are what the members have agreed, or 0 for all.
  uint64_t stored_bins = 0;
  uint64_t cells = 0;             // In the history's files. One with late rows may be in several.
  uint64_t bytes = 0;             // Of those files, before coding.
  uint64_t late_entries = 0;      // Of the batches whose late rows are still only in the log.
  uint64_t unreadable_bytes = 0;  // Of all that is stored, also in the window and for pins.
};

// What tells a cluster from its copies and restores.
struct Identity {
  Lineage lineage;
  Lineage own_ids;      // Without those from before it was restored or copied.
  uint32_t branch = 0;  // It changes when the cluster goes on at other addresses.
  Shared<Machines> machines;
  uint64_t generation = 0;  // It rises whenever the machines change, and at a promotion.
  ledger::TrialBook::Stage stage = {};
  std::vector<std::string> originals_urls;  // Only a trial has them.
};

struct ClusterStatus {
  Settings settings;
  std::optional<NodeId> leader;
  Version version = 0;
  std::string refusing;  // Why ingest is being refused, or empty.
  std::vector<NodeStatus> nodes;
  uint32_t protocol = 0;  // The newest that every member speaks.
  Lineage lineage;
  std::string zone_warning;
};

inline std::string cluster_name(ClusterId id) { return fmt::format("{:016x}", id); }

struct Verification {
  Version version = 0;
  double reported_fit = 0;
  double exact_fit = 0;
  double continued_fit = 0;  // ALS continued from the version's factors.
  double random_fit = 0;     // The best of five random starts.
  double seeded_fit = 0;
};

struct VerificationProgress {
  bool running = false;
  Version version = 0;  // These are 0 until the workers have begun.
  int steps_done = 0;
  int steps = 0;
};

// Describes the cluster, and changes its members.
class ClusterService {
 public:
  virtual ~ClusterService() = default;

  // Throws kUnavailable until the node knows them.
  virtual Settings settings() = 0;

  // Throws kUnavailable until the node knows it. Before the node has caught up, a resume may still
  // make it another cluster's.
  virtual Identity identity() = 0;

  // The cluster's newest id if this node last knew it for a trial, and otherwise 0. It never waits.
  virtual ClusterId known_trial() = 0;

  // The same, once the node has caught up and has asked whether a trial was promoted. It waits for
  // nothing in a running cluster that is no trial.
  virtual ClusterId trial() = 0;

  virtual uint32_t protocol() = 0;  // The cluster's level, as far as this node knows.

  // Ends a trial, and returns whether there was one.
  virtual bool promote() = 0;

  virtual ClusterStatus status() = 0;  // Answers without a leader too.
  virtual NodeMetrics metrics() = 0;   // This node's.
  virtual HistoryStatus history() = 0;
  virtual bool is_ready() = 0;  // Caught up, and able to take batches.

  // Refits the latest version's cells in the background. May take as long as many refreshes.
  virtual Verification verify(uint64_t seed) = 0;
  virtual VerificationProgress verification_progress() = 0;

  // Makes a cluster of the empty founders. Throws kConflict if there is one already.
  virtual void found() = 0;

  // Lets a cluster with no quorum go on, if a majority is present. With `only_copies`, every voter
  // must be, on a copied folder. Returns the nodes that were not sound, or nothing if there was a
  // quorum.
  virtual std::optional<consensus::Shortfall> resume(bool only_copies) = 0;

  // Returns the id that the node at this peer address must start with. It begins to vote once the
  // log is safe under the larger membership. With `replaces`, it takes over that node's id.
  virtual NodeId add_node(const std::string& address, std::optional<NodeId> replaces) = 0;

  // Starts the removal. The node leaves status() once it is safe to stop.
  virtual void remove_node(NodeId id) = 0;

  // Lets retention expire the bins before that time without waiting at a gap. Throws kConflict if
  // the cluster has no retention.
  virtual void expire(uint64_t before) = 0;
};

}  // namespace tidecp::serve
