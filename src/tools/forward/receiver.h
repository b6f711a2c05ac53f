#pragma once

#include <absl/functional/function_ref.h>

#include <boost/json/value.hpp>
#include <map>
#include <optional>
#include <span>

#include "base/error.h"
#include "base/types.h"

namespace tidecp::forward {

// An event as the cluster gives it, with its `cluster`, its `summary` and a `link` to the console.
using Event = boost::json::object;

inline uint64_t id_of(const Event& event) { return event.at("id").to_number<uint64_t>(); }
inline uint64_t finding_id(const Event& event) { return id_of(event.at("finding").as_object()); }
inline bool is_end(const Event& event) { return event.at("type") == "ended"; }

// The findings by ascending id, each as an event that opens it. They are as of `version` or later,
// and one that has grown since may be missing.
struct Listing {
  Version version = 0;
  std::vector<Event> events;
};

// Where events go. A call that throws Error may be made again. One thread at a time.
class Receiver {
 public:
  virtual ~Receiver() = default;

  // Returns how many of the first events it has sent, which is at least one.
  virtual size_t deliver(std::span<const Event> events) = 0;

  // How many of the last events are not yet known to have arrived. The receiver keeps them, and its
  // later calls send them again where needed.
  virtual size_t unconfirmed() const { return 0; }

  // Another cluster answers from now on, whose versions say nothing about the earlier events.
  virtual void note_other_cluster() {}

  // Is called whenever no event waits. `list` gives nothing while the cluster does not answer.
  virtual void rest(absl::FunctionRef<std::optional<Listing>()> /*list*/) {}
};

struct HttpOptions {
  std::string ca_file;  // Empty for the system's authorities.
  std::map<std::string, std::string> headers;
};

// These throw kInvalid for a malformed address, and contact nobody.
std::unique_ptr<Receiver> to_webhook(const std::string& url, const HttpOptions& options);
std::unique_ptr<Receiver> to_alertmanager(std::string_view url, const HttpOptions& options);
std::unique_ptr<Receiver> to_syslog(const std::string& address);
std::unique_ptr<Receiver> to_relp(const std::string& address);

}  // namespace tidecp::forward
