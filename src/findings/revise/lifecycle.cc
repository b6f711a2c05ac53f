#include "findings/revise/lifecycle.h"

#include "findings/reach.h"
#include "findings/revise/growth.h"
#include "findings/rules/beacons.h"
#include "findings/rules/blocks.h"
#include "findings/rules/precedent.h"
#include "findings/rules/routine.h"

namespace tidecp::findings {
namespace {

// Whether a whole window lies between two bins. A silence is one bin shorter than the distance
// between the starts of the bins around it.
bool are_a_window_apart(Key earlier, Key later, uint64_t retained_seconds) {
  return retained_seconds > 0 && later.low > earlier.low + retained_seconds;
}

// Cells expire only after later ones have come. So a finding may for a moment hold two activities
// with a whole window of silence between them, and this is the first bin of the last.
Key start_of(const Finding& finding, uint64_t retained_seconds) {
  for (size_t i = finding.hours.size(); i-- > 1;) {
    if (are_a_window_apart(finding.hours[i - 1], finding.hours[i], retained_seconds))
      return finding.hours[i];
  }
  return finding.first_seen;
}

// Whether a change is recorded at once. A scan that only goes on where it was waits until it has
// grown by a share, so that a long one does not fill the log.
bool is_urgent(const Finding& before, const Finding& now, const Growth& growth) {
  const auto size = [](const Finding& it) { return it.sources * it.destinations * it.ports; };
  const bool has_moved = now.kind == Kind::kHostScan
                             ? growth.port.count > 0 || growth.dst.count >= kPolicy.hosts_in_network
                             : growth.src.count > 0 || growth.dst.count > 0;
  return has_moved || size(now) >= kPolicy.least_growth * size(before) ||
         now.sources < before.sources || now.hours != before.hours;
}

Expired expired_of(const Finding& before, const Finding& now, const KnownGood& known_good) {
  // What an entry has just taken out was never part of the scan.
  if (known_good.touches(before) && !known_good.touches(now)) return before.expired;
  const auto lost = [](const Networks& all, const Networks& left, bool is_exact) {
    const std::vector<KeyRange> ranges = left.left_of(all.ranges());
    KeySet set = KeySet::of(ranges, kPolicy.most_ranges);
    set.is_exact &= is_exact;
    return ranges.empty() ? KeySet() : set;
  };
  return {lost(all_destinations_of(before), destinations_of(now),
               before.expired.hosts.is_exact && before.detail.hosts.is_exact),
          lost(all_ports_of(before), ports_of(now),
               before.expired.ports.is_exact && before.detail.ports.is_exact),
          lost(all_sources_of(before), sources_of(now),
               before.expired.sources.is_exact && before.scanners.is_exact)};
}

// Makes a candidate the next revision of a finding, if it is more of the same activity.
void carry_on(const Revision& known, Candidate& candidate, bool is_full, const Circumstances& now) {
  // One that came and went between two versions was never listed, so its return must be news.
  if (known.until <= known.finding.born) return;
  Packed& packed = candidate.finding;
  if (packed.summary == known.finding.summary &&
      (known.finding.whole.empty() || packed.whole == known.finding.whole)) {
    candidate.before = &known;
    packed.id = known.finding.id;
    packed.born = known.finding.born;
    return;
  }
  const Finding before = known.finding.unpack();
  Finding next = packed.unpack();
  const Key start = start_of(next, now.retained_seconds);
  // With no window, activity that shares no bin with the old is new.
  if (start.low > before.hours.back().low + now.retained_seconds) return;
  candidate.before = &known;
  const Growth growth = Growth::between(before, next);
  if (!is_full && known.is_current() && !is_urgent(before, next, growth)) {
    packed = known.finding;
    return;
  }
  next.id = before.id;
  next.born = before.born;
  next.standing.is_provisional &= before.standing.is_provisional;
  if (before.first_seen < now.oldest_bin &&
      !known.finding.has_source_among(now.known_good.hosts())) {
    next.first_seen = std::min(next.first_seen, start_of(before, now.retained_seconds));
    if (next.kind != Kind::kBeacon) next.expired = expired_of(before, next, now.known_good);
    if (now.level >= kLevel9) keep_blocks(before, next);
  }
  next.memory.added_by_bin = still_added(before, next, now.retained_seconds);
  if (!is_full) next.components = before.components;
  // Only deep surveys read the history.
  if (!is_full && is_of_one_source(next.kind) && !now.recalls_routines && before.seen_before &&
      keeps_to_targets(before, next)) {
    next.seen_before = before.seen_before;
    set_weight(next, before.weight);
  }
  packed = Packed::of(next);
  if (!growth.empty()) candidate.growth = Blob(wire::encode(growth));
}

// A bin of a pass that the scan repeats, and that only the book remembers.
std::optional<uint64_t> recalled_pass(const Finding& before, const Finding* ended, bool goes_on,
                                      const Finding& scan, uint64_t retained_seconds) {
  if (const auto bin = earlier_pass(before, scan, retained_seconds)) return bin;
  if (goes_on && before.seen_before && keeps_to_targets(before, scan)) return before.seen_before;
  return ended != nullptr ? earlier_pass(*ended, scan, retained_seconds) : std::nullopt;
}

void recall_routine(const Known& known, Candidate& candidate, const Circumstances& now) {
  if (candidate.finding.kind == Kind::kBeacon ||
      candidate.finding.summary == known.last->finding.summary) {
    return;
  }
  Finding scan = candidate.finding.unpack();
  const Finding before = known.last->finding.unpack();
  const Finding ended = known.ended != nullptr ? known.ended->finding.unpack() : Finding();
  const bool goes_on = candidate.before != nullptr;
  const std::optional<uint64_t> bin =
      now.recalls_routines ? recalled_pass(before, known.ended != nullptr ? &ended : nullptr,
                                           goes_on, scan, now.retained_seconds)
                           : std::nullopt;
  const bool is_widened = goes_on && is_still_widened(before, scan, now.retained_seconds);
  const bool was_routine = goes_on && before.seen_before;
  if (!bin && !is_widened && !was_routine) return;
  // The window sees new targets only while it has a pass from before them.
  if (is_widened && scan.seen_before &&
      (scan.memory.has_strays ||
       *scan.seen_before + kPolicy.least_routine_seconds > *before.standing.widened_bin)) {
    scan.seen_before.reset();
    if (phase_of(scan) != Phase::kOrdinary) set_weight(scan, 1);
  }
  // Without the expired labels, the rest of an ordinary pass would look new.
  const bool has_widened = add_targets(std::array{&before, &ended}, scan);
  if (scan.seen_before) {
    // The window has shown it, and knows which targets were repeated.
  } else if (!has_widened && is_widened) {
    scan.standing.widened_bin = before.standing.widened_bin;
  } else if (!has_widened && bin) {
    mark_as_routine(scan, *bin);
  } else {
    scan.standing.widened_bin = scan.hours.back().low;
  }
  candidate.finding = Packed::of(scan);
}

}  // namespace

void next_revision(const Known& known, Candidate& candidate, bool is_full,
                   const Circumstances& now) {
  carry_on(*known.last, candidate, is_full, now);
  if (now.recalls_routines || now.retained_seconds > 0) recall_routine(known, candidate, now);
}

Cause cause_of_end(const Packed& packed, const Circumstances& now) {
  Finding finding = packed.unpack();
  // What is left of it in the window may be too little to meet a rule.
  const bool may_be_excused =
      now.known_good.touches(finding) || may_hide(packed, now.known_good.hosts());
  if ((may_be_excused ? finding.hours.back() : finding.hours.front()) < now.window_start)
    return Cause::kExpired;
  if (now.known_good.touches(finding)) return Cause::kKnownGood;
  const uint64_t hosts = finding.sources + finding.destinations;
  const bool is_whole =
      hide(finding, now.known_good.hosts()) && finding.sources + finding.destinations == hosts;
  if (!is_whole) return Cause::kKnownGood;
  if (finding.kind == Kind::kBeacon) return Cause::kUnmatched;
  // A scan is held for as long as it has its cells, and has had the room to know its sources.
  if (finding.first_seen < now.window_start) return Cause::kExpired;
  return finding.scanners.is_exact ? Cause::kUnmatched : Cause::kNoRoom;
}

}  // namespace tidecp::findings
