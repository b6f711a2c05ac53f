#pragma once

#include "engine/worker.h"
#include "serve/view.h"

namespace tidecp::node {

// Reads stored cells from the nodes that own their tiles, and answers for this node's. Use it under
// the node's lock. It lives as long as the node, and borrows all that it is given.
class CellReads {
 public:
  CellReads(const engine::Site& site, const engine::Worker& worker);

  // See serve::View::cells().
  std::vector<serve::Cell> find(const std::vector<std::vector<Key>>& among, size_t limit,
                                const std::optional<std::vector<Key>>& after) const;

 private:
  struct Ask;
  using Counts = std::map<std::vector<Key>, double>;

  std::vector<tensor::CellStore::Found> answer(const Ask& ask) const;
  std::optional<Counts> ask_owners(Ask ask, Time deadline) const;

  const engine::Site& site_;
  const engine::Worker& worker_;
};

}  // namespace tidecp::node
