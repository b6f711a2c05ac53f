#pragma once

// Finds the sources that behave like a given host, by a few queries of one version.
//
// A *target* of the host is a destination, or one port across a network that it calls widely. Its
// rarest targets are chosen, and all cells on them are read. Another source scores the share of
// those targets that it has too, weighted as in TF-IDF, and less if it is much busier than the
// host. See journal/similar-hosts.md.

#include "query/policy.h"
#include "query/query.h"
#include "query/result.h"

namespace tidecp::query {

struct Target {
  flows::KeyRange hosts;
  std::optional<Key> port;  // Only a network has one.
};

struct SimilarHost {
  Key host;
  double score = 0;            // Up to 1.
  std::vector<Target> shared;  // The few that count most.
};

// Asks for the first rows of a result.
struct Question {
  Query query;
  Order order = Order::kLabels;
  uint64_t most_rows = 0;
  uint64_t expected_rows = 0;  // Of the whole result. It only saves time.
};
using Ask = absl::FunctionRef<Result(const Question&)>;

// The best first, among the cells of flows that `scope` allows.
std::vector<SimilarHost> find_similar(Key host, size_t top, const Query& scope, Ask ask,
                                      const Policy& policy);

}  // namespace tidecp::query
