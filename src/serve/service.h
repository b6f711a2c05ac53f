#pragma once

// What the HTTP layer needs of a node. Every call is thread-safe, may block, and throws Error.

#include <absl/functional/function_ref.h>
#include <fmt/format.h>

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/key.h"
#include "base/types.h"
#include "cluster/ledger/batch_book.h"
#include "cluster/ledger/records.h"
#include "cluster/ledger/version.h"
#include "consensus/quorum.h"
#include "tensor/entries.h"

namespace tidecp::serve {

using ledger::Coverage;
using ledger::Retired;
using ledger::Settings;

struct Acknowledgement {
  uint64_t entries = 0;
  Version version = 0;          // The first version that covers the batch.
  uint64_t outside_window = 0;  // Entries that retention leaves out of the tensor.
  uint64_t ahead_of_clock = 0;  // Those of them that lie in the future. The rest are too old.
};

struct Component {
  uint64_t id = 0;
  double weight = 0;
  Version born = 0;
};

// The same on every node.
struct VersionInfo {
  Version version = 0;
  std::vector<Component> components;
  std::vector<Retired> retired;  // The most recent few hundred, oldest first.
  uint64_t batches = 0;          // How many it covers.
  uint64_t nonzeros = 0;
  uint64_t cell_digest = 0;  // Of the stored cells, as tensor::Entries::digest() defines it.
  double fit = 0;
  bool fit_is_exact = false;
  std::optional<Key> window_start;  // With retention, the oldest time label that is kept.
  bool is_of_level4 = false;        // Its replies must be the bytes that release 0.4.0 gives.
};

struct Staleness {
  static constexpr double kUnknown = std::numeric_limits<double>::infinity();

  double seconds = 0;
  std::optional<uint64_t> batches_behind = 0;  // Only a node that is current can count them.
  double age_seconds = 0;                      // Since this node learnt of the version.
  bool confirmed = true;    // False if the node could not confirm that it is current.
  bool refreshing = false;  // The gate is closed, so the next version waits for a refresh.
  bool recovering = false;  // Lost tiles are being rebuilt.
  std::string refusing;     // Why ingest is being refused, or empty.
};

struct Loading {
  Key key;
  float value = 0;
};

// Per mode, a component's strongest labels by magnitude, strongest first.
using Profile = std::vector<std::vector<Loading>>;

struct Cell {
  std::vector<Key> keys;
  double count = 0;
};

// One mode's rows, in key order. Between calls it holds none of them, except before the first.
class FactorPages {
 public:
  using Visit = absl::FunctionRef<void(Key, std::span<const float>)>;

  virtual ~FactorPages() = default;

  virtual size_t rows() const = 0;  // In all.

  // Fetches the next page, and visits its rows. Returns whether more follow.
  virtual bool visit_next(Visit visit) = 0;
};

// One published version. Columns have unit norm, and are in the order of info().components.
class View {
 public:
  virtual ~View() = default;

  virtual const VersionInfo& info() const = 0;
  virtual Staleness staleness() const = 0;  // As of this call.

  // If an earlier version is `known`, the producers that are the same in both may be left out.
  virtual Coverage coverage(Version known) const = 0;

  // Whether a resume may have jumped over that number, which a history that is lost may have used.
  virtual bool may_be_skipped(Version version) const = 0;

  // Nothing for a label that the version has not seen.
  virtual std::optional<std::vector<float>> row(int mode, Key key) const = 0;

  // The result borrows this view.
  virtual std::unique_ptr<FactorPages> open_factor(int mode) const = 0;

  // Calls `begin` with the number of rows, and then `visit` for each row in key order.
  void factor(int mode, absl::FunctionRef<void(size_t rows)> begin,
              FactorPages::Visit visit) const {
    const std::unique_ptr<FactorPages> pages = open_factor(mode);
    begin(pages->rows());
    while (pages->visit_next(visit)) {
    }
  }

  virtual Profile top(size_t column, size_t k) const = 0;  // k is at most 1,000.
  virtual std::vector<Profile> top_of_all(size_t k) const = 0;

