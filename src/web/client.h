#pragma once

// Requests to servers that are no nodes, such as a webhook or an identity provider.

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/types.h"

namespace tidecp::web {

using Headers = std::map<std::string, std::string>;

struct Answer {
  static constexpr size_t kMostBytes = size_t{1} << 20;

  int status = 0;
  Bytes body;  // It is cut short if it broke off, or passed kMostBytes.
  Duration retry_after{};

  bool is_success() const { return status / 100 == 2; }
};

// A blocking client on libcurl. It keeps its connections, follows no redirect, and reaches all but
// loopback through the proxy in `https_proxy` or `http_proxy`, unless `no_proxy` excepts the host.
// Any status is an Answer. Without one, a call throws kUnavailable, and names no path, which may be
// a secret. One thread at a time.
class Client {
 public:
  // It trusts the authorities that `ca_file` holds at each connection, or else the system's. Throws
  // kInvalid if that holds none now. A server may be silent for `timeout`.
  Client(const std::string& ca_file, Duration timeout);

  // From now on a call asks that about once a second, and fails once it says so. It is borrowed.
  void give_up_when(const std::function<bool()>& is_abandoned);

  Answer get(const std::string& url, const Headers& headers = {});
  Answer post(const std::string& url, const Headers& headers, BytesView body);

 private:
  Answer call(const std::string& url, const Headers& headers);

  std::unique_ptr<void, void (*)(void*)> curl_;
};

}  // namespace tidecp::web
