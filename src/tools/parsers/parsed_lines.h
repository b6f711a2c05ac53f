#pragma once

#include <deque>

#include "tools/parsers/format.h"

namespace tidecp::parsers {

// Gives the lines of a text in order, while other threads parse those that come next. The number of
// such threads is bounded for the whole process. Borrows the text.
class ParsedLines {
 public:
  ParsedLines(std::string_view text, char ending);
  ~ParsedLines();

  // The next line, without its ending or a byte order mark, or nothing at the end. If `format` is
  // given, later lines may be parsed by clones of it.
  std::optional<std::string_view> next(const Format* format);

  // What the last line holds, or null if the caller must parse it.
  Row* row() { return row_; }

 private:
  struct Part;

  void start_parts(const Format* format);

  std::string_view rest_;  // Behind the parts.
  const char ending_;
  std::deque<std::unique_ptr<Part>> parts_;
  Row* row_ = nullptr;
};

}  // namespace tidecp::parsers
