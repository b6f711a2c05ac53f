#pragma once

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

  // Once next() has given none: the last line so far, and some of the lines above it.
  std::string_view rest() const { return std::string_view(text_).substr(given_); }
  std::string_view above() const { return above_; }

 private:
  size_t whole_bytes(size_t from);

  Input& input_;
  Bytes text_;
  size_t given_ = 0;  // Of `text_`.
  Bytes above_;
  size_t block_bytes_ = 8 << 10;
  bool has_line_feeds_ = false;
  bool was_full_ = false;
};

}  // namespace tidecp::ingest
