#include "findings/revise/compare.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "findings/book/room.h"
#include "findings/reach.h"
#include "findings/revise/growth.h"
#include "findings/rules/beacons.h"
#include "findings/rules/precedent.h"
#include "findings/rules/routine.h"

namespace tidecp::findings {
namespace {

// A finding that would be on the next list, if there is room.
struct Candidate {
  Packed finding;
  const Revision* before = nullptr;  // Of the same activity.
  Blob growth;

  bool is_listed() const { return before != nullptr && before->is_current(); }
};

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
    if (next.kind != Kind::kBeacon && now.keeps_extras)
      next.expired = expired_of(before, next, now.known_good);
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

// What the book has of one subject.
struct Known {
  const Revision* last = nullptr;   // The current finding, or else the same as `ended`.
  const Revision* ended = nullptr;  // The newest that has ended.
};

// A bin of a pass that the scan repeats, and that only the book remembers.
std::optional<uint64_t> recalled_pass(const Finding& before, const Finding* ended, bool goes_on,
                                      const Finding& scan, uint64_t retained_seconds) {
  if (const auto bin = earlier_pass(before, scan, retained_seconds)) return bin;
  if (goes_on && before.seen_before && keeps_to_targets(before, scan)) return before.seen_before;
  return ended != nullptr ? earlier_pass(*ended, scan, retained_seconds) : std::nullopt;
}

void recall_routine(const Known& known, Candidate& candidate, const Circumstances& now) {
  if (!is_of_one_source(candidate.finding.kind) ||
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
      *scan.seen_before + kPolicy.least_routine_seconds > *before.standing.widened_bin) {
    scan.seen_before.reset();
    if (scan.looks_like == Likeness::kNone) set_weight(scan, 1);
  }
  // Without the expired labels, the rest of an ordinary pass would look new.
  const bool has_widened = now.keeps_extras && add_targets(std::array{&before, &ended}, scan);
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

// Why a survey no longer finds it.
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

// The list may have grown during the survey.
std::vector<Candidate> without_known_good(std::vector<Packed> found, const Networks& known_good) {
  std::vector<Candidate> candidates;
  candidates.reserve(found.size());
  for (Packed& packed : found) {
    if (!may_hide(packed, known_good)) {
      candidates.push_back({std::move(packed)});
    } else if (Finding rest = packed.unpack();
               hide(rest, known_good) && !rest.src.empty() && rest.subject() == packed.subject()) {
      candidates.push_back({Packed::of(rest)});
    }
  }
  return candidates;
}

// Pairs the candidates with the book's findings, and adds those that the survey says nothing of.
void match(const Book& book, const Surveyed& surveyed, const Circumstances& now,
           std::vector<Candidate>& candidates, Update& update) {
  absl::flat_hash_map<Subject, size_t> places;
  places.reserve(candidates.size());
  for (const Candidate& it : candidates) places.emplace(it.finding.subject(), places.size());
  const absl::flat_hash_set<Subject> crowded_out(surveyed.crowded_out.begin(),
                                                 surveyed.crowded_out.end());
  std::vector<Known> known(candidates.size());
  for (const Revision& revision : book.history().all()) {
    const Subject subject = revision.finding.subject();
    if (const auto place = places.find(subject); place != places.end()) {
      auto& [last, ended] = known[place->second];
      if (!revision.is_current()) ended = &revision;
      if (last == nullptr || !last->is_current()) last = &revision;
    } else if (!revision.is_current()) {
      continue;
    } else if (!surveyed.scope.contains(subject) ||
               (!now.may_drop && crowded_out.contains(subject))) {
      candidates.push_back({revision.finding, &revision});
    } else {
      update.ended.push_back({revision.id(), crowded_out.contains(subject)
                                                 ? Cause::kNoRoom
                                                 : cause_of_end(revision.finding, now)});
    }
  }
  for (size_t i = 0; i < known.size(); ++i) {
    const Revision* last = known[i].last;
    if (last == nullptr) continue;
    carry_on(*last, candidates[i], surveyed.scope.is_full(), now);
    if (now.recalls_routines || (now.keeps_extras && now.retained_seconds > 0))
      recall_routine(known[i], candidates[i], now);
    if (candidates[i].before == nullptr && last->is_current())
      update.ended.push_back({last->id(), Cause::kExpired});
  }
}

// The worthiest first. Among equals a listed finding keeps its place.
std::vector<Candidate> ranked(std::vector<Candidate> candidates) {
  using Rank = std::tuple<float, uint64_t, Subject, size_t>;
  std::vector<Rank> ranks;
  ranks.reserve(candidates.size());
  for (const Candidate& it : candidates) {
    ranks.emplace_back(-it.finding.score, it.is_listed() ? it.finding.id : UINT64_MAX,
                       it.is_listed() ? Subject() : it.finding.subject(), ranks.size());
  }
  std::ranges::sort(ranks);
  std::vector<Candidate> sorted;
  sorted.reserve(ranks.size());
  for (const Rank& rank : ranks) sorted.push_back(std::move(candidates[std::get<3>(rank)]));
  return sorted;
}

std::vector<const Packed*> findings_of(std::span<const Candidate> candidates) {
  std::vector<const Packed*> findings(candidates.size());
  std::ranges::transform(candidates, findings.begin(), [](const auto& it) { return &it.finding; });
  return findings;
}

// Leaves the candidates that get a place.
void seat(std::vector<Candidate>& candidates, const Circumstances& now, Update& update) {
  const std::vector has_place = share_places(findings_of(candidates), now.most_current);
  std::vector<Candidate> seated;
  seated.reserve(std::min(candidates.size(), now.most_current));
  for (size_t i = 0; i < candidates.size(); ++i) {
    Candidate& it = candidates[i];
    if (has_place[i] || (it.is_listed() && !now.may_drop)) {
      seated.push_back(std::move(it));
      continue;
    }
    ++update.extent.unlisted[it.finding.kind];
    if (it.is_listed()) update.ended.push_back({it.finding.id, Cause::kNoRoom});
  }
  candidates = std::move(seated);
}

}  // namespace

bool Scope::contains(const Subject& subject) const {
  const bool is_moving = subject.kind == Kind::kBeacon && subject.port.high != 0;
  if (is_full() || subject.kind == Kind::kDistributedScan || is_moving) return is_full();
  return std::ranges::binary_search(subject.kind == Kind::kBeacon ? destinations : *sources,
                                    subject.host);
}

void Surveyed::update(const Surveyed& later) {
  if (later.scope.sources->empty()) return;
  std::erase_if(findings, [&](const Packed& it) { return later.scope.contains(it.subject()); });
  std::erase_if(crowded_out, [&](const Subject& it) { return later.scope.contains(it); });
  std::ranges::copy(later.findings, std::back_inserter(findings));
  std::ranges::copy(later.crowded_out, std::back_inserter(crowded_out));
  if (scope.is_full()) return;
  std::vector<Key> both;
  std::ranges::set_union(*scope.sources, *later.scope.sources, std::back_inserter(both));
  scope.sources = std::move(both);
}

Update compare(const Book& book, Surveyed surveyed, const Circumstances& now) {
  Update update;
  for (Packed& it : surveyed.findings) {
    if (now.keeps_likeness && now.keeps_extras) break;
    Finding plain = it.unpack();
    plain.looks_like = Likeness::kNone;
    if (!now.keeps_extras) {
      plain.parts.clear();
      plain.memory = {};
    }
    it = Packed::of(plain);
  }
  std::vector candidates = without_known_good(std::move(surveyed.findings), now.known_good.hosts());
  match(book, surveyed, now, candidates, update);
  candidates = ranked(std::move(candidates));
  seat(candidates, now, update);
  const std::vector stays_whole = share_bytes(findings_of(candidates), kPolicy.most_current_bytes);
  for (size_t i = 0; i < candidates.size(); ++i) {
    Candidate& it = candidates[i];
    if (!stays_whole[i]) it.finding.whole = {};
    if (!it.is_listed() || it.finding != it.before->finding)
      update.put.push_back({std::move(it.finding), std::move(it.growth)});
  }

  // Only a full survey accounts for its batches, and sees all that has no place.
  const Extent before = book.extent();
  const bool is_full = surveyed.scope.is_full();
  update.extent.batches = std::max(is_full ? now.batches : 0, before.batches);
  update.extent.is_of_format5 = before.is_of_format5 && !is_full;
  for (const Subject& it : surveyed.crowded_out) ++update.extent.unlisted[it.kind];
  for (size_t kind = 0; kind < kKindNames.size() && !is_full; ++kind) {
    uint64_t& unlisted = update.extent.unlisted.counts[kind];
    unlisted = std::max(unlisted, before.unlisted.counts[kind]);
  }
  return update;
}

}  // namespace tidecp::findings
