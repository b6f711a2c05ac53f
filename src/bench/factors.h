#pragma once

#include <optional>

#include "bench/version.h"
#include "client/connection.h"
#include "generator/stream.h"
#include "tensor/values.h"

namespace tidecp::bench {

// One mode of a version, as a node exported it.
struct Factor {
  std::vector<Key> labels;
  std::vector<float> rows;  // Row by row.
};

// These throw as Connection and Response do, and kCorrupt if the export does not decode.
Factor download_factor(client::Connection& node, const VersionDocument& version, int mode);
uint64_t download_checksum(client::Connection& node, std::string_view target);

struct RecomputedFit {
  double fit = 0;
  uint64_t one_cell_in = 1;  // Above 1, the sums over cells are estimates from a sample.
};

// The fit of these factors to the stream's first `batches` batches, which it makes again, on all
// threads. It shares no arithmetic with the engine. Throws kNotFound if a label has no row.
RecomputedFit recompute_fit(const generator::Stream& stream, uint64_t batches,
                            tensor::Values values, const std::vector<double>& weights,
                            const std::vector<Factor>& factors);

}  // namespace tidecp::bench
