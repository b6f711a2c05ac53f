#pragma once

#include <openssl/ssl.h>

#include <string_view>

namespace tidecp::os {

// Lets two ends that were given the same `secrets` prove that, in place of their certificates. It
// is TLS 1.3's pre-shared key with a fresh key exchange, and takes a seventh of the processor time.
// Other ends notice nothing, and go on with certificates.
void offer_shared_key(SSL_CTX* context, std::string_view secrets);

}  // namespace tidecp::os
