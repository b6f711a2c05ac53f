#include "tools/parsers/past.h"

#include <algorithm>
#include <vector>

#include "base/key.h"
#include "tools/parsers/repeats.h"

namespace tidecp::parsers {
namespace {

// So many rows show that an exporter logs only the ends of connections.
constexpr uint64_t kRowsWithoutBegins = 256;

// The roster is searched so far back.
constexpr int64_t kRosterTime = 7 * Counted::kDay;

// A filter that logs no ends leaves all its connections open. So few may be from a short log.
constexpr size_t kNamesWithoutEnds = 150;

// A connection that has ended may still have a record: a second firewall's end, or a last packet,
// which waits for its exporter's idle timeout.
constexpr int64_t kSessionAfterlife = 30 * kSecond;
constexpr int64_t kFlowAfterlife = 330 * kSecond;

// Whether another record of the connection is due, perhaps only in half an hour.
bool is_open(const Connection& connection) {
  if (connection.unended > 0) return true;
  return !connection.is_closed() && (connection.was_cut || connection.phase != Phase::kNone ||
                                     connection.id != 0 || (connection.flags & kAck) != 0);
}

// Whether only the times of its records tie them together.
bool is_cut_blindly(const Connection& connection) {
  return connection.was_cut && !connection.had_flags && connection.phase == Phase::kNone;
}

// Without a duration, the time of an end may be that of the event.
bool tells_start(const Sighting& end) { return end.end > end.start || end.is_undirected; }

// An unknown exporter may give a duration beside the time of the event.
bool is_dated(const Sighting& end) {
  return end.phase == Phase::kEnd && tells_start(end) &&
         (end.unit != Unit::kUnknown || end.has_start);
}

// Its start, which is 0 if its end would not tell that, parts it from others between its ports.
uint64_t name_of_begun(uint64_t ends, int64_t start) {
  return hash(Key{ends, static_cast<uint64_t>(start / kMaxCutGap)});
}

uint64_t aside_key(uint64_t ends, bool client_is_first, int64_t start) {
  return hash(Key{ends, static_cast<uint64_t>(start / kMaxSkew)}, client_is_first);
}

}  // namespace

void Past::follow(const Prelude& prelude) {
  feed_ = prelude;
  lasting_.recall(std::exchange(feed_.lasting, {}));
  lacked_observers_ = prelude.observers;
  has_roster_ = prelude.named_since != 0;
  if (prelude.has_begins) (*prelude.has_begins ? begins_ : lone_ends_) = kBeginsPerLoneEnd + 1;
}

Prelude Past::prelude() const {
  Prelude prelude = feed_;
  prelude.lasting = lasting_.pack(now_);
  prelude.has_begins = has_begins();
  return prelude;
}

uint32_t Past::begin_log(uint32_t name, const Sighting& first) {
  log_first_ = first.end;
  departed_.forget_until(log_first_ - kFlowAfterlife);
  return std::exchange(feed_.last_log, name);
}

void Past::next_row(const Sighting& record) {
  if (++rows_ == 1) (lacked_observers_ != 0 ? lacks_until_ : feed_.since) = first_ = record.end;
  if (feed_.named_since == 0) feed_.named_since = first_;
  has_ends_ |= record.phase == Phase::kEnd;
  has_dated_ends_ |= is_dated(record);
  has_tcp_flags_ |=
      record.flags != 0 && record.phase == Phase::kNone && !record.has_count && !record.is_sampled;
  has_undirected_ |= record.is_undirected;
  now_ = record.end;
  feed_.observers |= observer_bit(record);
  begins_ += record.phase == Phase::kBegin;
}

// Or in its gap. Where ends tell no start, the log after an outage is read as a feed's first.
bool Past::began_before_feed(const Sighting& end) const {
  const std::optional<Gap>& gap = feed_.gap;
  return end.start < feed_.since ||
         (gap && (tells_start(end) ? gap->covers(end.start)
                                   : gap->is_outage && gap->until == first_ &&
                                         end.start <= first_ + kMaxSilence));
}

bool Past::has_only_ends() const {
  return !has_begins() && (lone_ends_ + early_ends_ > 0 || rows_ > kRowsWithoutBegins);
}

bool Past::may_lack_begin(const Sighting& end) const {
  if (has_only_ends()) return false;
  // Only the beginning names the client, so it is left to an earlier log, whenever that is sent.
  if (end.is_undirected && end.start <= first_ + kMaxSkew) return true;
  return (lacked_observers_ & observer_bit(end)) != 0 && !began_before_feed(end) &&
         (tells_start(end) ? end.start <= lacks_until_ + kMaxSkew : may_lack_record(end));
}

// NSEL may give only the time of each event.
void Past::count_lone_end(const Sighting& end) {
  const bool may_be_early =
      end.unit == Unit::kFlow && !tells_start(end) && end.start <= feed_.since + kMaxSilence;
  (may_be_early ? early_ends_ : lone_ends_) += !began_before_feed(end);
}

bool Past::may_begin_before_feed(const Sighting& event) const {
  const bool may_be_long = !tells_start(event) && (begins_ > 0 || rows_ <= kRowsWithoutBegins);
  return event.start <= feed_.since + (may_be_long ? kMaxSilence : kMaxSkew) ||
         began_before_feed(event);
}

// A record that is far shorter than the longest has ended by itself.
std::vector<Counted> Past::all_lasting() const {
  const bool has_some_begins = begins_ > 0 && !has_begins();
  if (longest_cut_ == 0 && !has_some_begins) return {};
  std::vector<Counted> all;
  for (const auto& [ends, it] : connections_) {
    const int64_t due = it.end() + it.cut_gap * kSecond;
    const int64_t lasted = it.end() - it.start;
    if (it.cut_gap > 0 && is_cut_blindly(it) && due + cut_interval() >= now_ &&
        (2 * lasted >= std::min(longest_cut_, 60 * kSecond) ||
         it.cut_gap * kSecond == kMaxCutGap)) {
      all.push_back({Counted::key_of(ends), it.client_is_first, it.start + 2 * kSecond, due});
    } else if (has_some_begins && it.phase == Phase::kBegin && it.start + kMaxSilence > now_) {
      all.push_back({Counted::key_of(~ends), false, it.start - kMaxSkew,
                     std::max(now_, it.start + 2 * kSecond)});
    }
  }
  std::ranges::sort(all, {},
                    [](const Counted& it) { return std::pair(it.from - it.until, it.key); });
  std::vector<Counted> longest;
  for (const Counted& flow : all) append(longest, flow, 0);
  return longest;
}

// A flow that was idle at the feed's start has a record within a day.
std::optional<std::vector<uint64_t>> Past::names() const {
  const bool is_young = feed_.named_since <= feed_.since && now_ <= feed_.since + kMaxSilence;
  const bool names_flows = has_tcp_flags_ && is_young;
  if (begins_ == 0 && !names_flows && !(has_roster_ && is_young)) return {};
  const size_t most = has_ends_ || names_flows ? kMaxNames : kNamesWithoutEnds;
  std::vector<uint64_t> names;
  for (const auto& [ends, it] : connections_) {
    const bool is_flow = it.phase == Phase::kNone;
    if (it.unended > 0 || it.phase == Phase::kBegin) {
      names.push_back(name_of_begun(ends, has_dated_ends_ && it.unended == 1 ? it.earliest() : 0));
    } else if ((!is_flow || names_flows) &&
               (!it.is_closed() ||
                it.end() + (is_flow ? kFlowAfterlife : kSessionAfterlife) >= now_) &&
               (!is_flow || it.is_tcp)) {
      names.push_back(ends);
    }
    if (names.size() >= most) return {};
  }
  return names;
}

bool Past::is_roster_whole(const Sighting& record) const {
  if (!has_roster_) return false;
  const bool is_of_all = feed_.named_since <= feed_.since;
  if (record.phase != Phase::kEnd) return is_of_all && first_ <= feed_.since + kMaxSilence;
  if (!is_dated(record) && record.unit == Unit::kSession) return false;
  if (!is_dated(record)) return is_of_all || feed_.named_since + kMaxSilence <= record.start;
  // Only an ASA's beginning names the client, so it is left to the log that may yet fill a gap.
  return record.start > std::max(feed_.named_since + kMaxSkew, first_ - kRosterTime) &&
         !began_before_feed(record);
}

std::pair<int64_t, int64_t> Past::roster_days(const Sighting& record) const {
  const int64_t earliest =
      is_dated(record) ? record.start : std::min(feed_.since, feed_.named_since);
  return {std::max(earliest - kMaxReportGap, first_ - kRosterTime) / Counted::kDay,
          (first_ + kMaxReportGap) / Counted::kDay};
}

absl::InlinedVector<uint64_t, 4> Past::names_of_begun(uint64_t ends, const Sighting& end) const {
  if (!is_dated(end) && end.unit != Unit::kSession) return {name_of_begun(ends, 0)};
  if (end.start > lacks_until_ + kMaxSkew) return {};
  return {name_of_begun(ends, end.start), name_of_begun(ends, end.start - kMaxCutGap),
          name_of_begun(ends, end.start + kMaxCutGap), name_of_begun(ends, 0)};
}

void Past::note(uint64_t ends, Connection& connection, const Sighting& record) {
  if (!is_cut_blindly(connection)) return;
  const int64_t lasted = connection.end() - connection.start;
  longest_cut_ = std::clamp(lasted, longest_cut_, kMaxReportGap);
  const int64_t due = connection.end() + max_cut_gap(record, lasted);
  connection.cut_gap = (due - connection.end()) / kSecond;
  lasting_.add({ends, connection.client_is_first, due, due - connection.earliest() - 2 * kSecond},
               cut_interval() + kMaxCutGap);
}

void Past::set_aside(const Start& start) {
  put(aside_key(start.ends, start.client_is_first, start.time),
      {.start = start.time, .observer = start.observer, .row = ++rows_});
}

bool Past::has_aside(uint64_t ends, bool client_is_first, const Sighting& record) {
  for (int64_t skew = -record.skew(); skew <= record.skew(); skew += kMaxSkew) {
    const Connection* const other = find(aside_key(ends, client_is_first, record.start + skew));
    if (other != nullptr && other->observer != record.observer &&
        std::abs(other->start - record.start) <= record.skew()) {
      return true;
    }
  }
  return false;
}

void Past::absorb(const Past& other) {
  for (auto [ends, connection] : other.connections_) {
    const Connection* const own = find(ends);
    if (own != nullptr ? own->end() >= connection.end() : !is_open(connection)) continue;
    connection.row = ++rows_;
    put(ends, connection);
  }
  feed_.observers |= other.feed_.observers;
}

Connection* Past::find(uint64_t ends) {
  const auto found = connections_.find(ends);
  return found == connections_.end() ? nullptr : &found->second;
}

Connection* Past::find_or_recall(uint64_t ends, const Sighting& record) {
  Connection* const known = find(ends);
  const auto flow =
      known == nullptr && record.flags == 0 ? lasting_.find(ends, record.start) : std::nullopt;
  return flow ? &recall(*flow, record) : known;
}

Connection& Past::recall(const Lasting::Flow& flow, const Sighting& record) {
  return put(flow.ends,
             {.start = record.start - kSecond,
              .observer = record.observer,
              .was_cut = true,
              .client_is_first = flow.client_is_first,
              .was_answered = true,
              .age = static_cast<uint32_t>((flow.age - (flow.due - record.start)) / kSecond),
              .row = rows_});
}

Connection& Past::put(uint64_t ends, const Connection& connection) {
  if (connections_.size() >= room_) forget_oldest(connection.start);
  return connections_.insert_or_assign(ends, connection).first->second;
}

// Open connections have a share of their own, so that a flood of short ones cannot push them out.
void Past::forget_oldest(int64_t now) {
  std::array<std::vector<uint64_t>, 2> rows;
  for (const auto& [ends, connection] : connections_) {
    rows[is_open(connection)].push_back(connection.row);
  }
  std::array<uint64_t, 2> oldest_kept{};
  for (const bool open : {false, true}) {
    const size_t most = max_connections_ * 3 / 4;
    const size_t spare = keeps_ended_ ? most - std::min(most, rows[1].size()) : 0;
    const size_t share = open ? most : std::max(max_connections_ / 20 + 1, spare);
    if (rows[open].size() <= share) continue;
    const auto oldest = rows[open].end() - static_cast<ptrdiff_t>(share);
    std::ranges::nth_element(rows[open], oldest);
    oldest_kept[open] = *oldest;
  }
  absl::erase_if(connections_, [&](const auto& it) {
    const Connection& connection = it.second;
    if (connection.row >= oldest_kept[is_open(connection)]) return false;
    if (keeps_ended_ && connection.end() + kFlowAfterlife > log_first_) {
      for (const int64_t start : {connection.earliest(), connection.start}) {
        departed_.add({it.first, start, connection.observer, connection.client_is_first},
                      connection.end());
      }
    }
    if (is_open(connection)) {
      lacked_observers_ = UINT64_MAX;
      has_roster_ = false;
      lacks_until_ = std::max(lacks_until_, std::min(connection.end(), now));
      feed_.named_since = std::max(feed_.named_since, lacks_until_);
      has_overflowed_ |= is_cut_blindly(connection) && now <= connection.end() + kMaxCutGap;
    }
    return true;
  });
  room_ = std::max(max_connections_ / 4, connections_.size() * 5 / 4);
}

}  // namespace tidecp::parsers
