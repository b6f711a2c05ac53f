#pragma once

#include <future>

#include "env/os/connection.h"

namespace tidecp::os {

// The endpoints that one "host:port" stands for. Use it on one executor's thread.
class Whereabouts {
 public:
  using Endpoints = std::vector<tcp::endpoint>;

  // It may block for any time. It throws if the name is unknown.
  using LookUp = std::function<Endpoints(const HostPort&)>;
  static Endpoints ask_system(const HostPort& target);

  Whereabouts(std::string address, LookUp look_up)
      : address_(std::move(address)), look_up_(std::move(look_up)) {}

  const std::string& address() const { return address_; }

  // In the order in which to try them. A name is looked up afresh, on a thread of its own. If that
  // is slow or fails, the last answer stands. Throws if there is none, or once `is_moot()`.
  awaitable<Endpoints> find(std::function<bool()> is_moot);

  // That one comes first from now on.
  void prefer(const tcp::endpoint& endpoint) { preferred_ = endpoint; }

 private:
  std::string address_;
  LookUp look_up_;
  std::future<Endpoints> answer_;  // Valid while a look-up is under way, or unread.
  Endpoints known_;
  tcp::endpoint preferred_;
};

}  // namespace tidecp::os
