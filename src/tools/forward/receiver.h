#pragma once

#include <absl/functional/function_ref.h>

#include <boost/json/object.hpp>
#include <optional>
#include <span>

#include "tools/client/connection.h"

namespace tidecp::forward {

// An event as the cluster gives it, with its `cluster`, its `summary` and a `link` to the console.
using Event = boost::json::object;

// The findings of one version, each as an event that opens it.
struct Listing {
  Version version = 0;
  std::vector<Event> events;
};

// Where events go. A call that throws Error may be made again. One thread at a time.
class Receiver {
 public:
  virtual ~Receiver() = default;

  // Returns how many of the first events have arrived, which is at least one.
  virtual size_t deliver(std::span<const Event> events) = 0;

  // Is called whenever no event waits. `list` gives nothing while the cluster does not answer.
  virtual void rest(absl::FunctionRef<std::optional<Listing>()> /*list*/) {}
};

// These throw kInvalid for a malformed address, and contact nobody.
std::unique_ptr<Receiver> to_webhook(const std::string& url,
                                     const client::Credentials& credentials);
std::unique_ptr<Receiver> to_alertmanager(std::string_view url,
                                          const client::Credentials& credentials);
std::unique_ptr<Receiver> to_syslog(const std::string& address);

}  // namespace tidecp::forward
