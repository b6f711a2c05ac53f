#pragma once

#include <boost/json/value.hpp>
#include <string_view>
#include <vector>

#include "base/types.h"

namespace tidecp::bench {

// What the benchmark needs of a version's document.
struct VersionDocument {
  Version version = 0;
  uint64_t nonzeros = 0;
  uint64_t cell_digest = 0;
  uint64_t window_start = 0;  // In epoch seconds. It is zero without retention.
  double fit = 0;
  std::vector<uint64_t> component_ids;
  std::vector<double> weights;
  std::vector<std::pair<uint64_t, uint64_t>> covered;  // One producer's ranges of seq, ascending.

  // Throws kCorrupt if a field is missing.
  static VersionDocument parse(const boost::json::value& document, std::string_view producer);

  bool covers(uint64_t first_seq, uint64_t last_seq) const;
  bool covers(uint64_t seq) const { return covers(seq, seq); }
  bool operator==(const VersionDocument&) const = default;
};

}  // namespace tidecp::bench
