#pragma once

#include "node/cell_source.h"
#include "serve/view.h"

namespace tidecp::node {

// Reads stored cells from the nodes that own their tiles, all at one version. Use it under the
// node's lock. It lives as long as the node, and borrows all that it is given.
class CellReads {
 public:
  struct Found {
    Version version = 0;  // The counts are its own. It was the latest at some time during the read.
    std::vector<serve::Cell> cells;
  };

  CellReads(const engine::Site& site, const engine::Worker& worker)
      : site_(site), source_(site, worker) {}

  // See serve::View::cells(). This node knows the version by the time that it returns.
  Found find(const std::vector<std::vector<Key>>& among, size_t limit,
             const std::optional<std::vector<Key>>& after) const;

  CellSource& source() { return source_; }

 private:
  template <class Request>
  using Replies = std::optional<std::vector<typename Request::Reply>>;

  template <class Request>
  Replies<Request> ask_owners(std::span<const Key> sources, Request request, Time deadline) const;
  void hold(AskCells& ask, Time deadline) const;
  std::optional<Version> read(const AskCells& ask, Time deadline,
                              std::vector<AskCells::Reply>& replies) const;
  std::optional<Version> common_version(std::span<const AskCells::Reply> replies,
                                        Version least) const;

  const engine::Site& site_;
  CellSource source_;
};

}  // namespace tidecp::node
