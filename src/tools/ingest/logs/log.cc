#include "tools/ingest/logs/log.h"

#include <algorithm>

#include "flows/timestamp.h"

namespace tidecp::ingest {
namespace {

constexpr Duration kMaxWait = 1s;
constexpr Duration kMaxHold = 1min;
constexpr uint64_t kLeastSetback = 600;  // In seconds.
constexpr size_t kMaxSetbacks = 64;

std::string doubt_about(uint64_t first_line, uint64_t last_line) {
  return fmt::format(
      "from line {} to line {} it equals a short log, and those rows are not sent again. If that "
      "log is not joined into this file, send them under another --sensor",
      first_line, last_line);
}

std::string unproven_rows(uint64_t first_line, uint64_t last_line, std::string_view fate) {
  return fmt::format(
      "from line {} to line {} it seems a piece of a log that was sent. The rows that cannot be "
      "checked against that log {}",
      first_line, last_line, fate);
}

constexpr std::string_view kAreLeftOut = "are left out, so send any new ones on their own";

}  // namespace

Log::Log(Identity identity, Cursor start, Catalog::Lease lease, Run& run, Outbox& outbox,
         Listener& listener)
    : run_(run),
      outbox_(outbox),
      listener_(listener),
      lease_(std::move(lease)),
      other_(std::move(identity.log)),
      is_known_(identity.kind == Identity::Kind::kKnown),
      shared_(identity.shared),
      is_piece_(identity.landmark.has_value()),
      retained_(identity.retained),
      producer_(is_known_ ? other_->slot.producer : identity.free.producer),
      state_(is_known_ ? State::kChecking : State::kSending),
      cursor_(std::move(start)),
      lane_(std::make_shared<Outbox::Lane>(is_known_ ? other_->slot : identity.free)) {
  cursor_.retained = retained_;
  if (!is_known_) return;
  const Retained& then = other_->cursor.retained;
  cursor_.retained = {std::max(then.history_start, retained_.history_start), then.complete_from};
  cursor_.doubted_from = other_->cursor.doubted_from;
  cursor_.doubted = other_->cursor.doubted;
  cursor_.trail = other_->cursor.trail;
  cursor_.doubt = other_->cursor.doubt;
  cursor_.fork = other_->cursor.fork;
  cursor_.begins_amid = other_->cursor.begins_amid;
  if (!is_piece_) return;
  cursor_.place = {identity.landmark->records, identity.landmark->hash};
  cursor_.opening = other_->cursor.opening;
  cursor_.first_flows = other_->cursor.first_flows;
}

void Log::take(const Record& record) {
  if (start_.line == 0) {
    start_.line = record.line;
    start_.may_be_half = record.may_be_half;
  } else {
    start_.is_repeated |= record.mark() == cursor_.opening.marks.front();
  }
  if (start_.seconds == 0) start_.seconds = record.seconds;
  if (state_ == State::kChecking) {
    check(record);
  } else {
    if (state_ == State::kSending && !run_.plan.by_name) note_new(record);
    pass(record);
    if (state_ == State::kSending) add(record);
  }
  if (echo_) listen(record);
  if (record.seconds != 0) {
    sure_seconds_ = std::min(std::exchange(last_seconds_, record.seconds), record.seconds);
  }
  if (cursor_.place.records == cursor_.opening.size() && record.seconds != 0) {
    start_.spans_times |= record.seconds != start_.seconds;
  }
}

// A cursor of release 0.6.0 has no trail, and gets one as its log is checked.
void Log::pass(const Record& record) {
  if (!run_.plan.by_name) {
    const bool has_trail = state_ == State::kChecking && !other_->cursor.trail.landmarks.empty();
    trail_maker_.add(record, cursor_.place.records, cursor_.place.hash,
                     has_trail ? nullptr : &cursor_.trail);
    is_replayed_ = replays_.add(record, cursor_.place.records);
  }
  is_piece_&& state_ == State::kChecking ? cursor_.place.add(record) : cursor_.add(record);
}

void Log::note_new(const Record& record) {
  if (record.was_sent_before) {
    batch_.rows.clear();
    hold_.new_records = 0;
    return;
  }
  const bool can_be_placed = record.seconds != 0 || !run_.plan.options.schema.is_flows();
  if (!hold_.lead && can_be_placed) hold_.lead = run_.atlas.lead_at(record.seconds);
  if (hold_.lead && std::min(record.seconds, last_seconds_) > hold_.lead->last_seconds)
    hold_.lead->records = 0;
  if (hold_.new_records++ == 0) hold_.since = std::chrono::steady_clock::now();
  if (batch_.rows.size() == 2 * flows::kMaxBatchEntries) batch_.rows.pop_front();
  batch_.rows.push_back(
      {record.hash, record.line, record.seconds, static_cast<uint32_t>(batch_.entries.size())});
}

// The latest start that the history has had since the log's first batch.
uint64_t Log::missing_before() const {
  const Retained& then = other_->cursor.retained;
  return retained_.complete_from > then.complete_from ? retained_.complete_from
                                                      : then.history_start;
}

// Whether retention has left out a row that was sent, and would now keep it.
bool Log::may_be_missing(const Record& record) const {
  if (!record.flow) return false;
  const uint64_t bin = record.flow->cell[run_.plan.options.schema.modes() - 1].low;
  return bin >= retained_.history_start && bin < missing_before();
}

void Log::check(const Record& record) {
  const Cursor& sent = other_->cursor;
  const uint64_t index = cursor_.place.records;
  const bool is_doubted = index - sent.doubted_from < sent.doubted;
  if (is_doubted && index == sent.doubted_from) doubted_line_ = record.line;
  if (is_doubted && index + 1 == sent.doubted_from + sent.doubted) {
    const bool is_generic_piece = !run_.plan.options.schema.is_flows() && (sent.fork || sent.doubt);
    listener_.fail(is_generic_piece ? unproven_rows(doubted_line_, record.line, kAreLeftOut)
                                    : doubt_about(doubted_line_, record.line));
  }
  const bool is_owed = std::ranges::binary_search(sent.owed, index);
  if (is_owed && record.flow) append(owed_, *record.flow);
  flows_above_ += record.flow && !is_doubted && !is_owed;
  unsure_digest_ += record.unsure_digest;
  if (may_be_missing(record)) missing_.add(record.line);
  const bool agrees = cursor_.place.reaches(sent.place, record);
  pass(record);
  if (agrees) {
    accept(record);
  } else if (cursor_.place.records == sent.place.records && is_piece_) {
    refuse(fmt::format(
        "from line {} on it has a piece of a log that was sent, but parts from that above line {}. "
        "None of it is sent from there on, so put any new rows in a file of their own",
        start_.line, record.line + 1));
  } else if (cursor_.place.records == sent.place.records) {
    refuse(fmt::format(
        "from line {} on it begins as a log that was sent, but differs from it above line {}. It "
        "may be an edited copy, so none of it is sent. Put any new rows in a file of their own, or "
        "if it is another log, give --by-name",
        start_.line, record.line + 1));
  }
}

// Other flags or another header may still give the same flows.
void Log::accept(const Record& last) {
  const Cursor& sent = other_->cursor;
  const bool was_cut = last.hash_if(sent.place.cut) != last.hash;
  if (is_piece_ && sent.reading == cursor_.reading) cursor_.place.digest = sent.place.digest;
  const bool has_same_flows = sent.place.digest == cursor_.place.digest ||
                              sent.place.digest == cursor_.place.digest + unsure_digest_;
  if (sent.scope.site != cursor_.scope.site) {
    refuse(
        fmt::format("it was sent {} --site, and its rows could count twice. If it is another "
                    "log, give another --sensor",
                    sent.scope.site == 0 ? "without" : "with"));
  } else if (sent.scope.path != 0 && cursor_.scope.path == 0) {
    refuse("it begins as a log that was sent with --by-name, so give that flag again");
  } else if (sent.reading != cursor_.reading && !has_same_flows) {
    refuse(
        "it was sent with other flags or under another header, which gave other entries. None "
        "of it is sent, since its rows could count twice");
  } else {
    state_ = State::kSending;
    stored_records_ = sent.place.records;
    if (echo_) doubt_times_of(*echo_);
    if (!was_cut && owed_.empty() && !has_same_flows) {
      changed_above_ = last.line + 1;
    }
    batch_.entries = std::exchange(owed_, {});
    must_store_ = sent.scope.path != cursor_.scope.path;
    if (missing_.first > 0) {
      listener_.fail(
          fmt::format("from line {} to line {}, its rows from before {} were sent when the history "
                      "was shorter, "
                      "and are not stored. To store them, send only those under another --sensor",
                      missing_.first, missing_.last, flows::format_timestamp(missing_before())));
    }
    if (was_cut) {
      listener_.note(fmt::format("line {} was sent before it was whole, and stays so", last.line));
    }
  }
}

void Log::add(const Record& record) {
  must_store_ |= is_replayed_ && stored_records_ > 0;
  if (record.flow && (record.was_sent_before || is_replayed_)) {
    ++flows_above_;
  } else if (record.flow && cursor_.place.records > doubted_until_) {
    append(batch_.entries, *record.flow);
    has_new_flows_ = true;
    if (cursor_.doubt && !echo_) make_unsure(1, *cursor_.doubt);
  }
  // No stop lies inside an opening.
  if (cursor_.place.records % Opening::kMaxSize == 0 && !batch_.entries.empty() &&
      (batch_.stops.empty() || batch_.stops.back().entries < batch_.entries.size())) {
    batch_.stops.push_back({batch_.entries.size(), cursor_.place});
  }
  const auto size = static_cast<uint32_t>(batch_.entries.size());  // A long division is dear.
  if (record.flow && size % static_cast<uint32_t>(run_.plan.batch_entries) == 0) send_if_due();
}

void Log::reach(const Extent& extent, bool has_ties) {
  cursor_.extent = extent;
  has_ties_ = has_ties;
}

void Log::doubt(Records records) {
  if (cursor_.doubted == 0) {
    cursor_.doubted_from = cursor_.place.records;
    cursor_.doubted = records.size();
  }
  doubted_until_ = cursor_.place.records + records.size();
  listener_.fail(doubt_about(records.front().line, records.back().line));
}

bool Log::would_hear(const std::string& producer, const Landmark& landmark,
                     std::pair<uint64_t, uint64_t> reach) const {
  const auto adds_to = [&](const std::optional<Echo>& it) {
    return !it || (it->of().slot.producer == producer ? it->place().records != landmark.records
                                                      : it->reach() < reach);
  };
  return adds_to(echo_) && adds_to(next_echo_);
}

void Log::hear(Echo echo, Records records, uint64_t lead, bool may_be_chance) {
  if (echo_ || state_ == State::kChecking) {
    (echo_ ? next_echo_ : echo_) = std::move(echo);
    return;
  }
  const Cursor& other = echo.of().cursor;
  const TimeSpan times = other.times();
  if (other.begins_amid) lead = std::max(lead, run_.atlas.lead_at(records.front().seconds).records);
  const size_t unsent = batch_.rows.size();
  const uint64_t top = times.spans(setback_.seconds) ? 0 : setback_.records;
  const uint64_t may_be_others =
      cursor_.place.records - top - unsent +
      std::ranges::count_if(batch_.rows, [&](const auto& it) { return times.spans(it.seconds); });
  const bool is_piece = began_as_piece_ || may_be_others <= lead;
  const uint64_t unproven = is_piece ? hold_.new_records : std::min(hold_.new_records, lead);
  if (may_be_chance && is_piece) {
    listener_.fail(fmt::format(
        "from line {} to line {} it has rows of a log that was sent, which count only once. If "
        "they are new, send them under another --sensor",
        records.front().line, records[Landmark::kRecords - 1].line));
  }
  if (unproven > unsent && !cursor_.doubt && echo.place().records != other.trail.inherited &&
      times.spans(last_seconds_)) {
    listener_.fail(fmt::format(
        "line {} lies in a piece of a log that was sent. Rows just above it may have counted again",
        records.front().line));
  }
  if (is_piece) doubt_times_of(echo);
  if (is_piece && unsent == cursor_.place.records && unsent == may_be_others) {
    cursor_.begins_amid = cursor_.doubt;
  }
  make_unsure(unproven, is_piece ? *cursor_.doubt : times);
  leave_out(0);
  // A cursor with a short opening would pass for that of a short log.
  if (has_unsent() && cursor_.opening.is_full()) send();
  echo_ = std::move(echo);
}

void Log::doubt_times_of(const Echo& echo) {
  const TimeSpan times = echo.of().cursor.times();
  cursor_.doubt = cursor_.doubt.value_or(times).with(times);
  began_as_piece_ = true;
}

void Log::listen(const Record& record) {
  using enum Echo::Verdict;
  if (next_echo_ && next_echo_->hear(record) >= kEnded) next_echo_.reset();
  const Echo::Verdict verdict = echo_->hear(record);
  if (verdict == kEqual || verdict == kEnded) leave_out(batch_.rows.size());
  const size_t waiting = std::max(batch_.rows.size(), batch_.entries.size());
  if (verdict < kEnded && waiting + run_.plan.batch_entries < flows::kMaxBatchEntries) return;
  if (verdict == kEnded) end_echo();
  if (next_echo_ && began_as_piece_) doubt_times_of(*next_echo_);
  if (verdict != kEnded) part_from_echo();
  echo_.reset();
  if (has_unsent() && cursor_.opening.is_full()) send();
  echo_ = std::exchange(next_echo_, {});
}

// Its next rows are as sure as the other log's next would be.
void Log::end_echo() {
  if (!is_proven()) return;
  const SentLog& other = echo_->of();
  cursor_.trail.inherited = cursor_.place.records;
  cursor_.doubt = other.cursor.doubt;
  if (cursor_.fork && cursor_.fork->other_hash == other.cursor.place.hash &&
      cursor_.fork->own_records < cursor_.place.records) {
    return;  // It has only replayed that end.
  }
  cursor_.fork.reset();
  if (!began_as_piece_) return;
  cursor_.fork = {cursor_.place.records, cursor_.place.hash, other.cursor.place.hash};
  fence_ = {other.slot, cursor_};
  trail_maker_.mark_end(fence_->own.trail);
}

void Log::part_from_echo() {
  if (batch_.rows.empty()) return;
  if (cursor_.doubt && !run_.plan.options.schema.is_flows()) {
    return refuse(fmt::format(
        "it has a piece of a log that was sent, but parts from that below line {}. None of it is "
        "sent from there on, so put any new rows in a file of their own",
        batch_.rows.front().line));
  }
  make_unsure(batch_.rows.size(), cursor_.doubt.value_or(echo_->of().cursor.trail.times()));
  leave_out(0);
}

void Log::append(tensor::Entries& entries, const parsers::Flow& flow) const {
  entries.append(std::span(flow.cell).first(run_.plan.options.modes()), flow.count);
}

// For those of the batch's last `count` rows that have such a time. A generic tensor has no unsure
// cells, so there a piece leaves them out, which each later run names again, and any other log
// counts them.
void Log::make_unsure(size_t count, const TimeSpan& times) {
  const size_t first = batch_.rows.size() - std::min(count, batch_.rows.size());
  const bool is_flows = run_.plan.options.schema.is_flows();
  for (size_t row = first; row < batch_.rows.size(); ++row) {
    if (!batch_.has_flow(row) || !times.spans(batch_.rows[row].seconds)) continue;
    unproven_lines_.add(batch_.rows[row].line);
    if (is_flows) batch_.make_unsure(row);
  }
  if (is_flows) return;
  if (cursor_.doubt && cursor_.doubted == 0 && unproven_lines_.first != 0) {
    cursor_.doubted = batch_.rows.size() - first;
    cursor_.doubted_from = cursor_.place.records - cursor_.doubted;
  }
  name_unsure();
  if (cursor_.doubt) leave_out(count);
}

void Log::name_unsure() {
  const auto [first, last] = std::exchange(unproven_lines_, {});
  if (first == 0) return;
  listener_.fail(unproven_rows(first, last,
                               run_.plan.options.schema.is_flows() ? "are stored as unsure"
                               : cursor_.doubt                     ? kAreLeftOut
                                                                   : "may have counted again"));
}

// Drops the flows of the batch's last `count` rows. Its other rows can then no longer change.
void Log::leave_out(size_t count) {
  const size_t rows = batch_.rows.size();
  const size_t dropped = batch_.leave_out(rows - std::min(count, rows), rows);
  flows_above_ += dropped;
  must_store_ |= dropped > 0 && stored_records_ > 0;
  hold_ = {};
}

// Another feed may begin where the time goes far back, and may be a piece. A log in no order at all
// has too many such places to look each up.
void Log::spot_setback(Records records) {
  const auto is_early = [&](const Record& it) {
    return it.seconds + kLeastSetback < sure_seconds_;
  };
  if (!is_early(records.front()) || records.front().seconds == 0 ||
      setback_.count == kMaxSetbacks ||
      !std::ranges::all_of(within_log(records, Landmark::kRecords), is_early) || echo_ ||
      is_holding()) {
    return;
  }
  leave_out(0);
  setback_ = {cursor_.place.records, last_seconds_, setback_.count + 1};
}

void Log::spot_replay(Records records) {
  const std::optional<uint64_t> above =
      echo_ ? std::nullopt : replays_.spot(records, cursor_.trail);
  if (!above || state_ == State::kChecking) return;
  listener_.note(
      fmt::format("around line {} it repeats some of its rows, which {}", records.front().line,
                  *above > batch_.rows.size() ? "count once from there on" : "count once"));
  leave_out(*above);
}

std::optional<Landmark> Log::break_off(const Record& next) {
  if (state_ != State::kChecking) return {};
  const Cursor& sent = other_->cursor;
  const std::optional<Landmark> at = sent.trail.setback_at(cursor_.place.records);
  if (!at || at->mark == next.mark() || at->hash != cursor_.place.hash ||
      sent.scope != cursor_.scope || sent.reading != cursor_.reading) {
    return {};
  }
  state_ = State::kSending;
  stored_records_ = sent.place.records;
  return at;
}

bool Log::is_holding() const {
  return state_ == State::kSending && hold_.lead && hold_.new_records <= hold_.lead->records &&
         hold_.new_records == batch_.rows.size() &&
         batch_.entries.size() + run_.plan.batch_entries <= flows::kMaxBatchEntries &&
         (hold_.new_records == 0 || std::chrono::steady_clock::now() < hold_.since + kMaxHold);
}

void Log::refuse(std::string_view cause) {
  state_ = State::kRefused;
  batch_ = {};
  echo_ = next_echo_ = std::nullopt;
  listener_.fail(cause);
}

void Log::send_if_due() {
  const Plan& plan = run_.plan;
  const size_t size = batch_.entries.size();
  if (size == 0 || is_half_line() || is_holding()) return;
  const size_t share = plan.growth_entries / std::max<size_t>(run_.traffic.flights, 1);
  if (lane_->is_busy()
          ? size >= plan.batch_entries && size + plan.batch_entries > share
          : size >= plan.batch_entries || std::chrono::steady_clock::now() > sent_at_ + kMaxWait) {
    send();
  }
}

void Log::end() {
  if (!echo_ || state_ != State::kSending || !run_.plan.options.schema.is_flows()) return;
  make_unsure(batch_.rows.size(), echo_->of().cursor.trail.times());
  echo_ = next_echo_ = std::nullopt;
}

void Log::send_all() {
  const bool has_moved = has_ties_ && cursor_.place.records > stored_records_;
  if (!batch_.entries.empty() || must_store_ || has_moved) send();
  lease_ = nullptr;
}

// The other log's run must find this one when it looks again, and will then fence it off in turn.
void Log::fence_off() {
  if (fence_->own.place.records > std::max<uint64_t>(stored_records_, shared_)) {
    outbox_.send(lane_, {.cursor = std::move(fence_->own)}, lease_);
  }
  batch_.fence = std::move(fence_->other);
  fence_.reset();
}

// A new cursor must show where its log parts from those that begin alike.
void Log::send() {
  if (state_ != State::kSending || may_be_copy() || echo_) return;
  if (!batch_.stops.empty() && batch_.stops.back().entries == batch_.entries.size()) {
    batch_.stops.pop_back();
  }
  if (const uint64_t line = std::exchange(changed_above_, 0); line > 0) {
    listener_.note(
        fmt::format("some rows above line {} now give other flows than were sent, as when "
                    "a request comes after its reply. They stay as they were sent",
                    line));
  }
  if (!lane_->time) lane_->time = std::max<uint64_t>(start_.seconds, 1);
  // Up to the fork a batch needs no fence, which would store a cursor below rows that it still has.
  if (fence_ && has_unsent() && cursor_.place.records > fence_->own.place.records) fence_off();
  trail_maker_.mark_end(cursor_.trail);
  run_.atlas.note(producer_, cursor_.trail);
  name_unsure();
  batch_.cursor = cursor_;
  stored_records_ = cursor_.place.records;
  outbox_.send(lane_, std::exchange(batch_, {}), lease_);
  must_store_ = false;
  sent_at_ = std::chrono::steady_clock::now();
}

std::optional<ShortCopy> Log::short_copy() const {
  if (echo_ && has_unsent()) {
    return ShortCopy{.of = echo_->of(),
                     .end = echo_->place(),
                     .first_line = batch_.rows.empty() ? start_.line : batch_.rows.front().line,
                     .flows = batch_.entries.size(),
                     .is_piece = true};
  }
  const bool is_short = state_ == State::kChecking || (state_ == State::kSending && may_be_copy());
  const uint64_t flows = is_known_ ? flows_above_ : batch_.entries.size();
  if (!is_short || flows == 0) return {};
  ShortCopy copy{*other_, cursor_.place, start_.line, flows, !is_known_ && !start_.spans_times};
  copy.is_piece = is_piece_;
  return copy;
}

}  // namespace tidecp::ingest
