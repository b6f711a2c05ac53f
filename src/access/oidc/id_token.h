#pragma once

#include "access/oidc/fields.h"

namespace tidecp::oidc {

struct Expected {
  std::string issuer;
  std::string client_id;
  std::string nonce;
  int64_t now = 0;  // In epoch seconds.
};

// The claims of an ID token that one of a provider's keys has signed for this very sign-in, as in
// OpenID Connect Core 3.1.3.7. They have a `sub`. The keys are a JWK set. Throws kInvalid.
json::value verified_claims(const std::string& token, const json::value& keys,
                            const Expected& expected);

}  // namespace tidecp::oidc
