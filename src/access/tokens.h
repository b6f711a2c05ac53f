#pragma once

// Named tokens. The cluster keeps only a hash of each secret.

#include <map>
#include <optional>
#include <string>

#include "base/types.h"

namespace tidecp::access {

inline constexpr size_t kMaxTokens = 10'000;
inline constexpr size_t kMaxNameBytes = 64;

enum class Role : uint8_t { kRead, kIngest, kAnalyst, kAdmin };

// A token is active at first. A resume or a restore suspends it, since that may have undone its
// revocation, and an admin reinstates it. A revoked token stays so.
enum class Standing : uint8_t { kActive, kSuspended, kRevoked };

struct Token {
  Role role = Role::kRead;
  Bytes hash;
  int64_t created = 0;  // In epoch seconds.
  Standing standing = Standing::kActive;
};

using Tokens = std::map<std::string, Token>;  // By name.

std::string_view name_of(Role role);
std::string_view name_of(Standing standing);

// These throw kInvalid.
Role role_named(std::string_view name);
void check_name(std::string_view name);

// A secret is its token's name, a tilde, and 256 random bits. So one fast hash protects it.
std::string new_secret(std::string_view name);
Bytes hash_of(std::string_view secret);  // Its SHA-256, in lower-case hexadecimal.

// The name that a secret claims, if it has the form of a named token's.
std::optional<std::string> name_in(std::string_view secret);

}  // namespace tidecp::access
