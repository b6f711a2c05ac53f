#pragma once

#include "findings/scan_survey.h"
#include "findings/tripwire.h"

namespace tidecp::findings {

// One worker's part in the quick surveys, which count the scans of the sources whose new cells look
// like one. All that it remembers is where to look.
class QuickSurveyor {
 public:
  // Collective. `changes` are those since the last call. Only the root's `book` and `deep` are
  // read. A deep survey's cells are older, so its result is brought up to date, by counting the
  // listed scans again, and becomes a part of this one.
  Surveyed survey(Team& team, const tensor::CellStore& store, const tensor::Cells& changes,
                  const Book& book, std::optional<Surveyed> deep = {}, const Terms& terms = {});

  // Whether the last survey had no room for some suspects, on any worker.
  bool has_suspects_left() const { return has_suspects_left_; }

 private:
  void enqueue(std::span<const Key> suspects);
  ScanSurvey::Result count(Team& team, const tensor::CellStore& store, std::span<const Key> sources,
                           const Terms& terms);

  Tripwire tripwire_;
  std::vector<Key> waiting_;
  bool has_suspects_left_ = false;
};

}  // namespace tidecp::findings
