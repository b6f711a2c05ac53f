#pragma once

#include "tools/ingest/logs/joins.h"
#include "tools/ingest/logs/old_logs.h"

namespace tidecp::ingest {

// One reading of a file or a pipe from its start. It cuts the records into logs, and sends each.
// Borrows what it is given. One thread at a time.
class Stream {
 public:
  // A log that this stream has, from the record with the number `first_record` on.
  struct Part {
    std::string producer;
    uint64_t first_record = 0;
    uint64_t records = 0;  // This and the next are as of the last advance().
    uint64_t stored_records = 0;
  };

  // `file` is null for a pipe.
  Stream(Input input, Scanner::Setup setup, Memory memory, const LogFile* file, Run& run,
         Sent& sent, Log::Listener& listener);

  // Sends what there is for now, unless `go_on` returns false, which is asked after each block.
  // When it returns, all that it sent is acknowledged. After a throw the stream is of no more use,
  // and kConflict means that another one may succeed. That one must begin with no memory if this
  // one was_misled().
  void advance(Scanner::End end, absl::FunctionRef<bool()> go_on);

  // For a follower's end, after an advance().
  void stop();

  // The logs that ended too early to be checked. With `is_last`, that includes the one in hand.
  std::vector<ShortCopy> take_short_copies(bool is_last);

  // The flows that wait, since their records may begin another log.
  uint64_t held_flows();

  uint64_t sent_before() const {
    return sent_before_ + outbox_.sent_before() + (log_ ? log_->sent_before() : 0);
  }
  // Whether it has refused a log of release 0.5.0 that may have further records of a connection.
  bool may_have_old_repeats() { return old_logs_.has_refused() && scanner_.reader().past(); }

  bool was_misled() const { return was_misled_; }
  bool is_refused() const { return log_ && log_->state() == Log::State::kRefused; }
  bool is_short() const { return log_ && !log_->cursor().opening.is_full(); }
  const std::vector<Part>& parts() const { return parts_; }
  Input& input() { return input_; }
  Scanner& scanner() { return scanner_; }

 private:
  void consume(bool has_more);
  size_t place(Records records, size_t count, bool is_all);
  bool goes_on_across(Records records) const;
  bool follow_verdict(Records records, bool is_all, uint64_t position);
  bool must_await_rows(int& pauses) const;
  void break_off(const Record& next);
  void follow_landmark(Records records, uint64_t position);
  void await_turn_of_pieces(Records records);
  void end_turn();
  void resume(const Atlas::Entry& entry, uint64_t position);
  void give_up_break();
  Cursor start_of_log() const;
  void open_log(Identity identity, Catalog::Lease lease, uint64_t position);
  bool begin_log(Records records, bool is_all, uint64_t position);
  void end_log(bool is_at_header);
  void take_stock(bool is_caught_up);
  void store_roster();
  void tell_extent();
  void resume_memory();
  void leave_memory();
  void compare_starts();
  void tell_stored_starts();
  void remember(const Record& record);
  void send_all();
  void flush();

  Run& run_;
  const LogFile* const file_;
  Log::Listener& listener_;
  std::string header_;
  Memory memory_;
  absl::flat_hash_set<uint32_t> own_marks_;  // Those that it has added to `memory_`.
  Series::Starts untold_starts_;
  Series::Starts unstored_starts_;
  std::deque<uint64_t>
      copies_;  // The records that another follower may count, until they are marked.
  Input input_;
  Scanner scanner_;
  OldLogs old_logs_;
  Joins joins_;
  Outbox outbox_;
  std::unique_lock<std::mutex> turn_;  // Of the run's pieces, and only during advance().

  Extent extent_;  // This and the next are taken before a later file gets the memory.
  std::optional<parsers::Handover> handover_;

  // When a follower last took stock, and when it will again.
  struct Stock {
    uint64_t rows;
    Time next;
  };
  std::optional<Stock> stock_;

  std::optional<Log> log_;
  std::optional<ShortCopy> open_copy_;  // While the first records of a log do not yet tell which.
  std::vector<Atlas::Entry> breaks_;  // Where logs that have broken off go on, the last one first.
  size_t flagged_ = 0;                // Of the window, by the catalog.
  size_t marked_ = 0;                 // Of the window, by `old_logs_`.
  uint64_t doubted_until_ = 0;
  uint64_t sent_before_ = 0;
  bool has_read_ = false;  // The last read gave lines, so another will follow at once.
  bool has_refused_ = false;
  bool was_misled_ = false;  // It has a log that had gone into its memory.
  std::vector<Part> parts_;
  std::vector<ShortCopy> short_copies_;
};

}  // namespace tidecp::ingest
