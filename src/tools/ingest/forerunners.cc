#include "tools/ingest/forerunners.h"

#include <algorithm>

#include "base/bytes.h"

namespace tidecp::ingest {
namespace {

using parsers::Prelude;

constexpr uint64_t kHourSeconds = 3600;
constexpr uint64_t kDayHours = 26;  // With a margin, for a daily rotation.

// The log before is looked for among those that began so many hours earlier, in turn.
constexpr uint64_t kHoursBack[] = {2, kDayHours, 32 * 24};

// A pause in which so many rows were due is no silence.
constexpr int64_t kRowsOfOutage = 32;

// Whether the log ends about where one begins that has this first record.
bool leads_up_to(const Extent& log, const parsers::Sighting& record) {
  const int64_t first = std::max(log.first, record.end);
  // A firewall that logs beginnings need not report on its open connections.
  const bool may_be_silent = log.prelude.has_begins == true;
  const int64_t pause = may_be_silent ? parsers::kMaxSilence : parsers::kMaxReportGap;
  return log.first <= record.end + kMaxDisorder && record.start <= log.last_end + pause &&
         !are_concurrent({log.first, log.last}, {first, first + parsers::kMaxSilence});
}

bool is_outage_after(const Cursor& cursor, int64_t pause) {
  const Extent& log = *cursor.extent;
  const int64_t pace = std::max(log.last_end - log.first, parsers::kMaxReportGap) /
                       static_cast<int64_t>(cursor.place.records);
  return pause > kRowsOfOutage * pace;
}

// Whether a file of flows may lie between the two. That one is to count the connections that it
// begins.
bool may_lack_flows(const Cursor& cursor, const parsers::Sighting& record) {
  const Extent& log = *cursor.extent;
  return log.prelude.has_begins != true &&
         (record.start > log.last_end + parsers::kMaxCutGap ||
          is_outage_after(cursor, record.end - log.last_end - kMaxDisorder / 2));
}

// The log must lead up to the record.
std::optional<parsers::Gap> gap_after(const Cursor& cursor, const parsers::Sighting& record) {
  const Extent& log = *cursor.extent;
  const int64_t pause = record.end - log.last_end;
  if (log.prelude.has_begins != true || pause <= parsers::kMaxCutGap) return {};
  const bool is_outage = is_outage_after(cursor, pause);
  // An exporter of flows may have kept its records back for that long.
  const bool may_be_whole = !is_outage || record.unit == parsers::Unit::kFlow;
  if (may_be_whole && pause <= parsers::kMaxReportGap) return {};
  return parsers::Gap{log.last_end, record.end, is_outage};
}

}  // namespace

std::optional<Prelude> Forerunners::prelude_of(const parsers::Span& start,
                                               std::string_view header) {
  const uint32_t reading = reading_of(plan_.flags, header);
  const uint64_t seconds = start.first_record().start / parsers::kSecond;
  const uint64_t hour = seconds / kHourSeconds;
  const uint64_t last_hour = start.first_record().end / parsers::kSecond / kHourSeconds;
  const std::lock_guard lock(mutex_);
  for (const uint64_t back : kHoursBack) {
    const Known known = list(hour - std::min(hour, back), last_hour + 2, reading);
    // A log that was begun before goes on as it began.
    if (const auto own = known.by_name.find(start.name()); own != known.by_name.end()) {
      Extent extent = *own->second.extent;
      if (extent.follows == 0) return {};
      extent.prelude.last_log = extent.follows;
      extent.prelude.named_since = named_since(known, start, reading);
      if (known.by_name.contains(extent.follows) || back > kDayHours ||
          own->second.extent->prelude.named_since >= start.first_record().end) {
        return extent.prelude;
      }
      continue;
    }
    if (std::optional<Prelude> prelude = choose(known, start)) {
      prelude->named_since = named_since(known, start, reading);
      return prelude;
    }
    if (back == kDayHours && known.has_old && follows_old_log(seconds, reading)) {
      return Prelude{.observers = UINT64_MAX, .last_log = 1};
    }
  }
  return {};
}

// A run may have died after it had sent a log, and before it had sent the one that this follows.
std::set<const LogFile*> Forerunners::sent_ahead(const Chain& chain) {
  std::set<const LogFile*> sent;
  absl::flat_hash_set<uint32_t> followed;
  std::vector<uint32_t> unsent;
  for (const Copies& copies : chain) {
    const LogFile& file = *copies.front();
    const std::optional<Catalog::Tie> tie = catalog_.tie_of(file.opening.marks.front());
    if (!tie) {
      unsent.push_back(file.span.name());
      continue;
    }
    if (!unsent.empty() && !tie->is_only_one) return {};
    sent.insert(&file);
    followed.insert(tie->follows);
  }
  if (std::ranges::any_of(unsent, [&](uint32_t it) { return followed.contains(it); })) return {};
  return sent;
}

void Forerunners::forget() {
  const std::lock_guard lock(mutex_);
  listed_.clear();
}

// The logs that are joined in one file have one name, and the last of them reaches furthest.
Forerunners::Known Forerunners::list(uint64_t from_hour, uint64_t to_hour, uint32_t reading) {
  const std::pair hours(from_hour, to_hour);
  if (!listed_.contains(hours)) {
    listed_.emplace(hours, catalog_.logs_in({from_hour * kHourSeconds, to_hour * kHourSeconds}));
  }
  Known known;
  for (const Cursor& cursor : listed_.at(hours)) {
    if (!is_alike(cursor, reading)) continue;
    known.has_old |= !cursor.extent;
    if (!cursor.extent || cursor.extent->name == 0) continue;
    Extent& kept = *known.by_name.try_emplace(cursor.extent->name, cursor).first->second.extent;
    if (cursor.extent->last_end > kept.last_end) kept = *cursor.extent;
  }
  return known;
}

bool Forerunners::is_alike(const Cursor& cursor, uint32_t reading) const {
  return cursor.reading == reading &&
         cursor.scope.site == (plan_.site.empty() ? 0 : checksum(plan_.site));
}

// A file of this run hands on its memory itself, if it is of the same chain.
bool Forerunners::is_absent(const Cursor& cursor) const {
  return neighbours_.beginning_with(cursor.opening.marks.front()).empty();
}

// Where rows name no observer, a log that another has gone on from is some other device's.
std::optional<Prelude> Forerunners::choose(const Known& known, const parsers::Span& start) const {
  const parsers::Sighting& record = start.first_record();
  absl::flat_hash_set<uint32_t> followed;
  for (const auto& [name, cursor] : known.by_name) {
    const Extent& log = *cursor.extent;
    // A firewall's log may be filling the gap before this one.
    const int64_t lead = log.prelude.has_begins == true ? 0 : (log.last - log.first) / 2;
    if (!record.names_observer && log.first <= record.end + std::max(lead, kMaxDisorder)) {
      followed.insert(log.follows);
    }
  }
  std::optional<Prelude> prelude;
  int64_t reached = INT64_MAX;
  const Cursor* latest = nullptr;
  uint64_t observers = 0;
  std::vector<uint64_t> lasting;
  for (const auto& [name, cursor] : known.by_name) {
    const Extent& log = *cursor.extent;
    if (!leads_up_to(log, record) || !is_absent(cursor)) continue;
    std::ranges::copy(log.prelude.lasting, std::back_inserter(lasting));
    if (followed.contains(name)) continue;
    observers |= log.prelude.observers;
    if (latest == nullptr || log.last_end > latest->extent->last_end) latest = &cursor;
    if (log.last_end >= reached) continue;
    reached = log.last_end;
    prelude = log.prelude;
    prelude->last_log = name;
  }
  if (!prelude) return {};
  prelude->observers = observers;
  prelude->lasting = std::move(lasting);
  if (const std::optional<parsers::Gap> gap = gap_after(*latest, record)) {
    prelude->since = prelude->unbroken_since();
    prelude->gap = gap;
  }
  return prelude;
}

// As in a Prelude. Several devices may follow each other's logs, so the last of each must vouch.
int64_t Forerunners::named_since(const Known& known, const parsers::Span& start, uint32_t reading) {
  const parsers::Sighting& record = start.first_record();
  std::map<uint32_t, const Cursor*> last;
  for (const auto& [name, cursor] : known.by_name) {
    if (name != start.name() && leads_up_to(*cursor.extent, record) && is_absent(cursor)) {
      last[name] = &cursor;
    }
  }
  for (const auto& [name, cursor] : std::map(last)) last.erase(cursor->extent->follows);
  int64_t since = 0;
  for (const auto& [name, cursor] : last) {
    if (may_lack_flows(*cursor, record) || !roster_.has_all_of(*cursor->extent, reading)) return 0;
    since = std::max(since, cursor->extent->prelude.named_since);
  }
  return since;
}

// Such a cursor does not tell where its log ends. One of the last minute may be this log's own.
bool Forerunners::follows_old_log(uint64_t seconds, uint32_t reading) {
  const auto before = [&](uint64_t time) { return seconds - std::min(seconds, time); };
  return std::ranges::any_of(
      catalog_.logs_in({before(kDayHours * kHourSeconds), before(60)}),
      [&](const Cursor& it) { return !it.extent && is_alike(it, reading) && is_absent(it); });
}

}  // namespace tidecp::ingest
