#pragma once

#include "tools/ingest/feed.h"

namespace tidecp::ingest {

// One file in the course of a run: read when it has changed, and sent as far as the watcher has
// seen it. Borrows the run. One thread at a time.
class Source {
 public:
  explicit Source(Run& run) : run_(run) {}

  // Notes where the file is now, and how it looks. If it was truncated, it is read from its start,
  // and what it held is left to the source of its copy.
  void found(Watched file, Edges edges);

  // Reads its first records, unless it has them.
  void glance();

  // Brings the span of its rows up to date, if they may bear on those of other files.
  void measure();

  // Whether its place among the files is to be found anew: it is about to be read from its start,
  // may have got its first row, or has doubled since it was measured.
  bool needs_place() const;

  // The next visit checks all of it against the cluster again.
  void rewind();

  // Sends what there is. With `is_last` the file is taken for complete. Reports a failure, and
  // returns whether it was the cluster's, which other files would meet too.
  bool visit(bool is_last, const std::atomic<bool>& stop);

  // For a follower's end. Tells the cluster what the next one needs if it lacks this file.
  void stop();

  // For the end of a run, once its short copies are settled.
  void conclude();

  const LogFile& log_file() const { return log_file_; }
  LogFile& log_file() { return log_file_; }
  const Watched& file() const { return log_file_.file; }
  Feed& feed() { return *feed_; }
  const std::vector<Stream::Part>& parts() const { return parts_; }

  bool is_ready() const { return !file().awaits_copy && log_file_.edges.is_ready; }
  bool is_due() const;
  bool is_caught_up() const { return caught_up_at_ == file().stamp; }
  bool can_be_let_go() const { return is_closed() && !log_file_.edges.awaits_rest; }

 private:
  bool is_closed() const;
  bool is_complete() const;
  bool skip();
  void close();

  Run& run_;
  LogFile log_file_;
  std::optional<Feed> feed_;
  std::vector<Stream::Part> parts_;
  bool is_lead_fixed_ = false;
  bool has_date_ = false;
  bool was_complete_ = false;  // At the last visit.
  std::optional<Stamp> glanced_at_;
  std::optional<Stamp> measured_at_;
  std::optional<Stamp> caught_up_at_;
  std::optional<Stamp> closed_at_;
  std::optional<Writer> waits_for_;  // Rows were left for later, because of such a writer.
};

}  // namespace tidecp::ingest
