#include "serve/access.h"

#include <fmt/format.h>
#include <openssl/crypto.h>

#include <boost/beast/core/string.hpp>
#include <boost/url/authority_view.hpp>

namespace tidecp::serve {
namespace {

using boost::beast::iequals;

// Its time tells nothing of the secret but its length.
bool is_token(std::string_view given, std::string_view secret) {
  return !secret.empty() && given.size() == secret.size() &&
         CRYPTO_memcmp(given.data(), secret.data(), secret.size()) == 0;
}

// Whether no stranger's DNS could have pointed this Host at the loopback address.
bool is_local(std::string_view host_header, const std::string& own_name) {
  const auto authority = boost::urls::parse_authority(host_header);
  if (!authority) return false;
  const std::string host = authority->host();
  return authority->host_type() != boost::urls::host_type::name || host.empty() ||
         iequals(host, "localhost") || iequals(host, own_name);
}

}  // namespace

std::string Caller::objection(Audience audience) const {
  using enum access::Role;
  if (role == kAdmin) return "";
  if (audience == Audience::kAdmin) return "this needs the admin token";
  if (audience == Audience::kAnalyst && role != kAnalyst) return "this needs an analyst's token";
  if (audience == Audience::kReader && role == kIngest) return "this needs the read token";
  if (audience == Audience::kCollector && role != kIngest) return "this needs the ingest token";
  return "";
}

Caller Access::identify(Exchange& exchange, bool is_write) const {
  if (!tokens_) {
    refuse_other_sites(exchange);
    return {};
  }
  constexpr std::string_view kScheme = "Bearer ";
  const std::string_view header = exchange.header("Authorization");
  const std::string_view given =
      iequals(header.substr(0, kScheme.size()), kScheme) ? header.substr(kScheme.size()) : "";
  if (is_token(given, tokens_->admin)) return {Caller::kOperator, access::Role::kAdmin};
  // One secret may be in both of the other files.
  const bool collects = is_token(given, tokens_->ingest);
  if (is_token(given, tokens_->read) && !(collects && is_write))
    return {"read.token", access::Role::kRead};
  if (collects) return {"ingest.token", access::Role::kIngest};
  try {
    return holder_of(given, is_write);
  } catch (const Rejection& rejection) {
    if (rejection.status() == 401) exchange.set_header("WWW-Authenticate", "Bearer");
    throw;
  }
}

Caller Access::holder_of(std::string_view secret, bool is_write) const {
  using enum access::Standing;
  constexpr const char* kUnknown = "the token is not one of this cluster's";
  constexpr const char* kEnded = "the session has ended";
  const std::optional<std::string> name = access::name_in(secret);
  if (!name) throw Rejection(401, secret.empty() ? "this cluster needs a bearer token" : kUnknown);
  const AccessService::KnownTokens known = service_.known_tokens();
  const auto found = known.named->find(*name);
  const Bytes hash = access::hash_of(secret);
  const bool is_person = access::is_person(*name);
  const bool matches =
      found != known.named->end() &&
      (is_person ? found->second.sessions.contains(hash) : is_token(hash, found->second.hash));
  const std::optional<int64_t> until = !matches    ? std::nullopt
                                       : is_person ? found->second.sessions.at(hash)
                                                   : found->second.until;
  if (matches && found->second.standing == kRevoked) throw Rejection(401, "the token was revoked");
  if (until && *until <= time(nullptr))
    throw Rejection(401, is_person ? kEnded : "the token has expired");
  const bool is_active = matches && found->second.standing == kActive;
  if (known.age > (is_active && !is_write ? kTrustForReads : kTrustForWrites)) {
    throw Rejection(503, "this node is out of touch with its cluster, and cannot check that token");
  }
  if (!matches) throw Rejection(401, is_person ? kEnded : kUnknown);
  if (!is_active) {
    throw Rejection(401,
                    "the token is suspended, since the cluster was resumed or restored: an admin "
                    "must run `tidecp tokens reinstate`");
  }
  return {*name, found->second.role, found->second.sites, until, is_person ? hash : ""};
}

void Access::refuse_other_sites(const Exchange& exchange) const {
  const std::string_view host = exchange.header("Host");
  if (loopback_name_ && !host.empty() && !is_local(host, *loopback_name_)) {
    throw Rejection(403, "without credentials, call this node by its address or as localhost");
  }
  const std::string_view origin = exchange.header("Origin");
  if (!origin.empty() && !origin.ends_with(fmt::format("://{}", host))) {
    throw Rejection(403, "a page from another origin may not call this node");
  }
}

}  // namespace tidecp::serve
