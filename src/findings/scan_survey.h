#pragma once

// Counts the scans of sources. One that lies in a single tile is judged there. For the others, the
// workers name what might be scanned, all count that, and then all list what the root found to be.

#include "findings/report.h"
#include "findings/screen.h"
#include "findings/source_counter.h"

namespace tidecp::findings {

// One worker's part in that. It borrows its arguments.
class ScanSurvey {
 public:
  struct Result {
    Scans scans;
    std::vector<Key> abandoned;  // Ascending.
  };

  ScanSurvey(const tensor::CellStore& store, std::span<const tensor::Labels> labels,
             const BusyHosts& busy, const Terms& terms);

  // Takes a source that has fibres in a tile. Threads may add at once, each for a tile of its own.
  void add(size_t tile, tensor::Index source, Screen::Result screened, bool abandoned = false);

  // Collective. Only the root's result means anything.
  Result finish(Team& team);

 private:
  std::map<Key, Part> split_parts() const;
  Result count_together(Team& team, const std::map<Key, Part>& parts) const;

  const tensor::CellStore& store_;
  std::span<const tensor::Labels> labels_;
  SourceCounter counter_;
  std::vector<Scans> scans_;              // By tile, of the sources that lie in one.
  std::vector<std::vector<Part>> parts_;  // By tile, of the other sources.
};

}  // namespace tidecp::findings
