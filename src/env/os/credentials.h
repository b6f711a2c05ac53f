#pragma once

// A cluster's keys: ca.pem, node.pem, node.key, read.token, ingest.token and admin.token in one
// folder. A node needs them all. A client needs only ca.pem and its own token.

#include <boost/asio/ssl/context.hpp>
#include <filesystem>
#include <string>
#include <vector>

namespace tidecp::os {

// A token whose file is missing is empty, and must match nothing.
struct Tokens {
  std::string read;
  std::string ingest;
  std::string admin;
};

// Immutable. Each context is new, and making one throws kInvalid if a file that it needs is bad.
class Credentials {
 public:
  // Throws kInvalid if `dir` has no ca.pem.
  static Credentials load(const std::filesystem::path& dir);

  const Tokens& tokens() const { return tokens_; }

  // For HTTPS: presents node.pem, and asks for no certificate.
  boost::asio::ssl::context server_context() const;

  // For both ends of a link between nodes: presents node.pem, and demands one signed by ca.pem.
  boost::asio::ssl::context peer_context() const;

 private:
  std::filesystem::path dir_;
  Tokens tokens_;
};

// Makes all six files, with a certificate for `hosts` (names or addresses) and for loopback. The
// authority's key is not kept. Throws kConflict, and writes nothing, if any of the files exists.
void create_credentials(const std::filesystem::path& dir, const std::vector<std::string>& hosts);

}  // namespace tidecp::os
