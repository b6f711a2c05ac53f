#pragma once

// Named tokens, and the people who have signed in. The cluster keeps only a hash of each secret.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/wire.h"

namespace tidecp::access {

inline constexpr size_t kMaxTokens = 10'000;
inline constexpr size_t kMaxNameBytes = 64;
inline constexpr size_t kMaxSites = 100;    // Of one token.
inline constexpr size_t kMaxSessions = 16;  // Of one person.

enum class Role : uint8_t { kRead, kIngest, kAnalyst, kAdmin };

// A token is active at first. A resume or a restore suspends it, since that may have undone its
// revocation, and an admin reinstates it. A revoked token stays so.
enum class Standing : uint8_t { kActive, kSuspended, kRevoked };

struct Token {
  Role role = Role::kRead;
  Bytes hash;
  int64_t created = 0;  // In epoch seconds.
  Standing standing = Standing::kActive;

  // A token has these two from protocol 8 on. One without is stored as before.
  std::vector<std::string> sites;  // Ascending. If there are any, it is *bound* to them.
  std::optional<int64_t> until;    // It expires then, in epoch seconds.

  // A person has no secret but those of their sessions, whose ends this has by their hashes. Their
  // `hash` is of their account, `until` is the last of those ends, and the rest is of their latest
  // sign-in.
  std::map<Bytes, int64_t> sessions;

  // The sessions that have begun from protocol 9 on, the oldest first. Some may have ended.
  std::vector<Bytes> session_order;

  bool is_limited() const { return !sites.empty() || until; }
  bool has_expired(int64_t now) const { return until && *until <= now; }

  void write(wire::Writer& writer) const;
  static Token read(wire::Reader& reader);
};

using Tokens = std::map<std::string, Token>;  // By name.

std::string_view name_of(Role role);
std::string_view name_of(Standing standing);

// These throw kInvalid.
Role role_named(std::string_view name);
void check_name(std::string_view name);
std::vector<std::string> checked_sites(
    std::vector<std::string> names);  // Ascending, and each once.

// A person's name is "sso:" and that at their identity provider, so no other token can have it.
bool is_person(std::string_view name);
std::optional<std::string> person_named(std::string_view name);  // Nothing if it does not fit.

// A secret is its token's name, a tilde, and 256 random bits. So one fast hash protects it.
std::string new_secret(std::string_view name);
Bytes hash_of(std::string_view secret);  // Its SHA-256, in lower-case hexadecimal.

// The name that a secret claims, if it has the form of a named token's.
std::optional<std::string> name_in(std::string_view secret);

}  // namespace tidecp::access
