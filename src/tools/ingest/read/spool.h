#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdio>
#include <deque>
#include <memory>
#include <mutex>

#include "base/types.h"

namespace tidecp::ingest {

// What one writer has put into a pipe. Its start goes to a temporary file, from which it can be
// read again. What does not fit there passes through memory, and can be read once. One thread
// writes, and one reads.
class Spool {
 public:
  // The bytes that all the spools of one pipe hold.
  struct Usage {
    std::atomic<uint64_t> on_disk = 0;
    std::atomic<uint64_t> in_memory = 0;
    std::atomic<size_t> spools = 0;
  };

  enum class State : uint8_t {
    kOpen,
    kEnded,    // Its writer has closed it.
    kStopped,  // It has all that the pipe held when the run was stopped.
    kBroken,   // The pipe held more, which is lost.
  };

  Spool(std::shared_ptr<Usage> usage, uint64_t max_disk_bytes);
  Spool(const Spool&) = delete;
  ~Spool();

  void append(BytesView bytes);
  void end(State state);

  // Appends some of the bytes from `offset` on to `out`, and returns their number. It waits for
  // them for up to `patience`. Throws kGone if they can no longer be had.
  size_t read(uint64_t offset, Bytes& out, Duration patience);

  // Waits until the stream ends, pauses or outgrows its file. Returns whether that has all of it.
  bool await_end();

  // Drops what it has, and all that still comes.
  void abandon();

  State state() const;
  uint64_t size() const;
  bool can_rewind() const;

 private:
  void drop_file();

  const std::shared_ptr<Usage> usage_;
  const uint64_t max_disk_bytes_;
  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::unique_ptr<FILE, int (*)(FILE*)> file_;
  uint64_t file_bytes_ = 0;
  std::deque<Bytes> chunks_;  // They follow the file, or what has been read.
  uint64_t size_ = 0;
  State state_ = State::kOpen;
  bool has_dropped_bytes_ = false;
  bool is_abandoned_ = false;
};

}  // namespace tidecp::ingest
