#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <tuple>

#include "model/rows.h"
#include "net/rpc.h"

namespace tidecp::versions {

struct StagePart;

// Keeps in memory, for each recent version, this node's rows and the copy of its neighbour's, and
// serves both to Readers. One per node, for the node's life. Use it under the node's lock.
class Holder {
 public:
  explicit Holder(net::Rpc& rpc);
  Holder(const Holder&) = delete;

  // Keeps `rows`, and returns once `backup` has them too. Only what changed since an earlier stage
  // to the same backup is sent. Throws kUnavailable if the backup goes silent, or soon after
  // `abandoned()` turns true. Staging a version again replaces it.
  void stage(Version version, uint64_t attempt, model::Rows rows, std::optional<NodeId> backup,
             absl::FunctionRef<bool()> abandoned);

  // Drops every other version, except that one being exported stays while its pages are read.
  // Keep versions that are staged and may yet be published. Never waits.
  void keep_only(absl::FunctionRef<bool(Version version, uint64_t attempt)> wanted);

  // The rows of `owner` that this node holds, if it does.
  std::optional<model::Rows> find(Version version, uint64_t attempt, NodeId owner) const;

  // Versions held, counting own rows and copies apart.
  size_t size() const { return held_.size(); }

 private:
  using Name = std::tuple<Version, uint64_t, NodeId>;  // With its attempt and owner.

  struct Held {
    model::Rows rows;
    uint64_t stage = 0;            // Numbered by the owner, upward.
    std::optional<NodeId> backup;  // Set once that node has confirmed its copy.
    Time exported_until;
  };

  net::Rpc& rpc_;
  std::map<Name, Held> held_;
};

}  // namespace tidecp::versions
