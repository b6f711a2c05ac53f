#pragma once

#include "tools/ingest/short_copies.h"

namespace tidecp::ingest {

// One pipe in the course of a run. Each writer's bytes are read as a file of their own would be.
// Borrows the run. One thread at a time.
class PipeSource {
 public:
  PipeSource(Run& run, std::shared_ptr<Pipe> pipe) : run_(run), pipe_(std::move(pipe)) {}

  // Whether a writer has bytes that have not been read, or has left.
  bool is_due();

  // Sends what there is of one writer. Returns whether the cluster failed.
  bool visit(const std::atomic<bool>& stop);

  // After a visit and the settling of its short copies: goes on to the next writer, if this one is
  // done with.
  void release();

  // After the cluster has resumed: reads the writer's bytes again if it can, and fails if rows are
  // lost that it cannot read again.
  void recheck();

  // Takes in what the pipe holds now, and nothing after that.
  void stop() { pipe_->stop(); }

  Feed* feed() { return feed_ ? &*feed_ : nullptr; }
  bool is_over() const { return has_given_up_ || (!feed_ && pipe_->is_spent()); }

  // Whether a refused writer has gone on for so long that it must learn of it.
  bool has_given_up() const { return has_given_up_; }

 private:
  void report_end();
  bool has_lost(const Stream::Part& part) const;

  Run& run_;
  const std::shared_ptr<Pipe> pipe_;
  std::shared_ptr<Spool> spool_;
  std::optional<Feed> feed_;
  std::optional<Time> refused_at_;
  bool is_abandoned_ = false;
  bool has_given_up_ = false;
  std::deque<Stream::Part> earlier_;  // The last logs of the writers before.
};

}  // namespace tidecp::ingest
