#pragma once

#include "findings/revise/compare.h"
#include "findings/survey/beacon_survey.h"
#include "findings/survey/census.h"
#include "findings/survey/delta_team.h"
#include "findings/survey/held.h"

namespace tidecp::findings {

// One worker's part in the deep surveys, which may take long. Both kinds are collective, and read
// only the root's `book`. Once one has failed, no member may use its surveyor again.
class DeepSurveyor {
 public:
  // Finds everything, with exact counts. Given the `changes` since the last full survey, its work
  // and its traffic follow those. If any member's `stop` is set in time, it gives up, and its scope
  // is empty.
  Surveyed survey_all(Team& team, const tensor::CellStore& store, const Book& book,
                      const Terms& terms = {}, const tensor::Cells* changes = nullptr,
                      const std::atomic<bool>* stop = nullptr);

  // Finds the beacons of some destinations, unless those are crowded. It judges them again in each
  // such survey, until they have a beacon or a few bins have passed.
  Surveyed survey_beacons(Team& team, const tensor::CellStore& store, const Book& book,
                          std::vector<Key> destinations, const Terms& terms = {});

  // Saves the next full survey a pass over all cells. One that always gets them need not keep any.
  void adopt(BusyHosts busy) { census_.adopt(std::move(busy)); }
  void drop_busy() { census_.drop_busy(); }

 private:
  Census census_;
  BeaconSurvey beacons_;
  Recounts recounts_;
  std::array<DeltaTeam::Memory, 3> messages_;  // Of each stage of a full survey.
  std::map<Key, uint64_t> undecided_;  // The root's, each with the bin in which it was named.
};

}  // namespace tidecp::findings
