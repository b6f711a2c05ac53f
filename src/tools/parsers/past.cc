#include "tools/parsers/past.h"

#include <algorithm>
#include <functional>
#include <vector>

#include "base/key.h"
#include "tools/parsers/repeats.h"

namespace tidecp::parsers {
namespace {

using Loss = Coverage::Loss;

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

// What a later record shows if the connection is forgotten.
std::optional<Loss> loss_of(const Connection& connection) {
  if (!connection.is_tcp || !connection.had_flags) return {};
  if (connection.is_closed()) return Loss::kClosed;
  return is_open(connection) ? std::optional(Loss::kOpen) : std::nullopt;
}

uint64_t aside_key(uint64_t ends, bool client_is_first, int64_t start) {
  return hash(Key{ends, static_cast<uint64_t>(start / kMaxSkew)}, client_is_first);
}

}  // namespace

// Gathers when forgotten connections had ended, each by its own device's clock.
class Past::Forgetting {
 public:
  explicit Forgetting(const Past& past) {
    for (const auto& [observer, device] : past.devices_) {
      if (const std::optional<int64_t> now = past.coverage_.time_of(device)) nows_[observer] = *now;
    }
  }

  std::optional<int64_t> now_for(const Connection& connection) const {
    const auto now = nows_.find(connection.observer);
    return now != nows_.end() ? std::optional(now->second) : std::nullopt;
  }

  void add(std::optional<Loss> loss, const Connection& connection) {
    if (!loss) return;
    const std::optional<int64_t> now = now_for(connection);
    std::optional<int64_t>& latest = (now ? before_now_ : ends_)[static_cast<size_t>(*loss)];
    latest = std::max(latest, std::optional(connection.end() - now.value_or(0)));
  }

  void tell(Coverage& coverage, int64_t lag) const {
    for (size_t at = 0; at < ends_.size(); ++at) {
      if (const std::optional<int64_t> end = ends_[at])
        coverage.lose_until(static_cast<Loss>(at), *end);
      if (const std::optional<int64_t> end = before_now_[at])
        coverage.lose_older(static_cast<Loss>(at), -*end, lag);
    }
  }

