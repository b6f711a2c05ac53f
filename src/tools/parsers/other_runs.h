#pragma once

#include "tools/parsers/departed.h"
#include "tools/parsers/handover.h"

namespace tidecp::parsers {

// Finds the copies of flows that a separate run has sent from another router's log. A run hands
// over only its first starts. Those show which observers of the next run see the same flows, and
// the later rows of just those observers may be copies. See
// journal/bugs/copies_in_separate_runs_count_twice.md.
class OtherRuns {
 public:
  explicit OtherRuns(size_t most_listed) : most_listed_(most_listed) {}

  // For each flow of this run that is stored, and names its observer.
  void note_own(const Start& start, int64_t end);
  const Handover::Starts& own() const { return own_; }

  void take_over(const Handover::Starts& starts);
  Copy copy_of(const Start& start, const Sighting& record);

 private:
  size_t most_listed_;
  Handover::Starts own_;
  Departed others_{SIZE_MAX};
  std::vector<Handover::Starts::Period> unlisted_;
  absl::flat_hash_set<uint16_t> copiers_;  // The observers that have had a copy.
};

}  // namespace tidecp::parsers
