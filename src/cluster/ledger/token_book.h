#pragma once

#include "access/tokens.h"
#include "base/shared.h"
#include "cluster/ledger/book.h"

namespace tidecp::ledger {

// Adds a token, unless one of that name is not revoked, or there is no room. Revoked tokens make
// room for it.
struct Grant {
  std::string name;
  access::Token token;
};

struct Revoke {
  std::string name;
};

// Makes suspended tokens active: the one of that name, or all if it is empty.
struct Reinstate {
  std::string name;
};

// The book of named tokens.
struct TokenBook {
  static constexpr Section kSection{"tokens"};

  Shared<access::Tokens> named;

  void apply(const Entry& entry, const Grant& grant);
  void apply(const Entry& entry, const Revoke& revoke);
  void apply(const Entry& entry, const Reinstate& reinstate);

  // For a cluster that may have gone back in time.
  void suspend_all();

  Flaw flaw(const State& /*state*/) const {
    return named->size() > access::kMaxTokens ? "too many tokens" : "";
  }

 private:
  void move(const std::string& name, access::Standing from, access::Standing to);
};

}  // namespace tidecp::ledger
