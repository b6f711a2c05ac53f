#pragma once

// A *routine* is a scan that comes again, such as a nightly audit. A history shows that by itself.
// These tell it from the window's cells, and from the findings of hours that are no longer stored.

#include "findings/finding.h"
#include "findings/rules/counts.h"

namespace tidecp::findings {

// The first bin of a pass over most of a fan's labels, if such passes have come for about a day or
// more, and none over 8 days after the one before.
std::optional<uint64_t> repeated_pass(const Fan& fan);

// Whether enough of a fan's labels for a new scan were tried on one day only, in any pass.
bool has_strays(const Fan& fan);

// The last bin of the scan `before`, if `now` is its return after a silence, by when its beginning
// had left a window of so many seconds.
std::optional<uint64_t> earlier_pass(const Finding& before, const Finding& now,
                                     uint64_t retained_seconds);

// Whether a scan has mostly the same targets, with no new victim, swept port or block, keeps to
// about the same networks, and has not been away for too long. `before` may have lost most of its
// labels to expiry.
bool keeps_to_targets(const Finding& before, const Finding& now);

// Notes in `added_by_bin` the targets of a scan that none of these had, even in expired bins. Once
// they add up to enough for a new scan, it returns true and begins to count anew. A distributed
// scan has no such memory, so any one is enough.
bool add_targets(std::span<const Finding* const> earlier, Finding& now);

// What is left of `before.added_by_bin` in the window of its next revision.
std::map<uint64_t, uint64_t> still_added(const Finding& before, const Finding& now,
                                         uint64_t retained_seconds);

// Whether the window still has the targets that ended a scan's routine. Until they expire, only a
// pass that repeats them makes it routine again.
bool is_still_widened(const Finding& before, const Finding& now, uint64_t retained_seconds);

// Gives a scan the weight of what was seen before, in that bin.
void mark_as_routine(Finding& scan, uint64_t bin);

}  // namespace tidecp::findings
