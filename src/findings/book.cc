#include "findings/book.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "findings/policy.h"

namespace tidecp::findings {
namespace {

bool differs_much(const Finding& before, const Finding& now) {
  const auto size = [](const Finding& it) { return it.sources * it.destinations * it.ports; };
  return size(now) >= kPolicy.least_growth * size(before) || now.sources < before.sources ||
         now.hours != before.hours;
}

// Cells expire only after later ones have come. So a finding may for a moment hold two activities
// with a whole window of silence between them, and this is the first bin of the last. A silence is
// one bin shorter than the distance between the starts of the bins around it.
Key start_of(const Finding& finding, const Scope& scope) {
  for (size_t i = finding.hours.size(); scope.retained_seconds > 0 && i-- > 1;) {
    if (finding.hours[i].low - finding.hours[i - 1].low > scope.retained_seconds)
      return finding.hours[i];
  }
  return finding.first_seen;
}

bool is_whole(const Finding& finding) {
  return static_cast<size_t>(finding.kind) < kKindNames.size() && finding.score >= 0 &&
         !finding.src.empty() && !finding.dst.empty() && !finding.port.empty() &&
         !finding.hours.empty();
}

bool any_within(std::span<const Version> versions, Version from, Version until) {
  const auto first = std::ranges::lower_bound(versions, from);
  return first != versions.end() && *first < until;
}

// Whether a finding's detail fits in so many bytes, which it then takes.
bool take_room(const Finding& finding, size_t& room) {
  const size_t bytes = finding.detail.value->bytes();
  if (bytes > room) return false;
  room -= bytes;
  return true;
}

void set_detail(Book::Revision& revision, const Shared<Detail>& detail) {
  Finding finding = *revision.finding;
  finding.detail.value = detail;
  revision.finding = Shared(std::move(finding));
}

// Of the findings that only the history has, those that ended last keep their details.
void forget_details(Book& book, std::span<const Version> readable) {
  std::vector<Book::Revision*> ended;
  for (Book::Revision& it : book.revisions) {
    if (it.until != Book::kStill && !any_within(readable, it.from, it.until)) ended.push_back(&it);
  }
  std::ranges::stable_sort(ended, std::greater(), &Book::Revision::until);
  size_t room = kPolicy.most_ended_detail_bytes;
  for (Book::Revision* revision : ended) {
    if (!take_room(*revision->finding, room)) set_detail(*revision, {});
  }
}

// Drops what no readable version lists, apart from the newest findings that have ended.
void forget(Book& book, std::span<const Version> readable) {
  std::vector<std::pair<Version, uint64_t>> ends;
  for (const Book::Revision& it : book.revisions) {
    if (it.is_last && it.until != Book::kStill) ends.emplace_back(it.until, it.finding->id);
  }
  std::ranges::sort(ends, std::greater());
  std::erase_if(book.revisions, [&](const Book::Revision& it) {
    if (it.until == Book::kStill || any_within(readable, it.from, it.until)) return false;
    return !it.is_last || (ends.size() > kPolicy.most_ended &&
                           std::pair(it.until, it.finding->id) <= ends[kPolicy.most_ended]);
  });
  for (auto mark = book.surveyed.begin(); std::next(mark) != book.surveyed.end();) {
    const bool needed = any_within(readable, mark->first, std::next(mark)->first);
    mark = needed ? std::next(mark) : book.surveyed.erase(mark);
  }
}

}  // namespace

bool Scope::contains(const Finding& finding) const {
  const Key host = std::get<1>(finding.subject());
  return finding.kind == Kind::kBeacon ? beacons && !std::ranges::binary_search(passed_over, host)
                                       : !sources || std::ranges::binary_search(*sources, host);
}

uint64_t Book::surveyed_batches(Version version) const {
  const auto later = surveyed.upper_bound(version);
  return later == surveyed.begin() ? 0 : std::prev(later)->second;
}

std::vector<const Book::Revision*> Book::history() const {
  std::vector<const Revision*> last;
  for (const Revision& revision : revisions) {
    if (revision.is_last) last.push_back(&revision);
  }
  std::ranges::sort(last, {}, [](const Revision* it) { return it->finding->id; });
  return last;
}

Details Book::details() const {
  Details details;
  for (const Revision& revision : revisions) details.push_back(revision.finding->detail.value);
  return details;
}

void Book::attach(const Details& details) {
  if (details.size() != revisions.size()) return;
  for (size_t i = 0; i < details.size(); ++i) set_detail(revisions[i], details[i]);
}

Update Book::compare(std::vector<Finding> found, const Scope& scope) const {
  std::map<Finding::Subject, const Revision*> known;
  std::set<uint64_t> unseen;
  size_t room = kPolicy.most_current;
  size_t detail_room = kPolicy.most_current_detail_bytes;
  for (const Revision* revision : history()) {
    const Finding& finding = *revision->finding;
    known[finding.subject()] = revision;
    if (revision->until != kStill) continue;
    if (scope.contains(finding)) {
      unseen.insert(finding.id);
    } else {
      room -= room > 0;
      take_room(finding, detail_room);
    }
  }
  std::ranges::sort(found, [](const Finding& a, const Finding& b) {
    return a.score != b.score ? a.score > b.score : a.subject() < b.subject();
  });
  found.resize(std::min(found.size(), room));
  for (Finding& finding : found) {
    if (!take_room(finding, detail_room)) finding.detail = {};
  }

  Update update;
  for (Finding& finding : found) {
    const auto match = known.find(finding.subject());
    // It goes on only if this is more of the same activity.
    if (match != known.end() && start_of(finding, scope) <= match->second->finding->hours.back()) {
      const Finding& before = *match->second->finding;
      finding.id = before.id;
      finding.born = before.born;
      const auto is_good = [&](Key host) { return scope.known_good.contains(host); };
      if (before.first_seen < scope.oldest_bin && std::ranges::none_of(before.src, is_good))
        finding.first_seen = std::min(finding.first_seen, start_of(before, scope));
      if (!scope.is_full()) finding.components = before.components;
      const bool is_listed = unseen.erase(before.id) > 0;
      if (is_listed && (scope.is_full() ? before == finding : !differs_much(before, finding)))
        continue;
    }
    update.put.push_back(std::move(finding));
  }
  update.ended.assign(unseen.begin(), unseen.end());
  return update;
}

void Book::apply(const Update& update, Version from, std::span<const Version> readable) {
  std::map<uint64_t, size_t> last;
  for (size_t i = 0; i < revisions.size(); ++i) {
    if (revisions[i].is_last) last[revisions[i].finding->id] = i;
  }
  const auto end = [&](uint64_t id, bool for_good) {
    const auto place = last.find(id);
    if (place == last.end()) return false;
    Revision& revision = revisions[place->second];
    revision.until = std::min(revision.until, from);
    revision.is_last = for_good;
    last.erase(place);
    return true;
  };
  for (Finding finding : update.put | std::views::filter(is_whole)) {
    if (!end(finding.id, false)) {
      finding.id = next_id++;
      finding.born = from;
      ++listed[static_cast<size_t>(finding.kind)];
    }
    revisions.push_back({.from = from, .finding = Shared(std::move(finding))});
  }
  for (const uint64_t id : update.ended) end(id, true);
  surveyed[from] = update.batches;
  forget(*this, readable);
  forget_details(*this, readable);
  std::ranges::stable_sort(revisions, {}, [](const Revision& it) {
    return std::pair(-it.finding->score, it.finding->id);
  });
}

void Book::renumber(Version last, Version next) {
  for (Revision& revision : revisions) {
    if (revision.from > last) revision.from = next;
    if (revision.until > last && revision.until != kStill) revision.until = next;
    if (revision.finding->born <= last) continue;
    Finding finding = *revision.finding;
    finding.born = next;
    revision.finding = Shared(std::move(finding));
  }
}

}  // namespace tidecp::findings
