#pragma once

#include <list>
#include <memory>
#include <mutex>

#include "env/os/connection.h"

namespace tidecp::os {

// The callers on the peer port that have not yet shown themselves to be members. Anybody can be
// one, so they get only a small part of the node's descriptors and memory. Thread-safe.
class Strangers {
  struct Entry {
    std::weak_ptr<Connection> connection;
    asio::any_io_executor executor;
    Time safe_until;
  };
  struct Shared {
    std::mutex mutex;
    std::list<Entry> entries;  // Oldest first.
    Time all_safe_until;
  };

 public:
  // Counts a caller for as long as it is kept. It may outlive the Strangers.
  using Ticket = std::shared_ptr<void>;

  // Call it on the connection's thread. The connection is not closed within `grace`.
  Ticket add(const std::shared_ptr<Connection>& connection, Duration grace);

  // A caller has shown itself to be a member. For `grace` no other is closed: hundreds of members
  // may be calling at once, and each would only begin its handshake again.
  void note_member(Duration grace);

  // Whether another may be added. If not, it closes some of the oldest, so ask again soon.
  bool make_room();

 private:
  std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
};

}  // namespace tidecp::os
