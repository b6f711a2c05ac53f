#include "tools/ingest/log.h"

#include "base/bytes.h"
#include "tools/ingest/last_line.h"
#include "tools/ingest/parsing.h"

namespace tidecp::ingest {
namespace {

using Kind = Row::Kind;

// This many broken rows before any good one mean that the file is something else.
constexpr size_t kMaxBrokenAtStart = 1000;

// How long a pipe is read for an entry, before its reader gets a turn to send those that it has.
constexpr Duration kMaxSearch = 200ms;

}  // namespace

Log::Log(Input& input, const Options& options, Complaint complain, Lead lead, const Names* known)
    : input_(input),
      options_(options),
      modes_(options.schema.modes()),
      complain_(std::move(complain)),
      lead_(std::move(lead)),
      known_(known) {
  begin();
}

void Log::rewind() {
  input_.rewind();
  replies_ = {};
  joins_.clear();
  kept_.clear();
  to_pair_again_ = 0;
  aside_.reset();
  tally_ = {};
  last_time_ = unclosed_lines_ = torn_ = 0;
  ended_ = false;
  complaints_.clear();
  part_ = excerpt_ = earlier_excerpt_ = asked_ = nullptr;
  first_name_.reset();
  unfinished_.reset();
  is_as_zeek_wrote_ = false;
  unread_line_.clear();
  begin();
}

bool Log::may_be_half(const Entry& entry) const {
  return entry.line == 1 && options_.schema.is_flows() && !starts_json(start_.lines.front());
}

bool Log::starts_with_time(const Entry& entry) const {
  return std::strtoull(start_.lines.front().substr(0, 10).c_str(), nullptr, 10) == entry.seconds;
}

void Log::take_back_entry() {
  --tally_.entries;
  ++tally_.broken;
}

void Log::begin() {
  lines_.emplace(input_, modes_);
  header_ = lead_.header;
  format_ = format_for({}, header_, options_);
  start_ = {.header = header_, .first_line = 1};
}

std::vector<Entry> Log::left() const {
  std::vector<Entry> entries = waiting();
  if (unfinished_) entries.push_back(*unfinished_);
  return entries;
}

Tally Log::tally() const {
  Tally tally = tally_;
  tally.replies -= replies_.waiting_count();
  tally.left += replies_.waiting_count();
  if (aside_) {
    tally.entries -= aside_->held_above;
    tally.replies -= aside_->waiting_above;
    tally.left += aside_->held_above + aside_->waiting_above;
  }
  return tally;
}

const Entry* Log::next(bool complete) {
  const Entry* const entry = search(complete);
  gave_entry_ = entry != nullptr;
  return entry;
}

const Entry* Log::search(bool complete) {
  line_ = {};
  if (gave_entry_) left_out_count_ = 0;
  std::optional<Time> due;
  while (!release(false)) {
    if (to_pair_again_ > 0) {
      if (pair_again()) return &entry_;
      continue;
    }
    const auto line = lines_->next(complete, tally_.entries > 0 ? format_.get() : nullptr);
    if (!line) return at_end(complete);
    if (tally_.entries == 0) start_.add(*line);
    if (lead_.skips_line && lines_->number() == 1) continue;
    for (Excerpt* const it : {part_.get(), excerpt_.get(), earlier_excerpt_.get(), asked_.get()}) {
      if (it != nullptr) it->add(*line);
    }
    // JSON may follow a comment, or the end of a line that rotation cut in two.
    if (tally_.rows() == tally_.broken && starts_json(*line) && !format_->doubt().empty()) {
      format_ = make_json_format(options_);
    }
    if (!lines_->was_ended() && is_unfinished(*line)) continue;
    Row row = parse(*line);
    if (is_other_zeek_record(row)) row = {.kind = Kind::kOther};
    notice_unread_part(row, *line);
    if (row.kind == Kind::kEntry) last_time_ = row.seconds;
    is_printed_ &= row.kind == Kind::kEntry;
    if (count(row) && admit(row, *line)) return &entry_;
    opens_array_ |= row.kind == Kind::kNothing && line->ends_with('[');
    if (row.kind == Kind::kNothing && !line->empty() &&
        (*line == header_ || is_header(*line, options_))) {
      header_ = *line;
      follows_header_ = true;
      replies_.start_over();
      if (!joins_.empty()) kept_.push_back({.entry = {.line = lines_->number()}});
      if (first_name_) part_ = std::make_shared<Excerpt>(header_, lines_->number() + 1);
    }
    if (row.kind != Kind::kNothing && !starts_json(*line)) {
      left_out_[left_out_count_++ % left_out_.size()] = *line;
    }
    if (input_.is_pipe()) {
      const Time now = std::chrono::steady_clock::now();
      if (!due) due = now + kMaxSearch;
      if (now > *due) return nullptr;
    }
  }
  return &entry_;
}

bool Log::is_finished() const { return !input_.is_cut_off() && input_.writer() != Writer::kLikely; }

// An epoch time that has lost digits is still a number.
bool Log::has_lost_digits(const Row& row) const {
  return row.kind == Kind::kEntry && last_time_ > 1'000'000'000 && row.seconds < last_time_ / 5;
}

// Judges a last line that has no ending, and counts it if it is unfinished. Zeek ends every line.
bool Log::is_unfinished(std::string_view line) {
  const Block& block = lines_->block();
  if (trimmed(line).empty() || block.text.ends_with('\r')) return false;
  const Row row = format_->clone()->parse(line);
  std::string_view cause;
  if (input_.is_cut_off() || is_cut_ || (header_.starts_with("#fields") && line[0] != '#')) {
    cause = "it is cut short, and is left for a run that finds it whole";
  } else if (input_.writer() == Writer::kLikely) {
    cause = "it is still being written, and is left for the next run";
  } else if (!has_lost_digits(row) &&
             seems_cut(line, block.before, *format_, input_.writer() == Writer::kUnknown)) {
    cause = "it may be cut short, and is left for a run that finds a line end after it";
  } else {
    return false;
  }
  unclosed_lines_ = 0;
  ++tally_.left;
  if (row.kind == Kind::kEntry) unfinished_ = entry_of(row, line, modes_);
  if (tally_.broken + 1 < tally_.rows()) flush_complaints();
  if (lines_->number() > complained_up_to_) complain_(complained_up_to_ = lines_->number(), cause);
  return true;
}

// Entries wait for their opposites for as long as the log may go on, however long it pauses.
const Entry* Log::at_end(bool complete) {
  const bool is_end = input_.is_pipe() ? input_.is_closed() : complete;
  if (is_end && replies_.waiting_count() > 0 && is_finished() && release(true)) return &entry_;
  ended_ = is_end;
  if (ended_) {
    give_up_quote();
    // Rows that are left out do not show that the flows can be read. But in a log of other records,
    // a torn line is most likely one of those.
    const uint64_t unread = tally_.broken - (tally_.others > 0 ? torn_ : 0);
    if (unread > 0 && tally_.entries + tally_.replies == 0) refuse();
  }
  return nullptr;
}

// Returns whether the row is now `entry_`. One that waits counts as a reply until it is released.
bool Log::admit(const Row& row, std::string_view line) {
  const ReadAhead::Parsed* const parsed = lines_->parsed();
  entry_ = parsed && parsed->row.kind == Kind::kEntry ? parsed->entry : entry_of(row, line, modes_);
  if (is_printed_) entry_.name = printed_name(entry_.name);
  if ((opens_array_ || !first_name_) && line.ends_with("},")) {
    const uint64_t name = entry_of(row, line.substr(0, line.size() - 1), modes_).name;
    entry_.name_alone = is_printed_ ? printed_name(name) : name;
  } else if (opens_array_) {
    const std::string grown = fmt::format("{},", line.substr(0, line.rfind('}') + 1));
    const uint64_t name = entry_of(row, grown, modes_).name;
    entry_.name_grown = is_printed_ ? printed_name(name) : name;
  }
  is_printed_ = false;
  if (known_ != nullptr && known_->contains(entry_.name)) {
    if (replies_.has_requests() && row.zeek != Row::Zeek::kBare) joins_.push_back(lines_->number());
    if (!excerpt_ || excerpt_->is_half_full() || follows_header_) {
      earlier_excerpt_ = follows_header_ ? nullptr : excerpt_;
      excerpt_ = std::make_shared<Excerpt>(header_, lines_->number());
      excerpt_->add(line);
    }
    entry_.below = excerpt_;
  }
  entry_.line = lines_->number();
  entry_.is_whole = lines_->was_ended();
  entry_.follows_header = follows_header_;
  entry_.above = part_;
  if (!joins_.empty()) kept_.push_back({row, entry_, std::string(line)});
  const Replies::Verdict verdict = pair(row, line);
  if (verdict == Replies::Verdict::kReply) return false;
  if (!first_name_) first_name_ = entry_.name;
  opens_array_ = follows_header_ = false;
  part_ = nullptr;
  return verdict == Replies::Verdict::kRequest;
}

// `entry_` is that of the row.
Replies::Verdict Log::pair(const Row& row, std::string_view line) {
  const Replies::Verdict verdict = replies_.judge(row);
  ++(verdict == Replies::Verdict::kRequest ? tally_.entries : tally_.replies);
  if (verdict == Replies::Verdict::kWait) replies_.hold({entry_, std::string(line)});
  if (verdict == Replies::Verdict::kRequest) line_ = line;
  return verdict;
}

// That of the last printed object, whose last line gives `name`.
uint64_t Log::printed_name(uint64_t name) const {
  // Release 0.4.0 named it by that line alone, and clusters hold such names.
  if (known_ != nullptr && known_->contains(name)) return name;
  return checksum(std::string_view(unclosed_).substr(0, unclosed_.rfind('\n')), name);
}

bool Log::release(bool hurry) {
  std::optional<Replies::Waiting> waiting = replies_.release(hurry);
  if (!waiting) return false;
  --tally_.replies;
  ++tally_.entries;
  entry_ = waiting->entry;
  line_ = released_line_ = std::move(waiting->line);
  return true;
}

// A quoted field may span lines. But a stray quote must not swallow the good rows after it, so a
// line that is a row by itself is never taken for a continuation.
Row Log::parse(std::string_view line) {
  Row row = lines_->parsed() ? lines_->parsed()->row : format_->parse(line);
  if (unclosed_lines_ > 0 && row.kind != Kind::kEntry && row.kind != Kind::kPortless &&
      unclosed_.size() < Lines::kMaxBytes / 16) {
    ++unclosed_lines_;
    row = format_->parse(unclosed_.append("\n").append(line));
    // Lines between braces are one row for certain, while those between quotes may be several.
    if (row.kind == Kind::kBroken && !starts_json(unclosed_)) {
      give_up_quote(
          fmt::format("as part of the row that begins on line {}, {}", unclosed_from_, row.fault));
      return {};
    }
    if (row.kind != Kind::kUnclosed) unclosed_lines_ = 0;
    is_printed_ = row.kind == Kind::kEntry && starts_json(unclosed_);
    return row;
  }
  give_up_quote();
  if (row.kind == Kind::kUnclosed) {
    unclosed_ = line;
    unclosed_from_ = lines_->number();
    unclosed_lines_ = 1;
  }
  if (!lines_->was_ended() && has_lost_digits(row)) {
    return Row::broken("the last line is cut short");
  }
  return row;
}

// A bare row belongs to another log if the file is named as one, or if rows as Zeek writes them are
// above it or among the first. Those at the start wait to see, however the log's lines arrive.
bool Log::is_other_zeek_record(const Row& row) {
  if (row.zeek == Row::Zeek::kAsWritten && !std::exchange(is_as_zeek_wrote_, true)) {
    const size_t dropped = replies_.drop_bare();
    tally_.replies -= dropped;
    tally_.others += dropped;
    if (dropped > 0 && !aside_) pass_joins(lines_->number());  // Those rows are not paired again.
    if (tally_.entries + replies_.waiting_count() == 0) first_name_.reset();
  }
  return row.zeek == Row::Zeek::kBare && (is_named_as_other_ || is_as_zeek_wrote_);
}

// A log that is joined to one of another shape has only broken rows, although nothing is damaged.
void Log::notice_unread_part(const Row& row, std::string_view line) {
  const auto begins_json = [&] {
    return !header_.empty() && starts_json(line) && !starts_json(unread_line_) &&
           make_json_format(options_)->parse(line).kind == Kind::kEntry;
  };
  if (row.kind == Kind::kBroken && (begins_json() || is_row_under(unread_line_, line))) {
    add_fault(fmt::format(
        "the rows from line {} on have other columns or another format than the rest; send that "
        "part as a file of its own",
        lines_->number()));
  }
  if (row.kind == Kind::kBroken ||
      (row.kind == Kind::kNothing && line.starts_with('#') && !is_header(line, options_))) {
    unread_line_ = line;
  } else if (!line.empty()) {
    unread_line_.clear();
  }
}

void Log::give_up_quote() {
  if (unclosed_lines_ == 0) return;
  give_up_quote(fmt::format("the quote or brace on line {} is not closed", unclosed_from_));
}

void Log::give_up_quote(std::string_view fault) {
  for (uint64_t i = 0; i < unclosed_lines_; ++i) count_broken(unclosed_from_ + i, fault);
  unclosed_lines_ = 0;
}

// Returns whether the row is an entry or a reply, which is still to be counted.
bool Log::count(const Row& row) {
  if (row.kind == Kind::kNothing || row.kind == Kind::kUnclosed) return false;
  if (row.kind == Kind::kBroken) {
    torn_ += row.is_torn;
    count_broken(lines_->number(), row.fault);
    return false;
  }
  flush_complaints();
  if (row.kind == Kind::kEntry) return true;
  ++(row.kind == Kind::kPortless ? tally_.portless
     : row.kind == Kind::kOther  ? tally_.others
                                 : tally_.zeros);
  return false;
}

void Log::count_broken(uint64_t line, std::string_view fault) {
  ++tally_.broken;
  last_complaint_ = complaints_.emplace_back(line, fault);
  // A time that comes twice is a sign of a log, whose later hours can be read.
  if (tally_.broken < tally_.rows() || contains(fault, flows::kRepeatedTime)) {
    flush_complaints();
  } else if (tally_.broken == kMaxBrokenAtStart) {
    refuse();
  }
}

void Log::flush_complaints() {
  for (const auto& [line, fault] : complaints_) {
    if (line > complained_up_to_) complain_(complained_up_to_ = line, fault);
  }
  complaints_.clear();
}

void Log::refuse() const {
  const std::string doubt = format_->doubt();
  if (!doubt.empty()) throw Error(Code::kInvalid, "{}", doubt);
  const auto& [line, fault] = last_complaint_;
  throw Error(Code::kInvalid, "no row of it can be read; line {}: {}", line, fault);
}

Excerpt Log::down_to(const Entry& first) const {
  Excerpt start = first.above ? *first.above : start_;
  start.lines.resize(std::min(first.line + 1 - start.first_line, start.lines.size()));
  return start;
}

std::vector<uint64_t> Log::other_names(const Entry& first) const {
  return ingest::other_names(down_to(first), options_);
}

std::vector<Entry> Log::left_out_above(const Entry& first) const {
  return entries_above(down_to(first), first.line, options_);
}

Entry Log::with_lines_below(Entry entry) {
  if (entry.line != entry_.line || line_.empty()) return entry;
  entry.below = asked_ = std::make_shared<Excerpt>(header_, entry.line);
  asked_->add(line_);
  return entry;
}

std::vector<uint64_t> Log::other_successors(const Entry& entry) const {
  if (!entry.below) return {};
  return ingest::other_successors(*entry.below, entry.line, options_);
}

bool Log::may_differ_in_count(const Entry& entry, uint64_t digest) const {
  std::string_view line = entry.line == entry_.line ? line_ : std::string_view();
  for (const Excerpt* const excerpt : {entry.above.get(), entry.below.get()}) {
    if (line.empty() && excerpt != nullptr) line = excerpt->at(entry.line);
  }
  return !line.empty() && ingest::may_differ_in_count(entry, line, digest, options_);
}

std::vector<Entry> Log::cut_forms(const Entry& entry) {
  std::vector<Entry> forms;
  if (entry.line == entry_.line && !starts_json(line_)) add_cut_forms(line_, forms);
  return forms;
}

std::vector<Entry> Log::left_out_forms() {
  std::vector<Entry> forms;
  for (size_t i = 0; i < std::min(left_out_count_, left_out_.size()); ++i) {
    add_cut_forms(left_out_[i], forms);
    const Row whole = format_->parse(left_out_[i]);
    if (whole.kind != Kind::kEntry) continue;
    // A reply that was sent as it is shows other flags, and no cut.
    const uint64_t digest = entry_of(whole, {}, modes_).digest;
    std::erase_if(forms, [&](const Entry& form) { return form.digest == digest; });
  }
  return forms;
}

void Log::add_cut_forms(std::string_view line, std::vector<Entry>& forms) {
  for (size_t size = line.size(); size-- > 1;) {
    const Row row = format_->parse(line.substr(0, size));
    if (row.kind == Kind::kEntry) forms.push_back(entry_of(row, line.substr(0, size), modes_));
  }
}

}  // namespace tidecp::ingest
