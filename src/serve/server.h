#pragma once

#include <memory>
#include <optional>
#include <string>

#include "env/os/credentials.h"
#include "networks/maxmind.h"
#include "serve/limits.h"
#include "serve/services.h"

namespace tidecp::oidc {
class SignIn;
}

namespace tidecp::serve {

struct Options {
  std::string host = "127.0.0.1";            // An address or a name.
  uint16_t port = 0;                         // Zero picks a free one.
  std::optional<os::Tokens> tokens;          // With them it needs a token.
  std::shared_ptr<os::Tls> tls;              // With it, it speaks HTTPS.
  void (*prepare_batch_thread)() = nullptr;  // Called once on each thread for batches.
  ConnectionPolicy policy;
  std::shared_ptr<networks::MaxMind> maxmind;  // These two are null for none.
  std::shared_ptr<oidc::SignIn> sign_in;
};

// A node's HTTP interface and console. It borrows the services, and calls them from threads of its
// own.
class Server {
 public:
  // Binds the port. Throws kIo if it cannot.
  Server(const Services& services, const Options& options);

  // Cuts every connection, and waits for the calls to the services that are under way.
  ~Server();

  // Begins to answer, and returns at once.
  void start();

  // Takes no new connections, and waits for the requests that are under way, until no reply has
  // moved for `patience`.
  void finish(Duration patience);

  uint16_t port() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tidecp::serve
