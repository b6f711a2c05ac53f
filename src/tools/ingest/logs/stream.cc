#include "tools/ingest/logs/stream.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/bytes.h"
#include "flows/batch.h"
#include "flows/unsure.h"
#include "tools/ingest/logs/pieces.h"

namespace tidecp::ingest {
namespace {

// A record is judged with this many below it, if the input has them.
constexpr size_t kLookAhead = 2 * Opening::kMaxSize;

// A file of up to this much text is read whole before any of it is placed.
constexpr uint64_t kSmallBytes = 1 << 20;

// A pipe may last for ever, and no longer file is looked for in it.
constexpr size_t kMaxPipeParts = 64;

// Rows that may begin a piece wait through this many pauses of a pipe, of 200 ms each.
constexpr int kMaxPauses = 10;

// In a file, the opposite of a flow may lie so far below it.
constexpr uint64_t kMostWaitingRows = 1 << 20;

// A follower stores a growing file's roster this often. Each time it goes through all open
// connections, and may store hundreds of pages.
constexpr Duration kStockInterval = 30s;

uint64_t flows_in(Records records) {
  return std::ranges::count_if(records, [](const Record& it) { return it.flow.has_value(); });
}

Scanner::Setup completed(Scanner::Setup setup, Run& run, const Memory& memory, bool is_pipe) {
  setup.reader.is_live = is_pipe || run.plan.follow;
  setup.reader.past = memory.past;
  setup.reader.recall = std::bind_front(&Forerunners::recall, &run.forerunners);
  setup.reader.announce = std::bind_front(&Turns::await, &run.turns);
  setup.reader.has_begins = std::bind_front(&Forerunners::has_begins, &run.forerunners);
  setup.reader.counted_late = std::bind_front(&OldShelf::look_up, &run.old_shelf);
  setup.reader.most_waiting = kMostWaitingRows;
  setup.keeps_rows = !run.catalog.old_producers().empty();
  return setup;
}

}  // namespace

Stream::Stream(Input input, Scanner::Setup setup, Memory memory, const LogFile* file, Run& run,
               Sent& sent, Log::Listener& listener)
    : run_(run),
      file_(file),
      listener_(listener),
      header_(setup.reader.header),
      memory_(std::move(memory)),
      input_(std::move(input)),
      scanner_(input_, run.plan.options,
               completed(std::move(setup), run, memory_, file == nullptr)),
      old_logs_(run, header_, listener),
      joins_(run, file),
      outbox_(run.traffic, run.catalog, sent, file == nullptr) {
  run.atlas.renew();
  if (file != nullptr && run.plan.follow) scanner_.reader().connections().share_starts();
}

void Stream::advance(Scanner::End end, absl::FunctionRef<bool()> go_on) try {
  const absl::Cleanup unlock = [&] { turn_ = {}; };
  joins_.forget_answers();
  if (file_ != nullptr) resume_memory();
  const bool is_small = file_ != nullptr && file_->file.text_bytes <= kSmallBytes;
  int pauses = 0;
  try {
    for (bool has_more = true; has_more;) {
      const bool had_ended = scanner_.has_ended();
      has_more = scanner_.read(end);
      // The next file of a series need not wait for this one's look-ups.
      while (has_more && is_small && scanner_.window().size() < kSmallBytes / 16)
        has_more = scanner_.read(end);
      compare_starts();
      if (!had_ended) take_stock(!has_more);
      if (scanner_.has_ended()) leave_memory();
      for (const std::string& fault : scanner_.reader().take_faults()) listener_.fail(fault);
      if (log_) tell_extent();
      has_read_ = has_more;
      consume(has_more && scanner_.lines().was_full());
      if (log_) log_->send_if_due();
      has_more = has_more || must_await_rows(pauses);
      has_more &= go_on();
    }
  } catch (const Error& error) {
    if (error.code() != Code::kInvalid) throw;
    give_up_break();
    flush();  // The rows above the fault are sound.
    throw;
  }
  scanner_.lines().pause();
  give_up_break();
  if (scanner_.has_ended() && log_) end_log(true);
  if (!scanner_.has_ended()) leave_memory();
  flush();
  end_turn();
  if (file_ != nullptr) tell_stored_starts();
  store_roster();
} catch (const Error& error) {
  if (error.code() == Code::kInvalid) throw;
  for (const Part& part : parts_) run_.atlas.retract(part.producer);
  run_.catalog.outdate();
  throw;
}

bool Stream::must_await_rows(int& pauses) const {
  if (file_ != nullptr || scanner_.has_ended() || input_.writer() == Writer::kNone) return false;
  if (!breaks_.empty()) return !log_ || log_->is_inside_sent() || log_->is_holding();
  return log_ && log_->is_holding() && log_->has_unsent() && ++pauses <= kMaxPauses;
}

// A follower may be killed at any time, and the next may lack any of its files. Those of several
// routers grow side by side, so no one memory of a follower has all that is open.
void Stream::take_stock(bool is_caught_up) {
  extent_ = Extent::of(scanner_.reader());
  const parsers::Past* const past = scanner_.reader().past().get();
  if (past == nullptr || !is_caught_up) return;
  const parsers::Span& span = scanner_.reader().connections().span();
  const bool is_last = file_ == nullptr || !run_.series.has_next(*file_);
  if (file_ == nullptr || !run_.plan.follow) {
    if (is_last && scanner_.has_ended()) handover_ = past->hand_over(span);
    return;
  }
  const Time now = std::chrono::steady_clock::now();
  if (stock_ && now < stock_->next && !scanner_.has_ended()) return;
  if (stock_ ? stock_->rows < past->rows() : is_last) handover_ = past->hand_over(span);
  stock_ = {past->rows(), now + kStockInterval};
}

void Stream::stop() {
  if (!stock_ || scanner_.has_ended()) return;
  stock_->next = {};
  take_stock(true);
  store_roster();
}

void Stream::store_roster() {
  const std::optional<parsers::Handover> handover = std::exchange(handover_, {});
  if (!handover || extent_.name == 0 || has_refused_ || is_refused()) return;
  const bool has_mark = file_ != nullptr && file_->opening.size() > 0;
  run_.roster.store(*handover, extent_, has_mark ? file_->opening.marks.front() : 0,
                    scanner_.reader().header());
  run_.turns.end(scanner_.reader().header());
}

void Stream::tell_extent() {
  const parsers::Tally& tally = scanner_.reader().tally();
  log_->reach(extent_, tally.repeats > 0 || (extent_.follows != 0 && tally.replies > 0));
}

void Stream::resume_memory() {
  const std::shared_ptr<parsers::Past>& past = scanner_.reader().past();
  for (const parsers::Start& start : run_.series.resume(*file_)) {
    if (past && scanner_.position() > 0) past->set_aside(start);
  }
}

// Only the entry changes, so the log's digest does not depend on other followers.
void Stream::compare_starts() {
  parsers::Connections& connections = scanner_.reader().connections();
  const Series::Starts starts = connections.take_starts();
  std::ranges::copy(run_.followers.doubt(starts, connections.span().first_record().device,
                                         scanner_.reader().header()),
                    std::back_inserter(copies_));
  untold_starts_.insert(untold_starts_.end(), starts.begin(), starts.end());
  while (untold_starts_.size() > parsers::Connections::kMaxStarts) untold_starts_.pop_front();
  const std::span<Record> window = scanner_.window();
  for (; !copies_.empty() && copies_.front() < scanner_.position() + window.size();
       copies_.pop_front()) {
    if (copies_.front() < scanner_.position()) continue;
    std::optional<parsers::Flow>& flow = window[copies_.front() - scanner_.position()].flow;
    if (flow) flow->cell[flows::kPort] = flows::unsure_port(flow->cell[flows::kPort]);
  }
}

void Stream::tell_stored_starts() {
  const auto end =
      std::ranges::lower_bound(unstored_starts_, scanner_.position(), {}, &parsers::Start::record);
  if (!is_refused())
    run_.series.tell(*file_, {unstored_starts_.begin(), end}, Series::Whom::kEarlier);
  unstored_starts_.erase(unstored_starts_.begin(), end);
}

void Stream::leave_memory() {
  memory_.past = scanner_.reader().past();
  if (file_ == nullptr || !memory_.past) return;
  for (const Record& record : scanner_.window()) remember(record);
  const Series::Starts starts = std::exchange(untold_starts_, {});
  run_.series.tell(*file_, starts, Series::Whom::kLater);
  unstored_starts_.insert(unstored_starts_.end(), starts.begin(), starts.end());
  run_.series.leave(*file_, memory_, scanner_.has_ended());
}

void Stream::remember(const Record& record) {
  const uint32_t mark = record.mark();
  if (!run_.neighbours.beginning_with(mark).empty() && memory_.marks.insert(mark).second) {
    own_marks_.insert(mark);
  }
}

void Stream::send_all() {
  log_->send_all();
  parts_.back().records = log_->cursor().place.records;
  parts_.back().stored_records = log_->stored_records();
}

void Stream::flush() {
  if (log_) send_all();
  outbox_.flush();
}

void Stream::consume(bool has_more) {
  if (!run_.plan.by_name) {
    run_.catalog.flag(scanner_.window().subspan(flagged_));
    run_.atlas.flag(scanner_.window().subspan(flagged_));
  }
  flagged_ = scanner_.window().size();
  for (size_t before = SIZE_MAX; before != scanner_.window().size() - marked_;) {
    const std::span<Record> window = scanner_.window();
    before = window.size() - marked_;
    marked_ += old_logs_.mark(window.subspan(marked_), scanner_.has_ended());
    const bool is_marked = marked_ == window.size();
    const size_t count = has_more && is_marked ? marked_ - std::min(marked_, kLookAhead) : marked_;
    const size_t placed = place(window.first(marked_), count, scanner_.has_ended() && is_marked);
    scanner_.drop(placed);
    flagged_ -= placed;
    marked_ -= placed;
  }
}

// Gives up to `count` of the records to their logs, and returns how many.
size_t Stream::place(Records records, size_t count, bool is_all) {
  for (size_t i = 0; i < count; ++i) {
    const Records rest = records.subspan(i);
    const Record& record = rest.front();
    const uint64_t position = scanner_.position() + i;
    if (record.was_sent_before && file_ != nullptr) run_.neighbours.note_excerpts(rest, *file_);
    if (log_ && record.begins_log() && !goes_on_across(rest)) {
      give_up_break();
      end_log(record.header != nullptr);
    }
    if (log_) break_off(record);
    if (record.may_be_landmark && rest.size() < Landmark::kRecords && has_read_) return i;
    if (log_ && !run_.plan.by_name && joins_.may_begin_at(record, *log_)) {
      remember(record);
      const bool was_sent = log_->state() == Log::State::kChecking;
      if (was_sent && file_ != nullptr) run_.neighbours.note_excerpts(rest, *file_);
      const bool is_judged = !record.was_sent_before && position >= doubted_until_;
      if (is_judged && !follow_verdict(rest, is_all, position)) return i;
    }
    if (!log_ && !begin_log(rest, is_all, position)) return i;
    if (!run_.plan.by_name && !record.was_sent_before) follow_landmark(rest, position);
    if (record.unmapped != nullptr && log_->state() == Log::State::kSending) {
      throw Error(Code::kInvalid, "line {}: {}", record.line, *record.unmapped);
    }
    log_->take(record);
  }
  return count;
}

// The rows on both sides of a header may have been sent as one log, from a file that lacked it. And
// release 0.5.0 began a log at its first flow, which may lie below the start of its cursor.
bool Stream::goes_on_across(Records records) const {
  const Cursor& cursor = log_->cursor();
  const bool was_doubted = cursor.doubted > 0 && cursor.doubted_from == cursor.place.records;
  const bool is_near_start = log_->state() == Log::State::kChecking &&
                             (!cursor.opening.is_full() || cursor.first_flows.size() == 0);
  return (!records.front().begins_old_log || is_near_start) && log_->is_inside_sent() &&
         (was_doubted || !joins_.is_sent_log(records, cursor.scope));
}

// Returns false if the records must wait.
bool Stream::follow_verdict(Records records, bool is_all, uint64_t position) {
  using Kind = Joins::Verdict::Kind;
  const auto [kind, size] = joins_.judge(records, is_all, *log_);
  // Another piece may begin inside this one. To cut there could leave a part with no landmark.
  const Cursor& own = log_->cursor();
  const bool is_other = kind == Kind::kJoin && records.front().mark() != own.opening.marks.front();
  if (is_other && own.doubt && own.doubt->spans(records.front().seconds)) return true;
  if (is_other && log_->is_holding() && log_->has_unsent()) {
    const uint64_t lead = run_.atlas.lead_at(records.front().seconds).records;
    const size_t reach = std::min<uint64_t>(lead, flows::kMaxBatchEntries) + Landmark::kRecords;
    if (leads_into_log(within_log(records, reach), own.scope, run_)) return true;
    if (records.size() < reach && has_read_ && !is_all) return false;
  }
  if (kind == Kind::kCopy) {
    throw Error(Code::kInvalid,
                "from line {} on it repeats itself from line {}, as if it were joined to its copy. "
                "The rest is not sent",
                records.front().line, log_->first_line());
  }
  if (kind == Kind::kDoubt && log_->short_copy()) {
    log_->refuse(fmt::format(
        "from line {} on it equals the start of one log that was sent, and from line {} on all of "
        "another. Those rows are not sent again. If it is no join, give another --sensor",
        log_->first_line(), records.front().line));
    end_log(false);
  } else if (kind == Kind::kDoubt) {
    log_->doubt(records.first(size));
    doubted_until_ = position + size;
  } else if (kind == Kind::kJoin) {
    end_log(false);
  }
  return kind != Kind::kWait;
}

// Several feeds that are printed one below the other each grow at their own end.
void Stream::break_off(const Record& next) {
  if (const std::optional<Landmark> landmark = log_->break_off(next)) {
    breaks_.push_back({log_->producer(), *landmark});
    end_log(true);
  }
}

// The rows below a break are new only if the log goes on below them.
void Stream::give_up_break() {
  if (std::exchange(breaks_, {}).empty() || !log_ || !log_->has_unsent()) return;
  log_->refuse(fmt::format(
      "from line {} on it differs from a log that was sent. It may be an edited copy, so no more "
      "of it is sent. Put any new rows in a file of their own",
      log_->first_line()));
}

void Stream::follow_landmark(Records records, uint64_t position) {
  const Record& record = records.front();
  if (log_->state() == Log::State::kChecking && record.may_be_known &&
      log_->cursor().place.records > 0) {
    find_sequel(records, *log_, run_);
  }
  if (log_->state() == Log::State::kChecking) log_->spot_replay(records);
  if (log_->state() != Log::State::kSending) return;
  // A feed of a few rows may have grown inside the landmark, so its first record has to do.
  if (!breaks_.empty() && breaks_.back().landmark.mark == record.mark()) {
    const Atlas::Entry entry = std::move(breaks_.back());
    breaks_.pop_back();
    return resume(entry, position);
  }
  if (log_->is_inside_sent()) return;
  log_->spot_replay(records);
  log_->spot_setback(records);
  if (!record.may_be_landmark) return;
  await_turn_of_pieces(records);
  if (find_piece(records, !breaks_.empty(), *log_, file_, run_)) breaks_.clear();
}

// Pieces of one log may have the same new rows, so a run sends one at a time. It takes no lease
// until it has ended its turn.
void Stream::await_turn_of_pieces(Records records) {
  const auto is_others = [&](const Atlas::Entry& it) { return it.producer != log_->producer(); };
  if (file_ == nullptr || turn_ || std::ranges::none_of(run_.atlas.beginning(records), is_others)) {
    return;
  }
  turn_ = std::unique_lock(run_.turn_of_pieces);
  run_.atlas.flag(scanner_.window());
}

// A listing during the flight may have given the atlas an older trail.
void Stream::end_turn() {
  if (!turn_) return;
  outbox_.flush();
  if (log_ && log_->stored_records() == log_->cursor().place.records) {
    run_.atlas.note(log_->producer(), log_->cursor().trail);
  }
  turn_.unlock();
}

void Stream::resume(const Atlas::Entry& entry, uint64_t position) {
  if (log_->cursor().place.records > 0) {
    end_log(true);
  } else {
    log_.reset();
    parts_.pop_back();
  }
  outbox_.flush();
  end_turn();
  const uint64_t key = Catalog::key_of(entry.producer);
  Catalog::Lease lease = run_.catalog.lease(key);
  Family family = run_.catalog.family(key);
  const auto sent = std::ranges::find(family.logs, entry.producer,
                                      [](const SentLog& it) { return it.slot.producer; });
  if (sent == family.logs.end() || sent->cursor.place.records <= entry.landmark.records) {
    throw Error(Code::kConflict, "the cluster has lost a log of which it has a piece");
  }
  open_log({.kind = Identity::Kind::kKnown,
            .log = std::move(*sent),
            .retained = family.retained,
            .landmark = entry.landmark},
           std::move(lease), position);
}

Cursor Stream::start_of_log() const {
  const Plan& plan = run_.plan;
  Cursor start{.reading = reading_of(plan.flags, header_)};
  if (!plan.site.empty()) start.scope.site = checksum(plan.site);
  if (plan.by_name) {
    start.scope.path = file_->path_hash(parts_.size());
    if (!is_dated(file_->file.path)) start.scope.series = file_->series_hash(parts_.size());
  }
  return start;
}

void Stream::open_log(Identity identity, Catalog::Lease lease, uint64_t position) {
  log_.emplace(std::move(identity), start_of_log(), std::move(lease), run_, outbox_, listener_);
  if (!breaks_.empty()) log_->hold_all();
  tell_extent();
  if (file_ == nullptr && parts_.size() == kMaxPipeParts) parts_.erase(parts_.begin());
  parts_.push_back({log_->producer(), position});
}

// Returns false if the records must wait.
bool Stream::begin_log(Records records, bool is_all, uint64_t position) {
  const Plan& plan = run_.plan;
  const Record& first = records.front();
  if (first.header) header_ = *first.header;
  Cursor start = start_of_log();
  remember(first);
  was_misled_ = memory_.marks.contains(first.mark()) && !own_marks_.contains(first.mark());
  if (was_misled_) throw Error(Code::kConflict, "it has a file that was read before it");
  Catalog::Lease lease = run_.catalog.lease(first.key);
  Identity identity =
      identify(records, is_all, start.scope, {file_, parts_.size(), position}, run_);
  const Identity::Kind kind = identity.kind;
  open_copy_.reset();
  if (kind == Identity::Kind::kOpen) {
    for (const Record& record : records) start.add(record);
    open_copy_ = {*identity.log, start.place, first.line, flows_in(records), !spans_times(records)};
    return false;
  }
  if (identity.has_other_site) listener_.note("it begins as a log that was sent for another site");
  open_log(std::move(identity), std::move(lease), position);

  if (kind == Identity::Kind::kKnown || first.was_sent_before) return true;
  const std::string whole = plan.by_name ? "" : run_.neighbours.excerpted_from(records);
  if (!whole.empty()) {
    log_->refuse(fmt::format(
        "from line {} on it repeats rows that were sent with {}, and those are not sent again. Put "
        "any new rows in a file of their own",
        first.line, whole));
  } else if (kind == Identity::Kind::kEdited) {
    log_->refuse(
        fmt::format("from line {} on it begins nearly as a log that was sent. It may be an edited "
                    "copy, so none of it is sent. Put any new rows in a file of their own, or if "
                    "it is another log, give --by-name",
                    first.line));
  }
  return true;
}

void Stream::end_log(bool is_at_header) {
  if (!is_at_header && log_->is_half_line() &&
      !run_.neighbours.has_file_of(log_->cursor(), file_)) {
    log_->refuse(
        "line 1 is not sent. The log was sent without it, so it may be the end of a line that "
        "rotation split. If it is a whole row, put it in a file of its own");
  }
  log_->end();
  send_all();
  if (auto copy = log_->short_copy()) {
    copy->first_record = parts_.back().first_record;
    short_copies_.push_back(std::move(*copy));
  }
  sent_before_ += log_->sent_before();
  has_refused_ |= is_refused();
  joins_.add(*log_, is_at_header);
  end_turn();
  log_.reset();
}

std::vector<ShortCopy> Stream::take_short_copies(bool is_last) {
  if (auto copy = !is_last ? std::nullopt : log_ ? log_->short_copy() : open_copy_) {
    copy->is_unfinished = true;
    copy->first_record = log_ ? parts_.back().first_record : scanner_.position();
    if (copy->flows > 0) short_copies_.push_back(std::move(*copy));
    if (!log_) scanner_.drop(scanner_.window().size());
  }
  return std::exchange(short_copies_, {});
}

uint64_t Stream::held_flows() { return flows_in(scanner_.window()); }

}  // namespace tidecp::ingest
