#include "tools/ingest/log.h"

#include "tools/ingest/text.h"

namespace tidecp::ingest {
namespace {

using Kind = Row::Kind;

// This many broken rows before any good one mean that the file is something else.
constexpr size_t kMaxBrokenAtStart = 1000;

constexpr size_t kMaxFirstLines = 1000;
constexpr size_t kMaxFirstLineBytes = 16 << 10;

std::unique_ptr<Format> first_format(const Options& options) {
  return options.schema.is_flows() ? make_table_format(options) : make_tns_format(options);
}

bool starts_json(std::string_view line) {
  line = trimmed(line);
  consume(line, "[");
  return trimmed(line).starts_with('{');
}

}  // namespace

Log::Log(Input& input, const Options& options, Complaint complain)
    : input_(input),
      options_(options),
      modes_(options.schema.modes()),
      complain_(std::move(complain)),
      lines_(std::in_place, input, modes_),
      format_(first_format(options)) {}

void Log::rewind() {
  input_.rewind();
  lines_.emplace(input_, modes_);
  format_ = first_format(options_);
  replies_ = {};
  tally_ = {};
  last_time_ = unclosed_lines_ = torn_ = 0;
  ended_ = false;
  complaints_.clear();
  first_lines_.clear();
  inherit(inherited_);
}

void Log::inherit(std::string header) {
  header_ = inherited_ = std::move(header);
  if (!header_.empty()) format_->parse(header_);
}

const Entry* Log::next(bool complete) {
  line_ = {};
  while (!release(false)) {
    const auto line = lines_->next(complete, tally_.entries > 0 ? format_.get() : nullptr);
    if (!line) return at_end(complete);
    if (tally_.entries == 0 && first_lines_.size() < kMaxFirstLines) {
      first_lines_.emplace_back(line->substr(0, kMaxFirstLineBytes));
    }
    // JSON may follow a comment, or the end of a line that rotation cut in two.
    if (tally_.rows() == tally_.broken && starts_json(*line) && !format_->doubt().empty()) {
      format_ = make_json_format(options_);
    }
    const Row row = parse(*line);
    if (count(row) && admit(row, *line)) return &entry_;
    if (row.kind == Kind::kNothing && is_header(*line)) {
      header_ = *line;
      follows_header_ = true;
      replies_.start_over();
    }
  }
  return &entry_;
}

// A file's entries wait for as long as it may grow. A pipe's go as soon as it is quiet.
const Entry* Log::at_end(bool complete) {
  if ((complete || input_.is_pipe()) && release(true)) return &entry_;
  ended_ = input_.is_pipe() ? input_.is_closed() : complete;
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
  const Replies::Verdict verdict = replies_.judge(row);
  ++(verdict == Replies::Verdict::kRequest ? tally_.entries : tally_.replies);
  if (verdict == Replies::Verdict::kReply) return false;
  const ReadAhead::Parsed* const parsed = lines_->parsed();
  entry_ = parsed && parsed->row.kind == Kind::kEntry ? parsed->entry : entry_of(row, line, modes_);
  entry_.line = lines_->number();
  entry_.is_whole = lines_->was_ended();
  entry_.follows_header = std::exchange(follows_header_, false);
  if (verdict == Replies::Verdict::kWait) {
    replies_.hold({entry_, std::string(line)});
    return false;
  }
  line_ = line;
  return true;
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

bool Log::is_header(std::string_view line) const {
  if (!options_.schema.is_flows() || !options_.fields.empty() || starts_json(line)) return false;
  if (!header_.empty() && line == header_) return true;
  const std::unique_ptr<Format> table = make_table_format(options_);
  table->parse(line);
  return table->doubt().empty();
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
    return row;
  }
  give_up_quote();
  if (row.kind == Kind::kUnclosed) {
    unclosed_ = line;
    unclosed_from_ = lines_->number();
    unclosed_lines_ = 1;
  }
  if (row.kind != Kind::kEntry) return row;
  if (!lines_->was_ended() && (input_.ends_in_unfinished_line() || input_.has_grown())) {
    return Row::broken("it is still being written, and is left for the next run");
  }
  // An epoch time that has lost digits is still a number.
  if (!lines_->was_ended() && last_time_ > 1'000'000'000 && row.seconds < last_time_ / 5) {
    return Row::broken("the last line is cut short");
  }
  last_time_ = row.seconds;
  return row;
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
  if (tally_.broken < tally_.rows()) {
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

std::vector<uint64_t> Log::other_names(const Entry& first) const {
  std::vector<uint64_t> names;
  if (!options_.schema.is_flows()) return names;
  for (const std::string& time : {options_.mapping[kTs], std::string("timestamp")}) {
    if (!options_.fields.empty() && time != options_.mapping[kTs]) continue;
    Options options = options_;
    options.all_records = true;
    options.mapping[kTs] = time;
    const auto table = make_table_format(options);
    const auto json = make_json_format(options);
    for (const std::string& line :
         std::span(first_lines_).first(std::min(first.line, first_lines_.size()))) {
      const Row row = (starts_json(line) ? json : table)->parse(line);
      if (row.kind == Kind::kEntry) names.push_back(entry_of(row, line, modes_).name);
    }
  }
  return names;
}

std::vector<Entry> Log::cut_forms(const Entry& entry) {
  std::vector<Entry> forms;
  if (entry.line != entry_.line || starts_json(line_)) return forms;
  for (size_t size = line_.size(); size-- > 1;) {
    const Row row = format_->parse(line_.substr(0, size));
    if (row.kind == Kind::kEntry) forms.push_back(entry_of(row, line_.substr(0, size), modes_));
  }
  return forms;
}

}  // namespace tidecp::ingest
