#include <absl/strings/escaping.h>
#include <gmock/gmock.h>
#include <jwt.h>
#include <openssl/core_names.h>
#include <openssl/pem.h>

#include <boost/json.hpp>

#include "access/oidc/id_token.h"
#include "access/oidc/settings.h"

namespace tidecp::oidc {
namespace {

using enum access::Role;
using testing::HasSubstr;
using testing::Not;

std::string fault_of(const auto& call) try {
  call();
  return "";
} catch (const Error& error) {
  return error.what();
}

class Signer {
 public:
  explicit Signer(EVP_PKEY* key) : key_(key, EVP_PKEY_free) {}

  json::object jwk() const {
    if (EVP_PKEY_is_a(key_.get(), "RSA") == 1) {
      return {{"kty", "RSA"},
              {"n", number(OSSL_PKEY_PARAM_RSA_N, EVP_PKEY_get_size(key_.get()))},
              {"e", number(OSSL_PKEY_PARAM_RSA_E, 3)}};
    }
    return {{"kty", "EC"},
            {"crv", "P-256"},
            {"x", number(OSSL_PKEY_PARAM_EC_PUB_X, 32)},
            {"y", number(OSSL_PKEY_PARAM_EC_PUB_Y, 32)}};
  }

  // For HS256, the secret is the public key.
  std::string sign(const json::object& claims, jwt_alg_t algorithm) const {
    const std::unique_ptr<BIO, int (*)(BIO*)> out(BIO_new(BIO_s_mem()), BIO_free);
    algorithm == JWT_ALG_HS256
        ? PEM_write_bio_PUBKEY(out.get(), key_.get())
        : PEM_write_bio_PrivateKey(out.get(), key_.get(), nullptr, nullptr, 0, nullptr, nullptr);
    uint8_t* pem = nullptr;
    const auto size = static_cast<int>(BIO_get_mem_data(out.get(), &pem));
    jwt_t* jwt = nullptr;
    jwt_new(&jwt);
    jwt_add_grants_json(jwt, json::serialize(claims).c_str());
    if (algorithm != JWT_ALG_NONE) jwt_set_alg(jwt, algorithm, pem, size);
    const std::unique_ptr<char, void (*)(void*)> token(jwt_encode_str(jwt), std::free);
    jwt_free(jwt);
    return token.get();
  }

 private:
  std::string number(const char* name, int size) const {
    BIGNUM* value = nullptr;
    EVP_PKEY_get_bn_param(key_.get(), name, &value);
    Bytes bytes(size, 0);
    BN_bn2binpad(value, reinterpret_cast<uint8_t*>(bytes.data()), size);
    BN_free(value);
    return absl::WebSafeBase64Escape(bytes);
  }

  std::unique_ptr<EVP_PKEY, void (*)(EVP_PKEY*)> key_;
};

class IdToken : public testing::Test {
 protected:
  static std::string fault(const std::string& token, const json::array& keys) {
    return fault_of(
        [&] { verified_claims(token, {{"keys", keys}}, {"https://i", "c", "n", 1000}); });
  }

