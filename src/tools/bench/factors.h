#pragma once

#include <span>

#include "flows/schema.h"
#include "tensor/columns/values.h"
#include "tools/bench/version.h"
#include "tools/client/connection.h"
#include "tools/generator/stream.h"

namespace tidecp::bench {

// One mode of a version, as a node exported it.
struct Factor {
  std::vector<Key> labels;
  std::vector<float> rows;  // Row by row.
};

// Downloads the labels from one node, and the values from two others at the same time. The three
// may be the same. Throws as Connection and Response do, and kCorrupt if an export does not decode
// or the two differ.
Factor download_factor(std::span<client::Connection, 3> nodes, const VersionDocument& version,
                       const flows::Schema& schema, int mode);

struct RecomputedFit {
  double fit = 0;
  double standard_error = 0;
  uint64_t one_cell_in = 1;  // Above 1, the sums over cells are estimates from a sample.
};

// The fit of these factors to `bins` of the stream's first `batches` batches, on all threads. It
// makes about `most_entries` of their entries again, at most, and shares no arithmetic with the
// engine. Throws kNotFound if a label of those has no row.
RecomputedFit recompute_fit(const generator::Stream& stream, uint64_t batches, generator::Bins bins,
                            tensor::Values values, const std::vector<double>& weights,
                            const std::vector<Factor>& factors, uint64_t most_entries = 30'000'000);

}  // namespace tidecp::bench
