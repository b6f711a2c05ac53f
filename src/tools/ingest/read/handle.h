#pragma once

#include <sys/stat.h>

#include <ctime>
#include <memory>
#include <string>

#include "base/types.h"

namespace tidecp::ingest {

// The last bytes of a file up to some size. A file that lacks them has been truncated since.
struct Mark {
  static constexpr size_t kBytes = 256;

  uint64_t end = 0;
  Bytes tail;
};

// Whether some program has a file open for writing.
enum class Writer : uint8_t { kNone, kUnknown, kLikely };

// An open file, whatever becomes of its name. Calls throw kIo. Thread-safe.
class Handle {
 public:
  // "-" is standard input. `flags` are further ones for open().
  explicit Handle(const std::string& path, int flags = 0);
  Handle(const Handle&) = delete;
  ~Handle();

  int fd() const { return fd_; }
  struct stat status() const;
  Bytes read(uint64_t offset, size_t size) const;  // Fewer bytes if the file ends first.

  Mark mark(uint64_t end) const;
  bool holds(const Mark& mark) const;

  Writer writer() const;

  // Whether it has a hole that its writer may yet fill, as a download in parallel
  // parts is. A hole before all of its data counts only `from_start`, in its first seconds.
  bool is_being_filled(bool from_start, time_t now = std::time(nullptr)) const;

 private:
  const int fd_;
};

using SharedHandle = std::shared_ptr<const Handle>;

// What a system call returned. Throws kIo if it failed.
size_t checked(ssize_t result, std::string_view doing);

}  // namespace tidecp::ingest
