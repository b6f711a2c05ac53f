#pragma once

#include "tools/client/connection.h"

namespace tidecp::forward {

// A URL that takes JSON. No error names its path, which may be a secret.
class Endpoint {
 public:
  // Throws kInvalid for a malformed URL.
  Endpoint(const std::string& url, const client::Credentials& credentials);

  // Throws unless the answer is 2xx.
  void post(const boost::json::value& document);

 private:
  client::Connection connection_;
  std::string target_;
};

}  // namespace tidecp::forward
