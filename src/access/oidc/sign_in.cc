#include "access/oidc/sign_in.h"

#include <absl/strings/escaping.h>

#include <boost/json/parse.hpp>
#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>

#include "access/oidc/id_token.h"
#include "env/os/credentials.h"
#include "web/client.h"

namespace tidecp::oidc {
namespace {

constexpr Duration kTimeout = 10s;
constexpr Duration kMetadataLife = 5min;

using Form = std::map<std::string, std::string>;

std::string escaped(std::string_view text) {
  return boost::urls::encode(text, boost::urls::unreserved_chars);
}

std::string text_of(const Form& form) {
  std::string text;
  for (const auto& [name, value] : form)
    text += fmt::format("{}{}={}", text.empty() ? "" : "&", name, escaped(value));
  return text;
}

// None of these tells anything of the attempt, or of the others.
std::string derived(std::string_view purpose, std::string_view attempt) {
  return access::hash_of(fmt::format("{} {}", purpose, attempt));
}

json::value parsed(const web::Answer& answer) {
  boost::system::error_code ignored;
  return json::parse(answer.body, ignored);
}

json::value document_in(const web::Answer& answer, std::string_view what) {
  json::value document = parsed(answer);
  if (answer.is_success() && document.is_object()) return document;
  throw Error(Code::kUnavailable, "the identity provider gave no {} (HTTP {})", what,
              answer.status);
}

std::string endpoint(const json::value& metadata, std::string_view name) {
  std::string url = text(metadata, name);
  if (!is_https(url))
    throw Error(Code::kUnavailable, "the identity provider has no https:// {}", name);
  return url;
}

// An address that the provider has not checked may be anyone's.
std::string name_of(const json::value& claims) {
  const json::value* is_verified = field(claims, "email_verified");
  const bool doubts_email =
      is_verified != nullptr && *is_verified != true && *is_verified != "true";
  for (const std::string& name : {text(claims, "preferred_username"),
                                  doubts_email ? "" : text(claims, "email"), text(claims, "sub")}) {
    if (const auto fitting = access::person_named(name)) return *fitting;
  }
  return Person{.subject = text(claims, "sub")}.name_by_subject();
}

// Zitadel gives roles as the fields of an object.
std::vector<std::string> groups_in(const json::value& claims, std::string_view name) {
  const json::value* given = field(claims, name);
  if (given == nullptr || !given->is_object()) return texts(claims, name);
  std::vector<std::string> groups;
  for (const auto& [group, value] : given->get_object()) groups.emplace_back(group);
  return groups;
}

// Entra ID gives a link in place of over 200 groups (OpenID Connect Core 5.6.2), or a flag.
bool are_groups_withheld(const json::value& claims, std::string_view name) {
  const json::value* links = field(claims, "_claim_names");
  return field(claims, name) == nullptr &&
         ((links != nullptr && field(*links, name) != nullptr) ||
          (name == "groups" && field(claims, "hasgroups") != nullptr));
}

}  // namespace

std::string Person::name_by_subject() const {
  return *access::person_named(access::hash_of(subject).substr(0, 32));
}

class SignIn::Provider {
 public:
  explicit Provider(Settings settings) : settings_(std::move(settings)) {}

  Start start(const std::string& redirect_uri) {
    const std::string url = endpoint(metadata(), "authorization_endpoint");
    const std::string attempt = access::new_secret("attempt");
    const Bytes challenge = absl::HexStringToBytes(access::hash_of(derived("verifier", attempt)));
    const std::string query = text_of({{"response_type", "code"},
                                       {"client_id", settings_.client_id},
                                       {"redirect_uri", redirect_uri},
                                       {"scope", settings_.scopes},
                                       {"state", derived("state", attempt)},
                                       {"nonce", derived("nonce", attempt)},
                                       {"code_challenge", absl::WebSafeBase64Escape(challenge)},
                                       {"code_challenge_method", "S256"}});
    return {url + (url.find('?') == url.npos ? '?' : '&') + query, attempt};
  }

  Person finish(const Return& given) {
    if (given.state != derived("state", given.attempt))
      throw Error(Code::kInvalid, "this sign-in was not begun in this tab");
    const json::value known = metadata();
    web::Client web(settings_.ca_file, kTimeout);
    web.give_up_when(given.is_abandoned);
    const json::value tokens = redeem(web, known, given);
    // Read each time, so that a new key works at once and one that was withdrawn never does.
    const json::value keys = document_in(web.get(endpoint(known, "jwks_uri")), "keys");
    const int64_t now = time(nullptr);
    json::value claims = verified_claims(
        text(tokens, "id_token"), keys,
        {settings_.issuer, settings_.client_id, derived("nonce", given.attempt), now});

    // The provider has vouched for someone, so from here on every outcome is theirs.
    Person person{.subject = text(claims, "sub")};
    person.account = access::hash_of(settings_.issuer + ' ' + person.subject);
    try {
      const bool asks = field(claims, settings_.groups_claim) == nullptr &&
                        field(known, "userinfo_endpoint") != nullptr;
      const std::string remark =
          asks ? add_user_info(web, known, text(tokens, "access_token"), claims) : "";
      Rights rights = rights_of(claims, remark, person);
      person.token = {.role = rights.role,
                      .hash = person.account,
                      .created = now,
                      .sites = std::move(rights.sites),
                      .until = now + settings_.session_seconds};
    } catch (const Error& error) {
      person.cause = error.what();
      person.is_outage = error.code() == Code::kUnavailable;
    }
    person.name = name_of(claims);
    return person;
  }

