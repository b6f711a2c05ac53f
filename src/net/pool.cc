#include "net/pool.h"

namespace tidecp::net {
namespace {

constexpr size_t kFullBytes = 256 << 10;

}  // namespace

void Pool::add(NodeId to, Lane lane, BytesView message) {
  if (held_.empty()) env_.spawn([this] { flush(); });
  Bytes& held = held_[{to, lane}];
  if (held.size() >= kFullBytes) send_(to, lane, std::exchange(held, {}));
  held += wire::encode(message);
}

void Pool::flush() {
  if (hold_ > 0s) env_.sleep(hold_);
  for (const auto& [way, messages] : std::exchange(held_, {})) {
    send_(way.first, way.second, messages);
  }
}

}  // namespace tidecp::net
