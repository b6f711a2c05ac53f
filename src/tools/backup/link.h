#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>

#include "backup/messages.h"

namespace tidecp::backup {

// The way to a cluster, and all else that a transfer needs from outside but its folder. The
// simulation has one of its own. Any threads may use it.
class Link {
 public:
  virtual ~Link() = default;

  // Tries the nodes for as long as they are unavailable, within reason. With `stays`, it begins
  // with the node that answered the last such request.
  virtual Bytes post(std::string_view path, BytesView body, bool stays) = 0;

  // Runs `body` for each number below `count`, a few at a time, and throws the first failure.
  virtual void for_each(size_t count, const std::function<void(size_t)>& body) = 0;

  virtual Time now() = 0;
  virtual void sleep(Duration duration) = 0;

  template <class Request>
  typename Request::Reply call(const Request& request, bool stays = false) {
    return unpack<typename Request::Reply>(post(Request::kPath, pack(request), stays),
                                           "the cluster's answer");
  }

  // Gives the bytes of one object of a backup to `sink`, in pieces.
  void read(BackupId backup, const Manifest::Object& object,
            absl::FunctionRef<void(BytesView)> sink);
};

// Keeps the cluster from ending a transfer, and logs its progress. Any threads may use it.
class Lease {
 public:
  Lease(Link& link, BackupId backup, uint64_t bytes)
      : link_(link), backup_(backup), bytes_(bytes), due_(link.now() + kPeriod) {}

  // Call it often, with the bytes that were dealt with since the last call.
  void note_progress(uint64_t bytes);

  // A failure is ignored, since the cluster will end the transfer by itself.
  void end();

 private:
  static constexpr Duration kPeriod = kLease / 8;

  Link& link_;
  const BackupId backup_;
  const uint64_t bytes_;
  std::atomic<uint64_t> done_bytes_ = 0;
  std::atomic<Time> due_;
};

}  // namespace tidecp::backup
