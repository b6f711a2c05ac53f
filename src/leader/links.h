#pragma once

#include <span>

#include "leader/report.h"

namespace tidecp::leader {

inline constexpr size_t kMostProbedNodes = 64;

struct Candidate {
  NodeId node;
  bool votes;
  int worth;  // What it costs to leave it out.
};

// The cheapest candidates to leave out, so that the rest all reach each other and include
// `voters_needed` voters. Nothing if a bounded search finds none. Each candidate has a report.
std::optional<std::vector<NodeId>> cover_bad_links(std::span<const Candidate> candidates,
                                                   const Reports& reports, size_t voters_needed);

}  // namespace tidecp::leader
