#include "tools/ingest/logs/joins.h"

#include <algorithm>

namespace tidecp::ingest {
namespace {

using Kind = Joins::Verdict::Kind;

constexpr size_t kMaxLogsAbove = 1 << 12;  // By then the cluster lists them.

// Whether the log begins again. One that has a single time may as well repeat its flows, unless it
// has never done so, and an earlier run left it just here.
Kind judge_own_start(Records records, bool is_all, const Log& log) {
  const Opening& own = log.cursor().opening;
  const bool is_suspect = log.is_at_old_end() && !log.has_repeated_start();
  if (own.distinct() < Opening::kVaried || !(log.opening_spans_times() || is_suspect)) {
    return Kind::kNone;
  }
  const size_t shared = own.shared_with(records);
  if (shared == own.size()) return log.opening_spans_times() ? Kind::kJoin : Kind::kCopy;
  return shared == records.size() && !is_all ? Kind::kWait : Kind::kNone;
}

// Whether the first `size` of the records are likely to be there by chance. They are if one of
// their lines comes again nearby, or if they are one or two in a log that repeats other lines.
bool is_busy(const Opening& above, Records records, size_t size) {
  absl::flat_hash_map<uint32_t, size_t> counts;
  for (const uint32_t mark : above.marks) ++counts[mark];
  for (const Record& record : within_log(records, Opening::kMaxSize)) ++counts[record.mark()];
  return std::ranges::any_of(records.first(size),
                             [&](const Record& it) { return counts[it.mark()] > 1; }) ||
         (size <= 2 && std::ranges::any_of(counts, [](const auto& it) { return it.second > 1; }));
}

// Release 0.5.0 began a log at its first flow, which may lie inside the opening of its cursor.
bool spans_old_start(const Opening& opening, Records records) {
  records = records.first(std::min(records.size(), opening.size()));
  const auto has_header = [](const Record& it) { return it.header != nullptr; };
  return std::ranges::equal(opening.marks, records, {}, {}, &Record::mark) &&
         std::ranges::any_of(records, &Record::begins_old_log) &&
         std::ranges::none_of(records.subspan(1), has_header);
}

}  // namespace

bool Joins::may_begin_at(const Record& record, const Log& log) const {
  const uint32_t mark = record.mark();
  return record.may_be_known || mark == log.cursor().opening.marks.front() ||
         !run_.neighbours.beginning_with(mark).empty() || above_.contains(mark);
}

Joins::Verdict Joins::judge(Records records, bool is_all, const Log& log) {
  const Kind own = judge_own_start(records, is_all, log);
  // Above its cursor a log is checked as a whole. But none that was sent has its own start again.
  if (own != Kind::kNone || log.state() == Log::State::kChecking) return {own};
  const Match best = match(records, is_all, log);
  if (best.fit == Fit::kTelling) return {Kind::kJoin};
  if (best.fit == Fit::kOpen) return {Kind::kWait};
  if (best.fit == Fit::kNone || log.state() == Log::State::kRefused) return {};
  return judge_short(best, records, is_all, log);
}

Joins::Verdict Joins::judge_short(const Match& match, Records records, bool is_all,
                                  const Log& log) {
  const Records part = records.first(match.records);
  Cursor start;
  for (const Record& record : part) start.add(record);
  const Opening& own = log.cursor().opening;
  const auto is_above = [&](const Record& it) {
    return std::ranges::count(own.marks, it.mark()) > 0;
  };
  const bool has_equal_lines =
      own.has_repeats() || start.opening.has_repeats() || std::ranges::any_of(part, is_above);
  if ((spans_times(part) && !has_equal_lines) || run_.neighbours.has_file_of(log.cursor(), file_)) {
    return {Kind::kJoin};
  }
  if (match.fit == Fit::kStart || match.is_of_own_rotation) return {};
  if (log.is_at_old_end() || log.is_half_line() || log.cursor().first_flows.size() == 0)
    return {Kind::kJoin};
  const Records below = records.subspan(part.size());
  const bool ends_log = below.empty() || below.front().begins_log();
  if (ends_log && part.size() > 1 && !has_equal_lines && log.short_copy()) {
    return {below.empty() && !is_all ? Kind::kWait : Kind::kJoin};
  }
  if (!ends_log && may_begin_at(below.front(), log) &&
      this->match(below, is_all, log).fit == Fit::kTelling) {
    return {Kind::kJoin};
  }
  const auto has_flow = [](const Record& it) { return it.flow.has_value(); };
  if (std::ranges::none_of(part, has_flow) || (!is_join_ && is_busy(own, records, part.size()))) {
    return {};
  }
  return {Kind::kDoubt, part.size()};
}

// The log's own opening is among the known ones, as is any older or newer state of it.
Joins::Match Joins::match(Records records, bool is_all, const Log& log) {
  const Records own = within_log(records, Opening::kMaxSize);
  const bool may_go_on = !is_all && own.size() == records.size();
  Match best;
  for (const auto& [opening, is_of_own_rotation] : known_at(own.front(), log.cursor().scope)) {
    const size_t shared =
        spans_old_start(opening, records) ? opening.size() : opening.shared_with(own);
    const bool is_own = opening.agrees_with(log.cursor().opening);
    Fit fit = Fit::kNone;
    if (shared == opening.size()) {
      fit = opening.is_telling() ? Fit::kTelling : Fit::kWhole;
    } else if (shared == own.size()) {
      fit = may_go_on ? Fit::kOpen : Fit::kStart;
    }
    if (is_own && (log.cursor().opening.is_full() || fit != Fit::kTelling)) continue;
    const Match found{fit, shared, is_of_own_rotation};
    const auto rank = [](const Match& it) {
      return std::tuple(it.fit, it.records, it.is_of_own_rotation);
    };
    if (fit != Fit::kNone && rank(found) > rank(best)) best = found;
  }
  return best;
}

std::vector<Joins::Known> Joins::known_at(const Record& record, const Scope& scope) {
  std::vector<Known> known;
  for (const LogFile* const other : run_.neighbours.beginning_with(record.mark())) {
    if (other == file_ || other->first_records.front().hash != record.hash) continue;
    known.push_back(
        {other->opening, file_ != nullptr && other->file.log == file_->file.log && !is_join_});
  }
  if (const auto above = above_.find(record.mark()); above != above_.end()) {
    for (const Opening& opening : above->second) known.push_back({opening, !is_join_});
  }
  if (record.may_be_known) {
    auto family = families_.find(record.key);
    if (family == families_.end()) {
      family = families_.emplace(record.key, run_.catalog.family(record.key)).first;
    }
    for (const SentLog& log : family->second.logs) {
      if (may_be_same(scope, log.cursor.scope) && !log.cursor.begins_amid) {
        known.push_back({log.cursor.opening});
      }
    }
  }
  return known;
}

bool Joins::is_sent_log(Records records, const Scope& scope) const {
  return std::ranges::any_of(run_.catalog.family(records.front().key).logs, [&](const SentLog& it) {
    const Opening& opening = it.cursor.opening;
    return may_be_same(scope, it.cursor.scope) &&
           opening.shared_with(records) == within_log(records, opening.size()).size();
  });
}

void Joins::add(const Log& log, bool is_at_header) {
  is_join_ |= !is_at_header;
  if (above_.size() == kMaxLogsAbove) above_.clear();
  std::vector<Opening>& alike = above_[log.cursor().opening.marks.front()];
  if (std::ranges::count(alike, log.cursor().opening) == 0) alike.push_back(log.cursor().opening);
}

}  // namespace tidecp::ingest
