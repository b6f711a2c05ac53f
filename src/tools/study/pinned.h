#pragma once

// The fit promise on a real cluster: versions are pinned while it is under load, and compared with
// refits afterwards, so that the refits take no processor time from it.

#include "tools/bench/version.h"
#include "tools/client/cluster.h"
#include "tools/study/trial.h"

namespace tidecp::study {

struct Load {
  double entries_a_second = 150'000;
  uint64_t least_cells = 0;  // Smaller versions are not pinned.
  size_t versions = 0;       // How many to pin at most, evenly over the rest of the stream.
};

struct Pinned {
  bench::VersionDocument document;
  cp::Model model;  // Only the rows and their scales are set.
};

// Sends the input to an empty cluster, and returns the versions that it pinned, oldest first.
std::vector<Pinned> pin_under_load(client::Cluster& cluster, const Input& input, const Load& load);

// Rebuilds each version's cells from the input, and refits them in this process. Only every
// `random_every`th version gets the random starts, which are most of the work.
void refit_pinned(const Input& input, const client::Settings& cluster,
                  std::span<const Pinned> versions, cp::VerifyEffort effort, size_t random_every,
                  absl::FunctionRef<void(const Pinned&, const cp::Verification&)> report);

}  // namespace tidecp::study
