#pragma once

// The file sign-in.json, which docs/sign-in.md describes.

#include <span>

#include "access/tokens.h"

namespace tidecp::oidc {

struct Rights {
  access::Role role = access::Role::kRead;
  std::vector<std::string> sites;  // As in access::Token.

  bool operator==(const Rights&) const = default;
};

struct Settings {
  std::string issuer;
  std::string client_id;
  std::string client_secret;  // Empty for a public client.
  std::string scopes = "openid profile email";
  std::string groups_claim = "groups";
  std::string ca_file;  // Empty for the system's authorities.
  int64_t session_seconds = int64_t{8} * 3600;
  std::map<std::string, Rights> groups;

  // Throws kInvalid, naming the line or the field. It never repeats the secret.
  static Settings parse(std::string_view text);

  // The highest role that any of these groups has, for the sites of those that have it. So nobody
  // gets a role at a site that no group of theirs gives. Nothing if no group is listed. Throws
  // kInvalid if they give more sites than a token may have.
  std::optional<Rights> rights_of(std::span<const std::string> member_of) const;
};

bool is_https(std::string_view url);  // With a host, and no password or fragment.

}  // namespace tidecp::oidc
