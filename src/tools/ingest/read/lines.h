#pragma once

#include <condition_variable>
#include <deque>
#include <future>
#include <vector>

#include "tools/ingest/read/input.h"

namespace tidecp::ingest {

// Cuts an Input, which it borrows, into blocks of whole lines. After a full block another thread
// reads on. The input is the caller's again once pause() has returned, or next() has given none.
class Lines {
 public:
  // A longer line is cut to this length, and so fails to parse.
  static constexpr size_t kMaxBytes = 64 << 20;

  // It reads up to `ahead` blocks of about `block_bytes` before they are asked for.
  Lines(Input& input, size_t block_bytes, size_t ahead)
      : input_(input), max_block_bytes_(block_bytes), max_ahead_(ahead) {}
  Lines(const Lines&) = delete;
  ~Lines() { pause(); }

  // The next lines that have an ending, or none for now. They last until the next call. Blocks
  // begin small, for those who want only the first lines. Throws kInvalid if the input is not text.
  std::string_view next();

  // What the next calls will give, as far as it has been read.
  std::vector<std::string_view> coming();

  // Whether the last block was cut off for its size, and not for want of more.
  bool was_full() const { return block_.is_full; }

  // How far the input had been read for the last block.
  uint64_t offset() const { return block_.offset; }

  // Once next() has given none: the last line so far, and some of the lines above it.
  std::string_view rest() const { return open_; }
  std::string_view above() const { return above_; }

  void pause();

 private:
  struct Block {
    Bytes text;
    uint64_t offset = 0;
    bool is_full = false;
  };

  bool take_ahead();
  void start_reading();
  void read_ahead();
  bool fill(bool may_wait);
  Block cut(bool is_full);
  size_t whole_bytes(std::string_view text, size_t from);

  Input& input_;
  const size_t max_block_bytes_;
  const size_t max_ahead_;
  Block block_;
  Bytes above_;

  // These are the other thread's while it runs.
  Bytes open_;
  size_t whole_ = 0;  // The length of its lines that have an ending.
  size_t block_bytes_ = 8 << 10;
  bool has_lines_ = false;
  bool has_line_feeds_ = false;

  std::mutex mutex_;  // For the next four.
  std::condition_variable changed_;
  std::deque<Block> ahead_;
  bool is_reading_ = false;
  bool is_pausing_ = false;
  std::future<void> reading_;
};

}  // namespace tidecp::ingest
