#include "tools/ingest/watch/link_moves.h"

#include <sys/inotify.h>
#include <unistd.h>

#include <array>
#include <filesystem>
#include <utility>

namespace tidecp::ingest {

LinkMoves::LinkMoves() : fd_(inotify_init1(IN_NONBLOCK | IN_CLOEXEC)) {}

LinkMoves::~LinkMoves() {
  if (fd_ >= 0) close(fd_);
}

// The kernel merges equal events that follow one another, so those that part them are asked for
// too.
size_t LinkMoves::take(const std::string& link) {
  alignas(inotify_event) std::array<char, 16 << 10> events{};
  for (ssize_t size = 0; (size = read(fd_, events.data(), events.size())) > 0;) {
    for (const char* at = events.data(); at < events.data() + size;) {
      const auto& event = *reinterpret_cast<const inotify_event*>(at);
      at += sizeof event + event.len;
      if (event.len == 0 || (event.mask & (IN_CREATE | IN_MOVED_TO)) == 0) continue;
      if (const auto it = moves_.find({event.wd, event.name}); it != moves_.end()) ++it->second;
    }
  }
  const std::filesystem::path path = std::filesystem::path(".") / link;
  const int watch =
      inotify_add_watch(fd_, path.parent_path().c_str(), IN_CREATE | IN_DELETE | IN_MOVE);
  return std::exchange(moves_[{watch, path.filename()}], 0);
}

}  // namespace tidecp::ingest
