#include "tools/parsers/past.h"

#include <algorithm>
#include <vector>

#include "base/key.h"
#include "tools/parsers/repeats.h"

namespace tidecp::parsers {
namespace {

// A connection that has ended may still have a record: a second firewall's end, or a last packet,
// which waits for its exporter's idle timeout.
constexpr int64_t kFlowAfterlife = 330 * kSecond;

// Whether another record of the connection is due, perhaps only in half an hour.
bool is_open(const Connection& connection) {
  if (connection.unended > 0) return true;
  return !connection.is_closed() &&
         (connection.was_cut || connection.phase != Phase::kNone || connection.id != 0 ||
          connection.has_reports || (connection.flags & kAck) != 0);
}

// Whether only the times of its records tie them together.
bool is_cut_blindly(const Connection& connection) {
  return connection.was_cut && !connection.had_flags && connection.phase == Phase::kNone;
}

uint64_t aside_key(uint64_t ends, bool client_is_first, int64_t start) {
  return hash(Key{ends, static_cast<uint64_t>(start / kMaxSkew)}, client_is_first);
}

}  // namespace

void Past::take_over(const Handover& handover) {
  has_begins_ |= handover.has_begins;
  if (handover.last_log != 0) last_log_ = handover.last_log;
  for (const Coverage::Stretch& stretch : handover.stretches) coverage_.take_over(stretch);
  for (const auto& [ends, connection] : handover.open.all) merge(ends, connection);
  for (const Handover::Ended& ended : handover.ended) note_ended(ended);
  other_runs_.take_over(handover.starts);
}

// A record that is far shorter than the longest has ended by itself. A filter that logs no ends
// leaves all its connections open.
Past::Need Past::need_of(const Connection& it) const {
  const int64_t silent = now_ - it.end();
  const bool was_cut_fully = it.cut_gap * kSecond == kMaxCutGap ||
                             2 * (it.end() - it.start) >= std::min(longest_cut_, 60 * kSecond);
  if (it.cut_gap > 0 && is_cut_blindly(it) && was_cut_fully &&
      silent <= it.cut_gap * kSecond + std::max(cut_interval(), kMaxReportGap)) {
    return Need::kToCountOnce;
  }
  const bool is_begun = it.unended > 0 || it.phase == Phase::kBegin;
  if (is_begun && (has_ends_ || records_ <= kTellingRows)) return Need::kToCountOnce;
  const bool is_due = is_open(it) && !is_begun &&
                      silent <= (it.is_tcp || it.has_reports ? kMaxSilence : kMaxReportGap);
  if (is_due) return Need::kOpen;
  return silent <= kMaxAnswerTime ? Need::kRecent : Need::kNone;
}

Handover Past::hand_over() const {
  std::array<std::vector<std::pair<uint64_t, Connection>>, 3> lists;  // By need.
  for (const auto& [ends, connection] : connections_) {
    const Need need = need_of(connection);
    if (need != Need::kNone) lists[static_cast<size_t>(need)].emplace_back(ends, connection);
  }
  Handover handover{.starts = other_runs_.own(), .has_begins = has_begins_, .last_log = last_log_};
  if (lists.front().size() <= Handover::kMaxSize &&
      (has_ends_ || !has_begins_ || records_ <= kTellingRows)) {
    handover.stretches = coverage_.stretches();
  }
  for (auto& list : lists) {
    const size_t most = &list == &lists.back() ? kTellingRows : Handover::kMaxSize;
    const auto end =
        list.begin() + static_cast<ptrdiff_t>(std::min(
                           {list.size(), most, Handover::kMaxSize - handover.open.all.size()}));
    std::ranges::nth_element(list, end, std::greater(), [](const auto& it) {
      return std::pair(it.second.end(), uint64_t{it.second.row});
    });
    handover.open.all.insert(handover.open.all.end(), list.begin(), end);
  }
  for (const auto& [session, ended] : ended_) handover.ended.push_back(ended);
  std::ranges::sort(handover.ended, {}, &Handover::Ended::session);
  return handover;
}

uint32_t Past::begin_log(uint32_t name, const Sighting& first) {
  log_first_ = first.end;
  coverage_.begin_log();
  departed_.forget_until(log_first_ - kFlowAfterlife);
  return std::exchange(last_log_, name);
}

void Past::next_row(const Sighting& record, uint64_t ends) {
  ++rows_;
  ++records_;
  now_ = record.end;
  groups_ |= uint64_t{1} << group_of(record);
  has_begins_ |= record.phase == Phase::kBegin;
  has_ends_ |= record.phase == Phase::kEnd;
  has_both_ways_ |= record.shows_both_ways;
  coverage_.add(record, ends);
}

void Past::note_ended(const Handover::Ended& ended) {
  if (ended_.size() < Handover::kMaxSize) ended_.emplace(ended.session, ended);
}

bool Past::has_ended(uint64_t session, int64_t start) const {
  const auto found = ended_.find(session);
  return found != ended_.end() && found->second.from <= start && start <= found->second.until;
}

void Past::note(Connection& connection, const Sighting& record) {
  if (!is_cut_blindly(connection)) return;
  const int64_t lasted = connection.end() - connection.start;
  longest_cut_ = std::clamp(lasted, longest_cut_, kMaxReportGap);
  connection.cut_gap = max_cut_gap(record, lasted) / kSecond;
}

void Past::set_aside(const Start& start) {
  put(aside_key(start.ends, start.client_is_first, start.time),
      {.start = start.time, .observer = start.observer, .row = ++rows_});
}

Copy Past::copy_aside(uint64_t ends, bool client_is_first, const Sighting& record) {
  Copy copy = Copy::kNo;
  for (int64_t skew = -record.skew(); skew <= record.skew(); skew += kMaxSkew) {
    const Connection* const other = find(aside_key(ends, client_is_first, record.start + skew));
    if (other != nullptr && other->observer != record.observer &&
        std::abs(other->start - record.start) <= record.skew()) {
      copy = take_copy(ends, other->start, record);
      if (copy == Copy::kYes) break;
    }
  }
  return copy;
}

Copy Past::take_copy(uint64_t ends, int64_t start, const Sighting& record) {
  if (!record.has_windows) return Copy::kYes;
  const uint64_t key = hash(Key{~ends, static_cast<uint64_t>(start)}, record.observer);
  if (const Connection* const taken = find(key)) {
    return taken->start == record.start ? Copy::kYes : Copy::kPerhaps;
  }
  put(key, {.start = record.start, .row = ++rows_});
  return Copy::kYes;
}

void Past::absorb(const Past& other) {
  for (const auto& [ends, connection] : other.connections_) {
    if (is_open(connection) || connections_.contains(ends)) merge(ends, connection);
  }
  for (const Coverage::Stretch& stretch : other.coverage_.stretches()) coverage_.take_over(stretch);
  has_begins_ |= other.has_begins_;
}

void Past::merge(uint64_t ends, Connection connection) {
  const Connection* const own = find(ends);
  if (own != nullptr && own->end() >= connection.end()) return;
  connection.row = ++rows_;
  put(ends, connection);
}

Connection* Past::find(uint64_t ends) {
  const auto found = connections_.find(ends);
  return found == connections_.end() ? nullptr : &found->second;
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
    if (is_open(connection)) coverage_.lose_until(std::min(connection.end(), now));
    return true;
  });
  room_ = std::max(max_connections_ / 4, connections_.size() * 5 / 4);
}

}  // namespace tidecp::parsers
