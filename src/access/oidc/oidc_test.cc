#include <absl/strings/escaping.h>
#include <cjose/cjose.h>
#include <gmock/gmock.h>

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
  static Signer rsa(size_t bits) {
    return Signer(cjose_jwk_create_RSA_random(bits, nullptr, 0, nullptr));
  }
  static Signer curve() { return Signer(cjose_jwk_create_EC_random(CJOSE_JWK_EC_P_256, nullptr)); }
  static Signer secret(std::string_view text) {
    const auto* bytes = reinterpret_cast<const uint8_t*>(text.data());
    return Signer(cjose_jwk_create_oct_spec(bytes, text.size(), nullptr));
  }

  json::object jwk(bool with_secret = false) const {
    const std::unique_ptr<char, void (*)(void*)> text(
        cjose_jwk_to_json(key_.get(), with_secret, nullptr), std::free);
    return json::parse(text.get()).as_object();
  }

  std::string sign(const json::object& claims, const char* algorithm) const {
    const std::unique_ptr<cjose_header_t, void (*)(cjose_header_t*)> header(
        cjose_header_new(nullptr), cjose_header_release);
    cjose_header_set(header.get(), "alg", algorithm, nullptr);
    const std::string text = json::serialize(claims);
    const auto* bytes = reinterpret_cast<const uint8_t*>(text.data());
    const std::unique_ptr<cjose_jws_t, void (*)(cjose_jws_t*)> jws(
        cjose_jws_sign(key_.get(), header.get(), bytes, text.size(), nullptr), cjose_jws_release);
    const char* token = nullptr;
    check(cjose_jws_export(jws.get(), &token, nullptr), "the token is signed");
    return token;
  }

 private:
  explicit Signer(cjose_jwk_t* key) : key_(key, cjose_jwk_release) {}

  std::unique_ptr<cjose_jwk_t, bool (*)(cjose_jwk_t*)> key_;
};

class IdToken : public testing::Test {
 protected:
  static std::string fault(const std::string& token, const json::array& keys) {
    return fault_of(
        [&] { verified_claims(token, {{"keys", keys}}, {"https://i", "c", "n", 1000}); });
  }

  const Signer curve_ = Signer::curve();
  const json::object claims_{
      {"iss", "https://i"}, {"aud", "c"}, {"nonce", "n"}, {"exp", 1100}, {"sub", "s"}};
};

TEST_F(IdToken, NeedsTheSignatureOfOneOfTheProvidersKeys) {
  const Signer rsa = Signer::rsa(2048);
  const Signer weak = Signer::rsa(1024);
  const Signer other = Signer::curve();
  const Signer shared = Signer::secret(json::serialize(rsa.jwk()));
  json::object for_encryption = other.jwk();
  for_encryption["use"] = "enc";
  const json::array keys{7,
                         json::object{{"kty", "EC"}},
                         json::object{{"kty", "RSA"}},
                         weak.jwk(),
                         for_encryption,
                         shared.jwk(true),
                         rsa.jwk(),
                         curve_.jwk()};
  const std::string good = rsa.sign(claims_, "RS256");
  EXPECT_EQ(fault(good, keys), "");
  EXPECT_EQ(fault(rsa.sign(claims_, "PS256"), keys), "");
  EXPECT_EQ(fault(curve_.sign(claims_, "ES256"), keys), "");

  json::object changed = claims_;
  changed["sub"] = "another";
  const std::string unsigned_part = good.substr(0, good.rfind('.') + 1);
  const std::string with_no_algorithm =
      absl::WebSafeBase64Escape(R"({"alg":"none"})") + unsigned_part.substr(good.find('.'));
  const std::string second = rsa.sign(changed, "RS256");
  for (const std::string& token :
       {other.sign(claims_, "ES256"), weak.sign(claims_, "RS256"), weak.sign(claims_, "PS256"),
        shared.sign(claims_, "HS256"), with_no_algorithm, unsigned_part,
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
    EXPECT_EQ(fault(curve_.sign(claims, "ES256"), json::array(1, curve_.jwk())),
              cause.empty() ? "" : "the ID token " + cause)
        << changes;
  }
}

Settings settings_with(std::string_view fields) {
  const char* issuer = fields.starts_with(R"("issuer")") ? "" : R"("issuer": "https://i", )";
  return Settings::parse(fmt::format("{{{}\"client_id\": \"c\",\n{}}}", issuer, fields));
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
           {R"("groups": {"g": {"role": "read", "sites": ["a"]}, "g": {"role": "read"}})",
            "'g' is listed twice"},
           {R"("groups": {"g": {}})", "role must be a string"}}) {
    const std::string fault = fault_of([&] { settings_with(fields); });
    EXPECT_THAT(fault, HasSubstr(cause));
    EXPECT_THAT(fault, Not(HasSubstr("hunter2")));
  }
}

}  // namespace
}  // namespace tidecp::oidc
