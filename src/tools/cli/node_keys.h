#pragma once

#include "env/os/credentials.h"
#include "serve/server.h"

namespace tidecp::cli {

// What a node has from its folder of credentials. All are empty if it has no such folder.
struct NodeKeys {
  std::optional<os::Tokens> tokens;
  std::shared_ptr<os::Tls> tls;
  std::shared_ptr<oidc::SignIn> sign_in;

  // Each SIGHUP then reloads the last two, and never ends the process. Call it once, before any
  // other thread starts. Throws kInvalid.
  static NodeKeys load(const std::string& dir);
};

}  // namespace tidecp::cli
