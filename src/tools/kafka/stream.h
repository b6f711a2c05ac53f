#pragma once

#include <deque>

#include "tensor/entries.h"
#include "tools/ingest/report.h"
#include "tools/kafka/cursor.h"
#include "tools/kafka/payload.h"
#include "tools/kafka/policy.h"
#include "tools/parsers/reader.h"

namespace tidecp::kafka {

// Some of a partition's flows, and the cursor behind them.
struct Piece {
  tensor::Entries entries;
  Cursor cursor;
};

// Turns the messages of one partition into pieces, which hold the same flows wherever the reading
// was interrupted.
//
// Whether a row is a reply or a further record depends on the rows before it. So the partition is
// cut into stretches, and a row is judged by a reader that began with the stretch before its own.
// A new Stream that starts there, at the cursor's context, comes to the same state. See
// journal/kafka.md. Borrows what it is given. One thread at a time.
class Stream {
 public:
  using Complain = std::function<void(int64_t offset, std::string_view fault)>;

  // The rows up to `stored` are read only as context.
  Stream(const parsers::Options& options, const Policy& policy, std::optional<Cursor> stored,
         Complain complain);

  void read(const Message& message, const Mark& mark);

  // Whether a flow waits for its opposite, and later flows behind it.
  bool is_waiting() const { return judge_.reader->settled() < judge_.rows; }
  void stop_waiting();

  // The pieces since the last call. The last of them may have no entries.
  std::vector<Piece> take_pieces();

  // What became of the rows since the last call.
  ingest::Totals take_totals();

 private:
  struct Judge {
    std::unique_ptr<parsers::Reader> reader;
    int64_t first_offset = 0;
    uint64_t rows = 0;
  };

  // A message and the numbers of its rows, as `judge_` counts them.
  struct Span {
    Mark mark;
    uint64_t begin = 0;
    uint64_t end = 0;
  };

  Judge new_judge(int64_t first_offset) const;
  void begin_stretch(const Message& message);
  void collect_flows();
  void end_piece(uint64_t rows);
  void count_rows();

  const parsers::Options& options_;
  const Policy& policy_;
  const Complain complain_;
  PayloadParser parser_;
  const std::optional<Cursor> stored_;

  Judge judge_;
  Judge successor_;                       // It has no reader during the first stretch.
  std::optional<int64_t> stretch_began_;  // The time of the stretch's first message.
  uint64_t first_new_row_ = 0;  // The flows of earlier rows are stored, or were given already.
  std::deque<Span> spans_;      // From the message that the last piece ended in.
  parsers::Output output_;

  tensor::Entries entries_;
  std::vector<Piece> pieces_;
  bool has_news_ = false;  // A new piece would have a later cursor than the last.

  ingest::Totals totals_;
  parsers::Tally counted_;  // The part of the judge's tally that is in the totals, or is context.
};

}  // namespace tidecp::kafka
