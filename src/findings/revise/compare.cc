#include "findings/revise/compare.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "findings/book/room.h"
#include "findings/revise/lifecycle.h"
#include "findings/rules/beacons.h"

namespace tidecp::findings {
namespace {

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

// What a finding is known by. One source may have a moving beacon on one port at each site.
using Identity = std::pair<Subject, uint64_t>;

Identity identity_of(const Packed& finding) {
  const Subject subject = finding.subject();
  return {subject, subject.is_moving() ? finding.site : 0};
}

// Pairs the candidates with the book's findings, and adds those that the survey says nothing of.
// Of several findings with one identity, which 0.8.0 could list, the first stays.
void match(const Book& book, const Surveyed& surveyed, const Circumstances& now,
           std::vector<Candidate>& candidates, Update& update) {
  absl::flat_hash_map<Identity, size_t> places;
  places.reserve(candidates.size());
  for (Candidate& it : std::exchange(candidates, {})) {
    if (places.emplace(identity_of(it.finding), candidates.size()).second)
      candidates.push_back(std::move(it));
  }
  const absl::flat_hash_set<Subject> crowded_out(surveyed.crowded_out.begin(),
                                                 surveyed.crowded_out.end());
  std::vector<Known> known(candidates.size());
  for (const Revision& revision : book.history().all()) {
    const Identity identity = identity_of(revision.finding);
    const Subject& subject = identity.first;
    if (const auto place = places.find(identity); place != places.end()) {
      auto& [last, ended] = known[place->second];
      if (!revision.is_current()) ended = &revision;
      if (last == nullptr || !last->is_current()) {
        last = &revision;
      } else if (revision.is_current()) {
        update.ended.push_back({revision.id(), Cause::kUnmatched});
      }
    } else if (!revision.is_current()) {
      continue;
    } else if (!surveyed.scope.contains(subject)) {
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
    next_revision(known[i], candidates[i], surveyed.scope.is_full(), now);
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
    if (has_place[i]) {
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
  if (is_full() || subject.kind == Kind::kDistributedScan || subject.is_moving()) return is_full();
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
    if (now.level >= kLevel9 || !is_of_one_source(it.kind)) continue;
    Finding plain = it.unpack();
    plain.parts.clear();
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
  update.extent.window_start = before.window_start;
  if (is_full && now.level >= kLevel9) update.extent.window_start = now.surveyed_window;
  update.extent.is_of_format5 = before.is_of_format5 && !is_full;
  for (const Subject& it : surveyed.crowded_out) ++update.extent.unlisted[it.kind];
  for (size_t kind = 0; kind < kKindNames.size() && !is_full; ++kind) {
    uint64_t& unlisted = update.extent.unlisted.counts[kind];
    unlisted = std::max(unlisted, before.unlisted.counts[kind]);
  }
  return update;
}

}  // namespace tidecp::findings
