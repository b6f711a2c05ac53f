#include "tools/kafka/stream.h"

namespace tidecp::kafka {

Stream::Stream(const parsers::Options& options, const Policy& policy, std::optional<Cursor> stored,
               Complain complain)
    : options_(options),
      policy_(policy),
      complain_(std::move(complain)),
      parser_(options),
      stored_(stored),
      judge_(new_judge(0)) {}

Stream::Judge Stream::new_judge(int64_t first_offset) const {
  return {std::make_unique<parsers::Reader>(options_, parsers::Reader::Setup()), first_offset};
}

void Stream::read(const Message& message, const Mark& mark) {
  if (!stretch_began_) {
    judge_.first_offset = message.offset;
    stretch_began_ = message.time;
  } else if ((successor_.reader ? successor_ : judge_).rows >= policy_.stretch_rows ||
             message.time - policy_.stretch_time / 1ms >= *stretch_began_) {
    begin_stretch(message);
  }

  const bool is_new = !stored_ || message.offset >= stored_->next();
  const uint64_t begin = judge_.rows;
  for (parsers::Row& row : parser_.parse(message.payload)) {
    if (row.kind == parsers::Row::Kind::kBroken) {
      totals_.tally.broken += is_new;
      if (is_new) complain_(message.offset, row.fault);
      continue;
    }
    if (successor_.reader) {
      const size_t flows = output_.flows.size();
      successor_.reader->add(row, output_);
      ++successor_.rows;
      output_.flows.resize(flows);
    }
    judge_.reader->add(row, output_);
    ++judge_.rows;
  }
  output_.records.clear();

  if (stored_ && message.offset <= stored_->last.offset) {
    first_new_row_ = is_new ? begin + stored_->rows : judge_.rows;
    counted_ = judge_.reader->tally();
    spans_.clear();
  }
  if (!judge_.reader->take_faults().empty()) {
    complain_(message.offset,
              "replies have rows of their own, and some before this one were taken for "
              "connections; give --one-way for this exporter");
  }
  spans_.push_back({mark, begin, judge_.rows});
  totals_.messages += is_new;
  has_news_ |= is_new;
  collect_flows();
}

void Stream::begin_stretch(const Message& message) {
  if (successor_.reader) {
    stop_waiting();
    if (has_news_) end_piece(judge_.rows);
    count_rows();
    judge_ = std::move(successor_);
    first_new_row_ = judge_.rows;
    counted_ = judge_.reader->tally();
    spans_.clear();
  }
  successor_ = new_judge(message.offset);
  stretch_began_ = message.time;
}

void Stream::stop_waiting() {
  judge_.reader->finish(output_);
  has_news_ |= judge_.rows > first_new_row_;
  collect_flows();
}

void Stream::collect_flows() {
  for (const parsers::Flow& flow : output_.flows) {
    if (flow.record < first_new_row_) continue;
    if (entries_.size() == policy_.piece_entries) end_piece(flow.record);
    entries_.append(std::span(flow.cell).first(flows::kFlowModes), flow.count);
    ++totals_.tally.entries;
    has_news_ = true;
  }
  output_.flows.clear();
}

// The piece has the flows of the first `rows` rows.
void Stream::end_piece(uint64_t rows) {
  while (spans_.size() > 1 && (spans_[1].begin < rows || spans_[1].end <= rows)) spans_.pop_front();
  const Span& span = spans_.front();
  check(span.begin <= rows, "a piece ends in a message that is remembered");
  const int64_t part =
      span.end <= rows ? Cursor::kAllRows : static_cast<int64_t>(rows - span.begin);
  pieces_.push_back({std::exchange(entries_, {}), {span.mark, part, judge_.first_offset}});
  has_news_ = false;
}

std::vector<Piece> Stream::take_pieces() {
  if (has_news_) end_piece(std::max(judge_.reader->settled(), first_new_row_));
  return std::exchange(pieces_, {});
}

ingest::Totals Stream::take_totals() {
  count_rows();
  return std::exchange(totals_, {});
}

// Entries are counted as they join a piece, since the judge also gives flows that are stored.
void Stream::count_rows() {
  const parsers::Tally& now = judge_.reader->tally();
  counted_.entries = now.entries;
  counted_.left = now.left;
  totals_.advance({.tally = std::exchange(counted_, now)}, {.tally = now});
}

}  // namespace tidecp::kafka
