#include "access/oidc/id_token.h"

#include <absl/strings/escaping.h>
#include <cjose/cjose.h>
#include <openssl/err.h>

#include <algorithm>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <optional>

#include "base/error.h"
#include "base/types.h"

namespace tidecp::oidc {
namespace {

constexpr double kClockSlackSeconds = 120;
constexpr size_t kLeastModulusBytes = 2048 / 8;

// With HS256, the public key would serve as the secret, so anyone could sign.
constexpr std::array<std::string_view, 9> kAlgorithms{"RS256", "RS384", "RS512", "PS256", "PS384",
                                                      "PS512", "ES256", "ES384", "ES512"};

template <auto kFree, class T>
auto owned(T* pointer) {
  return std::unique_ptr<T, decltype(kFree)>(pointer, kFree);
}

Bytes bytes_in(const json::value& key, std::string_view name) {
  Bytes bytes;
  absl::WebSafeBase64Unescape(text(key, name), &bytes);
  return bytes;
}

// Some providers leave out its leading zeros.
std::string coordinate_in(const json::value& key, std::string_view name) {
  const std::string curve = text(key, "crv");
  const size_t size = curve == "P-256" ? 32 : curve == "P-384" ? 48 : 66;
  const Bytes bytes = bytes_in(key, name);
  return absl::WebSafeBase64Escape(Bytes(size - std::min(size, bytes.size()), '\0') + bytes);
}

// Only the public parts of a JWK. Empty unless it is a strong key for signatures.
json::object usable_part(const json::value& key) {
  const std::string type = text(key, "kty");
  if (text(key, "use") == "enc") return {};
  if (type == "EC") {
    return {{"kty", type},
            {"crv", text(key, "crv")},
            {"x", coordinate_in(key, "x")},
            {"y", coordinate_in(key, "y")}};
  }
  Bytes modulus = bytes_in(key, "n");
  modulus.erase(0, modulus.find_first_not_of('\0'));
  if (type != "RSA" || modulus.size() < kLeastModulusBytes || bytes_in(key, "e").empty()) return {};
  return {{"kty", type},
          {"n", absl::WebSafeBase64Escape(modulus)},
          {"e", absl::WebSafeBase64Escape(bytes_in(key, "e"))}};
}

// Null unless that key has signed the token.
json::value claims_signed_by(const std::string& token, const json::value& key) {
  const std::string key_text = json::serialize(usable_part(key));
  const auto jwk =
      owned<cjose_jwk_release>(cjose_jwk_import(key_text.data(), key_text.size(), nullptr));
  const auto jws = owned<cjose_jws_release>(cjose_jws_import(token.data(), token.size(), nullptr));
  if (!jwk || !jws) return nullptr;
  cjose_header_t* const header = cjose_jws_get_protected(jws.get());
  // It names extensions that a reader must understand (RFC 7515), and this one knows of none.
  if (owned<free>(cjose_header_get_raw(header, "crit", nullptr)))
    throw Error(Code::kInvalid, "the ID token's header has crit");
  const char* algorithm = cjose_header_get(header, "alg", nullptr);
  uint8_t* claims = nullptr;
  size_t size = 0;
  if (algorithm == nullptr || std::ranges::count(kAlgorithms, algorithm) == 0 ||
      !cjose_jws_verify(jws.get(), jwk.get(), nullptr) ||
      !cjose_jws_get_plaintext(jws.get(), &claims, &size, nullptr)) {
    return nullptr;
  }
  boost::system::error_code ignored;
  return json::parse({reinterpret_cast<const char*>(claims), size}, ignored);
}

// A provider has only a few keys, so trying each spares reading the token before it is trusted.
json::value signed_claims(const std::string& token, const json::value& keys) {
  const json::value* list = field(keys, "keys");
  for (const json::value& key :
       list != nullptr && list->is_array() ? list->get_array() : json::array()) {
    json::value claims = claims_signed_by(token, key);
    ERR_clear_error();
    if (claims.is_object()) return claims;
  }
  throw Error(Code::kInvalid,
              "none of the provider's keys has signed the ID token with RS256, PS256, ES256 or "
              "their longer forms");
}

std::optional<double> seconds_in(const json::value& claims, std::string_view name) {
  const json::value* found = field(claims, name);
  if (found == nullptr || !found->is_number()) return std::nullopt;
  return found->to_number<double>();
}

}  // namespace

json::value verified_claims(const std::string& token, const json::value& keys,
                            const Expected& expected) {
  json::value claims = signed_claims(token, keys);
  const auto insist = [](bool holds, std::string_view fault) {
    if (!holds) throw Error(Code::kInvalid, "the ID token {}", fault);
  };
  const std::vector audience = texts(claims, "aud");
  const bool needs_party = audience.size() > 1 || field(claims, "azp") != nullptr;
  const auto now = static_cast<double>(expected.now);
  // Google may leave out the scheme of its own name.
  const std::string issuer = text(claims, "iss");
  insist((issuer == "accounts.google.com" ? "https://" + issuer : issuer) == expected.issuer,
         "is of another issuer");
  insist(std::ranges::count(audience, expected.client_id) > 0 &&
             (!needs_party || text(claims, "azp") == expected.client_id),
         "is for another client");
  insist(text(claims, "nonce") == expected.nonce, "is of another sign-in");
  insist(now < seconds_in(claims, "exp").value_or(0) + kClockSlackSeconds,
         "has expired by this node's clock");
  insist(now > seconds_in(claims, "nbf").value_or(0) - kClockSlackSeconds,
         "is not yet valid by this node's clock");
  insist(!text(claims, "sub").empty(), "names nobody");
  return claims;
}

}  // namespace tidecp::oidc