 private:
  absl::flat_hash_map<uint16_t, int64_t> nows_;  // By observer.
  Coverage::Losses ends_;                        // Of those whose device's time is not known.
  Coverage::Losses before_now_;                  // Of the others, less that time.
};

void Past::take_over(const Handover& handover) {
  has_begins_ |= handover.has_begins;
  has_copies_ |= handover.has_copies.value;
  dates_sessions_ |= handover.dates_sessions.value;
  longest_lag_ = std::max(longest_lag_, handover.longest_lag.value);
  has_last_acks_ |= handover.has_last_acks.value;
  for (const auto& [ends, connection] : handover.open.all) merge(ends, connection);
  Loan& loan = loans_.emplace_back(rows_);
  size_t newer = 0;
  for (const Coverage::Device& device : handover.devices.value) {
    newer += coverage_.take_over(device);
    loan.devices.push_back(device.id);
  }
  if (handover.last_log != 0 && 2 * newer >= loan.devices.size()) last_log_ = handover.last_log;
  for (const Handover::Ended& ended : handover.ended) note_ended(ended);
  other_runs_.take_over(handover.starts);
}

// A record that is far shorter than the longest has ended by itself. A filter that logs no ends
// leaves all its connections open.
Past::Need Past::need_of(const Connection& it, int64_t now) const {
  const int64_t silent = now - it.end();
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
  const bool may_have_late_record = has_copies_ || (has_last_acks_ && loss_of(it) == Loss::kClosed);
  return silent <= kMaxAnswerTime + (may_have_late_record ? longest_lag_ : 0) ? Need::kRecent
                                                                              : Need::kNone;
}

// Such a handover stays in the cluster, so what it has brought is not handed on.
bool Past::is_foreign(const Loan& loan) const {
  return !loan.devices.empty() &&
         std::ranges::none_of(loan.devices, std::bind_front(&Coverage::is_own, &coverage_));
}

Handover Past::hand_over(const Span& log) const {
  std::vector<bool> are_foreign;
  absl::flat_hash_set<uint32_t> inherited;
  for (const Loan& loan : loans_) {
    are_foreign.push_back(is_foreign(loan));
    if (!are_foreign.back()) inherited.insert(loan.devices.begin(), loan.devices.end());
  }
  const int64_t usual_now = log.surely_reached();
  Forgetting losses(*this);
  std::array<std::vector<std::pair<uint64_t, Connection>>, 3> lists;  // By need.
  for (const auto& [ends, it] : connections_) {
    const auto loan = std::ranges::lower_bound(loans_, uint64_t{it.row}, {}, &Loan::last_row);
    if (loan != loans_.end() && are_foreign[loan - loans_.begin()]) continue;
    const std::optional<int64_t> now = losses.now_for(it);
    // After a late log, some may be of the very log that will ask.
    if (now && it.start > *now + kFlowAfterlife) continue;
    const Need need = need_of(it, now.value_or(usual_now));
    if (need != Need::kNone) {
      lists[static_cast<size_t>(need)].emplace_back(ends, it);
      continue;
    }
    if (it.unended > 0 || it.phase == Phase::kBegin) losses.add(Loss::kRecords, it);
    if (loss_of(it) == Loss::kClosed) losses.add(Loss::kClosed, it);
    losses.add(Loss::kCopied, it);
  }
  Coverage coverage = coverage_;
  losses.tell(coverage, 0);  // Their age has allowed for the lag.
  losses = Forgetting(*this);
  Handover handover{.starts = other_runs_.own(),
                    .has_begins = has_begins_,
                    .last_log = last_log_,
                    .lasted = {coverage_.elapsed_in_log()},
                    .longest_lag = {longest_lag_},
                    .has_last_acks = {has_last_acks_},
                    .has_copies = {has_copies_},
                    .dates_sessions = {dates_sessions_}};
  for (auto& list : lists) {
    const size_t most =
        &list == &lists.back() && !has_last_acks_ && !has_copies_ ? kTellingRows : list.size();
    const size_t room = limits_.handed_over - handover.open.all.size();
    const auto end = list.begin() + static_cast<ptrdiff_t>(std::min({list.size(), most, room}));
    std::ranges::nth_element(list, end, std::greater(), [](const auto& it) {
      return std::pair(it.second.end(), uint64_t{it.second.row});
    });
    handover.open.all.insert(handover.open.all.end(), list.begin(), end);
    for (const auto& [ends, it] : std::ranges::subrange(end, list.end())) {
      if (&list == &lists.front()) losses.add(Loss::kRecords, it);
      losses.add(loss_of(it), it);
      if (&list == &lists.back()) losses.add(Loss::kCopied, it);
    }
  }
  losses.tell(coverage, longest_lag_);
  if (forgot_at_)
    coverage.lose_older(Loss::kCopied, coverage_.elapsed() - *forgot_at_, longest_lag_);
  handover.devices.value = coverage.devices();
  std::erase_if(handover.devices.value, [&](const Coverage::Device& it) {
    return !coverage_.is_own(it.id) && !inherited.contains(it.id);
  });
  for (const auto& [session, ended] : ended_) handover.ended.push_back(ended);
  std::ranges::sort(handover.ended, {}, &Handover::Ended::session);
  return handover;
}

uint32_t Past::begin_log(const Span& start) {
  log_first_ = start.first_record().end;
  coverage_.begin_log(start.has_late_records() || longest_lag_ > kMaxAnswerTime);
  if (keeps_ended_) departed_.forget_until(log_first_ - kFlowAfterlife);
  return std::exchange(last_log_, start.name());
}

void Past::next_row(const Sighting& record) {
  ++rows_;
  ++records_;
  uint32_t& device = devices_.try_emplace(record.observer, record.device).first->second;
  if (device != record.device) device = 0;
  has_begins_ |= record.phase == Phase::kBegin;
  has_ends_ |= record.phase == Phase::kEnd;
  dates_sessions_ |= record.phase == Phase::kEnd && record.has_start && record.end > record.start;
  has_both_ways_ |= record.shows_both_ways;
  note_idle(record);
  // All of a router's records may wait alike, which shows only beside another's.
  const int64_t behind = std::exchange(last_end_, record.end) - record.end;
  const int64_t lag =
      std::max(coverage_.reached() - record.end, behind <= kFlowAfterlife ? behind : 0);
  longest_lag_ = std::clamp(lag, longest_lag_, kFlowAfterlife);
}

void Past::note_idle(const Sighting& record) {
  groups_ |= uint64_t{1} << group_of(record);
  coverage_.add(record);
  const int64_t now = coverage_.elapsed();
  if (now < milestones_.back().first + kMaxSkew) return;
  milestones_.emplace_back(now, rows_);
  while (milestones_.size() > 1 && milestones_[1].first + kFlowAfterlife < now)
    milestones_.pop_front();
}

void Past::note_further(const Connection& connection, const Sighting& record) {
  has_last_acks_ =
      has_last_acks_ || (connection.is_closed() && midway_of(record) == Midway::kPerhaps);
  has_copies_ |= record.observer != connection.observer;
  dates_sessions_ |= connection.phase == Phase::kBegin && record.phase == Phase::kEnd &&
                     record.start == connection.start &&
                     coverage_.reached() > record.end + kMaxSkew;
}

void Past::note_ended(const Handover::Ended& ended) {
  const uint64_t session = ended_.size() < limits_.handed_over ? ended.session : 0;
  Handover::Ended& kept =
      ended_.try_emplace(session, session, ended.from, ended.until).first->second;
  if (session == 0) kept = {0, std::min(kept.from, ended.from), std::max(kept.until, ended.until)};
}

Copy Past::has_ended(uint64_t session, int64_t start) const {
  const auto covers = [&](uint64_t key) {
    const auto found = ended_.find(key);
    return found != ended_.end() && found->second.from <= start && start <= found->second.until;
  };
  return covers(session) ? Copy::kYes : covers(0) ? Copy::kPerhaps : Copy::kNo;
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
    if (is_open(connection) || places_.contains(ends)) merge(ends, connection);
  }
  for (const Coverage::Device& device : other.coverage_.devices()) coverage_.take_over(device);
  has_begins_ |= other.has_begins_;
}

