#pragma once

// A survey counts scans and beacons in the cells of one version, where they are stored. No count is
// kept from one survey to the next, so moves, recoveries, late rows and expiry cannot spoil any.

#include "base/team.h"
#include "findings/book.h"
#include "findings/tripwire.h"
#include "tensor/cell_store.h"

namespace tidecp::findings {

enum class Depth : uint8_t {
  kQuick,    // The scans of the sources whose new cells look like one.
  kBeacons,  // Also the listed scans, and beacons to any destination not known to be popular.
  kFull,     // Every cell.
};

// Only the root's means anything.
struct Surveyed {
  std::vector<Finding> findings;
  Scope scope;
};

// One worker's part in the surveys. All that it remembers is where not to look.
class Surveyor {
 public:
  explicit Surveyor(uint64_t bin_seconds) : bin_seconds_(bin_seconds) {}

  // Collective. `changes` are those since the last survey. Only the root's `book` is read.
  Surveyed survey(Team& team, Depth depth, const tensor::CellStore& store,
                  const tensor::Cells& changes, const Book& book);

 private:
  uint64_t bin_seconds_;
  Tripwire tripwire_;
  std::vector<Key> waiting_;     // Suspects for which the last survey had no room.
  tensor::Labels destinations_;  // Those that `popular_` is of.
  tensor::LabelSet popular_;
};

}  // namespace tidecp::findings
