#pragma once

#include "tools/client/connection.h"

namespace tidecp::forward {

// The URL of the console as links begin with it. Throws kInvalid if receivers may reject those.
std::string console_url(const std::string& url);

// A URL that takes JSON. No error names its path, which may be a secret.
class Endpoint {
 public:
  // Throws kInvalid for a malformed URL or header.
  Endpoint(const std::string& url, const client::Credentials& credentials);

  // Throws unless the answer is 2xx. The code is kInvalid or kTooLarge if it blames the document.
  void post(const boost::json::value& document);

 private:
  client::Connection connection_;
  std::string target_;
};

}  // namespace tidecp::forward
