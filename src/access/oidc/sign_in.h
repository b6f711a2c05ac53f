#pragma once

// OpenID Connect's authorization code flow. A browser's tab keeps one secret, the *attempt*, from
// which the state, the nonce and PKCE's verifier all follow. So no node remembers a sign-in that
// has begun, and any may finish it. See journal/sign-in.md.

#include <filesystem>
#include <functional>
#include <mutex>

#include "access/oidc/settings.h"

namespace tidecp::oidc {

// Whom the provider has vouched for.
struct Person {
  std::string name;     // As the cluster knows them: see access::is_person().
  std::string subject;  // The provider's lasting id.
  std::optional<std::vector<std::string>> groups;  // None if the provider has not given them.
  Bytes account;                       // The hash of issuer and subject that their token holds.
  std::optional<access::Token> token;  // With no session yet. None if they get no access.
  std::string cause;                   // Why not.
  bool is_outage = false;              // That is no word of the provider's, and decides nothing.

  std::string name_by_subject() const;  // For one that has no other, or whose name is taken.
};

// Thread-safe. Its calls wait for the provider, and throw kUnavailable if that gives no answer of
// use, and kNotFound if there are no settings.
class SignIn {
 public:
  struct Start {
    std::string url;  // Where the browser goes.
    std::string attempt;
  };

  struct Return {
    std::string attempt;
    std::string redirect_uri;
    std::string state;
    std::string code;
    std::function<bool()> is_abandoned;  // The wait for the provider then ends.
  };

  // Reads sign-in.json in that folder, if it is there. Throws kInvalid if it is bad.
  explicit SignIn(const std::filesystem::path& dir);
  void reload();  // The same. If it throws, the old settings stay.

  bool is_offered() const;
  Start start(const std::string& redirect_uri);
  Person finish(const Return& given);  // Throws kInvalid if anything fails its check.

 private:
  class Provider;

  std::shared_ptr<Provider> provider() const;

  const std::filesystem::path file_;
  mutable std::mutex mutex_;
  std::shared_ptr<Provider> provider_;
};

}  // namespace tidecp::oidc
