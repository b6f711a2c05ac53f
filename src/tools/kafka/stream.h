#pragma once

#include <absl/functional/function_ref.h>

#include <deque>

#include "tensor/entries/entries.h"
#include "tools/ingest/send/report.h"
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

// Turns the messages of one partition into pieces. One reader takes all their rows, as it takes
// those of a log.
//
// Whether a row is a reply or a further record depends on the rows before it. So the partition is
// cut into stretches, and a new Stream starts at the cursor's context, which is the stretch before
// the cursor's own. Of the rows before that it knows only the cursor's prelude. See
// journal/forgotten-connections.md. Borrows what it is given. One thread at a time.
class Stream {
 public:
  using Complain = std::function<void(int64_t offset, std::string_view fault)>;

  // Whether messages can be read.
  struct Progress {
    uint64_t flow_rows = 0;
    uint64_t other_rows = 0;    // Those that can be read, and are no flows.
    uint64_t broken_since = 0;  // The new rows behind the last of those.
  };

  // The rows up to `stored` are read only as context.
  Stream(const parsers::Options& options, const Policy& policy, std::optional<Cursor> stored,
         Complain complain);

  // As Past::scatter().
  void scatter() { past_->scatter(); }

  // `compare` gets the rows of a new message first. If it returns false, so does this, and no
  // message may follow.
  using Compare = absl::FunctionRef<bool(std::span<parsers::Row>)>;
  bool read(
      const Message& message, const Mark& mark,
      Compare compare = [](auto /*rows*/) { return true; });

  // Whether a flow waits for its opposite, and later flows behind it.
  bool is_waiting() const { return reader_.settled() < rows_; }
  void stop_waiting();

  // No message follows for now, so flows wait only as long as their opposites may be on their way.
  void pause(Time now);

  Progress progress() const { return progress_; }

  // The pieces since the last call. The last of them may have no entries.
  std::vector<Piece> take_pieces();

  // What became of the rows since the last call.
  ingest::Totals take_totals();

 private:
  // A message and the numbers of its rows.
  struct Span {
    Mark mark;
    int64_t context = 0;
    uint64_t begin = 0;
    uint64_t end = 0;
  };

  // The first message of a stretch, and the number of rows before it.
  struct Stretch {
    int64_t offset = 0;
    int64_t time = 0;
    uint64_t rows = 0;
  };

  void begin(const Message& message);
  bool ends_stretch(const Message& message) const;
  void collect_flows();
  void end_piece(uint64_t rows);
  void count_rows();

  const Policy& policy_;
  const int modes_;
  const Complain complain_;
  PayloadParser parser_;
  const std::optional<Cursor> stored_;

  const std::shared_ptr<parsers::Past> past_;
  parsers::Reader reader_;
  uint64_t rows_ = 0;
  std::optional<Stretch> stretch_;
  int64_t context_ = 0;
  int64_t origin_ = 0;
  uint64_t first_new_row_ = 0;   // The flows of earlier rows are stored, or were given already.
  uint64_t first_sure_row_ = 0;  // Those of earlier rows may be stored too.
  uint64_t settled_ = 0;         // As the reader last gave it.
  int64_t next_offset_ = 0;
  int64_t waited_until_ = 0;  // `next_offset_` when `settled_` last rose.
  std::deque<Span> spans_;    // From the message that the last piece ended in.
  parsers::Output output_;

  tensor::Entries entries_;
  std::vector<Piece> pieces_;
  bool has_news_ = false;  // A new piece would have a later cursor than the last.

  Progress progress_;
  ingest::Totals totals_;
  parsers::Tally counted_;  // The part of the reader's tally that is in the totals, or is context.
};

}  // namespace tidecp::kafka
