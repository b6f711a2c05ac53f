#pragma once

#include "findings/quick/tripwire.h"
#include "findings/revise/compare.h"
#include "findings/survey/scan_survey.h"

namespace tidecp::findings {

// One worker's part in the quick surveys, which count the scans of the sources whose new cells look
// like one. All that it remembers is where to look.
class QuickSurveyor {
 public:
  // Collective. `changes` are those since the last call. Only the root's `book` and `deep` are
  // read. A deep survey's cells are older, so its result is brought up to date with what quick ones
  // have counted since, and becomes a part of this one.
  Surveyed survey(Team& team, const tensor::CellStore& store, const tensor::Cells& changes,
                  const Book& book, std::optional<Surveyed> deep = {}, const Terms& terms = {});

  // Lets the next surveys count the sources that these cells of the store make suspect.
  void watch(const tensor::Cells& cells, const tensor::CellStore& store, const Terms& terms) {
    enqueue(tripwire_.watch(cells, store, terms));
  }

  // The same for those that the last survey counted.
  void repeat_last() { enqueue(last_counted_); }

  // Call it between surveys, as a deep one takes its cells. It returns the destinations that may
  // have got a beacon since the last call.
  std::vector<Key> note_deep_start() {
    since_deep_ = {.scope = {.sources = std::vector<Key>()}};
    return tripwire_.take_destinations();
  }

  const BusyHosts& busy() const { return tripwire_.busy(); }

  // Whether the last survey had no room for some suspects, on any worker.
  bool has_suspects_left() const { return has_suspects_left_; }

 private:
  void enqueue(std::span<const Key> suspects);
  std::set<Key> take_listed(const Book& book);
  ScanSurvey::Result count(Team& team, const tensor::CellStore& store, std::span<const Key> sources,
                           const Terms& terms);

  Tripwire tripwire_;
  std::vector<Key> waiting_;
  std::vector<Key> last_counted_;
  std::optional<Surveyed> since_deep_;
  Key last_recounted_;
  bool has_suspects_left_ = false;
};

}  // namespace tidecp::findings
