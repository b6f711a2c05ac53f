#pragma once

#include <absl/functional/function_ref.h>

#include <boost/json/value.hpp>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "base/lineage.h"
#include "base/machines.h"

namespace tidecp::client {

struct Credentials {
  std::string token;    // Sent as a bearer token, unless empty, and only over TLS.
  std::string ca_file;  // The authority that https:// nodes must be signed by; else the system's.
  Lineage cluster;      // Unless this is empty, only that cluster and its successors answer.
  Machines machines;    // Where it last ran. Without them, a single id in `cluster` opens a trial.
  std::string generation;      // Of those. A node that has not reached it answers 503.
  bool wants_lineage = false;  // Whether replies name their cluster even if `cluster` is empty.
};

struct Response {
  int status = 0;
  std::map<std::string, std::string> headers;  // By lower-case name.
  Bytes body;

  // Throws kCorrupt if the body is not JSON.
  boost::json::value json() const;

  // That of the cluster, or none if the answer does not name it.
  Lineage lineage() const;
  Machines machines() const { return parse_machines(header(kMachinesHeader)); }

  bool is_of_trial() const { return !header(kTrialHeader).empty(); }

  std::string header(const char* name) const;  // Empty if there is none.

  // Throws the Error that the status stands for, with the server's words, unless it is 2xx.
  void require_success() const;
};

// A blocking HTTP or HTTPS client of one node. It connects when first needed and stays connected.
// Calls throw kUnavailable if the node cannot be reached or is silent for `timeout`, or sooner if
// it stops answering /healthz too. Any status is a Response. Requests must be safe to repeat. One
// thread at a time.
class Connection {
 public:
  // Throws kInvalid unless `url` is like http://host:port or https://host:port.
  Connection(std::string url, const Credentials& credentials, Duration timeout = 30s);
  Connection(Connection&&) noexcept;
  Connection& operator=(Connection&&) noexcept;
  ~Connection();

  const std::string& url() const;

  // A call that waits tells this now and then how long it has taken, and gives up if it holds. It
  // may be null.
  void give_up_if(std::function<bool(Duration)> is_hopeless);

  // Whether the node fails to answer /healthz within `limit`, or its machine to accept the call
  // within `connect_limit`. One that refuses the call is not hung: a node that is stopping does so,
  // and ends its replies.
  bool has_hung(Duration limit, Duration connect_limit) const;

  // Whether anything has ever accepted this connection, whatever it then said.
  bool was_accepted() const;

  // `target` is a path and query, already percent-encoded.
  Response get(std::string_view target);
  Response post(std::string_view target, std::string_view content_type = {}, BytesView body = {});
  Response put(std::string_view target, std::string_view content_type, BytesView body);
  Response request(std::string_view method, std::string_view target,
                   std::string_view content_type = {}, BytesView body = {});

  // A GET that hands a 2xx body to `sink` piece by piece, in place of keeping it.
  Response download(std::string_view target, absl::FunctionRef<void(BytesView)> sink);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

// A node's URL with no final slash. Throws kInvalid if it is not one.
std::string normal_url(std::string_view url);

// Escapes text for use as one segment of a path, or as a value in a query.
std::string percent_encode(std::string_view text);

}  // namespace tidecp::client
