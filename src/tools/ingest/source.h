#pragma once

#include <set>

#include "tools/ingest/seams.h"

namespace tidecp::ingest {

// A larger file has more than the few flows that another may have by chance.
inline constexpr uint64_t kFewFlowsBytes = 16 << 10;

// One file in the course of an ingest: read when it has changed, and sent as far as the watcher has
// seen it. Borrows what it is given. One thread at a time.
class Source {
 public:
  // How a file begins, and how much text it has.
  struct Glance {
    std::vector<Entry> opening;  // Not empty.
    uint64_t bytes = 0;
    std::optional<Entry> unended;  // That of a last line with no ending, just below a short one.
  };

  Source(const Plan& plan, const Starts& starts, Destination& destination, Report& report);
  ~Source();

  // Notes where the file is now, and how it looks. If it was truncated, it is read from its start,
  // and what it held is left to the source of its copy.
  void found(Watched file, Edges edges);

  // The next visit is the last, and reads the file to its end.
  void finish() { is_last_visit_ = true; }

  // Tells how a later file of the same log begins.
  void precede(const Glance& later);

  const Watched& file() const { return file_; }
  bool is_followed_pipe() const { return is_followed_pipe_; }
  bool is_blocked() const;
  bool is_ready() const { return !file_.awaits_copy && edges_.is_ready; }
  bool is_caught_up() const { return pipe_ ? is_closed() : caught_up_at_ == file_.stamp; }
  bool is_closed() const;
  bool can_be_let_go() const { return is_closed() && !edges_.awaits_rest; }

  // Whether a followed pipe has bytes of a writer that no visit has begun to read.
  bool has_next_writer() const { return pipe_ && !open_ && pipe_->has_unread_bytes(); }

  // Whether a followed pipe has rows left, and no writer that could add to them.
  bool can_be_drained() const { return pipe_ && !is_closed() && pipe_->has_lost_writer(); }

  // Whether a followed pipe has rows left, or a writer that could add some.
  bool is_in_use() const { return pipe_ && (open_ || !pipe_->is_spent()); }

  // Whether a followed pipe failed under a writer, whose rest cannot be told from a new log.
  bool ends_following() const { return ends_following_; }

  // If rows of a followed pipe wait for their opposites, the next visit ends its log and sends
  // them. Returns whether so.
  bool end_waiting();

  // Whether it was read as far as it went, and its last entries need more to be placed.
  bool holds_entries() const { return open_ && holds_entries_; }

  // Its entries, if the last visit held them all back to see whether they count.
  const std::vector<Entry>& waiting() const { return waiting_; }

  // Whether the next visit reads from the start of the file.
  bool starts_anew() const;

  // Nothing for a pipe, and for a file with no entry.
  std::optional<Glance> glance() const;

  // All its entries if they are a few, and else none.
  const std::vector<Entry>& few_flows();

  // Sends what there is. Reports a failure, and returns whether it was the cluster's, which other
  // files would meet too.
  bool visit(const std::atomic<bool>& stop);

  // For a follower that stops. The file fails if it has only broken rows so far.
  void fail_if_unreadable();

  // Likewise if it holds entries that the cluster is not shown to have.
  void fail_if_held();

  // For a followed pipe at a stop. It fails if it has taken rows that are not sent.
  void fail_if_undrained();

  void fail(std::string_view cause);
  void fail_in_part(std::string_view cause);

 private:
  struct Open;

  void send(const std::atomic<bool>& stop);
  bool begin_next_writer();
  void close();
  void forget_unsent();
  void begin_again();
  void say(std::string_view note);
  void complain(uint64_t line, std::string_view fault);
  void update_report();

  const Plan& plan_;
  const Starts& starts_;
  Destination& destination_;
  Report& report_;
  Watched file_;
  Edges edges_;
  bool is_lead_fixed_ = false;
  bool is_last_visit_ = false;
  bool holds_entries_ = false;
  bool is_followed_pipe_ = false;
  bool ends_following_ = false;
  bool has_more_ = false;       // The last step left rows that it could have taken.
  bool has_lost_rows_ = false;  // Of a pipe, so that no later visit makes up for it.
  SharedHandle
      pipe_;  // Open between writers too, since closing it discards what they have written.
  Log::Names later_names_;
  std::vector<Entry> waiting_;
  std::vector<Entry> few_flows_;
  std::optional<Stamp> few_flows_at_;
  std::unique_ptr<Open> open_;
  std::optional<Stamp> caught_up_at_;
  std::optional<Stamp> closed_at_;
  std::optional<Writer> waits_for_;  // Rows were left for later, because of such a writer.
  std::string last_failure_;
  std::set<std::string> faults_told_;
  Totals now_;
  Totals reported_;
  uint64_t complained_up_to_ = 0;
};

}  // namespace tidecp::ingest
