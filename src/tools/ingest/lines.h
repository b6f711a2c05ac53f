#pragma once

#include <future>

#include "tools/ingest/input.h"

namespace tidecp::ingest {

// Cuts an Input, which it borrows, into blocks of whole lines.
class Lines {
 public:
  // A longer line is cut to this length, and so fails to parse.
  static constexpr size_t kMaxBytes = 64 << 20;

  explicit Lines(Input& input) : input_(input) {}

  // The next lines that have an ending, or none for now. They last until the next call. Blocks
  // begin small, for those who want only the first lines. Throws kInvalid if the input is not text.
  std::string_view next();

  // Whether the last block was cut off for its size, and not for want of more.
  bool was_full() const { return was_full_; }

  // How far the input had been read for the last block.
  uint64_t offset() const { return offset_; }

  // Once next() has given none: the last line so far, and some of the lines above it.
  std::string_view rest() const { return std::string_view(block_.text).substr(block_.whole); }
  std::string_view above() const { return above_; }

  // After a full block another thread reads on. The input is the caller's again once this has
  // returned, or next() has given none.
  void pause() const;

 private:
  struct Block {
    Bytes text;
    size_t whole = 0;  // The length of its lines that have an ending.
  };

  void fill(Block& block, bool may_wait);
  size_t whole_bytes(std::string_view text, size_t from);

  Input& input_;
  Block block_;
  Bytes above_;
  uint64_t offset_ = 0;
  bool was_full_ = false;

  // These are the other thread's while it runs.
  Block ahead_;
  size_t block_bytes_ = 8 << 10;
  bool has_lines_ = false;
  bool has_line_feeds_ = false;
  std::future<void> reading_;
};

}  // namespace tidecp::ingest
