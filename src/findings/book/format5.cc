#include "findings/book/format5.h"

#include <algorithm>
#include <ranges>

namespace tidecp::findings::format5 {
namespace {

constexpr size_t kMostEnded = 8192;
constexpr size_t kMostEndedDetailBytes = 16 << 20;

size_t bytes_of(const Detail& it) {
  return it.hosts.packed.size() + it.ports.packed.size() + it.targets.size() + it.callers.size();
}

bool is_whole(const Finding& finding) {
  return static_cast<size_t>(finding.kind) < Book().listed.size() && finding.score >= 0 &&
         !finding.src.empty() && !finding.dst.empty() && !finding.port.empty() &&
         !finding.hours.empty();
}

bool any_within(std::span<const Version> versions, Version from, Version until) {
  const auto first = std::ranges::lower_bound(versions, from);
  return first != versions.end() && *first < until;
}

void replace(Book::Revision& revision, Finding finding) {
  revision.finding = Shared(std::move(finding));
  revision.packed = {};
}

void set_detail(Book::Revision& revision, const Shared<Detail>& detail) {
  Finding finding = *revision.finding;
  finding.detail.value = detail;
  replace(revision, std::move(finding));
}

// Of the findings that only the history has, those that ended last keep their details.
void forget_details(Book& book, std::span<const Version> readable) {
  std::vector<Book::Revision*> ended;
  for (Book::Revision& it : book.revisions) {
    if (it.until != Book::kStill && !any_within(readable, it.from, it.until)) ended.push_back(&it);
  }
  std::ranges::stable_sort(ended, std::greater(), &Book::Revision::until);
  size_t room = kMostEndedDetailBytes;
  for (Book::Revision* revision : ended) {
    const size_t bytes = bytes_of(*revision->finding->detail.value);
    if (bytes <= room) {
      room -= bytes;
    } else {
      set_detail(*revision, {});
    }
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
    return !it.is_last ||
           (ends.size() > kMostEnded && std::pair(it.until, it.finding->id) <= ends[kMostEnded]);
  });
  for (auto mark = book.surveyed.begin(); std::next(mark) != book.surveyed.end();) {
    const bool needed = any_within(readable, mark->first, std::next(mark)->first);
    mark = needed ? std::next(mark) : book.surveyed.erase(mark);
  }
}

findings::Finding converted(const Finding& it) {
  return {.id = it.id,
          .born = it.born,
          .kind = it.kind,
          .score = it.score,
          .reason = it.reason,
          .src = it.src,
          .dst = it.dst,
          .port = it.port,
          .hours = it.hours,
          .first_seen = it.first_seen,
          .sources = it.sources,
          .destinations = it.destinations,
          .ports = it.ports,
          .flows = it.flows,
          .components = it.components};
}

Packed packed_of(const Finding& old) {
  findings::Finding finding = converted(old);
  finding.detail = *old.detail.value;
  if (finding.detail.is_missing() && old.destinations > old.dst.size()) {
    std::vector<KeyRange> swept;
    swept.reserve(old.networks.size());
    for (const Key it : old.networks) swept.push_back({it, {it.high, it.low + kNetworkHosts - 1}});
    finding.detail.hosts = KeySet::of(swept, SIZE_MAX);
  }
  finding.standing.is_provisional = finding.kind != Kind::kBeacon;
  return Packed::of(finding);
}

}  // namespace

void attach(const Details& details, std::span<Finding> findings) {
  if (details.size() != findings.size()) return;
  for (size_t i = 0; i < details.size(); ++i) findings[i].detail.value = details[i];
}

findings::Update Update::upgraded() const {
  findings::Update update{{batches}};
  for (const Finding& it : put | std::views::filter(is_whole))
    update.put.push_back({packed_of(it)});
  for (const uint64_t id : ended) update.ended.push_back({id});
  return update;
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

size_t Book::bytes_listed_in(std::span<const Version> versions) const {
  size_t bytes = 0;
  for (const Revision& revision : revisions) {
    if (!any_within(versions, revision.from, revision.until)) continue;
    const Finding& it = *revision.finding;
    bytes += 512 + bytes_of(*it.detail.value) +
             16 * (it.src.size() + it.dst.size() + it.port.size() + it.networks.size() +
                   it.hours.size());
  }
  return bytes;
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
    replace(revision, std::move(finding));
  }
}

findings::Book Book::upgraded() {
  std::vector<findings::Revision> last;
  std::vector<findings::Revision> older;
  for (Revision& it : revisions) {
    if (!is_whole(*it.finding)) continue;
    if (!it.packed.value) it.packed.value = packed_of(*it.finding);
    const findings::Revision revision{
        .from = it.from, .until = it.until, .news = it.finding->id, .finding = *it.packed.value};
    if (it.is_last) last.push_back(revision);
    if (!revision.is_current()) older.push_back(revision);
  }
  std::ranges::sort(last, {}, &findings::Revision::id);
  std::map<Version, Extent> extents;
  for (const auto& [version, batches] : surveyed) extents[version] = {batches, {}, true};
  ByKind news;
  std::ranges::copy(listed, news.counts.begin());
  return findings::Book::inherit(std::move(last), older, std::move(extents), news, next_id);
}

}  // namespace tidecp::findings::format5
