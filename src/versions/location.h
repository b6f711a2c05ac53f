#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/error.h"
#include "base/types.h"
#include "partition/placement.h"

namespace tidecp::versions {

// Names one worker's rows in one version, wherever they are held.
struct Holding {
  Version version = 0;
  uint64_t attempt = 0;
  NodeId owner = 0;

  friend auto operator<=>(const Holding&, const Holding&) = default;
};

// Where a version's rows are: each with the owner of its position, and with that owner's backup.
struct Location {
  Version version = 0;
  uint64_t attempt = 0;
  std::shared_ptr<const partition::Placement> placement;
  std::shared_ptr<const std::vector<NodeId>> workers;  // Ascending. Each staged its rows.
  // For each worker, its backup. If there are none, that is the next worker in the ring.
  std::shared_ptr<const std::vector<NodeId>> backups;

  // Optional: whether the cluster has found a node to be down, so that a read need not wait long.
  std::function<bool(NodeId)> is_away;
  std::function<bool()> is_unwanted;  // If set, a read gives up soon after this holds.

  // For a request that names a share and its version's workers and backups. Throws kCorrupt if they
  // are malformed. It has no placement.
  static Location named(const auto& request) {
    const std::vector<NodeId>& workers = request.workers;
    const std::vector<NodeId>& backups = request.backups.value;
    const auto works = [&](NodeId node) { return std::ranges::binary_search(workers, node); };
    if (workers.empty() || !std::ranges::is_sorted(workers) || workers.size() > kMaxNodes ||
        workers.back() >= kMaxNodes || !std::ranges::all_of(backups, works)) {
      throw Error(Code::kCorrupt, "the list of workers is malformed");
    }
    return {request.share.version, request.share.attempt, nullptr,
            std::make_shared<std::vector<NodeId>>(workers),
            std::make_shared<std::vector<NodeId>>(backups)};
  }

  std::vector<NodeId> listed_backups() const { return backups ? *backups : std::vector<NodeId>(); }

  Holding share_of(NodeId owner) const { return {version, attempt, owner}; }

  // The worker that reads for all nodes what needs every share. It is always the same one, so that
  // connections stay few. In the smallest clusters each node saves that hop.
  std::optional<NodeId> merger() const {
    constexpr size_t kDirectWorkers = 3;
    if (workers->size() <= kDirectWorkers) return std::nullopt;
    return (*workers)[workers->size() / 2];
  }

  // A worker that is alone has none.
  std::optional<NodeId> backup_of(NodeId owner) const {
    const size_t next = std::ranges::upper_bound(*workers, owner) - workers->begin();
    const bool is_listed = backups && next > 0 && next <= backups->size();
    const NodeId backup = is_listed ? (*backups)[next - 1] : (*workers)[next % workers->size()];
    return backup == owner ? std::nullopt : std::optional(backup);
  }
};

}  // namespace tidecp::versions
