#include "tools/ingest/log.h"

#include <algorithm>

#include "flows/timestamp.h"

namespace tidecp::ingest {
namespace {

constexpr Duration kMaxWait = 1s;
constexpr Duration kMaxHold = 1min;
constexpr uint64_t kLeastSetback = 600;  // In seconds.
constexpr size_t kMaxSetbacks = 64;
constexpr size_t kMaxUnsure = 40;

std::string doubt_about(uint64_t first_line, uint64_t last_line) {
  return fmt::format(
      "from line {} to line {} it equals a short log, and those rows are not sent again. If that "
      "log is not joined into this file, send them under another --sensor",
      first_line, last_line);
}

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
  if (!is_piece_) return;
  cursor_.place = {identity.landmark->records, identity.landmark->hash};
  cursor_.opening = other_->cursor.opening;
  cursor_.first_flows = other_->cursor.first_flows;
}

void Log::take(const Record& record) {
  if (first_line_ == 0) {
    first_line_ = record.line;
    may_be_half_ = record.may_be_half;
  } else {
    has_repeated_start_ |= record.mark() == cursor_.opening.marks.front();
  }
  if (first_seconds_ == 0) first_seconds_ = record.seconds;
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
    spans_times_ |= record.seconds != first_seconds_;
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
    unsent_.clear();
    new_records_ = 0;
    return;
  }
  if (!hold_ && record.seconds != 0) hold_ = run_.atlas.lead_at(record.seconds);
  if (hold_ && std::min(record.seconds, last_seconds_) > hold_->last_seconds) hold_->records = 0;
  if (new_records_++ == 0) held_at_ = std::chrono::steady_clock::now();
  if (unsent_.size() == 2 * flows::kMaxBatchEntries) unsent_.pop_front();
  unsent_.push_back({record.line, record.seconds, static_cast<uint32_t>(batch_.entries.size())});
}

void Log::note_unsure(uint64_t index) {
  if (cursor_.unsure.size() == kMaxUnsure) cursor_.unsure.erase(cursor_.unsure.begin());
  cursor_.unsure.push_back(index);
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
    listener_.fail(doubt_about(doubted_line_, record.line));
  }
  const bool was_unsure = std::ranges::binary_search(sent.unsure, index);
  if (was_unsure && record.flow) append(owed_, *record.flow);
  if (was_unsure && record.is_unsure) note_unsure(index);
  flows_above_ += record.flow && !is_doubted && !was_unsure;
  if (may_be_missing(record)) last_missing_ = record.line;
  if (first_missing_ == 0) first_missing_ = last_missing_;
  const bool agrees = cursor_.place.reaches(sent.place, record);
  pass(record);
  if (agrees) {
    accept(record);
  } else if (cursor_.place.records == sent.place.records && is_piece_) {
    refuse(fmt::format(
        "from line {} on it has a piece of a log that was sent, but parts from that above line {}. "
        "None of it is sent from there on, so put any new rows in a file of their own",
        first_line_, record.line + 1));
  } else if (cursor_.place.records == sent.place.records) {
    refuse(fmt::format(
        "from line {} on it begins as a log that was sent, but differs from it above line {}. It "
        "may be an edited copy, so none of it is sent. Put any new rows in a file of their own, or "
        "if it is another log, give --by-name",
        first_line_, record.line + 1));
  }
}

