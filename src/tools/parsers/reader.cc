#include "tools/parsers/reader.h"

#include "base/bytes.h"
#include "tools/parsers/detect.h"
#include "tools/parsers/flow.h"
#include "tools/parsers/text.h"

namespace tidecp::parsers {
namespace {

using Kind = Row::Kind;

// This many broken rows before any good one mean that the file is something else.
constexpr size_t kMaxBrokenAtStart = 1000;

constexpr size_t kMaxUnclosedBytes = 64 << 10;

}  // namespace

Reader::Reader(const Options& options, Setup setup)
    : options_(options),
      date_before_(setup.date),
      header_(std::move(setup.header)),
      format_(format_for({}, header_, options)),
      connections_(
          std::move(setup.past),
          {.recall = setup.recall ? [this, recall = setup.recall](
                                        const Span& start) { return recall(start, header_); }
                                  : decltype(Connections::Setup::recall)(),
           .announce =
               [this, tell = std::move(setup.announce)](const Span& start,
                                                        std::span<const Start> flows) {
                 if (tell) tell(start.name(), flows, header_);
               },
           .has_begins = [this, ask = std::move(setup.has_begins)](
                             const Sighting& end) { return ask && ask(end, header_); },
           .counted_late = [this, ask = std::move(setup.counted_late)](
                               int64_t day) { return ask ? ask(day, header_) : nullptr; },
           .most_waiting = setup.most_waiting,
           .is_live = setup.is_live,
           .keeps_repeats = options.all_records,
           .limits = options.limits},
          tally_),
      complaints_(std::move(setup.complain)),
      bare_rows_are_others_(is_named_as_other_zeek_log(setup.name)) {}

void Reader::read(std::string_view text, Output& out) {
  joined_.clear();
  if (ending_ == 0) {
    // Only old Mac files end their lines with a bare CR.
    const size_t other = text.find_first_not_of('\r', text.find_first_of("\r\n"));
    if (other != text.npos) ending_ = text[other] == '\n' ? '\n' : '\r';
  }
  parsed_.begin(text, ending_ == 0 ? '\n' : ending_);
  while (const auto line = parsed_.next()) {
    ++lines_;
    prefetch();
    if (parsed_.may_have_zeros() && line->find('\0') != line->npos) {
      read_around_zeros(*line, out);
      continue;
    }
    ParsedLines::Parsed* const parsed = parsed_.parsed(*format_);
    read_line(*line, parsed != nullptr ? &parsed->row : nullptr, out);
    if (parsed != nullptr && !out.records.empty() &&
        out.records.back().text.data() == line->data() &&
        out.records.back().text.size() == line->size()) {
      out.records.back().fingerprint = &parsed->fingerprint;
    }
  }
}

// The rows are in another core's cache, and their connections are in none.
void Reader::prefetch() const {
  constexpr size_t kRowsAhead = 16;
  constexpr size_t kCacheLine = 64;
  if (const ParsedLines::Parsed* const later = parsed_.later(kRowsAhead)) {
    for (size_t at = 0; at < sizeof *later; at += kCacheLine)
      __builtin_prefetch(reinterpret_cast<const char*>(later) + at);
  }
  const ParsedLines::Parsed* const soon = parsed_.later(kRowsAhead / 2);
  if (soon != nullptr && soon->row.sighting && past()) past()->prefetch(soon->row.ends.key);
}

void Reader::expect(std::span<const std::string_view> texts) {
  if (has_format_ && ending_ != 0) parsed_.parse_ahead(texts, ending_, *format_);
}

void Reader::add(Row& row, Output& out) {
  has_format_ = true;
  take(row, row.text, out);
}

void Reader::finish(Output& out) {
  give_up_row();
  read_guests(out);
  connections_.finish(out.flows);
  // Rows that are left out do not show that the flows can be read. But in a log of other records,
  // a torn line is most likely one of those.
  const uint64_t unread =
      tally_.broken - (tally_.others > 0 && format_->doubt().empty() ? torn_ : 0);
  if (unread > 0 && tally_.entries + tally_.replies + tally_.repeats == 0) refuse();
}

uint64_t Reader::settled() const {
  const Flow* const waiting = connections_.first_waiting();
  return waiting != nullptr ? waiting->record : records_;
}

Row Reader::peek(std::string_view line) const {
  const bool is_open = !has_format_ && !format_->doubt().empty();
  return (is_open ? format_for(line, {}, options_) : format_->clone())->parse(line);
}

// A crash, or a writer that goes on after its file was truncated, leaves a run of zero bytes. It
// may have replaced the end of the row before it, which only JSON would show.
void Reader::read_around_zeros(std::string_view line, Output& out) {
  for (size_t zero = line.find('\0'); zero != line.npos; zero = line.find('\0')) {
    if (zero > 0 && starts_json(line)) {
      read_line(line.substr(0, zero), nullptr, out);
    } else if (zero > 0) {
      ++torn_;
      count_broken(lines_, "zero bytes cut it short");
    }
    line.remove_prefix(std::min(line.find_first_not_of('\0', zero), line.size()));
  }
  read_line(without_mark(line), nullptr, out);
}

// A quoted field may span lines. But a stray quote must not swallow the good rows after it, so a
// line that is a row by itself is never taken for a continuation.
void Reader::read_line(std::string_view line, Row* parsed, Output& out) {
  if (!has_format_ && options_.schema.is_flows()) choose_format(line);
  std::optional<Row> own;
  Row& row = parsed != nullptr ? *parsed : own.emplace(format_->parse(line));
  if (row.kind == Kind::kBroken && !has_format_ && !format_->doubt().empty())
    try_as_message(line, row);
  if (unclosed_.lines > 0 && row.kind != Kind::kEntry && row.kind != Kind::kPortless &&
      row.kind != Kind::kRepeat && row.kind != Kind::kUnmapped &&
      unclosed_.text.size() < kMaxUnclosedBytes) {
    return continue_row(line, out);
  }
  give_up_row();
  if (row.kind == Kind::kUnclosed) {
    unclosed_ = {std::string(line), lines_, 1};
  } else if (row.is_torn && options_.schema.is_flows() && guests_.keep(line, lines_)) {
    ++tally_.left;
  } else {
    take(row, line, out);
  }
}

void Reader::read_guests(Output& out) {
  for (auto& [header, lines] : guests_.take()) {
    const std::unique_ptr<Format> table = format_for({}, header, options_);
    std::string own_header = std::exchange(header_, header);
    const uint64_t own_lines = lines_;
    follows_header_ = true;
    tally_.left -= lines.size();
    for (auto& [text, number] : lines) {
      const std::string_view line = joined_.emplace_front(std::move(text));
      Row row = table->parse(line);
      lines_ = number;
      take(row, line, out);
    }
    header_ = std::move(own_header);
    lines_ = own_lines;
  }
}

// A format may follow a comment, or the end of a line that rotation cut in two.
void Reader::choose_format(std::string_view line) {
  if (is_azure(line)) {
    format_ = make_azure_format(options_);
    unclosed_ = {};
    has_format_ = true;
  } else if (!format_->doubt().empty() && starts_json(line)) {
    format_ = make_json_format(options_);
  }
}

// For a line above any header. Only a good message settles the format, since a table's title may
// look like a broken one, and other programs' messages may come before a firewall's.
void Reader::try_as_message(std::string_view line, Row& row) {
  std::unique_ptr<Format> messages = make_message_format(options_, date_before_);
  Row message = messages->parse(line);
  if (message.is_torn || message.kind == Kind::kNothing) return;
  row = std::move(message);
  if (row.kind != Kind::kBroken && row.kind != Kind::kOther) format_ = std::move(messages);
}

void Reader::continue_row(std::string_view line, Output& out) {
  ++unclosed_.lines;
  Row row = format_->parse(unclosed_.text.append("\n").append(line));
  if (row.kind == Kind::kUnclosed) return;
  // Lines between braces are one row for certain, while those between quotes may be several.
  if (row.kind == Kind::kBroken && !starts_json(unclosed_.text)) {
    return give_up_row(fmt::format("as part of the row that begins on line {}, {}",
                                   unclosed_.first_line, row.fault));
  }
  take(row, joined_.emplace_front(std::exchange(unclosed_, {}).text), out);
}

void Reader::take(Row& row, std::string_view text, Output& out) {
  if (row.kind == Kind::kNothing) return take_nothing(text);
  if (row.kind == Kind::kSeveral) {
    for (Row& part : row.rows) take(part, part.text, out);
    return;
  }
  if (is_other_zeek_record(row, out)) row.kind = Kind::kOther;
  const uint64_t index = records_;
  if (!row.is_torn) {
    const bool is_report = row.sighting && row.sighting->is_report;
    out.records.push_back({text, lines_, is_report ? 0 : row.seconds});
    if (row.kind == Kind::kUnmapped)
      out.records.back().unmapped = &*unmapped_.insert(row.fault).first;
    if (std::exchange(follows_header_, false)) {
      out.records.back().header = joined_.emplace_front(header_);
    } else if (std::exchange(opens_array_, false) || (text.starts_with('[') && starts_json(text))) {
      out.records.back().header = "[";
    }
    ++records_;
  }
  if (row.kind == Kind::kBroken) {
    notice_unread_part(text);
    torn_ += row.is_torn;
    return count_broken(lines_, row.fault);
  }
  unread_line_.clear();
  complaints_.flush();
  if (!has_format_) has_format_ = format_->doubt().empty() && row.kind != Kind::kOther;
  if (row.kind != Kind::kEntry) {
    if (row.kind == Kind::kZero && row.sighting)
      connections_.add(row, {.record = index}, lines_, out.flows);
    ++(row.kind == Kind::kPortless ? tally_.portless
       : row.kind == Kind::kZero   ? tally_.zeros
       : row.kind == Kind::kRepeat ? tally_.repeats
                                   : tally_.others);
    return;
  }
  if (row.sighting && row.sighting->unit == Unit::kUnknown) {
    // The rows of a JSON array are equal whether or not a comma follows them.
    row.sighting->text = checksum(text.substr(0, text.find_last_not_of(",] \r") + 1));
  }
  connections_.add(row, {row.cell, row.count, row.seconds, index}, lines_, out.flows);
}

std::vector<std::string> Reader::take_faults() {
  if (const std::optional<uint64_t> line = connections_.take_late_request()) {
    faults_.push_back(fmt::format(
        "{} shows that replies have rows of their own, and some above it were taken for "
        "connections; give --one-way for this exporter's logs",
        *line > 0 ? fmt::format("line {}", *line) : "a row"));
  }
  return std::exchange(faults_, {});
}

void Reader::take_nothing(std::string_view line) {
  if (line.empty()) return;
  unread_line_.clear();
  if (line == header_ || is_header(line, options_)) {
    header_ = line;
    follows_header_ = true;
  } else if (trimmed(line) == "[") {
    opens_array_ = true;
  } else if (line.starts_with('#')) {
    unread_line_ = line;
  }
}

// A log that is joined to one of another shape has only broken rows, although nothing is damaged.
void Reader::notice_unread_part(std::string_view line) {
  const bool begins_json = !header_.empty() && starts_json(line) && !starts_json(unread_line_) &&
                           make_json_format(options_)->parse(line).kind == Kind::kEntry;
  const bool begins_messages = has_format_ && is_message(line, options_) &&
                               !is_message(unread_line_, options_) &&
                               make_message_format(options_)->parse(line).kind == Kind::kEntry;
  if (begins_json || begins_messages || is_row_under(unread_line_, line)) {
    faults_.push_back(fmt::format(
        "the rows from line {} on have other columns or another format than the rest; send that "
        "part as a file of its own",
        lines_));
  }
  unread_line_ = line;
}

// A bare row belongs to another log if the file is named as one, or if rows as Zeek writes them are
// above it or among the first. Those at the start wait to see, however the log's lines arrive.
bool Reader::is_other_zeek_record(const Row& row, Output& out) {
  if (row.zeek == Row::Zeek::kAsWritten && !std::exchange(bare_rows_are_others_, true)) {
    connections_.drop_bare(out.flows);
  }
  return row.zeek == Row::Zeek::kBare && bare_rows_are_others_;
}

void Reader::give_up_row() {
  if (unclosed_.lines == 0) return;
  give_up_row(fmt::format("the quote or brace on line {} is not closed", unclosed_.first_line));
}

void Reader::give_up_row(std::string_view fault) {
  const Unclosed row = std::exchange(unclosed_, {});
  for (uint64_t i = 0; i < row.lines; ++i) count_broken(row.first_line + i, fault);
}

void Reader::count_broken(uint64_t line, std::string_view fault) {
  ++tally_.broken;
  complaints_.add(line, fault);
  // A time that comes twice is a sign of a log, whose later hours can be read.
  if (tally_.broken < tally_.rows() || contains(fault, flows::kRepeatedTime)) {
    complaints_.flush();
  } else if (tally_.broken == kMaxBrokenAtStart) {
    refuse();
  }
}

void Reader::refuse() const {
  const std::string doubt = format_->doubt();
  if (!doubt.empty() && tally_.broken == torn_) throw Error(Code::kInvalid, "{}", doubt);
  const auto& [line, fault] = complaints_.last();
  throw Error(Code::kInvalid, "no row of it can be read; line {}: {}", line, fault);
}

}  // namespace tidecp::parsers
