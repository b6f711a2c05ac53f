#pragma once

#include <deque>
#include <exception>

#include "tools/ingest/entry.h"
#include "tools/ingest/lines.h"

namespace tidecp::ingest {

// Gives the lines of an Input in order, while other threads parse the blocks that come next. The
// number of such blocks is bounded for the whole process. Borrows the input. One thread at a time.
class ReadAhead {
 public:
  struct Parsed {
    std::string_view line;
    size_t end = 0;      // Where the next line begins in its block.
    uint64_t state = 0;  // Of the format that read it.
    Row row;
    Entry entry;  // If the row is one.
  };

  ReadAhead(Input& input, int modes);
  ~ReadAhead();

  // The next line, valid until the next call, or nothing for now. `complete` and the faults are as
  // for Lines::next(). If `format` is given, later lines may be parsed by clones of it.
  std::optional<std::string_view> next(bool complete, const Format* format);

  // Of the last line given: what it holds, or null if the caller must parse it.
  const Parsed* parsed() const { return parsed_; }
  uint64_t number() const { return number_; }
  bool was_ended() const { return was_ended_; }
  const Block& block() const;

 private:
  struct Job;

  void fill(bool complete, const Format* format);

  Lines lines_;
  const int modes_;
  std::deque<std::unique_ptr<Job>> jobs_;
  std::exception_ptr fault_;  // It is thrown after the lines that came before it.
  size_t start_ = 0;          // Of the next line, in the first job's text.
  size_t index_ = 0;          // The same, in its rows.
  const Parsed* parsed_ = nullptr;
  uint64_t number_ = 0;
  bool was_ended_ = true;
};

}  // namespace tidecp::ingest
