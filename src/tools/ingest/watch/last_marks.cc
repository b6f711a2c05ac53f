#include "tools/ingest/watch/last_marks.h"

#include <absl/strings/ascii.h>
#include <poll.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <cstring>
#include <filesystem>
#include <utility>
#include <vector>

#include "base/error.h"

namespace tidecp::ingest {
namespace {

constexpr int kWaitMs = 20;
constexpr Duration kRest = 200us;  // So that a writer of single lines does not keep a core busy.
constexpr size_t kHeadBytes = 1 << 10;

}  // namespace

LastMarks::LastMarks() : fd_(inotify_init1(IN_NONBLOCK | IN_CLOEXEC)) {
  if (fd_ >= 0) thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

LastMarks::~LastMarks() {
  thread_ = {};
  if (fd_ >= 0) close(fd_);
}

// inotify merges equal events in a row. The folder's come between them, so each change is counted.
LastMarks::Life LastMarks::exchange(const SharedHandle& handle, Mark mark) {
  const std::lock_guard lock(mutex_);
  catch_up();
  const std::string link = fmt::format("/proc/self/fd/{}", handle->fd());
  const int watch =
      inotify_add_watch(fd_, link.c_str(), IN_MODIFY | IN_ACCESS | IN_OPEN | IN_CLOSE);
  if (watch < 0) return {};
  std::error_code ignored;
  const std::filesystem::path path = std::filesystem::read_symlink(link, ignored);
  const int folder = inotify_add_watch(fd_, path.parent_path().c_str(), IN_MODIFY | IN_CREATE);
  stems_.emplace(Stem(folder, path.stem()), watch);
  File& file = files_[watch];
  Events events = file.events;
  if (file.handle.lock() && !handle->holds(mark)) return {};  // The caller has yet to see that.
  if (events.changes > 0 && !handle->holds(file.life.mark)) events.changes.reset();
  return std::exchange(file, {handle, {std::move(mark)}, path.filename(), events}).life;
}

void LastMarks::run(const std::stop_token& stop) {
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kRest)) {
    pollfd readable{fd_, POLLIN, 0};
    if (poll(&readable, 1, kWaitMs) <= 0) continue;
    const std::lock_guard lock(mutex_);
    catch_up();
  }
}

// A look may see more than the events before it, so the next events judge it. If those have another
// copy, the file was rotated once more.
void LastMarks::catch_up() {
  std::vector<int> suspects;
  do {
    const std::set<int> due = read_events();
    for (const int watch : std::exchange(suspects, {})) {
      File& file = files_.at(watch);
      const Events& events = file.events;
      file.life.has_unseen_write |=
          !events.news.has_copy && (!file.is_over || events.may_hide_write(1));
    }
    for (const int watch : due) {
      if (look(watch)) suspects.push_back(watch);
    }
  } while (!suspects.empty());
}

// Returns the files that are to be looked at.
std::set<int> LastMarks::read_events() {
  int size = 0;
  if (ioctl(fd_, FIONREAD, &size) != 0 || size == 0) return {};
  Bytes bytes(size, '\0');
  bytes.resize(std::max<ssize_t>(read(fd_, bytes.data(), size), 0));
  std::set<int> due;
  inotify_event event{};
  for (size_t at = 0; at < bytes.size(); at += sizeof event + event.len) {
    std::memcpy(&event, &bytes[at], sizeof event);
    if ((event.mask & IN_Q_OVERFLOW) != 0) {
      for (auto& [watch, file] : files_) file.events = {};
    } else if (event.len > 0) {
      note_sibling(event.wd, &bytes[at + sizeof event]);
    } else if (const auto file = files_.find(event.wd); file != files_.end()) {
      file->second.events.add(event.mask);
      if ((event.mask & (IN_MODIFY | IN_CLOSE | IN_IGNORED)) != 0) due.insert(event.wd);
    }
  }
  return due;
}

void LastMarks::note_sibling(int folder, std::string_view name) {
  for (size_t size = 1; size <= name.size(); ++size) {
    if (size < name.size() && absl::ascii_isalpha(name[size])) continue;
    const Stem stem(folder, name.substr(0, size));
    for (auto it = stems_.lower_bound({stem, 0}); it != stems_.end() && it->first == stem; ++it) {
      if (File& file = files_.at(it->second); file.name != name) file.events.add_copy();
    }
  }
}

void LastMarks::Events::add(uint32_t mask) {
  if ((mask & IN_MODIFY) != 0) {
    news.was_refilled |= std::exchange(was_read, false) && news.has_changed;
    news.has_changed = true;
    if (changes) changes = std::min(*changes + 1, 3);
  } else if ((mask & IN_ACCESS) != 0) {
    was_read = true;
  } else {
    is_vouched |= std::exchange(is_held, false) && (mask & IN_CLOSE_WRITE) != 0 && changes == 1;
    is_open = (mask & IN_OPEN) != 0;
  }
}

// A program that copies a file has it open or has just read it, unlike one that packs an old copy.
void LastMarks::Events::add_copy() {
  if (!is_open && !was_read) return;
  changes = 0;
  is_held = is_open && was_read;
  is_vouched = false;
  news.has_copy = true;
}

// One of the changes since the copy was the truncation, and if the file is not empty, another was a
// write behind it. Any further one may have come before it. Returns whether a write may be lost.
bool LastMarks::look(int watch) try {
  File& file = files_.at(watch);
  const SharedHandle handle = file.handle.lock();
  if (!handle) {
    inotify_rm_watch(fd_, watch);
    files_.erase(watch);
    std::erase_if(stems_, [&](const auto& it) { return it.second == watch; });
    return false;
  }
  const auto news = std::exchange(file.events.news, {});
  if (file.is_over || !news.has_changed) return false;
  Life& life = file.life;
  Mark mark = handle->mark(handle->status().st_size);
  Bytes head = life.head.size() < kHeadBytes ? handle->read(0, kHeadBytes) : life.head;
  if (!handle->holds(life.mark)) {
    file.is_over = handle->status().st_size > 0;
    return file.is_over || file.events.may_hide_write(0);
  }
  if (mark.end <= life.mark.end) {
    return news.was_refilled && !news.has_copy && mark.end == life.mark.end && life.head.empty();
  }
  if (life.mark.end == 0 && !handle->holds(mark)) return false;
  life.mark = std::move(mark);
  life.head = head.substr(0, life.mark.end);
  return false;
} catch (const Error&) {
  return false;  // The file's reader meets the same fault, and reports it.
}

}  // namespace tidecp::ingest