// Other flags or another header may still give the same flows.
void Log::accept(const Record& last) {
  const Cursor& sent = other_->cursor;
  const bool was_cut = last.hash_if(sent.place.cut) != last.hash;
  if (is_piece_ && sent.reading == cursor_.reading) cursor_.place.digest = sent.place.digest;
  if (sent.scope.site != cursor_.scope.site) {
    refuse(
        fmt::format("it was sent {} --site, and its rows could count twice. If it is another "
                    "log, give another --sensor",
                    sent.scope.site == 0 ? "without" : "with"));
  } else if (sent.scope.path != 0 && cursor_.scope.path == 0) {
    refuse("it begins as a log that was sent with --by-name, so give that flag again");
  } else if (sent.reading != cursor_.reading && sent.place.digest != cursor_.place.digest) {
    refuse(
        "it was sent with other flags or under another header, which gave other entries. None "
        "of it is sent, since its rows could count twice");
  } else {
    state_ = State::kSending;
    stored_records_ = sent.place.records;
    if (echo_) take_for_piece(*echo_);
    if (!was_cut && owed_.empty() && sent.place.digest != cursor_.place.digest) {
      changed_above_ = last.line + 1;
    }
    batch_.entries = std::exchange(owed_, {});
    must_store_ = sent.scope.path != cursor_.scope.path;
    if (first_missing_ > 0) {
      listener_.fail(
          fmt::format("from line {} to line {}, its rows from before {} were sent when the history "
                      "was shorter, "
                      "and are not stored. To store them, send only those under another --sensor",
                      first_missing_, last_missing_, flows::format_timestamp(missing_before())));
    }
    if (was_cut) {
      listener_.note(fmt::format("line {} was sent before it was whole, and stays so", last.line));
    }
  }
}

