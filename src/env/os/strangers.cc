#include "env/os/strangers.h"

#include <unistd.h>

#include <algorithm>
#include <boost/asio/post.hpp>

namespace tidecp::os {
namespace {

// Clients leave a quarter of a small limit free, and most of that is for files and members. A
// handshake of TLS takes about 150 kB.
size_t most_strangers() { return std::clamp<long>(sysconf(_SC_OPEN_MAX) / 16, 8, 256); }

}  // namespace

Strangers::Ticket Strangers::add(const std::shared_ptr<Connection>& connection, Duration grace) {
  const std::lock_guard lock(shared_->mutex);
  const auto entry = shared_->entries.insert(
      shared_->entries.end(),
      {connection, connection->socket().get_executor(), std::chrono::steady_clock::now() + grace});
  return {&*entry, [shared = shared_, entry](void*) {
            const std::lock_guard lock(shared->mutex);
            shared->entries.erase(entry);
          }};
}

void Strangers::note_member(Duration grace) {
  const std::lock_guard lock(shared_->mutex);
  shared_->all_safe_until = std::chrono::steady_clock::now() + grace;
}

bool Strangers::make_room() {
  const size_t most = most_strangers();
  const std::lock_guard lock(shared_->mutex);
  if (shared_->entries.size() < most) return true;
  const Time now = std::chrono::steady_clock::now();
  if (now < shared_->all_safe_until) return false;
  size_t to_close = most / 2;
  for (const Entry& entry : shared_->entries) {
    if (entry.safe_until > now) continue;
    asio::post(entry.executor, [weak = entry.connection] {
      if (const auto connection = weak.lock()) connection->close();
    });
    if (--to_close == 0) break;
  }
  return false;
}

}  // namespace tidecp::os