  const Signer curve_{EVP_EC_gen("P-256")};
  const json::object claims_{
      {"iss", "https://i"}, {"aud", "c"}, {"nonce", "n"}, {"exp", 1100}, {"sub", "s"}};
};

TEST_F(IdToken, NeedsTheSignatureOfOneOfTheProvidersKeys) {
  const Signer rsa(EVP_RSA_gen(2048));
  const Signer weak(EVP_RSA_gen(1024));
  const Signer other(EVP_EC_gen("P-256"));
  json::object for_encryption = other.jwk();
  for_encryption["use"] = "enc";
  const json::array keys{7,
                         json::object{{"kty", "EC"}},
                         json::object{{"kty", "RSA"}},
                         weak.jwk(),
                         for_encryption,
                         rsa.jwk(),
                         curve_.jwk()};
  const std::string good = rsa.sign(claims_, JWT_ALG_RS256);
  EXPECT_EQ(fault(good, keys), "");
  EXPECT_EQ(fault(curve_.sign(claims_, JWT_ALG_ES256), keys), "");

  json::object changed = claims_;
  changed["sub"] = "another";
  const std::string unsigned_part = good.substr(0, good.rfind('.') + 1);
  const std::string second = rsa.sign(changed, JWT_ALG_RS256);
  for (const std::string& token :
       {other.sign(claims_, JWT_ALG_ES256), weak.sign(claims_, JWT_ALG_RS256),
        rsa.sign(claims_, JWT_ALG_HS256), rsa.sign(claims_, JWT_ALG_NONE), unsigned_part,
        unsigned_part + second.substr(second.rfind('.') + 1), std::string(), std::string("..")}) {
    EXPECT_THAT(fault(token, keys), HasSubstr("none of the provider's keys")) << token;
  }
  EXPECT_THAT(fault(good, {}), HasSubstr("none of the provider's keys"));
}

TEST_F(IdToken, MustBeForThisSignIn) {
  for (const auto& [changes, cause] : std::map<std::string, std::string>{
           {R"({"iss": "https://i/"})", "is of another issuer"},
           {R"({"aud": "d"})", "is for another client"},
           {R"({"aud": ["c", "d"]})", "is for another client"},
           {R"({"azp": "d"})", "is for another client"},
           {R"({"aud": ["d", "c"], "azp": "c"})", ""},
           {R"({"nonce": null})", "is of another sign-in"},
           {R"({"exp": 800})", "has expired by this node's clock"},
           {R"({"exp": "9999"})", "has expired by this node's clock"},
           {R"({"exp": 990.5, "nbf": 1060})", ""},
           {R"({"nbf": 1200})", "is not yet valid by this node's clock"},
           {R"({"sub": ""})", "names nobody"}}) {
    json::object claims = json::parse(changes).as_object();
    claims.insert(claims_.begin(), claims_.end());
    EXPECT_EQ(fault(curve_.sign(claims, JWT_ALG_ES256), json::array(1, curve_.jwk())),
              cause.empty() ? "" : "the ID token " + cause)
        << changes;
  }
}

Settings settings_with(std::string_view fields) {
  return Settings::parse(
      fmt::format("{{\"issuer\": \"https://i\", \"client_id\": \"c\",\n{}}}", fields));
}

TEST(Settings, GiveNoRoleAtASiteThatNoGroupGives) {
  const Settings settings = settings_with(R"("groups": {
    "all": {"role": "read"}, "soc": {"role": "analyst"},  // A comment.
    "n": {"role": "analyst", "sites": ["north"]}, "e": {"role": "analyst", "sites": "east"},
    "s": {"role": "read", "sites": ["south"]}})");
  using Case = std::pair<std::vector<std::string>, std::optional<Rights>>;
  for (auto [groups, rights] :
       {Case{{}, std::nullopt}, Case{{"SOC", "x"}, std::nullopt}, Case{{"all", "s"}, Rights{kRead}},
        Case{{"all", "e", "n", "s"}, Rights{kAnalyst, {"east", "north"}}},
        Case{{"e", "n", "soc"}, Rights{kAnalyst}}}) {
    do {
      EXPECT_EQ(settings.rights_of(groups), rights);
    } while (std::ranges::next_permutation(groups).found);
  }
}

TEST(Settings, NameTheirFault) {
  for (const auto& [fields, cause] : std::map<std::string, std::string>{
           {R"("client_secret": hunter2)", "line 2 is not JSON"},
           {R"("client_secret": ["hunter2"])", "client_secret must be a string"},
           {R"("group": {})", "unknown field 'group'"},
           {R"("groups": [])", "groups must be like"},
           {R"("issuer": "http://i")", "issuer must be like"},
           {R"("scopes": "openid,email")", "scopes must have openid"},
           {R"("session_hours": 0)", "session_hours must be"},
           {R"("groups": {"g": {"role": "read", "site": ["a"]}})", "'g': unknown field 'site'"},
           {R"("groups": {"g": {"role": "read", "sites": []}})", "sites must list some"},
           {R"("groups": {"g": {"role": "read", "sites": null}})", "sites must list some"},
           {R"("groups": {"g": {"role": "admin", "sites": ["a"]}})", "cannot be bound"},
           {R"("groups": {"g": {"role": "ingest"}})", "a person's role"},
           {R"("groups": {"g": {}})", "role must be a string"}}) {
    const std::string fault = fault_of([&] { settings_with(fields); });
    EXPECT_THAT(fault, HasSubstr(cause));
    EXPECT_THAT(fault, Not(HasSubstr("hunter2")));
  }
}

}  // namespace
}  // namespace tidecp::oidc
