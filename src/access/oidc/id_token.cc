#include "access/oidc/id_token.h"

#include <absl/strings/escaping.h>
#include <jwt.h>
#include <openssl/core_names.h>
#include <openssl/err.h>
#include <openssl/param_build.h>
#include <openssl/pem.h>

#include <algorithm>
#include <boost/json/parse.hpp>
#include <optional>

#include "base/error.h"
#include "base/types.h"

namespace tidecp::oidc {
namespace {

constexpr double kClockSlackSeconds = 120;
constexpr int kLeastSecurityBits = 112;  // As of RSA with 2,048 bits.

// With HS256, the public key would serve as the secret, so anyone could sign.
constexpr std::array kAlgorithms{JWT_ALG_RS256, JWT_ALG_RS384, JWT_ALG_RS512,
                                 JWT_ALG_ES256, JWT_ALG_ES384, JWT_ALG_ES512};

template <auto kFree, class T>
auto owned(T* pointer) {
  return std::unique_ptr<T, decltype(kFree)>(pointer, kFree);
}

Bytes bytes_in(const json::value& key, std::string_view name) {
  Bytes bytes;
  absl::WebSafeBase64Unescape(text(key, name), &bytes);
  return bytes;
}

auto number_in(const json::value& key, std::string_view name) {
  const Bytes bytes = bytes_in(key, name);
  return owned<BN_free>(BN_bin2bn(reinterpret_cast<const uint8_t*>(bytes.data()),
                                  static_cast<int>(bytes.size()), nullptr));
}

// Some providers leave out its leading zeros.
Bytes coordinate_in(const json::value& key, std::string_view name) {
  const std::string curve = text(key, "crv");
  const size_t size = curve == "P-256" ? 32 : curve == "P-384" ? 48 : 66;
  const Bytes bytes = bytes_in(key, name);
  return Bytes(size - std::min(size, bytes.size()), '\0') + bytes;
}

// A JWK as libjwt takes it. Empty unless it is a strong key for signatures.
std::string pem_of(const json::value& key) {
  const std::string type = text(key, "kty");
  if ((type != "RSA" && type != "EC") || text(key, "use") == "enc") return "";
  const auto modulus = number_in(key, "n");
  const auto exponent = number_in(key, "e");
  const std::string curve = text(key, "crv");
  const Bytes point = '\4' + coordinate_in(key, "x") + coordinate_in(key, "y");
  const auto builder = owned<OSSL_PARAM_BLD_free>(OSSL_PARAM_BLD_new());
  if (type == "RSA") {
    OSSL_PARAM_BLD_push_BN(builder.get(), OSSL_PKEY_PARAM_RSA_N, modulus.get());
    OSSL_PARAM_BLD_push_BN(builder.get(), OSSL_PKEY_PARAM_RSA_E, exponent.get());
  } else {
    OSSL_PARAM_BLD_push_utf8_string(builder.get(), OSSL_PKEY_PARAM_GROUP_NAME, curve.c_str(), 0);
    OSSL_PARAM_BLD_push_octet_string(builder.get(), OSSL_PKEY_PARAM_PUB_KEY, point.data(),
                                     point.size());
  }
  const auto parts = owned<OSSL_PARAM_free>(OSSL_PARAM_BLD_to_param(builder.get()));
  const auto maker =
      owned<EVP_PKEY_CTX_free>(EVP_PKEY_CTX_new_from_name(nullptr, type.c_str(), nullptr));
  EVP_PKEY* made = nullptr;
  if (!parts || EVP_PKEY_fromdata_init(maker.get()) != 1 ||
      EVP_PKEY_fromdata(maker.get(), &made, EVP_PKEY_PUBLIC_KEY, parts.get()) != 1) {
    return "";
  }
  const auto public_key = owned<EVP_PKEY_free>(made);
  const auto out = owned<BIO_free>(BIO_new(BIO_s_mem()));
  if (EVP_PKEY_get_security_bits(made) < kLeastSecurityBits ||
      PEM_write_bio_PUBKEY(out.get(), made) != 1) {
    return "";
  }
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(out.get(), &data);
  return {data, size};
}

// Null unless that key has signed the token. Given no key, libjwt would check no signature.
json::value claims_signed_by(const std::string& token, const std::string& pem) {
  jwt_t* decoded = nullptr;
  if (pem.empty() ||
      jwt_decode(&decoded, token.c_str(), reinterpret_cast<const uint8_t*>(pem.data()),
                 static_cast<int>(pem.size())) != 0) {
    return nullptr;
  }
  const auto jwt = owned<jwt_free>(decoded);
  const auto claims = owned<std::free>(jwt_get_grants_json(decoded, nullptr));
  if (!claims || std::ranges::count(kAlgorithms, jwt_get_alg(decoded)) == 0) return nullptr;
  boost::system::error_code ignored;
  return json::parse(claims.get(), ignored);
}

// A provider has only a few keys, so trying each spares reading the token before it is trusted.
json::value signed_claims(const std::string& token, const json::value& keys) {
  const json::value* list = field(keys, "keys");
  for (const json::value& key :
       list != nullptr && list->is_array() ? list->get_array() : json::array()) {
    json::value claims = claims_signed_by(token, pem_of(key));
    ERR_clear_error();
    if (claims.is_object()) return claims;
  }
  throw Error(Code::kInvalid,
              "none of the provider's keys has signed the ID token with RS256, ES256 or their "
              "longer forms");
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
  insist(text(claims, "iss") == expected.issuer, "is of another issuer");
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
