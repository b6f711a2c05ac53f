#pragma once

#include "tools/ingest/source.h"

namespace tidecp::ingest {

// Settles the logs that ended above their cursors. Such a log passes if a file of this run begins
// with it and goes on to the cursor, and otherwise it fails. Borrows what it is given.
class ShortCopies {
 public:
  explicit ShortCopies(const Plan& plan) : plan_(plan) {}

  // Takes those that the feed has met. `source` is null for a pipe. `is_last` is as for a Stream.
  void collect(Feed& feed, const Source* source, bool is_last);

  void settle(std::span<Source* const> sources);

 private:
  struct Case {
    ShortCopy copy;
    Feed* feed = nullptr;
    const Source* source = nullptr;
    const Source* witness = nullptr;  // The file that shows it to be a copy.
    bool is_joined = false;           // That has it below another log.
  };

  void examine(const Source& witness, uint64_t first_record, std::span<Case* const> cases) const;
  void judge(const Case& it) const;

  const Plan& plan_;
  std::vector<Case> cases_;
};

}  // namespace tidecp::ingest
