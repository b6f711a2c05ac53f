#include "tools/ingest/read/scanner.h"

#include <algorithm>

#include "flows/unsure.h"
#include "tensor/entries/entries.h"
#include "tools/ingest/read/last_line.h"
#include "tools/parsers/detect.h"
#include "tools/parsers/text.h"

namespace tidecp::ingest {
namespace {

using parsers::Row;

// Flows that wait for the clock are looked at this often.
constexpr Duration kPauseInterval = 1s;

// A block's rows stay in a core's cache, and each of those ahead may have a thread.
constexpr size_t kBlockBytes = 256 << 10;
constexpr size_t kBlocksAhead = 16;

constexpr size_t kFewRecords = 1 << 15;

bool is_usual_time(uint64_t seconds) { return seconds >= 1'000'000'000 && seconds <= UINT32_MAX; }

bool starts_with_time(const parsers::Record& record) {
  return std::strtoull(std::string(record.text.substr(0, 10)).c_str(), nullptr, 10) ==
         record.seconds;
}

}  // namespace

Scanner::Scanner(Input& input, const parsers::Options& options, Setup setup)
    : input_(input),
      options_(options),
      complain_(setup.reader.complain),
      keeps_rows_(setup.keeps_rows),
      skips_line_(setup.skips_line),
      lines_(input, kBlockBytes, kBlocksAhead),
      reader_(options, setup.reader) {
  if (!setup.counts_old_repeats) return;
  old_options_ = options;
  old_options_.all_records = true;
  old_reader_.emplace(old_options_, parsers::Reader::Setup{setup.reader.name, setup.reader.header});
}

bool Scanner::read(End end) {
  if (has_ended_) return false;
  // Many records may wait, and are not moved for each block.
  if (first_ - base_ >= std::min(records_.size() / 2, std::max(records_.size() / 4, kFewRecords))) {
    records_.erase(records_.begin(), records_.begin() + (first_ - std::exchange(base_, first_)));
  }
  if (const std::string_view text = lines_.next(); !text.empty()) {
    parse(text);
    if (lines_.was_full()) reader_.expect(lines_.coming());
    return true;
  }
  records_.shrink_to_fit();
  output_ = parsers::Output();
  if (end == End::kPause || input_.was_rewritten()) return pause();
  const Writer writer = input_.writer();
  const bool is_open = writer == Writer::kLikely;
  if (is_open && input_.is_pipe()) return pause();
  if (!skips_line_) read_last_line(lines_.rest(), end, writer);
  if (end != End::kAny && (is_open || input_.is_cut_off())) return pause();
  has_ended_ = true;
  reader_.finish(output_);
  if (old_reader_) old_reader_->finish(old_output_);
  collect();
  // Were it sent as it is, the flow that it may yet become would be passed over.
  if (!records_.empty() && records_.back().is_unended && !records_.back().flow) records_.pop_back();
  return false;
}

// Returns false, for read().
bool Scanner::pause() {
  paused_at_ = std::chrono::steady_clock::now();
  reader_.connections().pause(paused_at_, output_.flows);
  if (old_reader_) old_reader_->connections().pause(paused_at_, old_output_.flows);
  collect();
  return false;
}

std::span<Record> Scanner::window() {
  const uint64_t settled =
      std::min(reader_.settled(), old_reader_ ? old_reader_->settled() : UINT64_MAX);
  const uint64_t end = std::min<uint64_t>(settled - base_, records_.size());
  if (may_have_half_ && !has_ended_) return {};
  return std::span(records_).first(end).subspan(std::min(end, first_ - base_));
}

// A thousand files may wait for their last acknowledgement.
void Scanner::drop(size_t count) {
  first_ += count;
  if (!has_ended_ || first_ - base_ < records_.size()) return;
  base_ = first_;
  records_ = std::vector<Record>();
}

bool Scanner::is_overdue() {
  return reader_.connections().awaits_time() &&
         std::chrono::steady_clock::now() > paused_at_ + kPauseInterval;
}

void Scanner::require_a_row() {
  if (!has_ended_ && reader_.tally().broken == reader_.tally().rows()) reader_.finish(output_);
}

parsers::Tally Scanner::tally() const {
  parsers::Tally tally = reader_.tally();
  tally.left += lines_left_;
  tally.entries -= halves_;
  tally.broken += halves_;
  return tally;
}

void Scanner::parse(std::string_view text) {
  if (std::exchange(skips_line_, false)) text.remove_prefix(text.find_first_of("\r\n"));
  lines_left_ = 0;
  reader_.read(text, output_);
  if (old_reader_) old_reader_->read(text, old_output_);
  collect();
}

void Scanner::read_last_line(std::string_view line, End end, Writer writer) {
  if (parsers::trimmed(line).empty()) return;
  const bool is_unended = !line.ends_with('\r');
  const std::string_view doubt =
      is_unended && end != End::kAny ? doubt_about(line, end, writer) : "";
  if (!doubt.empty()) {
    lines_left_ = 1;
    complain_(reader_.lines() + 1, doubt);
    return;
  }
  const size_t above = records_.size();
  parse(line);
  if (records_.size() == above) return;
  records_.back().is_unended = is_unended;
  records_.back().may_lack_fields = is_unended && is_message(line);
}

// A firewall's message reads as a row wherever it is cut.
bool Scanner::is_message(std::string_view line) const {
  return reader_.header().empty() && !parsers::starts_json(line) &&
         parsers::is_message(line, options_);
}

// Why a last line that has no ending is not sent, or empty. Zeek ends every line.
std::string_view Scanner::doubt_about(std::string_view line, End end, Writer writer) const {
  const Row row = reader_.peek(line);
  const bool has_lost_digits = row.kind == Row::Kind::kEntry && is_usual_time(last_seconds_) &&
                               row.seconds < last_seconds_ / 5;
  if (input_.is_cut_off() || end == End::kCut || has_lost_digits ||
      (reader_.header().starts_with("#fields") && line[0] != '#')) {
    return "it is cut short, and is left for a run that finds it whole";
  }
  if (writer == Writer::kLikely) return "it is still being written, and is left for the next run";
  // A log is found by its first row, so no longer line could take that one's place.
  const bool names_file = base_ + records_.size() == 0 && !input_.is_pipe() && is_message(line);
  if (names_file || seems_cut(line, lines_.above(), reader_.format(), writer == Writer::kUnknown)) {
    return "it may be cut short, and is left for a run that finds a line end after it";
  }
  return {};
}

void Scanner::collect() {
  for (const parsers::Record& read : output_.records) {
    Record& record = read.fingerprint != nullptr
                         ? records_.emplace_back(*read.fingerprint)
                         : records_.emplace_back(parsers::Fingerprint(read.text));
    if (keeps_rows_) record.text = read.text;
    record.line = read.line;
    record.unmapped = read.unmapped;
    record.seconds = read.seconds;
    if (!read.header.empty()) record.header = std::make_shared<const std::string>(read.header);
    record.may_be_half &= read.line == 1 && options_.schema.is_flows();
    may_have_half_ |= record.may_be_half && !is_usual_time(read.seconds) && starts_with_time(read);
  }
  for (const parsers::Flow& flow : output_.flows) {
    Record& record = records_.at(flow.record - base_);
    check(!record.flow, "a record begins at most one flow");
    record.flow = flow;
    if (!record.has_firm_flow()) continue;
    const uint64_t digest = digest_of(flow);
    (record.counts() ? record.digest : record.unsure_digest) = digest;
    if (!old_reader_) record.old_digest = digest;
    last_seconds_ = flow.seconds;
  }
  for (const parsers::Flow& flow : std::exchange(old_output_, {}).flows) {
    if (flow.record - base_ < records_.size() && flow.standing != parsers::Standing::kStandIn)
      records_[flow.record - base_].old_digest = digest_of(flow);
  }
  output_.records.clear();
  output_.flows.clear();
  if (may_have_half_ && reader_.settled() >= 2) drop_half_line();
}

uint64_t Scanner::digest_of(const parsers::Flow& flow) const {
  uint64_t name = name_of(std::span(flow.cell).first(options_.schema.modes()));
  if (flow.standing != parsers::Standing::kCounts) {
    const Key port = flow.cell[flows::kPort];
    name += tensor::digest_term(flows::kPort, flows::plain_port(port)) -
            tensor::digest_term(flows::kPort, port);
  }
  return tensor::cell_digest(name, flow.count);
}

// An epoch time that has lost digits is still a number. What is left of one in finer units may be
// too large.
void Scanner::drop_half_line() {
  may_have_half_ = false;
  const uint64_t first = records_[0].seconds;
  const uint64_t second = records_[1].seconds;
  if (!is_usual_time(second) || (first >= second / 2 && first <= second + second / 4)) return;
  complain_(1, "its time has lost digits, as when rotation splits a line");
  halves_ = records_[0].flow.has_value();
  first_ = 1;
}

}  // namespace tidecp::ingest
