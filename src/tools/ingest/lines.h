#pragma once

#include <optional>

#include "tools/ingest/input.h"

namespace tidecp::ingest {

// The lines of an Input, which it borrows, without their endings or a byte order mark.
class Lines {
 public:
  // A longer line is cut to this length, and so fails to parse.
  static constexpr size_t kMaxBytes = 1 << 20;

  explicit Lines(Input& input) : input_(&input) {}

  // The next line, valid until the next call, or nothing for now. A last line with no ending may
  // still be growing, so it is given only once the input is `complete`, or is a closed pipe.
  // Throws kInvalid if the input is not text.
  std::optional<std::string_view> next(bool complete);

  // Of the last line given.
  uint64_t number() const { return number_; }
  bool was_ended() const { return was_ended_; }

 private:
  bool fill();
  std::string_view take(size_t size, bool ended);

  Input* input_;
  Bytes text_;
  size_t start_ = 0;
  char ending_ = 0;  // Known once the first line is.
  uint64_t number_ = 0;
  bool was_ended_ = true;
};

}  // namespace tidecp::ingest
