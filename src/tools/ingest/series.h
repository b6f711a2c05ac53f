#pragma once

#include <absl/container/flat_hash_set.h>

#include <condition_variable>

#include "tools/ingest/neighbours.h"

namespace tidecp::ingest {

// What the files before some file have left open.
struct Memory {
  std::shared_ptr<parsers::Past> past;

  // The first records of the logs that went into it. One of those must not be read with it, since
  // all its rows would pass for repeats.
  absl::flat_hash_set<uint32_t> marks;
};

// Carries connections from one file to the next, since a reply or a further record may lie there.
// Files are of one series if their paths differ only in numbers, or by
// rotation. A file gets the memory of the one before it once that has been parsed, and otherwise
// reads the last few files itself. Borrows what it is given. Thread-safe, but for arrange().
class Series {
 public:
  Series(const parsers::Options& options, const Neighbours& neighbours)
      : options_(options), neighbours_(neighbours) {}

  // Files whose rows cannot bear on one another are of no series.
  void arrange(std::span<const LogFile* const> files);

  // Files that are read in this order never wait for a later one. It is 0 for those of no series.
  size_t rank(const LogFile& file) const;

  // The next file of the series will wait for this one, until leave() or abandon().
  void announce(const LogFile& file);
  void await_turn(const LogFile& file);

  Memory take(const LogFile& file);

  // Says that the file's memory is about to change.
  void resume(const LogFile& file);

  // With `is_over`, the file's reader will not change it again.
  void leave(const LogFile& file, const Memory& memory, bool is_over);
  void abandon(const LogFile& file);

 private:
  struct Member {
    size_t rank = 0;
    const LogFile* before = nullptr;
    bool has_next = false;
    bool is_announced = false;
    std::condition_variable parsed;
  };

  struct Left {
    Memory memory;
    uint64_t life = 0;
    bool is_over = false;
  };

  Memory rebuild(const LogFile& file) const;

  const parsers::Options& options_;
  const Neighbours& neighbours_;
  std::mutex mutex_;
  std::map<const LogFile*, Member> members_;
  std::map<FileId, Left> left_;
  std::map<std::string, std::string> names_;  // Of the series, by log. They are slow to make.
};

}  // namespace tidecp::ingest
