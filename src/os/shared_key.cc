#include "os/shared_key.h"

#include <fmt/ranges.h>
#include <openssl/hmac.h>

#include <algorithm>
#include <array>

#include "base/error.h"

namespace tidecp::os {
namespace {

using Digest = std::array<unsigned char, 32>;

struct SharedKey {
  std::string name;  // Sent in the clear.
  Digest key;
};

Digest derive(std::string_view secrets, std::string_view purpose) {
  Digest digest{};
  const auto* made = HMAC(EVP_sha256(), secrets.data(), static_cast<int>(secrets.size()),
                          reinterpret_cast<const unsigned char*>(purpose.data()), purpose.size(),
                          digest.data(), nullptr);
  check(made != nullptr, "OpenSSL computes an HMAC");
  return digest;
}

// Where a context keeps its key, which it frees.
int slot() {
  static const int kSlot = SSL_CTX_get_ex_new_index(
      0, nullptr, nullptr, nullptr, [](void*, void* key, CRYPTO_EX_DATA*, int, long, void*) {
        delete static_cast<SharedKey*>(key);
      });
  return kSlot;
}

const SharedKey& key_of(const SSL* ssl) {
  return *static_cast<const SharedKey*>(SSL_CTX_get_ex_data(SSL_get_SSL_CTX(ssl), slot()));
}

unsigned copy_key(SSL* ssl, const char* name, unsigned char* key, unsigned key_room) {
  const SharedKey& shared = key_of(ssl);
  if (name == nullptr || shared.name != name || key_room < shared.key.size()) return 0;
  std::ranges::copy(shared.key, key);
  return shared.key.size();
}

unsigned name_key(SSL* ssl, const char* /*hint*/, char* name, unsigned name_room,
                  unsigned char* key, unsigned key_room) {
  const SharedKey& shared = key_of(ssl);
  if (name_room <= shared.name.size()) return 0;
  std::copy_n(shared.name.c_str(), shared.name.size() + 1, name);
  return copy_key(ssl, name, key, key_room);
}

// OpenSSL wants a context for sessions on a server that verifies peers, and none on its client.
unsigned find_key(SSL* ssl, const char* name, unsigned char* key, unsigned key_room) {
  const unsigned char context = 1;
  SSL_set_session_id_context(ssl, &context, 1);
  return copy_key(ssl, name, key, key_room);
}

}  // namespace

void offer_shared_key(SSL_CTX* context, std::string_view secrets) {
  const Digest name = derive(secrets, "tidecp peer key name");
  SSL_CTX_set_ex_data(context, slot(),
                      new SharedKey{fmt::format("{:02x}", fmt::join(name, "")),
                                    derive(secrets, "tidecp peer key")});
  SSL_CTX_set_psk_client_callback(context, name_key);
  SSL_CTX_set_psk_server_callback(context, find_key);
}

}  // namespace tidecp::os
