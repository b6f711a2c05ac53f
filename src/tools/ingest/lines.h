#pragma once

#include <optional>

#include "tools/ingest/input.h"

namespace tidecp::ingest {

// Some lines in a row.
struct Block {
  Bytes text;
  char ending = '\n';
  Bytes before;  // If `text` is a last line with no ending: some of the lines above it.

  static std::string_view without_mark(std::string_view line);  // Of byte order.

  // The line that begins at `start`, without its ending or a byte order mark. Moves `start` to the
  // next line, or one past the end of `text` if this line has no ending.
  std::string_view take_line(size_t& start) const;
};

// Cuts an Input, which it borrows, into blocks of lines.
class Lines {
 public:
  // A longer line is cut to this length, and so fails to parse.
  static constexpr size_t kMaxBytes = 1 << 20;

  explicit Lines(Input& input) : input_(&input) {}

  // The next lines, or nothing for now. A last line with no ending may still be growing, so it is
  // given only once the input is `complete`, or is a closed pipe. `wait` is as for Input::read().
  // Throws kInvalid if the input is not text.
  std::optional<Block> next(bool complete, bool wait);

 private:
  size_t whole_bytes();

  Input* input_;
  Bytes text_;
  Bytes recent_;     // The end of what has been given.
  char ending_ = 0;  // Known once the first line is.
};

}  // namespace tidecp::ingest
