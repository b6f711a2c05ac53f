#include <boost/json/parse.hpp>
#include <boost/json/value_from.hpp>

#include "base/error.h"
#include "serve/documents.h"
#include "serve/routes.h"

namespace tidecp::serve {
namespace {

constexpr uint64_t kMaxAuditLines = 1000;
constexpr uint64_t kMaxAuditBytes = uint64_t{2} << 20;

json::object with_limits(json::object document, const Names& sites, std::optional<int64_t> until) {
  if (!sites.empty()) document["sites"] = json::value_from(sites);
  if (until) document["until"] = *until;
  return document;
}

json::object document_of(const std::string& name, const access::Token& token) {
  const bool has_expired =
      token.standing != access::Standing::kRevoked && token.has_expired(time(nullptr));
  return with_limits({{"name", name},
                      {"role", access::name_of(token.role)},
                      {"state", has_expired ? "expired" : access::name_of(token.standing)},
                      {"created", token.created}},
                     token.sites, token.until);
}

void read_limits(const Call& call, access::Token& token) {
  token.sites = access::checked_sites(call.list("site"));
  if (call.text("site") && token.sites.empty()) throw Error(Code::kInvalid, "site names no site");
  if (!token.sites.empty() && token.role == access::Role::kAdmin)
    throw Error(Code::kInvalid, "an admin cannot be bound to sites");
  if (const auto until = call.text("until")) token.until = parse_end(*until, token.created);
  if (token.has_expired(token.created)) throw Error(Code::kInvalid, "until has passed");
}

void reply_with(const Shared<access::Tokens>& tokens, Call& call, const json::object& other = {}) {
  const auto next = [tokens, at = tokens->begin()]() mutable -> std::optional<json::value> {
    if (at == tokens->end()) return std::nullopt;
    const auto& [name, token] = *at++;
    return document_of(name, token);
  };
  call.reply_with_list("tokens", next, other);
}

void list_tokens(const Services& services, Call& call) {
  reply_with(services.access.tokens(), call);
}

void add_token(const Services& services, bool has_credentials, Call& call) {
  const std::string name = *call.text("name");
  access::check_name(name);
  const std::string secret = access::new_secret(name);
  access::Token token{access::role_named(call.text("role").value_or("")),
                      call.text("sha256").value_or(access::hash_of(secret)), time(nullptr)};
  read_limits(call, token);
  if (token.hash.size() != 64 || token.hash.find_first_not_of("0123456789abcdef") != Bytes::npos)
    throw Error(Code::kInvalid, "sha256 must be 64 hexadecimal digits, in lower case");
  if (!has_credentials) {
    throw Error(Code::kConflict, "this cluster asks for no tokens: start it with --credentials");
  }
  const auto tokens = services.access.change_tokens(ledger::Grant{name, token}).named;
  const auto stored = tokens->find(name);
  if (stored == tokens->end()) {
    throw Error(Code::kConflict, "a cluster holds at most {} tokens: revoke some",
                access::kMaxTokens);
  }
  if (stored->second.hash != token.hash || stored->second.role != token.role ||
      stored->second.sites != token.sites ||
      stored->second.until.has_value() != token.until.has_value())
    throw Error(Code::kConflict, "there is a token named {}: revoke it first", name);
  json::object document = document_of(name, stored->second);
  if (!call.text("sha256")) document["token"] = secret;
  call.reply(document);
}

template <class Change>
void change_token(const Services& services, Call& call) {
  const std::string name = call.text("name").value_or("");
  if (call.text("name") && !services.access.tokens()->contains(name))
    throw Error(Code::kNotFound, "no token is named '{:.70}'", name);
  const auto [named, unconfirmed] = services.access.change_tokens(Change{name});
  reply_with(named, call, {{"unconfirmed", json::value_from(unconfirmed)}});
}

void get_caller(Call& call) {
  const Caller& it = call.caller();
  call.reply(
      with_limits({{"name", it.name}, {"role", access::name_of(it.role)}}, it.sites, it.until));
}

void get_audit(const Services& services, Call& call) {
  const access::Selection selection{
      .after = call.text("after").value_or(""),
      .from = call.integer("from").value_or(0),
      .to = call.integer("to").value_or(UINT64_MAX),
      .who = call.text("who").value_or(""),
      .limit = static_cast<uint32_t>(call.integer("limit", 1, kMaxAuditLines).value_or(100)),
      .most_bytes = {kMaxAuditBytes}};
  AccessService::AuditPage page = services.access.audit(selection);
  json::array entries;
  for (const std::string& line : page.lines) entries.push_back(json::parse(line));
  json::object document{{"entries", std::move(entries)},
                        {"absent", json::value_from(page.absent)},
                        {"next", nullptr}};
  if (selection.trim(page.lines)) document["next"] = access::id_of(*page.lines.rbegin());
  call.reply(document);
}

}  // namespace

Routes access_routes(const Services& services, bool has_credentials) {
  return {
      {"GET", "/v1/tokens", no_arguments(), Audience::kAdmin,
       std::bind_front(list_tokens, services)},
      {"POST", "/v1/tokens/{name}",
       taking({{"role"}, {"sha256"}, {"site", Argument::kList}, {"until"}}), Audience::kAdmin,
       std::bind_front(add_token, services, has_credentials)},
      {"DELETE", "/v1/tokens/{name}", no_arguments(), Audience::kAdmin,
       std::bind_front(change_token<ledger::Revoke>, services)},
      {"POST", "/v1/reinstate-tokens", taking({{"name"}}), Audience::kAdmin,
       std::bind_front(change_token<ledger::Reinstate>, services)},
      open_in_trial(narrowed(
          {"GET", "/v1/whoami", no_arguments(), Audience::kAnyToken, get_caller, Work::kStatus})),
      {"GET", "/v1/audit", taking({{"after"}, {"from"}, {"to"}, {"who"}, {"limit"}}),
       Audience::kAdmin, std::bind_front(get_audit, services), Work::kList},
  };
}

}  // namespace tidecp::serve
