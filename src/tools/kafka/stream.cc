#include "tools/kafka/stream.h"

#include "flows/unsure.h"

namespace tidecp::kafka {

Stream::Stream(const parsers::Options& options, const Policy& policy, std::optional<Cursor> stored,
               Complain complain)
    : policy_(policy),
      modes_(options.modes()),
      complain_(std::move(complain)),
      parser_(options),
      stored_(stored),
      past_(std::make_shared<parsers::Past>(options.limits)),
      reader_(options, {.past = past_, .is_live = true}) {}

bool Stream::read(const Message& message, const Mark& mark, Compare compare) {
  const bool is_new = !stored_ || message.offset >= stored_->next();
  const std::span<parsers::Row> rows = parser_.parse(message.payload);
  if (is_new && !compare(rows)) return false;
  if (!stretch_) begin(message);
  if (ends_stretch(message)) {
    context_ = stretch_->offset;
    stretch_ = {message.offset, message.time, rows_};
  }

  const uint64_t begin = rows_;
  bool has_broken = false;
  for (parsers::Row& row : rows) {
    if (row.kind == parsers::Row::Kind::kUnmapped) {
      if (!is_new) continue;
      throw Error(Code::kInvalid, "offset {}: {}", message.offset, row.fault);
    }
    if (row.kind == parsers::Row::Kind::kBroken) {
      has_broken = true;
      progress_.broken_since += is_new;
      totals_.tally.broken += is_new;
      if (is_new) complain_(message.offset, row.fault);
      continue;
    }
    const bool is_flow = row.kind == parsers::Row::Kind::kEntry;
    ++(is_flow ? progress_.flow_rows : progress_.other_rows);
    if (is_flow) progress_.broken_since = 0;
    reader_.add(row, output_);
    ++rows_;
  }
  output_.records.clear();

  if (stored_ && message.offset <= stored_->last.offset) {
    first_new_row_ = is_new ? begin + stored_->rows : rows_;
    counted_ = reader_.tally();
    spans_.clear();
  }
  // A later row must not change a flow that was stored without it.
  next_offset_ = message.offset + 1;
  if (stored_ && next_offset_ == stored_->prelude.waited_until) {
    reader_.connections().end_waits(first_new_row_, output_.flows);
  }
  if (stored_ && message.offset < stored_->bearings.doubted_end) first_sure_row_ = rows_;
  for (const std::string& fault : reader_.take_faults()) complain_(message.offset, fault);
  totals_.messages += is_new;
  // No cursor ends in a message that cannot be read, so a run with other flags may still send it.
  if (has_broken && rows_ == begin) return true;
  spans_.push_back({mark, context_, begin, rows_});
  has_news_ |= is_new;
  collect_flows();
  return true;
}

// The brokers may have deleted the start of the context.
void Stream::begin(const Message& message) {
  context_ = message.offset;
  origin_ = stored_ ? stored_->origin : message.offset;
  stretch_ = {message.offset, message.time, 0};
  if (stored_ && message.offset > origin_) past_->follow(stored_->prelude);
}

// However busy the partition is, a stretch has a record of each flow that only times tie together.
bool Stream::ends_stretch(const Message& message) const {
  return message.time - policy_.stretch_time / 1ms >= stretch_->time ||
         (rows_ - stretch_->rows >= policy_.stretch_rows &&
          (message.time < 0 ||
           std::abs(message.time - stretch_->time) >= past_->cut_interval() / 1000));
}

void Stream::stop_waiting() {
  reader_.finish(output_);
  has_news_ |= rows_ > first_new_row_;
  collect_flows();
}

void Stream::pause(Time now) {
  reader_.connections().pause(now, output_.flows);
  collect_flows();
}

void Stream::collect_flows() {
  if (settled_ != reader_.settled()) waited_until_ = next_offset_;
  settled_ = reader_.settled();
  for (parsers::Flow& flow : output_.flows) {
    if (flow.record < first_new_row_) continue;
    if (Key& port = flow.cell[flows::kPort]; flow.record < first_sure_row_)
      port = flows::unsure_port(port);
    if (entries_.size() == policy_.piece_entries) end_piece(flow.record);
    entries_.append(std::span(flow.cell).first(modes_), flow.count);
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
  pieces_.push_back(
      {std::exchange(entries_, {}), {span.mark, part, span.context, origin_, past_->prelude()}});
  pieces_.back().cursor.prelude.waited_until = waited_until_;
  has_news_ = false;
}

std::vector<Piece> Stream::take_pieces() {
  if (has_news_) end_piece(std::max(reader_.settled(), first_new_row_));
  return std::exchange(pieces_, {});
}

ingest::Totals Stream::take_totals() {
  count_rows();
  return std::exchange(totals_, {});
}

// Entries are counted as they join a piece, since the reader also gives flows that are stored.
void Stream::count_rows() {
  const parsers::Tally& now = reader_.tally();
  counted_.entries = now.entries;
  counted_.left = now.left;
  totals_.advance({.tally = std::exchange(counted_, now)}, {.tally = now});
}

}  // namespace tidecp::kafka
