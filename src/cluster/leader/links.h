#pragma once

#include <span>

#include "cluster/leader/report.h"

namespace tidecp::leader {

struct Linked {
  NodeId node;
  bool votes;
  int64_t worth;  // What it costs to leave it out.
};

using BadLink = std::pair<NodeId, NodeId>;

// The cheapest nodes to leave out, so that the rest all reach each other and include
// `voters_needed` voters. Nothing if a bounded search finds none. If those of the highest worth
// reach each other and are enough, they stay. The nodes ascend.
std::optional<std::vector<NodeId>> cover_bad_links(std::span<const Linked> nodes,
                                                   std::span<const BadLink> links,
                                                   size_t voters_needed);

// The same for the links that the nodes report as cut. Each has a report.
std::optional<std::vector<NodeId>> cover_bad_links(std::span<const Linked> nodes,
                                                   const Reports& reports, size_t voters_needed);

}  // namespace tidecp::leader
