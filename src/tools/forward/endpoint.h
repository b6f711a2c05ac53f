#pragma once

#include "tools/forward/receiver.h"
#include "web/client.h"

namespace tidecp::forward {

// The URL of the console as links begin with it. Throws kInvalid if receivers may reject those.
std::string console_url(const std::string& url);

// A URL that takes JSON. No error names its path, which may be a secret.
class Endpoint {
 public:
  // Throws kInvalid for a malformed URL or header.
  Endpoint(const std::string& url, const HttpOptions& options);

  // Throws unless the answer is 2xx. The code is kInvalid or kTooLarge if it blames the document.
  // It first waits for as long as the last answer has asked.
  void post(const boost::json::value& document);

 private:
  std::string url_;
  web::Headers headers_;
  web::Client client_;
  Time not_before_;
};

}  // namespace tidecp::forward
