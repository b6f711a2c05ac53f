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

void Access::require(Audience audience, Exchange& exchange) const {
  if (audience == Audience::kAnyone) return;
  if (tokens_) {
    require_token(audience, exchange);
  } else {
    refuse_other_sites(exchange);
  }
}

void Access::require_token(Audience audience, Exchange& exchange) const {
  constexpr std::string_view kScheme = "Bearer ";
  const std::string_view header = exchange.header("Authorization");
  const std::string_view given =
      iequals(header.substr(0, kScheme.size()), kScheme) ? header.substr(kScheme.size()) : "";
  const bool reader = is_token(given, tokens_->read);
  const bool collector = is_token(given, tokens_->ingest);
  if (is_token(given, tokens_->admin)) return;
  if (!reader && !collector) {
    exchange.set_header("WWW-Authenticate", "Bearer");
    throw Rejection(401, given.empty() ? "this cluster needs a bearer token"
                                       : "the token is not one of this cluster's");
  }
  if (audience == Audience::kAdmin) throw Rejection(403, "this needs the admin token");
  if (audience == Audience::kReader && !reader) throw Rejection(403, "this needs the read token");
  if (audience == Audience::kCollector && !collector) {
    throw Rejection(403, "this needs the ingest token");
  }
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