 private:
  // Gives the person their groups. Throws kInvalid if those give no access.
  Rights rights_of(const json::value& claims, std::string_view remark, Person& person) const {
    if (are_groups_withheld(claims, settings_.groups_claim)) {
      throw Error(Code::kInvalid,
                  "the identity provider left out the groups of {}, since they are too many: have "
                  "it send only those that are assigned to this application, or roles",
                  name_of(claims));
    }
    person.groups = groups_in(claims, settings_.groups_claim);
    if (std::optional<Rights> rights = settings_.rights_of(*person.groups)) return *rights;
    throw Error(Code::kInvalid, "none of the {} groups of {} has access to this cluster{}",
                person.groups->size(), name_of(claims), remark);
  }

  // It is kept, since anyone may begin a sign-in.
  json::value metadata() {
    const Time now = std::chrono::steady_clock::now();
    if (const std::lock_guard lock(mutex_); metadata_.is_object() && now < read_at_ + kMetadataLife)
      return metadata_;
    const std::string& issuer = settings_.issuer;
    const std::string url = issuer.substr(0, issuer.size() - issuer.ends_with('/')) +
                            "/.well-known/openid-configuration";
    json::value read = document_in(web::Client(settings_.ca_file, kTimeout).get(url), "metadata");
    if (text(read, "issuer") != issuer) {
      throw Error(Code::kUnavailable, "the identity provider's issuer is '{:.200}', and not '{}'",
                  text(read, "issuer"), issuer);
    }
    const std::lock_guard lock(mutex_);
    read_at_ = now;
    return metadata_ = std::move(read);
  }

  json::value redeem(web::Client& web, const json::value& metadata, const Return& given) const {
    web::Headers headers{{"Content-Type", "application/x-www-form-urlencoded"}};
    Form form{{"grant_type", "authorization_code"},
              {"code", given.code},
              {"redirect_uri", given.redirect_uri},
              {"client_id", settings_.client_id},
              {"code_verifier", derived("verifier", given.attempt)}};
    if (const std::string& secret = settings_.client_secret; !secret.empty()) {
      const std::vector methods = texts(metadata, "token_endpoint_auth_methods_supported");
      if (methods.empty() || std::ranges::count(methods, "client_secret_basic") > 0) {
        headers["Authorization"] =
            "Basic " + absl::Base64Escape(escaped(settings_.client_id) + ':' + escaped(secret));
        form.erase("client_id");  // Okta refuses a client that is named twice.
      } else {
        form["client_secret"] = secret;
      }
    }
    const web::Answer answer =
        web.post(endpoint(metadata, "token_endpoint"), headers, text_of(form));
    if (answer.status == 400 || answer.status == 401 || answer.status == 403) {
      throw Error(Code::kInvalid,
                  "the identity provider refused the code, or this cluster's client_id or "
                  "client_secret (HTTP {}: '{:.70}', '{:.300}')",
                  answer.status, text(parsed(answer), "error"),
                  text(parsed(answer), "error_description"));
    }
    return document_in(answer, "tokens");
  }

  // Some providers give the groups and the name only there. AD FS refuses to answer there for
  // an application's access token, and this then returns a remark.
  static std::string add_user_info(web::Client& web, const json::value& metadata,
                                   const std::string& access_token, json::value& claims) {
    if (std::ranges::any_of(access_token, [](unsigned char it) { return it < ' '; }))
      throw Error(Code::kUnavailable, "the identity provider's access token is malformed");
    const web::Answer answer = web.get(endpoint(metadata, "userinfo_endpoint"),
                                       {{"Authorization", "Bearer " + access_token}});
    if (answer.status / 100 == 4 && answer.status != 408 && answer.status != 429)
      return fmt::format(" (the ID token has none, and the user info got HTTP {})", answer.status);
    const json::value info = document_in(answer, "user info");
    if (text(info, "sub") != text(claims, "sub"))
      throw Error(Code::kInvalid, "the identity provider's user info is of someone else");
    for (const auto& [name, value] : info.get_object()) claims.get_object().emplace(name, value);
    return "";
  }

  const Settings settings_;
  std::mutex mutex_;
  json::value metadata_;
  Time read_at_;
};

SignIn::SignIn(const std::filesystem::path& dir) : file_(dir / "sign-in.json") { reload(); }

void SignIn::reload() try {
  std::shared_ptr<Provider> next;
  if (os::is_present(file_)) {
    Settings settings = Settings::parse(os::read_file(file_));
    if (!settings.ca_file.empty()) {
      settings.ca_file = file_.parent_path() / settings.ca_file;
      os::insist_on_authorities(settings.ca_file);
    }
    next = std::make_shared<Provider>(std::move(settings));
  }
  const std::lock_guard lock(mutex_);
  provider_ = std::move(next);
} catch (const Error& error) {
  throw Error(Code::kInvalid, "{}: {}", file_.native(), error.what());
}

bool SignIn::is_offered() const {
  const std::lock_guard lock(mutex_);
  return provider_ != nullptr;
}

std::shared_ptr<SignIn::Provider> SignIn::provider() const {
  const std::lock_guard lock(mutex_);
  if (!provider_) throw Error(Code::kNotFound, "this node has no sign-in.json");
  return provider_;
}

SignIn::Start SignIn::start(const std::string& redirect_uri) {
  return provider()->start(redirect_uri);
}

Person SignIn::finish(const Return& given) { return provider()->finish(given); }

}  // namespace tidecp::oidc
