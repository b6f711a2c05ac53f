#include "tools/ingest/send/catalog.h"

#include <algorithm>
#include <charconv>

#include "tools/ingest/send/claims.h"

namespace tidecp::ingest {
namespace {

constexpr uint64_t kHourSeconds = 3600;
constexpr uint64_t kGapHours = 24;  // Hours that lie further apart are listed apart.
constexpr size_t kMaxListings = 16;
constexpr Duration kFreshness = 1s;
constexpr size_t kMaxListed = 100'000;  // A follower then forgets the hours that it has passed.
constexpr size_t kOldNameDigits = 16;
constexpr Period kTimeless{0, 1};  // It has the marker, and no log.

Time now() { return std::chrono::steady_clock::now(); }

// The hours beside them count too, for a log whose first records have no time.
std::vector<uint64_t> hours_of(std::span<const Record> records) {
  absl::flat_hash_set<uint64_t> hours;
  uint64_t last = UINT64_MAX;
  for (const Record& record : records) {
    const uint64_t hour = record.seconds / kHourSeconds;
    if (std::exchange(last, hour) != hour) hours.insert({hour - (hour > 0), hour, hour + 1});
  }
  std::vector<uint64_t> sorted(hours.begin(), hours.end());
  std::ranges::sort(sorted);
  return sorted;
}

std::vector<SentLog> logs_of(const Slots& found) {
  std::vector<SentLog> logs;
  for (const Slot& slot : found.slots) {
    try {
      logs.push_back({slot, Cursor::decode(slot.cursor)});
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the marker, or another program's.
    }
  }
  return logs;
}

}  // namespace

Catalog::Catalog(Destination& destination, std::string sensor,
                 std::vector<std::string> other_sensors)
    : destination_(destination),
      sensor_(std::move(sensor)),
      other_sensors_(std::move(other_sensors)) {}

// Once the sensor has a cursor, the cluster refuses release 0.5.0. So the marker comes before the
// list of what that release has sent.
bool Catalog::refresh() {
  refreshed_at_ = now();
  const Slots found = destination_.cursors(marker(), kTimeless);
  if (found.epoch != epoch_ || first_marks_.size() > kMaxListed) {
    hours_.clear();
    first_marks_.clear();
    ties_.clear();
    by_first_flow_.clear();
  }
  if (found.epoch == epoch_) return false;
  try {
    if (std::ranges::count(found.slots, marker(), &Slot::producer) == 0)
      destination_.put({marker(), "", found.first_seq}, "1", {}, {}, false);
  } catch (const Error& error) {
    if (error.code() != Code::kConflict) throw;  // Another run has made it.
  }
  list_old_producers();
  return !std::exchange(epoch_, found.epoch).empty();
}

std::optional<bool> Catalog::is_current() {
  const std::optional<std::string> epoch = destination_.quick_epoch();
  return epoch ? std::optional(epoch == epoch_) : std::nullopt;
}

void Catalog::list_old_producers() {
  old_producers_.clear();
  for (std::string& producer : destination_.producers(sensor_ + '-')) {
    const std::string_view rest = std::string_view(producer).substr(sensor_.size() + 1);
    uint64_t name = 0;
    const auto parsed = std::from_chars(rest.data(), rest.data() + rest.size(), name, 16);
    if (parsed.ptr == rest.data() + kOldNameDigits && rest.find(':') == std::string_view::npos) {
      old_producers_[name].push_back(std::move(producer));
    }
  }
}

Family Catalog::family(uint64_t key) {
  const std::string prefix = fmt::format("{}{:016x}:", marker(), key);
  Slots found = destination_.cursors(prefix);
  Family family{.retained = found.retained};
  uint64_t free = 0;
  std::vector<uint64_t> siblings;
  for (Slot& slot : found.slots) {
    free = std::max<uint64_t>(free, std::strtoull(&slot.producer[prefix.size()], nullptr, 10) + 1);
    if (is_vacant(slot)) continue;
    siblings.push_back(sibling_of(slot));
    Cursor cursor = Cursor::decode(slot.cursor);
    family.logs.push_back({std::move(slot), std::move(cursor)});
  }
  for (const std::string& other : other_sensors_) {
    std::ranges::move(logs_of(destination_.cursors(fmt::format("{}:{:016x}:", other, key))),
                      std::back_inserter(family.logs));
  }
  std::ranges::sort(siblings);
  family.free = {fmt::format("{}{}", prefix, siblings.empty() ? 0 : free), "", found.first_seq};
  if (free > 0) {
    family.free.epoch = found.epoch;
    family.free.siblings = std::move(siblings);
  }
  return family;
}

Catalog::Lease Catalog::lease(uint64_t key) {
  std::unique_lock lock(leases_mutex_);
  lease_ended_.wait(lock, [&] { return leased_.insert(key).second; });
  return {this, [this, key](void* /*catalog*/) {
            const std::lock_guard lock(leases_mutex_);
            leased_.erase(key);
            lease_ended_.notify_all();
          }};
}

uint64_t Catalog::key_of(const std::string& producer) {
  return std::strtoull(&producer[producer.rfind(':', producer.rfind(':') - 1) + 1], nullptr, 16);
}

// Its serial is that of the first listing, so that no later cursor is missed.
Slots Catalog::list_all(Period period) {
  Slots found = destination_.cursors(marker(), period);
  for (const std::string& other : other_sensors_) {
    std::ranges::move(destination_.cursors(other + ':', period).slots,
                      std::back_inserter(found.slots));
  }
  return found;
}

std::vector<Cursor> Catalog::logs_in(Period period) {
  std::vector<Cursor> cursors;
  for (SentLog& log : sent_in(period)) cursors.push_back(std::move(log.cursor));
  return cursors;
}

std::vector<SentLog> Catalog::sent_in(Period period) { return logs_of(list_all(period)); }

std::optional<SentLog> Catalog::find(const std::string& producer) {
  for (SentLog& log : logs_of(destination_.cursors(producer))) {
    if (log.slot.producer == producer) return std::move(log);
  }
  return {};
}

void Catalog::flag(std::span<Record> records) {
  std::vector<uint64_t> hours = hours_of(records);
  const std::lock_guard lock(marks_mutex_);
  const Time fresh = std::max(refreshed_at_, now() - kFreshness);
  std::erase_if(hours, [&](uint64_t hour) { return hours_[hour].at >= fresh; });
  size_t listings = 0;
  for (std::span<const uint64_t> rest = hours; !rest.empty();) {
    const auto gap = std::ranges::adjacent_find(
        rest, [](uint64_t hour, uint64_t next) { return next > hour + kGapHours; });
    const bool is_last = gap == rest.end() || ++listings == kMaxListings;
    const size_t count = is_last ? rest.size() : gap - rest.begin() + 1;
    list(rest.first(count));
    rest = rest.subspan(count);
  }
  for (Record& record : records) record.may_be_known = first_marks_.contains(record.mark());
}

void Catalog::outdate() {
  const std::lock_guard lock(marks_mutex_);
  refreshed_at_ = now();
}

absl::flat_hash_map<std::string, Trail> Catalog::take_trails() {
  const std::lock_guard lock(marks_mutex_);
  return std::exchange(trails_, {});
}

std::vector<Cursor> Catalog::beginning_with_flows(Records records, const Cursor& own) {
  const std::lock_guard lock(marks_mutex_);
  std::vector<Cursor> found;
  for (const Record& record : records) {
    const auto logs = by_first_flow_.find(record.mark());
    if (logs != by_first_flow_.end()) std::ranges::copy(logs->second, std::back_inserter(found));
  }
  note(own);
  return found;
}

std::optional<Catalog::Tie> Catalog::tie_of(uint32_t mark) {
  const std::lock_guard lock(marks_mutex_);
  const auto tie = ties_.find(mark);
  return tie == ties_.end() ? std::nullopt : std::optional(tie->second);
}

void Catalog::note(const Cursor& cursor) {
  first_marks_.insert(cursor.opening.marks.front());
  if (cursor.first_flows.size() < 2) return;
  std::vector<Cursor>& alike = by_first_flow_[cursor.first_flows.marks.front()];
  const auto is_same = [&](const Cursor& it) {
    return it.opening == cursor.opening && it.scope == cursor.scope;
  };
  if (std::ranges::none_of(alike, is_same)) alike.push_back(cursor);
}

void Catalog::list(std::span<const uint64_t> hours) {
  uint64_t since = UINT64_MAX;
  for (const uint64_t hour : hours) since = std::min(since, hours_[hour].serial);
  const Time asked_at = now();
  const Slots found =
      list_all(Period{hours.front() * kHourSeconds, (hours.back() + 1) * kHourSeconds,
                      since == 0 ? std::nullopt : std::optional(since)});
  for (const auto& [slot, cursor] : logs_of(found)) {
    note(cursor);
    trails_[slot.producer] = cursor.trail;
    ties_[cursor.opening.marks.front()] =
        cursor.extent ? Tie{cursor.extent->follows, !cursor.extent->has_midway} : Tie();
  }
  // A claim becomes a log under the serial that it has.
  const uint64_t serial = std::ranges::any_of(found.slots, is_claim) ? since : found.serial;
  for (const uint64_t hour : hours) hours_[hour] = {serial, asked_at};
}

}  // namespace tidecp::ingest
