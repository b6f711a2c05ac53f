#pragma once

#include "net/rpc.h"
#include "versions/flights.h"
#include "versions/location.h"

namespace tidecp::node {

// Which components of a version are cancelled. That takes a row for each component and mode, so the
// version's merger finds it once for all nodes. Use it under the node's lock. It lives as long as
// the node.
class CancelledColumns {
 public:
  using Columns = std::vector<bool>;

  // `for_peer` answers another node, and may wait.
  CancelledColumns(net::Rpc& rpc, std::function<Columns(Version)> for_peer);

  // Calls `find` if this node is the merger, or that gives no answer.
  std::shared_ptr<const Columns> get(const versions::Location& location,
                                     absl::FunctionRef<Columns()> find);

 private:
  net::Rpc& rpc_;
  versions::Flights<Version, Columns> flights_;
};

}  // namespace tidecp::node
