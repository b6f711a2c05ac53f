#include "findings/book/book.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "findings/book/room.h"
#include "findings/policy.h"

namespace tidecp::findings {
namespace {

// In a stored Extent. Below level 9 that number is only `is_of_format5`.
constexpr uint64_t kHasWindow = 2;

bool any_within(std::span<const Version> versions, Version from, Version until) {
  const auto first = std::ranges::lower_bound(versions, from);
  return first != versions.end() && *first < until;
}

void write_revision(wire::Writer& writer, const Revision& it, WrittenBlobs& earlier) {
  writer.put(std::array{it.from, it.until + 1, it.news - it.id()});
  writer.put(it.cause);
  write_finding(writer, it.finding, &earlier);
}

Revision read_revision(wire::Reader& reader, ReadBlobs& earlier) {
  const auto [from, after, news] = reader.get<std::array<uint64_t, 3>>();
  Revision it{from, after - 1, news, reader.get<Cause>(), read_finding(reader, &earlier)};
  it.news += it.id();
  return it;
}

}  // namespace

uint64_t Extent::surveyed_of(uint64_t all, std::optional<Key> window) const {
  const bool counts_expired = window_start && window_start < window;
  return counts_expired && all > 0 ? std::min(batches, all - 1) : batches;
}

void Extent::write(wire::Writer& writer) const {
  writer.put(batches);
  writer.put(unlisted);
  writer.varint(uint64_t{is_of_format5} + (window_start ? kHasWindow : 0));
  if (window_start) writer.put(*window_start);
}

Extent Extent::read(wire::Reader& reader) {
  Extent extent{reader.get<uint64_t>(), reader.get<ByKind>()};
  const uint64_t flags = reader.varint();
  extent.is_of_format5 = flags % kHasWindow != 0;
  if (flags >= kHasWindow) extent.window_start = reader.get<Key>();
  return extent;
}

// The findings that have ended go first, since the new ones may need their places.
std::vector<Update> split(Update update, const Extent& before) {
  std::vector<Update> parts{{before}};
  size_t bytes = 0;
  const auto part_for = [&](size_t more) -> Update& {
    if (bytes > kPolicy.most_update_bytes) {
      parts.push_back({before});
      bytes = 0;
    }
    bytes += more;
    return parts.back();
  };
  // An end is short in a record, but takes as long to apply as a small finding.
  for (const Update::End& end : update.ended) part_for(64).ended.push_back(end);
  for (Update::Put& put : update.put) {
    Update& part = part_for(put.finding.bytes() + put.growth.size());
    part.put.push_back(std::move(put));
  }
  parts.back().extent = std::move(update.extent);
  return parts;
}

Extent Book::extent(Version version) const {
  const auto later = extents_.upper_bound(version);
  return later == extents_.begin() ? Extent() : std::prev(later)->second;
}

// A summary that an event shares with a revision counts twice.
size_t Book::bytes() const {
  constexpr size_t kBlobOverhead = 128;
  size_t bytes = events_.whole_bytes();
  for (const Pages<Revision>* list : {&last_, &older_}) {
    for (const Revision& it : list->all()) bytes += sizeof it + kBlobOverhead + it.finding.bytes();
  }
  for (const Event& it : events_.kept().newest().all())
    bytes += sizeof it + kBlobOverhead + it.bytes();
  return bytes;
}

size_t Book::bytes_kept_for(std::span<const Version> versions) const {
  size_t bytes = 0;
  for (const Revision& it : older_.all()) {
    if (any_within(versions, it.from, it.until)) bytes += sizeof it + it.finding.bytes();
  }
  return bytes;
}

Book Book::excerpt(Version version) const {
  Book part;
  part.extents_[version] = extent(version);
  for_each_in(version, [&](const Packed& it) {
    part.older_.push_back({.from = version, .until = version + 1, .news = it.id, .finding = it});
  });
  return part;
}

uint64_t Book::announce(Event event) {
  event.number = next_id_++;
  events_.add(std::move(event));
  return events_.last();
}

void Book::end(const Update::End& end, Version from) {
  const Revision* known = last_.find(end.id);
  if (known == nullptr || !known->is_current()) return;
  Revision& revision = last_.edit(end.id);
  revision.until = from;
  revision.cause = end.cause;
  if (revision.from < from) older_.push_back(revision);
  --current_count_;
  announce({.type = Event::Type::kEnded,
            .cause = end.cause,
            .version = from,
            .finding = revision.finding});
}

void Book::put(const Update::Put& put, Version from) {
  Revision next{.from = from, .finding = put.finding};
  const Revision* known = last_.find(next.id());
  if (known == nullptr) {
    next.finding.id = next_id_;
    next.finding.born = from;
    next.news = announce({.version = from, .finding = next.finding});
    ++news_[next.finding.kind];
    ++current_count_;
    return last_.push_back(std::move(next));
  }
  next.finding.born = known->finding.born;
  next.news = known->news;
  if (!known->is_current()) {
    announce({.version = from, .finding = next.finding});
    ++current_count_;
  } else if (known->from < from) {
    Revision before = *known;
    before.until = from;
    older_.push_back(std::move(before));
  }
  if (!put.growth.empty()) {
    next.news = announce({.type = Event::Type::kGrew,
                          .version = from,
                          .finding = next.finding,
                          .growth = put.growth});
    ++news_[next.finding.kind];
  }
  last_.edit(put.finding.id) = std::move(next);
}

void Book::apply(const Update& update, Version from, double share, uint32_t level) {
  for (const Update::End& it : update.ended) end(it, from);
  for (const Update::Put& it : update.put) {
    if (static_cast<size_t>(it.finding.kind) < kKindNames.size()) put(it, from);
  }
  extents_[from] = update.extent;
  if (level < kLevel9) events_.shorten_scans();
  events_.trim(level >= kLevel7 ? share * kPolicy.most_whole_event_bytes : 0);
  if (!update.ended.empty()) trim_history(share);
}

// It frees an eighth more than it must, so that most updates find nothing to do.
void Book::trim_history(double share) {
  const size_t most_bytes = share * kPolicy.most_ended_bytes;
  std::vector<const Revision*> ended;
  size_t bytes = 0;
  for (const Revision& it : last_.all()) {
    if (it.is_current()) continue;
    ended.push_back(&it);
    bytes += it.finding.whole.size();
  }
  const auto room = [](size_t used, size_t most) { return used > most ? most - most / 8 : most; };
  if (ended.size() <= kPolicy.most_ended && bytes <= most_bytes) return;
  std::ranges::sort(ended, std::greater(),
                    [](const Revision* it) { return std::pair(it->until, it->id()); });
  std::vector<const Packed*> findings(ended.size());
  std::ranges::transform(ended, findings.begin(), [](const Revision* it) { return &it->finding; });
  const std::vector stays = share_places(findings, room(ended.size(), kPolicy.most_ended));
  const std::vector stays_whole = share_bytes(findings, room(bytes, most_bytes));
  absl::flat_hash_set<uint64_t> forgotten;
  std::vector<uint64_t> shortened;
  for (size_t i = 0; i < findings.size(); ++i) {
    if (!stays[i]) forgotten.insert(findings[i]->id);
    if (stays[i] && !stays_whole[i]) shortened.push_back(findings[i]->id);
  }
  for (const uint64_t id : shortened) last_.edit(id).finding.whole = {};
  last_.erase_if(
      [&](const Revision& it) { return !it.is_current() && forgotten.contains(it.id()); });
}

// Revisions begin and end only where an extent does.
bool Book::has_lists_beyond(std::span<const Version> readable) const {
  Version from = 0;
  for (const Version until : extents_ | std::views::keys) {
    if (from != 0 && !any_within(readable, from, until)) return true;
    from = until;
  }
  return false;
}

void Book::keep_lists_of(std::span<const Version> readable) {
  if (!has_lists_beyond(readable)) return;
  older_.erase_if([&](const Revision& it) { return !any_within(readable, it.from, it.until); });
  for (auto it = extents_.begin(); std::next(it) != extents_.end();) {
    const bool is_needed = any_within(readable, it->first, std::next(it)->first);
    it = is_needed ? std::next(it) : extents_.erase(it);
  }
}

void Book::renumber(Version last, Version next) {
  const auto move_on = [&](Revision& revision) {
    for (Version* it : {&revision.from, &revision.until, &revision.finding.born}) {
      if (*it > last && *it != Revision::kStill) *it = next;
    }
  };
  last_.edit_all(move_on);
  older_.edit_all(move_on);
  events_.renumber(last, next);
}

Book Book::inherit(std::vector<Revision> last, std::span<const Revision> older,
                   std::map<Version, Extent> extents, ByKind news, uint64_t next_id) {
  Book book;
  for (Revision& it : last) {
    book.current_count_ += it.is_current();
    book.last_.push_back(std::move(it));
  }
  for (const Revision& it : older) book.older_.push_back(it);
  book.extents_ = std::move(extents);
  book.news_ = std::move(news);
  book.next_id_ = next_id;
  return book;
}

void Book::open_inherited() {
  for (const Revision& it : last_.all()) {
    if (!it.is_current() || it.id() <= events_.last()) continue;
    events_.add({.number = it.id(), .version = it.finding.born, .finding = it.finding.shortened()});
  }
}

void Book::write(wire::Writer& writer) const {
  writer.put(std::array{next_id_, events_.forgotten()});
  writer.put(news_);
  writer.put(extents_);
  WrittenBlobs blobs;
  blobs.numbers.reserve(last_.size() + older_.size());
  for (const Pages<Revision>* list : {&last_, &older_}) {
    writer.varint(list->size());
    for (const Revision& it : list->all()) write_revision(writer, it, blobs);
  }
  blobs.shares_more = false;
  writer.varint(events_.kept().size());
  events_.kept().visit_from(0, [&](Event event) {
    event.finding = events_.whole_finding_of(event);
    write_event(writer, event, &blobs);
    return true;
  });
}

Book Book::read(wire::Reader& reader) {
  Book book;
  book.next_id_ = reader.varint();
  book.events_ = Events::after(reader.varint());
  book.news_ = reader.get<ByKind>();
  book.extents_ = reader.get<std::map<Version, Extent>>();
  ReadBlobs blobs;
  for (Pages<Revision>* list : {&book.last_, &book.older_}) {
    for (size_t left = reader.count(); left > 0; --left)
      list->push_back(read_revision(reader, blobs));
  }
  book.current_count_ = std::ranges::count_if(book.last_.all(), &Revision::is_current);
  blobs.shares_more = false;  // Or all events would be in memory at once.
  for (size_t left = reader.count(); left > 0; --left) {
    Event event = read_event(reader, &blobs);
    if (event.number <= book.events_.last() || event.number >= book.next_id_)
      throw Error(Code::kCorrupt, "the events are out of order");
    book.events_.add(std::move(event));
  }
  return book;
}

}  // namespace tidecp::findings
