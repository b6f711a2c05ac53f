#include "tools/ingest/last_marks.h"

#include <poll.h>
#include <sys/inotify.h>
#include <unistd.h>

#include <array>
#include <utility>

#include "base/error.h"

namespace tidecp::ingest {
namespace {

constexpr int kWaitMs = 20;
constexpr Duration kRest = 200us;  // So that a writer of single lines does not keep a core busy.

}  // namespace

LastMarks::LastMarks() : fd_(inotify_init1(IN_NONBLOCK | IN_CLOEXEC)) {
  if (fd_ >= 0) thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

LastMarks::~LastMarks() {
  thread_ = {};
  if (fd_ >= 0) close(fd_);
}

Mark LastMarks::exchange(const SharedHandle& handle, Mark mark) {
  const std::lock_guard lock(mutex_);
  const std::string path = fmt::format("/proc/self/fd/{}", handle->fd());
  const int watch = inotify_add_watch(fd_, path.c_str(), IN_MODIFY);
  if (watch < 0) return {};
  return std::exchange(files_[watch], {handle, std::move(mark)}).mark;
}

void LastMarks::run(const std::stop_token& stop) {
  std::array<inotify_event, 256> events;  // Those of files have no names after them.
  while (!stop.stop_requested()) {
    pollfd readable{fd_, POLLIN, 0};
    if (poll(&readable, 1, kWaitMs) <= 0) continue;
    const ssize_t bytes = read(fd_, events.data(), sizeof events);
    for (ssize_t i = 0; i < bytes / static_cast<ssize_t>(sizeof events[0]); ++i) {
      advance(events[i].wd);
    }
    std::this_thread::sleep_for(kRest);
  }
}

void LastMarks::advance(int watch) try {
  const std::lock_guard lock(mutex_);
  const auto file = files_.find(watch);
  if (file == files_.end()) return;
  const SharedHandle handle = file->second.handle.lock();
  if (!handle) {
    inotify_rm_watch(fd_, watch);
    files_.erase(file);
    return;
  }
  Mark mark = handle->mark(handle->status().st_size);
  if (!file->second.mark.tail.empty() && handle->holds(file->second.mark)) {
    file->second.mark = std::move(mark);
  }
} catch (const Error&) {
  return;  // The file's reader meets the same fault, and reports it.
}

}  // namespace tidecp::ingest
