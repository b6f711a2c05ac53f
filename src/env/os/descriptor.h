#pragma once

#include <sys/file.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

#include "base/error.h"

namespace tidecp::os {

// Returns what a system call returned, or throws kFull or kIo if it failed.
template <class Result>
Result checked(Result result, std::string_view action, std::string_view name) {
  if (result >= 0) return result;
  const int cause = errno;
  throw Error(cause == ENOSPC || cause == EDQUOT ? Code::kFull : Code::kIo, "cannot {} {}: {}",
              action, name, std::system_category().message(cause));
}

// Owns an open file descriptor.
class Descriptor {
 public:
  // Throws as checked() does if `fd` is the result of a failed open.
  Descriptor(int fd, std::string_view name) : fd_(checked(fd, "open", name)) {}
  Descriptor(const Descriptor&) = delete;
  ~Descriptor() { close(fd_); }

  int get() const { return fd_; }

 private:
  const int fd_;
};

// False if another process holds the lock, which lasts until its descriptor is closed. A file
// system that has no locks refuses nobody.
inline bool try_lock(const Descriptor& file) {
  return flock(file.get(), LOCK_EX | LOCK_NB) == 0 || errno != EWOULDBLOCK;
}

}  // namespace tidecp::os
