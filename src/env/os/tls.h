#pragma once

// The certificates that a running node presents and trusts. They are in the folder of its
// credentials: node.pem, node.key and ca.pem, and perhaps browser.pem and browser.key.

#include <boost/asio/ssl/context.hpp>
#include <filesystem>
#include <mutex>
#include <optional>
#include <string>

namespace tidecp::os {

// Thread-safe.
class Tls {
 public:
  struct Status {
    int64_t expiry = 0;  // Of node.pem, in epoch seconds.
    std::optional<int64_t> browser_expiry;
    std::string warning;  // What an operator should mend, or empty.
  };

  // Throws kInvalid if a file is bad.
  explicit Tls(std::filesystem::path dir);

  // Reads the files again, for later connections. If one is bad, or a certificate is out of date or
  // would be refused by this node itself, it keeps all as they were and returns false, and the
  // status says why.
  bool reload();

  // For HTTPS. It presents browser.pem for a name that only this has, and otherwise node.pem. It
  // lasts as long as this object, and follows each reload.
  SSL_CTX* for_clients() { return clients_.native_handle(); }

  // For both ends of a link between nodes: presents node.pem, and demands one signed by ca.pem. A
  // stream may outlive it.
  std::shared_ptr<boost::asio::ssl::context> for_peers() const;

  Status status() const;

 private:
  struct Contexts;

  static int choose_certificate(SSL* connection, int* alert, void* self);
  std::shared_ptr<Contexts> contexts() const;

  const std::filesystem::path dir_;
  boost::asio::ssl::context clients_;

  mutable std::mutex mutex_;
  std::shared_ptr<Contexts> contexts_;
  std::string failure_;  // Of the last reload.
};

}  // namespace tidecp::os
