#pragma once

// A cluster's keys: ca.pem, node.pem, node.key, read.token, ingest.token and admin.token in one
// folder. A node needs them all. Only a renewal needs ca.key, which lies beside them. A client
// needs only ca.pem and its own token.

#include <filesystem>
#include <string>
#include <vector>

namespace tidecp::os {

class Tls;

// A token whose file is missing is empty, and must match nothing.
struct Tokens {
  std::string read;
  std::string ingest;
  std::string admin;
};

// Immutable. tls.h has the certificates as a node uses them.
class Credentials {
 public:
  // Throws kInvalid if `dir` has no ca.pem.
  static Credentials load(const std::filesystem::path& dir);

  const Tokens& tokens() const { return tokens_; }

  // When node.pem ends, in epoch seconds.
  int64_t expiry() const;

 private:
  std::filesystem::path dir_;
  Tokens tokens_;
};

// Whether the folder has an entry of that name, even one that cannot be read.
bool is_present(const std::filesystem::path& path);

// These throw kInvalid, and name the file.
std::string read_file(const std::filesystem::path& path);
void insist_on_authorities(const std::filesystem::path& ca_file);

// Makes all the files, with a certificate for `hosts` (names or addresses) and for loopback. Throws
// kConflict, and writes nothing, if any of the files exists.
void create_credentials(const std::filesystem::path& dir, const std::vector<std::string>& hosts);

// Replaces node.pem with a new certificate, also for `more_hosts`. Returns true if that took a new
// authority, in which case everyone needs the new ca.pem before any node presents the new node.pem.
bool renew_credentials(const std::filesystem::path& dir,
                       const std::vector<std::string>& more_hosts);

// "2029-04-05", in UTC.
std::string date_of(int64_t epoch_seconds);

// What to tell an operator about a certificate that ends at `expiry`. It is empty until that is
// near.
std::string expiry_warning(int64_t expiry, int64_t now);

}  // namespace tidecp::os