void Log::add(const Record& record) {
  const bool is_astray = is_astray_ && !echo_ && piece_of_->spans(record.seconds);
  const bool is_old = is_replayed_ || is_astray;
  must_store_ |= is_old && stored_records_ > 0;
  if (record.flow && (record.was_sent_before || is_old)) {
    ++flows_above_;
  } else if (record.flow && cursor_.place.records > doubted_until_) {
    append(batch_.entries, *record.flow);
    has_new_flows_ = true;
  } else if (record.is_unsure && !record.was_sent_before && !is_old && !echo_ &&
             cursor_.place.records > doubted_until_) {
    note_unsure(cursor_.place.records - 1);
  }
  if (is_astray && !is_replayed_ && !record.was_sent_before) go_astray(record);
  // No stop lies inside an opening.
  if (cursor_.place.records % Opening::kMaxSize == 0 && !batch_.entries.empty() &&
      (batch_.stops.empty() || batch_.stops.back().entries < batch_.entries.size())) {
    batch_.stops.push_back({batch_.entries.size(), cursor_.place});
  }
  if (batch_.entries.size() % run_.plan.batch_entries == 0 && record.flow) send_if_due();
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

// Nothing shows whether the rows above a piece's first landmark were sent.
void Log::hear(Echo echo, Records records, uint64_t lead, bool may_be_chance) {
  if (echo_ || state_ == State::kChecking) {
    (echo_ ? next_echo_ : echo_) = std::move(echo);
    return;
  }
  const Trail& other = echo.of().cursor.trail;
  const auto is_unchecked = [&](const Step& it) { return other.spans(it.seconds); };
  const uint64_t top = other.spans(setback_.seconds) ? 0 : setback_.records;
  const uint64_t sent = cursor_.place.records - top - unsent_.size();
  const uint64_t unchecked = std::ranges::count_if(unsent_, is_unchecked);
  const bool is_piece = piece_of_ || sent + unchecked <= lead;
  const uint64_t line = unsent_.empty() ? records.front().line : unsent_.front().line;
  if (is_piece && (unchecked > 0 || may_be_chance || lead == UINT64_MAX)) {
    listener_.fail(fmt::format(
        "from line {} to line {} it seems a piece of a log that was sent, which has the last {} of "
        "those rows. They are not sent again, nor is the rest of that log. If some are new, send "
        "them under another --sensor",
        line, records[Landmark::kRecords - 1].line, Landmark::kRecords));
  }
  const bool has_sent_above = echo.place().records != other.inherited;
  if (has_sent_above && other.spans(last_seconds_) &&
      new_records_ > (is_piece ? unsent_.size() : 0) && !is_astray_) {
    listener_.fail(fmt::format(
        "line {} lies in a piece of a log that was sent. Rows just above it may have counted again",
        records.front().line));
  }
  if (is_piece) {
    if (piece_of_ || lead == UINT64_MAX) unproven_.reset();
    take_for_piece(echo);
    leave_out(unsent_.size(), lead == UINT64_MAX ? nullptr : &*piece_of_);
  }
  if (has_unsent()) send();
  unsent_.clear();
  echo_ = std::move(echo);
}

void Log::take_for_piece(const Echo& echo) {
  const Trail& other = echo.of().cursor.trail;
  if (!piece_of_) piece_of_ = {.first_seconds = other.first_seconds};
  piece_of_->first_seconds = std::min(piece_of_->first_seconds, other.first_seconds);
  piece_of_->last_seconds = std::max(piece_of_->last_seconds, other.last_seconds);
  piece_of_->steady_seconds = std::max(piece_of_->steady_seconds, other.steady_seconds);
}

void Log::listen(const Record& record) {
  using Verdict = Echo::Verdict;
  if (next_echo_ && next_echo_->hear(record) >= Verdict::kEnded) next_echo_.reset();
  Verdict verdict = echo_->hear(record);
  if (verdict == Verdict::kOpen) {
    if (unsent_.size() + run_.plan.batch_entries < flows::kMaxBatchEntries) return;
    if (!piece_of_) verdict = Verdict::kParted;  // No more rows can wait.
  }
  if (next_echo_ && piece_of_) take_for_piece(*next_echo_);
  if (verdict == Verdict::kParted) {
    part_from_echo(record.line);
  } else {
    leave_out(unsent_.size());
    if (verdict != Verdict::kEnded) return;
    cursor_.trail.inherited = cursor_.place.records;
    is_astray_ = false;
    if (piece_of_) {
      unproven_.reset();
      fork_ = {echo_->of().slot, cursor_};
      trail_maker_.mark_end(fork_->own.trail);
    }
  }
  echo_.reset();
  if (has_unsent()) send();
  echo_ = std::exchange(next_echo_, {});
}

void Log::part_from_echo(uint64_t line) {
  if (unsent_.empty()) return;
  if (!piece_of_) {
    listener_.fail(fmt::format(
        "between line {} and line {} it parts from a piece of a log that was sent. Some of those "
        "rows may have counted again",
        unsent_.front().line, line));
    return;
  }
  listener_.fail(
      fmt::format("from line {} on it has a piece of a log that was sent, but parts from that "
                  "above line {}. Of "
                  "the rest, only rows outside that log's time are sent, so put any other new rows "
                  "in a file of "
                  "their own",
                  first_line_, line + 1));
  is_astray_ = true;
  if (unproven_) {
    const Cursor& other = echo_->of().cursor;
    const uint64_t marked =
        other.trail.landmarks.empty() ? 0 : other.trail.landmarks.back().records;
    const uint64_t lead = std::max({other.trail.longest_lead(), other.place.records - marked,
                                    run_.atlas.lead_at(unsent_.back().seconds).records});
    unproven_->patience = 2 * (lead + Landmark::kRecords);
  }
  leave_out(unsent_.size(), &*piece_of_);
}

// A log that goes on through the other's time, and misses two landmarks, only shared some rows.
void Log::go_astray(const Record& record) {
  if (unproven_ && unproven_->entries.size() >= flows::kMaxBatchEntries) unproven_.reset();
  if (!unproven_) return;
  if (record.flow) append(unproven_->entries, *record.flow);
  if (--unproven_->patience > 0) return;
  listener_.fail(fmt::format(
      "line {} shows that it only shares some rows with that log. So the rest are sent after all, "
      "and must not be sent again. Some next to the shared ones may have counted twice",
      record.line));
  leave_out(0);
  if (has_unsent()) send();
  batch_ = {std::exchange(*unproven_, {}).entries};
  flows_above_ -= batch_.entries.size();
  piece_of_.reset();
  is_astray_ = false;
  send();
}

void Log::append(tensor::Entries& entries, const parsers::Flow& flow) const {
  entries.append(std::span(flow.cell).first(run_.plan.options.schema.modes()), flow.count);
}

// Drops the flows of the last `count` unsent records, or of those that `within` spans. None of the
// unsent records can be left out afterwards.
void Log::leave_out(size_t count, const Trail* within) {
  tensor::Entries& entries = batch_.entries;
  const size_t first = unsent_.size() - std::min(count, unsent_.size());
  size_t kept = first < unsent_.size() ? unsent_[first].entries : entries.size();
  std::erase_if(batch_.stops, [&](const Batch::Stop& it) { return it.entries > kept; });
  for (size_t i = first; within != nullptr && i < unsent_.size(); ++i) {
    const size_t at = unsent_[i].entries;
    const size_t end = i + 1 < unsent_.size() ? unsent_[i + 1].entries : entries.size();
    if (at == end) continue;
    if (within->spans(unsent_[i].seconds)) {
      parsers::Flow flow{.count = entries.counts[at]};
      for (size_t mode = 0; mode < entries.keys.size(); ++mode)
        flow.cell[mode] = entries.keys[mode][at];
      if (unproven_) append(unproven_->entries, flow);
      continue;
    }
    for (std::vector<Key>& keys : entries.keys) keys[kept] = keys[at];
    entries.counts[kept++] = entries.counts[at];
  }
  flows_above_ += entries.size() - kept;
  must_store_ |= kept < entries.size() && stored_records_ > 0;
  for (std::vector<Key>& keys : entries.keys) keys.resize(kept);
  entries.counts.resize(kept);
  unsent_.clear();
  new_records_ = 0;
  hold_.reset();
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
  listener_.note(fmt::format("around line {} it repeats some of its rows, which {}",
                             records.front().line,
                             *above > unsent_.size() ? "count once from there on" : "count once"));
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
  return state_ == State::kSending && hold_ && new_records_ <= hold_->records &&
         new_records_ == unsent_.size() &&
         batch_.entries.size() + run_.plan.batch_entries <= flows::kMaxBatchEntries &&
         (new_records_ == 0 || std::chrono::steady_clock::now() < held_at_ + kMaxHold);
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

void Log::send_all() {
  const bool has_moved = has_ties_ && cursor_.place.records > stored_records_;
  if (!batch_.entries.empty() || must_store_ || has_moved) send();
  lease_ = nullptr;
}

// The other log's run must find this one when it looks again, and will then fence it off in turn.
void Log::fence_off() {
  if (fork_->own.place.records > std::max<uint64_t>(stored_records_, shared_)) {
    outbox_.send(lane_, {.cursor = std::move(fork_->own)}, lease_);
  }
  batch_.fence = std::move(fork_->other);
  fork_.reset();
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
  if (!lane_->time) lane_->time = std::max<uint64_t>(first_seconds_, 1);
  if (fork_ && has_unsent()) fence_off();
  trail_maker_.mark_end(cursor_.trail);
  run_.atlas.note(producer_, cursor_.trail);
  unsent_.clear();
  batch_.cursor = cursor_;
  stored_records_ = cursor_.place.records;
  outbox_.send(lane_, std::exchange(batch_, {}), lease_);
  must_store_ = false;
  sent_at_ = std::chrono::steady_clock::now();
}

std::optional<ShortCopy> Log::short_copy() const {
  if (echo_ && has_unsent() && !unsent_.empty()) {
    return ShortCopy{.of = echo_->of(),
                     .end = echo_->place(),
                     .first_line = unsent_.front().line,
                     .flows = batch_.entries.size(),
                     .is_piece = true};
  }
  const bool is_short = state_ == State::kChecking || (state_ == State::kSending && may_be_copy());
  const uint64_t flows = is_known_ ? flows_above_ : batch_.entries.size();
  if (!is_short || flows == 0) return {};
  ShortCopy copy{*other_, cursor_.place, first_line_, flows, !is_known_ && !spans_times_};
  copy.is_piece = is_piece_;
  return copy;
}

}  // namespace tidecp::ingest