  // The largest stored cells whose label in each mode is in among[mode]. An empty list allows any
  // label, except in mode 0. Cells are read as they are now, which may be after this version.
  // Given `after`, they are instead the first whose keys come after those, in that order.
  virtual std::vector<Cell> cells(const std::vector<std::vector<Key>>& among, size_t limit,
                                  const std::optional<std::vector<Key>>& after) const = 0;

  // The findings of this version among others.
  virtual const findings::Book& findings() const = 0;
};

struct Query {
  std::optional<Version> version;  // Latest if unset.
  bool allow_stale = false;
  Version min_version = 0;
  Duration try_to_confirm{};  // With allow_stale, for this long.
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
  uint64_t needed_memory_bytes = 0;  // For a refresh, once it has taken over from a failed peer.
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
};

struct NodeStatus {
  NodeId id = 0;
  std::string url;
  std::string address;  // For peers.
  bool up = false;
  std::string state;  // "up", "down", "joining", "repairing", "slow", "stopping" or "leaving".
  NodeMetrics metrics;
};

struct ClusterStatus {
  Settings settings;
  std::optional<NodeId> leader;
  Version version = 0;
  std::string refusing;  // Why ingest is being refused, or empty.
  std::vector<NodeStatus> nodes;
  uint32_t protocol = 0;  // The newest that every member speaks.
  Lineage lineage;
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

class Service {
 public:
  // Is told how many bytes a batch still takes, once its entries are encoded and freed.
  using Packed = absl::FunctionRef<void(size_t bytes)>;

  virtual ~Service() = default;

  // Throws kUnavailable until the node knows them.
  virtual Settings settings() = 0;

  // Throws kTooLarge, kBusy or kUnavailable unless the node has the memory to go on reading a batch
  // that takes `held` bytes now, and will take up to `total`.
  virtual void check_memory(const std::string& producer, uint64_t seq, size_t held,
                            size_t total) = 0;

  // The times are as they were sent, not yet binned.
  // Returns once the batch is admitted. Throws kConflict, kGone, kInvalid, kBusy or kUnavailable.
  virtual Acknowledgement put(const std::string& producer, uint64_t seq, tensor::Entries entries,
                              Packed packed) = 0;

  // What a producer's admitted batches held, ascending, including those that no version covers yet.
  virtual std::vector<ledger::Account> receipts(const std::string& producer) = 0;

  // The names that begin with `prefix` and have an admitted batch, ascending.
  virtual std::vector<std::string> producers(const std::string& prefix) = 0;

  // Throws kNotFound, kGone or kUnavailable. A view stays usable for at least 10 s.
  virtual std::shared_ptr<const View> view(const Query& query) = 0;

  // The latest version. It replaces any pin of that name. Throws kBusy if there are too many.
  virtual std::shared_ptr<const View> pin(Duration duration, const std::string& name) = 0;
  virtual void unpin(const std::string& name) = 0;

  // Makes the change, if there is any and the list has room, and returns the list.
  virtual std::set<std::string> known_good(const ledger::Trust& change) = 0;

  // The ids that the node's cluster has had. Throws kUnavailable until it knows them.
  virtual Lineage lineage() = 0;

  virtual ClusterStatus cluster() = 0;  // Answers without a leader too.
  virtual NodeMetrics metrics() = 0;    // This node's.
  virtual bool is_ready() = 0;          // Caught up, and able to take batches.

  // Refits the latest version's cells in the background. May take as long as many refreshes.
  virtual Verification verify(uint64_t seed) = 0;

  // Makes a cluster of the empty founders. Throws kConflict if there is one already.
  virtual void found() = 0;

  // Lets a cluster with no quorum go on, if a majority is present. With `only_copies`, every voter
  // must be, on a copied folder. Returns the nodes that were not sound, or nothing if there was a
  // quorum.
  virtual std::optional<consensus::Shortfall> resume(bool only_copies) = 0;

  // Returns the id that the node at this peer address must start with. It begins to vote once the
  // log is safe under the larger membership. With `replaces`, it takes over that node's id.
  virtual NodeId add_node(const std::string& address, std::optional<NodeId> replaces) = 0;

  // Starts the removal. The node leaves cluster() once it is safe to stop.
  virtual void remove_node(NodeId id) = 0;
};

}  // namespace tidecp::serve