void Past::merge(uint64_t ends, Connection connection) {
  const Connection* const own = find(ends);
  if (own != nullptr && own->end() >= connection.end()) return;
  connection.row = ++rows_;
  put(ends, connection);
}

Connection* Past::find(uint64_t ends) {
  const auto found = places_.find(ends);
  return found == places_.end() ? nullptr : &connections_[found->second].second;
}

Connection& Past::put(uint64_t ends, const Connection& connection) {
  if (connections_.size() >= room_) forget_oldest();
  const auto [place, is_new] = places_.try_emplace(ends, connections_.size());
  return is_new ? connections_.emplace_back(ends, connection).second
                : connections_[place->second].second = connection;
}

// Open connections have a share of their own, so that a flood of short ones cannot push them out.
void Past::forget_oldest() {
  std::array<std::vector<uint64_t>, 2> rows;
  for (const auto& [ends, connection] : connections_) {
    rows[is_open(connection)].push_back(connection.row);
  }
  std::array<uint64_t, 2> oldest_kept{};
  for (const bool open : {false, true}) {
    const size_t most = limits_.connections * 3 / 4;
    const size_t spare = keeps_ended_ ? most - std::min(most, rows[1].size()) : 0;
    const size_t share = open ? most : std::max(limits_.connections / 20 + 1, spare);
    if (rows[open].size() <= share) continue;
    const auto oldest = rows[open].end() - static_cast<ptrdiff_t>(share);
    std::ranges::nth_element(rows[open], oldest);
    oldest_kept[open] = *oldest;
  }
  // Another router's copy comes in the next file, or after its own idle timeout.
  const auto awaits_copy = [&](const Connection& it) {
    return keeps_ended_
               ? it.end() + kFlowAfterlife > log_first_
               : (devices_.size() > 1 || has_copies_) && it.row >= milestones_.front().second;
  };
  if (!keeps_ended_) departed_.forget_until(coverage_.elapsed() - kFlowAfterlife);
  Forgetting losses(*this);
  std::erase_if(connections_, [&](const auto& it) {
    const Connection& connection = it.second;
    if (connection.row >= oldest_kept[is_open(connection)]) return false;
    if (awaits_copy(connection)) {
      for (const int64_t start : {connection.earliest(), connection.start}) {
        departed_.add({it.first, start, connection.observer, connection.client_is_first},
                      keeps_ended_ ? connection.end() : coverage_.elapsed());
      }
    }
    if (is_open(connection)) losses.add(Loss::kRecords, connection);
    losses.add(loss_of(connection), connection);
    return true;
  });
  places_.erase(places_.begin(), places_.end());  // Unlike clear(), it keeps the table.
  for (const auto& [ends, connection] : connections_) places_.emplace(ends, places_.size());
  losses.tell(coverage_, longest_lag_);
  forgot_at_ = coverage_.elapsed();
  room_ = std::max(limits_.connections / 4, connections_.size() * 5 / 4);
}

}  // namespace tidecp::parsers
