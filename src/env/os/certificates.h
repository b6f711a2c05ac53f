#pragma once

#include <string>
#include <vector>

namespace tidecp::os {

// In PEM.
struct Certificates {
  std::string authority;
  std::string node;
  std::string node_key;
};

// A new authority, and one certificate from it that serves as client and as server for `hosts` and
// loopback. Both use P-256 and last ten years. Throws kInvalid on a host that is not a name or an
// address.
Certificates make_certificates(const std::vector<std::string>& hosts);

// The cause of this thread's last OpenSSL failure. Clears it.
std::string openssl_error();

}  // namespace tidecp::os
