#pragma once

// The life of a finding. Each survey moves it by one step at most.
//
//     none or ended  -> matching    A rule is met. It keeps its old id if it goes on:
//     next_revision(). matching       -> held        Only a scan. No rule is met, but its cells are
//     left: held.h. held           -> ordinary    It looks like a client, a monitor or a job:
//     likeness.h. held, ordinary -> matching    A rule counts all of it again. any            ->
//     ended       No survey reports it: cause_of_end(). Or it has no room.
//
// phase_of() tells the three listed phases apart. Whether a scan is routine changes only its score.

#include "findings/revise/compare.h"

namespace tidecp::findings {

// A finding that would be on the next list, if there is room.
struct Candidate {
  Packed finding;
  const Revision* before = nullptr;  // Of the same activity.
  Blob growth;

  bool is_listed() const { return before != nullptr && before->is_current(); }
};

// What the book has of one subject.
struct Known {
  const Revision* last = nullptr;   // The current finding, or else the same as `ended`.
  const Revision* ended = nullptr;  // The newest that has ended.
};

// Makes a candidate the next revision of what the book has, if it is more of the same activity, and
// says whether it is routine. `is_full` is of the survey that found it.
void next_revision(const Known& known, Candidate& candidate, bool is_full,
                   const Circumstances& now);

// Why a survey no longer reports a listed finding.
Cause cause_of_end(const Packed& packed, const Circumstances& now);

}  // namespace tidecp::findings
