#include "tools/backup/http_link.h"

#include <future>
#include <thread>

namespace tidecp::backup {
namespace {

constexpr size_t kThreads = 4;
constexpr Duration kTimeout = 60s;
constexpr Duration kPatience = 30s;

}  // namespace

Bytes HttpLink::post(std::string_view path, BytesView body, bool stays) {
  const auto request = [&](client::Connection& next) {
    if (stays && !last_url_.empty()) {
      next = client::Connection(std::exchange(last_url_, {}), cluster_.credentials(), kTimeout);
    }
    client::Response response = next.post(path, "application/octet-stream", body);
    if (stays && response.status == 200) last_url_ = next.url();
    if (response.status == 429) response.status = 503;  // Another node may have room for it.
    return response;
  };
  return cluster_.ask(request, kTimeout, kPatience).body;
}

void HttpLink::for_each(size_t count, const std::function<void(size_t)>& body) {
  std::atomic<size_t> next = 0;
  const auto work = [&] {
    try {
      for (size_t i = next++; i < count; i = next++) body(i);
    } catch (...) {
      next = count;
      throw;
    }
  };
  std::array<std::future<void>, kThreads> workers;
  for (std::future<void>& worker : workers) worker = std::async(std::launch::async, work);
  for (std::future<void>& worker : workers) worker.get();
}

void HttpLink::sleep(Duration duration) { std::this_thread::sleep_for(duration); }

}  // namespace tidecp::backup
