#pragma once

// Judges the destinations that workers suspect. Their estimates settle most, which are crowded. The
// fibres to the others are read, counted, and read again for the callers that meet the rule.

#include "findings/rules/moving.h"
#include "findings/survey/caller_counter.h"

namespace tidecp::findings {

// One worker's part in that. It remembers what it has read of each destination.
class BeaconSurvey {
 public:
  struct Suspects {
    std::vector<Key> own;               // This worker's.
    std::set<Key> listed;               // The root's.
    ByHost<Addresses> moving;           // This worker's candidates, by source.
    bool are_estimates_current = true;  // Otherwise crowded destinations are left unjudged.
  };

  // Only the root's means anything.
  struct Result {
    std::vector<Beacon> beacons;
    std::vector<Key> read;  // The destinations that no estimate settled, ascending.
    std::vector<Subject> crowded_out;
  };

  // Call it for those that have changed.
  void forget(std::span<const Key> destinations);

  // Collective.
  Result judge(Team& team, const FibreReader& reader, CallerCounter& callers, Suspects suspects);

 private:
  struct Run;

  struct Known {
    TargetCounts counts;
    Flocks flocks;
    bool has_all_steady = false;     // Otherwise `flocks` are only those
    std::optional<Verdict> verdict;  // that meet this.
  };

  ByHost<TargetCounts> count(const FibreReader& reader, CallerCounter& callers,
                             std::span<const Key> destinations);
  ByHost<Flocks> gather(const FibreReader& reader, const CallerCounter& callers,
                        const std::map<Key, Verdict>& verdicts);
  bool judge_turn(Run& run);

  std::map<Key, Known> known_;
  size_t kept_ = 0;  // The callers that those have got.
};

// Collective. The root's beacons are only some, and their callers' other fibres may show them to be
// monitors or resolvers. This drops the beacons that have such a caller, and returns their
// destinations.
std::set<Key> put_off_doubtful(Team& team, const FibreReader& reader, std::vector<Beacon>& beacons);

}  // namespace tidecp::findings
