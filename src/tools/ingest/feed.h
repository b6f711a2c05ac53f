#pragma once

#include <set>

#include "tools/ingest/logs/stream.h"

namespace tidecp::ingest {

// Keeps a Stream of one file or one writer going, begins it anew when a cursor has moved under it,
// and reports what becomes of its rows. Borrows the run and the file. One thread at a time.
class Feed final : public Log::Listener {
 public:
  // `file` is null for a pipe.
  Feed(Run& run, const LogFile* file, std::function<Input()> open, std::string path);

  // Sends what there is. Returns the code of the fault that stopped it, which it has reported.
  std::optional<Code> advance(Scanner::End end, const std::atomic<bool>& stop);

  // For the end of a run. The file fails if it has only broken rows so far.
  void require_a_row();

  // The logs that ended above their cursors. With `is_last`, that includes the one in hand.
  std::vector<ShortCopy> take_short_copies(bool is_last);

  // The next advance() reads from the start, and finds again whatever is wrong.
  void rewind() { stream_.reset(); }

  // The same, but the rows that were read and not sent are left to be counted with another file.
  void hand_over();

  // Counts the file as one that is not meant to be sent.
  void pass_over();

  // Counts the flows of a short copy as sent before, or as left for a later run.
  void count_as_sent(const ShortCopy& copy);
  void count_as_left(uint64_t flows);

  void fail(std::string_view cause) override;
  void note(std::string_view note) override;
  void rename(std::string path) { path_ = std::move(path); }

  Stream* stream() const { return stream_.get(); }  // Null before it begins, and after a fault.
  bool is_overdue() const { return stream_ && stream_->scanner().is_overdue(); }
  const parsers::Tally& tally() const { return now_.tally; }

 private:
  void begin();
  bool is_other_zeek_log() const;
  void update();
  void report() { run_.report.advance(std::exchange(reported_, now_), now_); }

  Run& run_;
  const LogFile* const file_;
  const std::function<Input()> open_;
  std::string path_;
  Sent sent_;
  std::unique_ptr<Stream> stream_;
  std::vector<ShortCopy> short_copies_;

  uint64_t sent_earlier_ = 0;  // By the streams before this one.
  uint64_t found_ = 0;         // The flows that this stream has found in the cluster.
  uint64_t proven_ = 0;        // Those that other files have shown to be there.
  uint64_t left_ = 0;
  Totals now_;
  Totals reported_;
  std::set<std::string, std::less<>> said_;
  uint64_t complained_up_to_ = 0;
  bool counts_old_repeats_ = false;
  bool is_join_ = false;  // It has one of the files before it in its series.
};

}  // namespace tidecp::ingest
