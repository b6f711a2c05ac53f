#pragma once

#include "tools/backup/link.h"
#include "tools/client/cluster.h"

namespace tidecp::backup {

// Spreads the requests over all of a cluster's nodes. It borrows the cluster.
class HttpLink final : public Link {
 public:
  explicit HttpLink(client::Cluster& cluster) : cluster_(cluster) { cluster.discover(); }

  Bytes post(std::string_view path, BytesView body, bool stays) override;
  void for_each(size_t count, const std::function<void(size_t)>& body) override;
  Time now() override { return std::chrono::steady_clock::now(); }
  void sleep(Duration duration) override;

 private:
  client::Cluster& cluster_;
  std::string last_url_;  // Of the last request that stays. Only one thread makes those.
};

}  // namespace tidecp::backup
