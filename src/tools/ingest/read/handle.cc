#include "tools/ingest/read/handle.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <ctime>
#include <system_error>
#include <utility>

#include "base/error.h"

namespace tidecp::ingest {
namespace {

constexpr time_t kRecentSeconds = 60;
constexpr time_t kFillingSeconds = 3600;  // A hole that a power loss left is never filled.
constexpr time_t kStartingSeconds = 10;   // Nor is one that a truncation left at the start.
constexpr time_t kAbandonedSeconds = 24 * 3600;
constexpr off_t kHeaderBytes = 1 << 16;

time_t boot_time() {
  timespec uptime{};
  clock_gettime(CLOCK_BOOTTIME, &uptime);
  return std::time(nullptr) - uptime.tv_sec;
}

bool is_remote(int fd) {
  struct statfs system{};
  return fstatfs(fd, &system) == 0 &&
         (system.f_type == NFS_SUPER_MAGIC || system.f_type == CIFS_SUPER_MAGIC ||
          system.f_type == SMB2_SUPER_MAGIC);
}

}  // namespace

size_t checked(ssize_t result, std::string_view doing) {
  if (result >= 0) return result;
  throw Error(Code::kIo, "cannot {}: {}", doing, std::generic_category().message(errno));
}

Handle::Handle(const std::string& path, int flags)
    : fd_(checked(path == "-" ? dup(STDIN_FILENO) : open(path.c_str(), O_RDONLY | flags),
                  "open it")) {}

Handle::~Handle() { close(fd_); }

struct stat Handle::status() const {
  struct stat status{};
  checked(fstat(fd_, &status), "look at it");
  return status;
}

Bytes Handle::read(uint64_t offset, size_t size) const {
  Bytes bytes(size, '\0');
  bytes.resize(checked(pread(fd_, bytes.data(), size, offset), "read it"));
  return bytes;
}

// If the file has shrunk meanwhile, the mark is one that it does not hold.
Mark Handle::mark(uint64_t end) const {
  const size_t size = std::min<uint64_t>(end, Mark::kBytes);
  Mark mark{end, read(end - size, size)};
  mark.tail.resize(size, '\xff');
  return mark;
}

bool Handle::holds(const Mark& mark) const {
  return mark.tail.empty() || read(mark.end - mark.tail.size(), mark.tail.size()) == mark.tail;
}

// Linux grants a lease only on a file that nobody has open for writing. It tells only the file's
// owner, and only of a local file, so others are judged by how long they have been left alone.
Writer Handle::writer() const {
  fcntl(fd_, F_SETSIG, SIGURG);  // A writer that came meanwhile would end this process with SIGIO.
  if (fcntl(fd_, F_SETLEASE, F_RDLCK) == 0) {
    fcntl(fd_, F_SETLEASE, F_UNLCK);
    return Writer::kNone;
  }
  if (errno == EAGAIN && !is_remote(fd_)) return Writer::kLikely;
  const time_t quiet = std::time(nullptr) - status().st_mtime;
  if (quiet < kRecentSeconds) return Writer::kLikely;
  return quiet < kAbandonedSeconds ? Writer::kUnknown : Writer::kNone;
}

// After its first hour, a hole counts only if no power loss can have left it. Nor may it lie just
// behind a header that was put into a truncated file.
bool Handle::is_being_filled(bool from_start, time_t now) const {
  struct statx file{};
  if (statx(fd_, "", AT_EMPTY_PATH, STATX_BTIME | STATX_SIZE, &file) != 0) return false;
  const time_t age = now - file.stx_btime.tv_sec;
  if (age > kFillingSeconds && file.stx_btime.tv_sec < boot_time()) return false;
  from_start &= age <= kStartingSeconds;
  const off_t from = from_start ? 0 : std::max<off_t>(lseek(fd_, 0, SEEK_DATA), 0);
  const off_t hole = lseek(fd_, from, SEEK_HOLE);
  lseek(fd_, 0, SEEK_SET);  // Standard input shares its place with other handles.
  return hole >= (age > kFillingSeconds ? kHeaderBytes : 0) && std::cmp_less(hole, file.stx_size) &&
         writer() == Writer::kLikely;
}

}  // namespace tidecp::ingest
