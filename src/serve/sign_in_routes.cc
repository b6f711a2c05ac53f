// Signing in through the company's identity provider, and signing out. A session's secret is a
// bearer token that only the console's tab holds, so there is no cookie for another page to use.

#include <fmt/ranges.h>

#include <boost/json/serialize.hpp>
#include <boost/json/value_from.hpp>

#include "access/oidc/sign_in.h"
#include "serve/routes.h"

namespace tidecp::serve {
namespace {

std::string needed(const Call& call, std::string_view name) {
  std::string text = call.body().text(name).value_or("");
  if (text.empty()) throw Error(Code::kInvalid, "the body needs {}", name);
  return text;
}

// The provider checks it against those that were registered there.
std::string redirect_uri(const Call& call) {
  std::string uri = needed(call, "redirect_uri");
  if (!oidc::is_https(uri)) throw Error(Code::kInvalid, "redirect_uri must be an https:// URL");
  return uri;
}

void start(oidc::SignIn& sign_in, Call& call) {
  const auto [url, attempt] = sign_in.start(redirect_uri(call));
  call.reply(json::object{{"url", url}, {"attempt", attempt}});
}

// The latest sign-in decides for all of an account's sessions. A new session brings its role to
// those of the same name, which leaves those of a former name, and all if it gave no access.
void end_outdated_sessions(AccessService& access, const oidc::Person& person) {
  const auto tokens = access.tokens();
  for (const auto& [name, token] : *tokens) {
    if (token.hash != person.account || (person.token && name == person.name)) continue;
    for (const auto& [session, end] : token.sessions)
      access.change_tokens(ledger::EndSession{name, session});
  }
}

// Returns its secret.
std::string begin_session(AccessService& access, const oidc::Person& person) {
  if (!person.token) throw Rejection(403, person.cause);
  std::string secret = access::new_secret(person.name);
  const Bytes hash = access::hash_of(secret);
  const auto tokens =
      access.change_tokens(ledger::BeginSession{person.name, *person.token, hash}).named;
  const auto stored = tokens->find(person.name);
  if (stored == tokens->end()) {
    throw Error(Code::kConflict, "a cluster holds at most {} tokens: an admin must revoke some",
                access::kMaxTokens);
  }
  if (!stored->second.sessions.contains(hash)) {
    throw Rejection(403, fmt::format("{} is the name of another account, until an admin revokes it",
                                     person.name));
  }
  return secret;
}

// Lines under a name that another account holds would pass for theirs, and push out their own.
std::string audited_name(AccessService& access, const oidc::Person& person) {
  const auto tokens = access.known_tokens().named;
  const auto holder = tokens->find(person.name);
  const bool is_anothers = holder != tokens->end() && holder->second.hash != person.account &&
                           holder->second.standing != access::Standing::kRevoked;
  return is_anothers ? person.name_by_subject() : person.name;
}

// The audit log gets who it was and what they were given, in place of the body's secrets.
void finish(const Services& services, oidc::SignIn& sign_in, Call& call) {
  const oidc::Person person =
      sign_in.finish({needed(call, "attempt"), redirect_uri(call), needed(call, "state"),
                      needed(call, "code"), [&call] { return call.exchange().is_abandoned(); }});
  json::object facts{{"subject", person.subject}};
  if (person.token) {
    facts["role"] = access::name_of(person.token->role);
    facts["sites"] = json::value_from(person.token->sites);
  }
  facts["groups"] = person.groups ? json::value_from(*person.groups) : json::value();
  access::Request request{audited_name(services.access, person), "POST", "/sign-in/finish",
                          json::serialize(facts)};
  services.access.log(AccessService::Series::kChanges, request);
  try {
    if (person.is_outage) throw Error(Code::kUnavailable, "{}", person.cause);
    end_outdated_sessions(services.access, person);
    call.reply(json::object{{"token", begin_session(services.access, person)}});
  } catch (const std::exception& error) {
    request.error = error.what();
    services.access.log(AccessService::Series::kChanges, request);
    throw;
  }
}

void sign_out(const Services& services, Call& call) {
  const Caller& caller = call.caller();
  if (caller.session.empty())
    throw Error(Code::kConflict, "this token is not of a sign-in, so only an admin can end it");
  const auto changed =
      services.access.change_tokens(ledger::EndSession{caller.name, caller.session});
  call.reply(json::object{{"unconfirmed", json::value_from(changed.unconfirmed)}});
}

Route unaudited(Route route) {
  route.is_audited = false;
  return route;
}

}  // namespace

Routes sign_in_routes(const Services& services, const std::shared_ptr<oidc::SignIn>& sign_in) {
  Routes routes{
      {"GET", "/sign-in", no_arguments(), Audience::kAnyone,
       [sign_in](Call& call) {
         call.reply(json::object{{"offered", sign_in && sign_in->is_offered()}});
       },
       Work::kInstant},
      open_in_trial(narrowed({"DELETE", "/v1/session", no_arguments(), Audience::kAnyToken,
                              std::bind_front(sign_out, services)}))};
  if (!sign_in) return routes;
  routes.push_back(unaudited({"POST", "/sign-in", with_body({"redirect_uri"}), Audience::kAnyone,
                              [sign_in](Call& call) { start(*sign_in, call); }, Work::kSignIn}));
  routes.push_back(unaudited(
      {"POST", "/sign-in/finish", with_body({"attempt", "redirect_uri", "state", "code"}),
       Audience::kAnyone, [services, sign_in](Call& call) { finish(services, *sign_in, call); },
       Work::kSignIn}));
  return routes;
}

}  // namespace tidecp::serve
