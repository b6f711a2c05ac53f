#pragma once

#include "access/tokens.h"
#include "base/shared.h"
#include "cluster/ledger/book.h"

namespace tidecp::ledger {

// Adds a token, unless one of that name is not revoked, or there is no room. Revoked tokens make
// room for it, and so do people whose sessions have all ended.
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

// Gives a person what their sign-in has found, and a session until the token's end. It has no
// effect if another account has the name and is not revoked, or if there is no room.
struct BeginSession {
  std::string name;
  access::Token token;
  Bytes session;  // The hash of its secret.
};

struct EndSession {
  std::string name;
  Bytes session;
};

// The book of named tokens.
struct TokenBook {
  static constexpr Section kSection{"tokens"};

  Shared<access::Tokens> named;

  void apply(const Entry& entry, const Grant& grant);
  void apply(const Entry& entry, const Revoke& revoke);
  void apply(const Entry& entry, const Reinstate& reinstate);
  void apply(const Entry& entry, const BeginSession& begin);
  void apply(const Entry& entry, const EndSession& end);

  // For a cluster that may have gone back in time. People are signed out instead.
  void suspend_all();

  Flaw flaw(const State& /*state*/) const {
    return named->size() > access::kMaxTokens ? "too many tokens" : "";
  }

 private:
  void move(const std::string& name, access::Standing from, access::Standing to);
};

}  // namespace tidecp::ledger
