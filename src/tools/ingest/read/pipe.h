#pragma once

#include <thread>

#include "tools/ingest/read/files.h"
#include "tools/ingest/read/handle.h"
#include "tools/ingest/read/spool.h"

namespace tidecp::ingest {

// Empties a pipe on a thread of its own, into a spool for each writer. So writers stay apart, and
// do not wait for the cluster, until the spools are full. Thread-safe.
class Pipe {
 public:
  struct Limits {
    uint64_t disk_bytes = 256 << 20;
    uint64_t memory_bytes = 16 << 20;
    size_t spools = 64;
  };

  // With `follows`, a named pipe is read from one writer to the next, until it has been removed.
  // Throws kIo.
  Pipe(const Found& file, bool follows, Limits limits);

  const std::string& path() const { return path_; }

  // The spool of the next writer, or null for now.
  std::shared_ptr<Spool> take();

  // Whether take() will give no more.
  bool is_spent() const;

  // Whether it has lost its name and its last writer, so that its id may pass to another.
  bool was_removed() const { return was_removed_; }

  // Takes in what the pipe holds now, and nothing after that.
  void stop();

 private:
  enum class Outcome : uint8_t { kBusy, kIdle, kOver };

  void run(const std::stop_token& stop);
  Outcome pour(int wait_ms);
  void begin_spool();
  void end_spool(Spool::State state);

  const std::string path_;
  const bool follows_;
  const Limits limits_;
  const std::shared_ptr<Spool::Usage> usage_ = std::make_shared<Spool::Usage>();

  // These are the thread's.
  std::unique_ptr<Handle> handle_;
  std::shared_ptr<Spool> filling_;
  Bytes buffer_;

  mutable std::mutex mutex_;
  std::deque<std::shared_ptr<Spool>> untaken_;
  bool has_ended_ = false;
  std::atomic<bool> was_removed_ = false;
  std::jthread thread_;
};

}  // namespace tidecp::ingest
