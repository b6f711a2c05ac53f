#pragma once

#include <optional>
#include <string>

#include "env/os/credentials.h"
#include "serve/access_service.h"
#include "serve/exchange.h"

namespace tidecp::serve {

// Whose token a route needs. An admin's is good for all, and an analyst's wherever a reader's is.
enum class Audience : uint8_t { kAnyone, kAnyToken, kReader, kAnalyst, kCollector, kAdmin };

struct Caller {
  static constexpr const char* kOperator = "admin.token";

  std::string name;  // A token's, or its file's. It is empty if no token was needed.
  access::Role role = access::Role::kAdmin;
  std::vector<std::string> sites;  // As in access::Token.
  std::optional<int64_t> until;
  Bytes session;  // The hash of its secret, for a person who has signed in.

  // A reply to such a caller is for its sites alone, and must never be given to another.
  bool is_bound() const { return !sites.empty(); }

  // Whether it has the files that the nodes themselves run with, or needs none.
  bool is_operator() const { return name.empty() || name == kOperator; }

  // Why it may not use a route for that audience, or empty.
  std::string objection(Audience audience) const;
};

// Tells who makes a request. Immutable. It borrows the service.
class Access {
 public:
  // How long after its last word from the leader a node honours named tokens.
  static constexpr Duration kTrustForWrites = 5s;
  static constexpr Duration kTrustForReads = 15min;

  // With no tokens anyone may do anything, except a web page from elsewhere. `loopback_name` is the
  // host that the server listens on, if only this machine can reach it.
  Access(AccessService& service, std::optional<os::Tokens> tokens,
         std::optional<std::string> loopback_name)
      : service_(service), tokens_(std::move(tokens)), loopback_name_(std::move(loopback_name)) {}

  // Never waits. Throws a Rejection of 401 or 403, or of 503 if this node is too far out of touch.
  Caller identify(Exchange& exchange, bool is_write) const;

 private:
  Caller holder_of(std::string_view secret, bool is_write) const;
  void refuse_other_sites(const Exchange& exchange) const;

  AccessService& service_;
  std::optional<os::Tokens> tokens_;
  std::optional<std::string> loopback_name_;
};

}  // namespace tidecp::serve
