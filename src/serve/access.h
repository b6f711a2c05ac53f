#pragma once

#include <optional>
#include <string>

#include "env/os/credentials.h"
#include "serve/exchange.h"

namespace tidecp::serve {

// Whose token a route needs. The admin's is good for all.
enum class Audience : uint8_t { kAnyone, kAnyToken, kReader, kCollector, kAdmin };

// Decides who may make a request. Immutable.
class Access {
 public:
  // With no tokens anyone may do anything, except a web page from elsewhere. `loopback_name` is the
  // host that the server listens on, if only this machine can reach it.
  Access(std::optional<os::Tokens> tokens, std::optional<std::string> loopback_name)
      : tokens_(std::move(tokens)), loopback_name_(std::move(loopback_name)) {}

  // Throws a Rejection of 401 or 403.
  void require(Audience audience, Exchange& exchange) const;

 private:
  void require_token(Audience audience, Exchange& exchange) const;
  void refuse_other_sites(const Exchange& exchange) const;

  std::optional<os::Tokens> tokens_;
  std::optional<std::string> loopback_name_;
};

}  // namespace tidecp::serve
