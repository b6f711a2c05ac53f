#pragma once

#include <filesystem>
#include <mutex>
#include <vector>

#include "base/types.h"

namespace tidecp::serve {

// Keeps half-read bodies on disk, where those that stall take no memory. They share one file, so
// they need no descriptors either. The file has no name, so a crash leaves nothing. Thread-safe.
class Spool {
 public:
  // One body, which borrows the spool. Only append() and read() wait for the disk. They throw
  // kUnavailable if it fails.
  class Body {
   public:
    explicit Body(Spool& spool) : spool_(spool) {}
    Body(const Body&) = delete;
    ~Body();

    size_t size() const { return size_; }
    void append(BytesView bytes);
    Bytes read() const;

   private:
    Spool& spool_;
    std::vector<off_t> blocks_;
    size_t size_ = 0;
  };

  // With an empty `folder` it never has room.
  Spool(const std::filesystem::path& folder, size_t most_bytes);
  Spool(const Spool&) = delete;
  ~Spool();

  // The bytes that its users must keep to. They are fewer than were asked for on a small disk.
  size_t capacity() const { return capacity_; }

  // Whether the disk can still easily spare the whole capacity.
  bool has_room() const;

  // Gives the file's space back to the disk, unless a body is in it. It waits for the disk.
  void shrink();

 private:
  size_t free_bytes() const;
  off_t take_block();

  size_t capacity_ = 0;
  int file_ = -1;
  std::mutex mutex_;
  std::vector<off_t> free_blocks_;
  size_t block_count_ = 0;
};

}  // namespace tidecp::serve
